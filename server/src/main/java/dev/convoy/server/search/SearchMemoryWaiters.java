package dev.convoy.server.search;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchResources;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Lets a search that has run for some time wait for heap, so that another request's peak does not
 * discard its work. A younger search is refused at once. Thread-safe.
 *
 * <p>Waiting searches keep their heap. So that they never wait for each other, the largest is
 * refused when they need more than two thirds of the budget together.
 */
final class SearchMemoryWaiters implements SearchResources.MemoryWaiter {
  static final Duration MIN_SEARCH_AGE = Duration.ofMillis(500);
  static final Duration MAX_WAIT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final long maxWaitingBytes;
  private final int maxWaiterCount;
  private final BooleanSupplier mayBlock;
  private final LongSupplier clock;
  private final List<Waiter> waiters = new ArrayList<>();

  /** One blocked thread. Several threads can work on one {@code request}. */
  private record Waiter(SearchBudget request, long neededBytes) {}

  /** {@code mayBlock} returns whether the calling thread may wait. */
  SearchMemoryWaiters(
      long budgetBytes, int maxWaiterCount, BooleanSupplier mayBlock, LongSupplier clock) {
    this.maxWaitingBytes = budgetBytes / 3 * 2;
    this.maxWaiterCount = maxWaiterCount;
    this.mayBlock = mayBlock;
    this.clock = clock;
  }

  @Override
  public boolean waitForMemory(SearchBudget budget, long byteCount, BooleanSupplier reservation) {
    long startNanos = clock.getAsLong();
    var waiter = new Waiter(budget.getRoot(), budget.getHeldBytes() + byteCount);
    if (!mayBlock.getAsBoolean()
        || startNanos - budget.getStartNanos() < MIN_SEARCH_AGE.toNanos()
        || !tryAddWaiter(waiter)) {
      return false;
    }
    try {
      while (!mustBeRefused(waiter) && clock.getAsLong() - startNanos < MAX_WAIT.toNanos()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        budget.checkDeadline();
        if (reservation.getAsBoolean()) {
          return true;
        }
      }
      return false;
    } finally {
      removeWaiter(waiter);
    }
  }

  synchronized int countWaiters() {
    return waiters.size();
  }

  private synchronized boolean tryAddWaiter(Waiter waiter) {
    return waiters.size() < maxWaiterCount && waiters.add(waiter);
  }

  private synchronized void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
  }

  private synchronized boolean mustBeRefused(Waiter waiter) {
    Map<SearchBudget, Long> bytesByRequest = new HashMap<>();
    waiters.forEach(other -> bytesByRequest.merge(other.request, other.neededBytes, Math::max));
    return bytesByRequest.values().stream().mapToLong(Long::longValue).sum() > maxWaitingBytes
        && waiter.neededBytes == Collections.max(bytesByRequest.values());
  }
}
