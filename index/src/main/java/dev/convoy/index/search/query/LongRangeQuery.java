package dev.convoy.index.search.query;

import org.apache.lucene.document.SortedNumericDocValuesField;

/** Matches documents with a numeric doc value from {@code min} to {@code max}, inclusive. */
final class LongRangeQuery extends DeferredQuery {
  final String field;
  final long min;
  final long max;

  LongRangeQuery(String field, long min, long max) {
    super(field, _ -> _ -> SortedNumericDocValuesField.newSlowRangeQuery(field, min, max));
    this.field = field;
    this.min = min;
    this.max = max;
  }
}
