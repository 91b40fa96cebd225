package dev.convoy.index.engine.column;

/** An immutable sequence of integers with random access. */
public interface LongArray {
  long get(int index);

  /** Copies the first {@code count} elements to {@code target}, starting at {@code offset}. */
  void copyTo(long[] target, int offset, int count);

  /** A view of a {@code long[]}. */
  record OfLongs(long[] values) implements LongArray {
    @Override
    public long get(int index) {
      return values[index];
    }

    @Override
    public void copyTo(long[] target, int offset, int count) {
      System.arraycopy(values, 0, target, offset, count);
    }
  }

  /** A view of an {@code int[]}. */
  record OfInts(int[] values) implements LongArray {
    @Override
    public long get(int index) {
      return values[index];
    }

    @Override
    public void copyTo(long[] target, int offset, int count) {
      for (int index = 0; index < count; index++) {
        target[offset + index] = values[index];
      }
    }
  }
}
