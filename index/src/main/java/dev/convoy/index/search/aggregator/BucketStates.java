package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.SearchBudget;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One object per bucket, created on first use. */
public final class BucketStates<T> {
  private final Supplier<T> factory;
  private final int stateBytes;
  private final SearchBudget budget;
  private @Nullable Object[] states = new Object[0];

  /** Reserves {@code stateBytes} for each object of {@code factory}. */
  public BucketStates(Supplier<T> factory, int stateBytes, SearchBudget budget) {
    this.factory = factory;
    this.stateBytes = stateBytes;
    this.budget = budget;
  }

  public void growTo(int bucketCount) {
    if (bucketCount > states.length) {
      int capacity = Math.max(bucketCount, states.length + states.length / 2);
      budget.reserveBytes((long) Integer.BYTES * (capacity - states.length));
      states = Arrays.copyOf(states, capacity);
    }
  }

  @SuppressWarnings("unchecked") // Only the factory's objects are stored.
  public T getState(int bucket) {
    Object state = states[bucket];
    if (state == null) {
      budget.reserveBytes(stateBytes);
      state = factory.get();
      states[bucket] = state;
    }
    return (T) state;
  }

  @SuppressWarnings("unchecked") // Only the factory's objects are stored.
  public void forEachState(Consumer<T> action) {
    for (Object state : states) {
      if (state != null) {
        action.accept((T) state);
      }
    }
  }

  /**
   * Passes each own state and that of {@code slice} to {@code merger}; see {@link
   * Aggregator#mergeSlice}.
   */
  public void mergeSlice(BucketStates<T> slice, int[] buckets, BiConsumer<T, T> merger) {
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      if (slice.states[bucket] != null) {
        merger.accept(getState(buckets[bucket]), slice.getState(bucket));
      }
    }
  }
}
