package dev.convoy.index.search.common;

import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryBudget;
import java.util.concurrent.ConcurrentHashMap;

/** Charges an object to a budget once, however many searches hold it. Thread-safe. */
public final class SharedReservations {
  private final MemoryBudget budget;
  private final ConcurrentHashMap<Object, Reservation> reservations = new ConcurrentHashMap<>();

  private record Reservation(long byteCount, int holderCount) {}

  SharedReservations(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Adds a holder of {@code object}, or throws a 429 and changes nothing. */
  void retainObject(Object object, long byteCount) {
    reservations.compute(
        object,
        (_, held) -> {
          if (held != null) {
            return new Reservation(held.byteCount, held.holderCount + 1);
          }
          // One request can retain thousands of objects, so each counts as large.
          budget.reserve(byteCount, /* leavesHeadroom= */ true, ErrorCode.SEARCH_MEMORY_EXHAUSTED);
          return new Reservation(byteCount, 1);
        });
  }

  void releaseObject(Object object) {
    reservations.computeIfPresent(
        object,
        (_, held) -> {
          if (held.holderCount > 1) {
            return new Reservation(held.byteCount, held.holderCount - 1);
          }
          budget.release(held.byteCount);
          return null;
        });
  }
}
