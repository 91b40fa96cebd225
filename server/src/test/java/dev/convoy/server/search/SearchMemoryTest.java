package dev.convoy.server.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.convoy.index.search.common.CountCache;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryBudget;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Searches compete for 32 MiB, of which large ones can take 30, on a clock that the test sets. */
@Timeout(120)
class SearchMemoryTest {
  private static final int MIB = 1 << 20;

  private final AtomicLong nowNanos = new AtomicLong(System.nanoTime());
  private final MemoryBudget memory = new MemoryBudget("searches", 32 * MIB);
  private final SearchMemoryWaiters waiters =
      new SearchMemoryWaiters(memory.getLimitBytes(), 2, () -> true, nowNanos::get);
  private final SearchResources resources =
      new SearchResources(memory, new CountCache(0), () -> {}, waiters);
  private final SearchBudget small = startSearch(10 * MIB);
  private final SearchBudget large = startSearch(19 * MIB);

  @Test
  void youngSearchIsRefusedWithoutWaiting() {
    assertFailure(startGrowth(small), ErrorCode.SEARCH_MEMORY_EXHAUSTED);
  }

  @Test
  void olderSearchWaitsAndOnlyTheLargestWaiterIsRefused() {
    CompletableFuture<?> growth = startWaitingGrowth();

    assertFailure(startGrowth(large.createChild()), ErrorCode.SEARCH_MEMORY_EXHAUSTED);
    assertThat(growth).isNotDone();
    large.close();

    growth.join();
    assertThat(memory.getUsedBytes()).isEqualTo(12 * MIB);
  }

  @Test
  void waitIsBounded() {
    CompletableFuture<?> growth = startWaitingGrowth();
    nowNanos.addAndGet(SearchMemoryWaiters.MAX_WAIT.toNanos());
    assertFailure(growth, ErrorCode.SEARCH_MEMORY_EXHAUSTED);
    assertThat(waiters.countWaiters()).isZero();
  }

  @Test
  void projectionRefusesOnlyWhileTheNodeIsShortOfHeap() {
    small.checkProjection(MIB, 1, 33);
    assertThat(memory.tryReserve(32 * MIB)).isFalse();

    small.checkProjection(MIB, 1, 32);
    assertThatThrownBy(() -> small.checkProjection(MIB, 1, 33))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SEARCH_MEMORY_EXHAUSTED);
  }

  private SearchBudget startSearch(long heldBytes) {
    var budget =
        new SearchBudget(resources, System.nanoTime() + TimeUnit.HOURS.toNanos(1), () -> false);
    budget.reserveBytes(heldBytes);
    return budget;
  }

  private CompletableFuture<?> startWaitingGrowth() {
    nowNanos.set(System.nanoTime() + SearchMemoryWaiters.MIN_SEARCH_AGE.toNanos());
    CompletableFuture<?> growth = startGrowth(small);
    await().atMost(Duration.ofMinutes(1)).until(() -> waiters.countWaiters() == 1);
    return growth;
  }

  private static CompletableFuture<?> startGrowth(SearchBudget budget) {
    return CompletableFuture.runAsync(
        () -> budget.reserveBytes(2 * MIB), Thread::startVirtualThread);
  }

  private static void assertFailure(CompletableFuture<?> growth, ErrorCode expectedCode) {
    assertThatThrownBy(growth::join).cause().hasFieldOrPropertyWithValue("code", expectedCode);
  }
}
