package dev.convoy.index.document;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list of dictionary entries, one of which an operation selects. The selector is the
 * gamma-coded index, or absent while the list had one entry. One thread appends; any thread reads.
 */
class Choices<T> {
  private volatile Object[] entries = new Object[1];
  private volatile long selectorFromSeqNo = Long.MAX_VALUE;
  private int size;

  /** Most lists have one entry; this reference saves them the cache miss on the array. */
  private @Nullable T first;

  /** Appends an entry that operation {@code seqNo} defines. */
  void add(T entry, long seqNo) {
    Object[] array = size < entries.length ? entries : Arrays.copyOf(entries, size * 2);
    array[size] = entry;
    entries = array;
    if (size == 0) {
      first = entry;
    }
    if (++size == 2) {
      selectorFromSeqNo = seqNo;
    }
  }

  @SuppressWarnings("unchecked")
  T get(int index) {
    return index == 0 ? Objects.requireNonNull(first) : (T) entries[index];
  }

  int size() {
    return size;
  }

  /** Returns null if this thread sees no entry at {@code index}. */
  @SuppressWarnings("unchecked")
  @Nullable T find(int index) {
    if (index == 0) {
      return first;
    }
    Object[] array = entries;
    return index < array.length ? (T) array[index] : null;
  }

  boolean hasSelector(long seqNo) {
    return seqNo >= selectorFromSeqNo;
  }

  T readChoice(BitReader input, long seqNo) {
    return get(readIndex(input, seqNo));
  }

  int readIndex(BitReader input, long seqNo) {
    return hasSelector(seqNo) ? input.readGamma() : 0;
  }

  void writeChoice(BitWriter output, int index) {
    if (size > 1) {
      output.writeGamma(index);
    }
  }
}
