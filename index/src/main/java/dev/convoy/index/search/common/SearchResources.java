package dev.convoy.index.search.common;

import dev.convoy.model.MemoryBudget;

/**
 * What the searches of one node share.
 *
 * @param preemptionPoint runs at each {@link SearchBudget#checkDeadline}, and may end the search by
 *     throwing
 */
public record SearchResources(
    MemoryBudget memory,
    SearchCache cache,
    IdleCores idleCores,
    Runnable preemptionPoint,
    SharedReservations sharedReservations) {
  private static final long STANDALONE_CACHE_BYTES = 64 << 20;

  public SearchResources(
      MemoryBudget memory, SearchCache cache, IdleCores idleCores, Runnable preemptionPoint) {
    this(memory, cache, idleCores, preemptionPoint, new SharedReservations(memory));
  }

  /** Returns resources for searches outside a node. */
  public static SearchResources createUnlimited() {
    return new SearchResources(
        new MemoryBudget("searches", Long.MAX_VALUE),
        new SearchCache(STANDALONE_CACHE_BYTES),
        IdleCores.NONE,
        () -> {});
  }
}
