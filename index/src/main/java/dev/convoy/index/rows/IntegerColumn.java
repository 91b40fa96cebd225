package dev.convoy.index.rows;

/** A sequence of integers that is read in its encoded form, in any order and by any thread. */
@FunctionalInterface
public interface IntegerColumn {
  long getValue(int index);

  /** Decodes the first {@code count} values into {@code target}. */
  default void copyTo(long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = getValue(index);
    }
  }
}
