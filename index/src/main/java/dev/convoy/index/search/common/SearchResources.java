package dev.convoy.index.search.common;

import dev.convoy.model.MemoryBudget;

/**
 * What the searches of one node share.
 *
 * @param preemptionPoint runs at each {@link SearchBudget#checkDeadline}, and may end the search by
 *     throwing
 */
public record SearchResources(MemoryBudget memory, CountCache counts, Runnable preemptionPoint) {
  /** Returns resources for searches outside a node. */
  public static SearchResources createUnlimited() {
    return new SearchResources(
        new MemoryBudget("searches", Long.MAX_VALUE), new CountCache(Long.MAX_VALUE), () -> {});
  }
}
