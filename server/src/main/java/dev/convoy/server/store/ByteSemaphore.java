package dev.convoy.server.store;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** Admits work by priority and then by arrival, bounded both by its total size and by its count. */
final class ByteSemaphore {
  private final ReentrantLock lock = new ReentrantLock(true);
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.comparingLong(Waiter::priority).reversed().thenComparingLong(Waiter::number));
  private final int minWeight;
  private final int maxWeight;
  private int availableBytes;
  private long waiterCount;

  private record Waiter(long priority, long number, Condition condition) {}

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
    availableBytes = capacityBytes;
    minWeight = capacityBytes / maxCount;
    maxWeight = capacityBytes / minCount;
  }

  /** Creates a semaphore that admits {@code count} holders of any size. */
  static ByteSemaphore ofCount(int count) {
    return new ByteSemaphore(count, count, count);
  }

  Permit acquire(long byteCount, long priority) throws InterruptedException {
    int weight = Math.clamp(byteCount, minWeight, maxWeight);
    lock.lockInterruptibly();
    var waiter = new Waiter(priority, waiterCount++, lock.newCondition());
    try {
      waiters.add(waiter);
      while (!waiters.first().equals(waiter) || availableBytes < weight) {
        waiter.condition.await();
      }
      availableBytes -= weight;
      return () -> release(weight);
    } finally {
      waiters.remove(waiter);
      signalFirstAndUnlock();
    }
  }

  private void release(int weight) {
    lock.lock();
    availableBytes += weight;
    signalFirstAndUnlock();
  }

  private void signalFirstAndUnlock() {
    if (!waiters.isEmpty()) {
      waiters.first().condition.signal();
    }
    lock.unlock();
  }
}
