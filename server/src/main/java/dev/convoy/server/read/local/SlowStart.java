package dev.convoy.server.read.local;

import dev.convoy.server.runtime.NodeExecutors;
import java.time.Duration;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps clients from waiting for a cold JVM, whose first searches take hundreds of milliseconds.
 * The node declines them, so that other copies answer, and replays them in the background until
 * their code is loaded and compiled. Thread-safe.
 */
public final class SlowStart implements AutoCloseable {
  /** A node with fewer operations is unlikely to be under load. */
  public static final long MIN_OPERATION_COUNT = 100_000;

  public static final Duration MAX_DURATION = Duration.ofSeconds(10);
  public static final int WARM_SEARCH_COUNT = 5_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowStart.class);
  private static final int MAX_REPLAYS_PER_SEARCH = 20;
  private static final Duration MAX_REPLAY_DURATION = Duration.ofMillis(50);
  private static final int MAX_QUEUED_SEARCHES = 32;

  private final AtomicInteger searchCount = new AtomicInteger();
  private final AtomicReference<@Nullable Long> startNanos = new AtomicReference<>();
  private final ThreadPoolExecutor replayer;

  public SlowStart(NodeExecutors executors) {
    replayer = executors.createBoundedPool("search-replay", 1, MAX_QUEUED_SEARCHES);
    replayer.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardOldestPolicy());
  }

  public boolean isFinished() {
    return replayer.isShutdown();
  }

  /**
   * Returns whether a search should be left to other copies.
   *
   * @param operationCount the initial size of the started copies that it would read here, or 0 if
   *     there are none
   * @param replay runs the search without a client, and returns whether any copy answered
   */
  public boolean tryDecline(long operationCount, BooleanSupplier replay) {
    if (operationCount >= MIN_OPERATION_COUNT) {
      startNanos.compareAndSet(null, System.nanoTime());
    }
    Long sinceNanos = startNanos.get();
    if (searchCount.get() >= WARM_SEARCH_COUNT
        || (sinceNanos != null && System.nanoTime() - sinceNanos > MAX_DURATION.toNanos())) {
      LOGGER.info("the slow start ended after {} searches", searchCount);
      close();
      return false;
    }
    if (sinceNanos == null) {
      searchCount.addAndGet(operationCount > 0 ? 1 : 0);
      return false;
    }
    replayer.execute(() -> replayRepeatedly(replay));
    return true;
  }

  /** Counts a search that could not be declined toward the warm-up. */
  void recordSearch() {
    if (searchCount.incrementAndGet() >= WARM_SEARCH_COUNT) {
      close();
    }
  }

  /** An interrupt would close the file channels that a search shares with the shard's writer. */
  @Override
  public void close() {
    replayer.shutdown();
  }

  private void replayRepeatedly(BooleanSupplier replay) {
    long endNanos = System.nanoTime() + MAX_REPLAY_DURATION.toNanos();
    try {
      for (int count = 0;
          count < MAX_REPLAYS_PER_SEARCH
              && !isFinished()
              && System.nanoTime() - endNanos < 0
              && replay.getAsBoolean();
          count++) {
        searchCount.incrementAndGet();
      }
    } catch (RuntimeException failure) {
      LOGGER.debug("a replayed search failed", failure);
    }
  }
}
