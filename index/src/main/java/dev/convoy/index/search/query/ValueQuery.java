package dev.convoy.index.search.query;

import java.util.function.LongPredicate;

/** A query that matches the documents with a doc value that satisfies a predicate. */
public sealed class ValueQuery extends DeferredQuery permits LongRangeQuery {
  private final String field;
  private final LongPredicate predicate;

  /** {@code resolver} returns an equivalent Lucene query. */
  ValueQuery(String field, LongPredicate predicate, SegmentResolver resolver) {
    super(field, _ -> resolver);
    this.field = field;
    this.predicate = predicate;
  }

  public String getField() {
    return field;
  }

  public LongPredicate getPredicate() {
    return predicate;
  }

  /** Returns false if no value from {@code minimum} to {@code maximum} can match. */
  public boolean mayMatchBetween(long minimum, long maximum) {
    return true;
  }
}
