package dev.convoy.index.search.common;

import dev.convoy.index.ShardSnapshot;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the {@link SearchCache} that is built once searches have spent {@code buildCost}
 * without it. An eviction resets that sum, so a cache that is too small at most doubles the cost.
 *
 * @param heapBytes an upper bound of the value's size
 */
public record AmortizedEntry<T>(
    Object key, Class<T> type, long buildCost, long heapBytes, SearchBudget budget) {
  private record State(@Nullable Object value, AtomicLong spentCost) {}

  public @Nullable T findValue() {
    ShardSnapshot snapshot = budget.findSnapshot();
    State state = snapshot == null ? null : budget.getCache().findValue(snapshot, key, State.class);
    return state == null ? null : type.cast(state.value);
  }

  /**
   * Returns the cached or newly built value. If it returns null, the caller spends {@code cost}.
   * {@code builder} returns null if it fails.
   */
  public @Nullable T findOrBuild(long cost, Supplier<@Nullable T> builder) {
    ShardSnapshot snapshot = budget.findSnapshot();
    SearchCache cache = budget.getCache();
    if (snapshot == null || heapBytes > cache.getMaxEntryBytes()) {
      return null;
    }
    State state = cache.findValue(snapshot, key, State.class);
    if (state == null) {
      state = new State(null, new AtomicLong());
      cache.putValue(snapshot, key, state, 0);
    }
    long spentCost = state.value != null ? 0 : state.spentCost.addAndGet(cost);
    // Of concurrent searches, one builds. After a failure, none does until the entry expires.
    if (spentCost <= buildCost
        || budget.isHeapScarce()
        || budget.isTrial()
        || !state.spentCost.compareAndSet(spentCost, Long.MIN_VALUE)) {
      return type.cast(state.value);
    }

    budget.reserveBytes(heapBytes);
    T value = builder.get();
    if (value != null) {
      cache.putValue(snapshot, key, new State(value, state.spentCost), heapBytes);
    }
    return value;
  }
}
