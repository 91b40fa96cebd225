package dev.convoy.index.rows;

/** A sequence of integers that is read in its encoded form, in any order. */
@FunctionalInterface
public interface IntegerColumn {
  long getValue(int index);
}
