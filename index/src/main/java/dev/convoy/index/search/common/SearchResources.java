package dev.convoy.index.search.common;

import dev.convoy.model.MemoryBudget;
import java.util.function.BooleanSupplier;

/**
 * What the searches of one node share.
 *
 * @param preemptionPoint runs at each {@link SearchBudget#checkDeadline}, and may end the search by
 *     throwing
 */
public record SearchResources(
    MemoryBudget memory, CountCache counts, Runnable preemptionPoint, MemoryWaiter memoryWaiter) {
  /** Decides what happens to a search that finds {@code memory} exhausted. */
  @FunctionalInterface
  public interface MemoryWaiter {
    /**
     * Repeats {@code reservation}, which adds {@code byteCount} to {@code budget}, until it
     * succeeds. Returns false to refuse the search instead.
     */
    boolean waitForMemory(SearchBudget budget, long byteCount, BooleanSupplier reservation);
  }

  /** Creates resources whose searches never wait for memory. */
  public SearchResources(MemoryBudget memory, CountCache counts, Runnable preemptionPoint) {
    this(memory, counts, preemptionPoint, (_, _, _) -> false);
  }

  /** Returns resources for searches outside a node. */
  public static SearchResources createUnlimited() {
    return new SearchResources(
        new MemoryBudget("searches", Long.MAX_VALUE), new CountCache(Long.MAX_VALUE), () -> {});
  }
}
