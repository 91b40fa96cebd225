package dev.convoy.index;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.MemoryBudget;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Counts each object that pinned snapshots retain once, however many of them share it. Thread-safe.
 */
public final class RetainedMemory {
  private final MemoryBudget budget;
  private final IdentityHashMap<Object, Integer> referenceCounts = new IdentityHashMap<>();

  /** An object and its size, which must not change. */
  public record Part(Object identity, long heapBytes) {}

  public RetainedMemory(MemoryBudget budget) {
    this.budget = budget;
  }

  /**
   * Moves one holder's references from {@code oldParts} to {@code newParts}, or throws a 429 and
   * changes nothing.
   */
  public synchronized void replaceParts(List<Part> oldParts, List<Part> newParts) {
    long addedBytes = addReferences(newParts) - removeReferences(oldParts);
    try {
      if (addedBytes > 0 && oldParts.isEmpty()) {
        budget.reserveWithHeadroom(addedBytes);
      } else if (addedBytes > 0) {
        budget.reserve(addedBytes);
      } else {
        budget.release(-addedBytes);
      }
    } catch (ConvoyException refusal) {
      addReferences(oldParts);
      removeReferences(newParts);
      throw refusal;
    }
  }

  /** Returns the size of the parts that had no reference. */
  private long addReferences(List<Part> parts) {
    long byteCount = 0;
    for (Part part : parts) {
      byteCount += referenceCounts.merge(part.identity, 1, Integer::sum) == 1 ? part.heapBytes : 0;
    }
    return byteCount;
  }

  /** Returns the size of the parts that have no reference left. */
  private long removeReferences(List<Part> parts) {
    long byteCount = 0;
    for (Part part : parts) {
      Integer remaining =
          referenceCounts.computeIfPresent(
              part.identity, (_, count) -> count == 1 ? null : count - 1);
      byteCount += remaining == null ? part.heapBytes : 0;
    }
    return byteCount;
  }
}
