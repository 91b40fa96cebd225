package dev.convoy.index.search.query;

import org.apache.lucene.document.SortedNumericDocValuesField;

/** Matches documents with a numeric doc value from {@code min} to {@code max}, inclusive. */
final class LongRangeQuery extends ValueQuery {
  final long min;
  final long max;

  LongRangeQuery(String field, long min, long max) {
    super(
        field,
        value -> isWithin(value, min, max),
        _ -> SortedNumericDocValuesField.newSlowRangeQuery(field, min, max));
    this.min = min;
    this.max = max;
  }

  /** Needs one comparison, and so no unpredictable branch. */
  static boolean isWithin(long value, long min, long max) {
    return Long.compareUnsigned(value - min, max - min) <= 0;
  }

  @Override
  public boolean mayMatchBetween(long minimum, long maximum) {
    return minimum <= max && maximum >= min;
  }
}
