package dev.convoy.index.engine.segment.encoding;

/** Restores a column's values from the narrower integer codes that are stored. */
public sealed interface ValueScale permits DecimalScale, PointScale {
  long decodeValue(long code);

  /** Replaces the codes between the indexes {@code from} and {@code to} by their values. */
  void decodeValues(long[] codes, int from, int to);
}
