package dev.convoy.server.store;

import java.util.concurrent.Semaphore;

/** Admits work in arrival order, bounded both by its total size and by its count. */
final class ByteSemaphore {
  private final Semaphore permits;
  private final int minWeight;
  private final int maxWeight;

  /** Returns its bytes when closed. */
  interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * Creates a semaphore that admits at least {@code minCount} holders, however large, and at most
   * {@code maxCount}, however small.
   */
  ByteSemaphore(int capacityBytes, int minCount, int maxCount) {
    permits = new Semaphore(capacityBytes, true);
    minWeight = capacityBytes / maxCount;
    maxWeight = capacityBytes / minCount;
  }

  /** Creates a semaphore that admits {@code count} holders of any size. */
  static ByteSemaphore ofCount(int count) {
    return new ByteSemaphore(count, count, count);
  }

  Permit acquire(long byteCount) throws InterruptedException {
    int weight = Math.clamp(byteCount, minWeight, maxWeight);
    permits.acquire(weight);
    return () -> permits.release(weight);
  }
}
