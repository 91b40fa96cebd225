package dev.convoy.index.directory;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** A reusable list of (ordinal of a shard summary, number of documents). Not thread-safe. */
final class Postings {
  /** The count of a shard that may hold any number of documents. */
  static final int UNKNOWN_COUNT = 0;

  private long[] elements = new long[8];
  private int size;

  int size() {
    return size;
  }

  int getOrdinal(int index) {
    return (int) (elements[index] >>> Integer.SIZE);
  }

  int getCount(int index) {
    return (int) elements[index];
  }

  void add(int ordinal, int count) {
    if (size == elements.length) {
      elements = Arrays.copyOf(elements, 2 * size);
    }
    elements[size++] = (long) ordinal << Integer.SIZE | count;
  }

  void clear() {
    size = 0;
  }

  /** Leaves one element per ordinal, ascending. Counts add up only where {@code isDisjoint}. */
  void sortAndCombine(IntPredicate isDisjoint) {
    if (isStrictlyAscending()) {
      return;
    }
    Arrays.sort(elements, 0, size);
    int sortedCount = size;
    size = 0;
    for (int index = 0; index < sortedCount; index++) {
      int ordinal = getOrdinal(index);
      int count = getCount(index);
      if (size > 0 && getOrdinal(size - 1) == ordinal) {
        int previous = getCount(--size);
        boolean isKnown =
            previous != UNKNOWN_COUNT && count != UNKNOWN_COUNT && previous + count > 0;
        count = isKnown && isDisjoint.test(ordinal) ? previous + count : UNKNOWN_COUNT;
      }
      add(ordinal, count);
    }
  }

  private boolean isStrictlyAscending() {
    int index = 1;
    while (index < size && getOrdinal(index - 1) < getOrdinal(index)) {
      index++;
    }
    return index >= size;
  }
}
