package dev.convoy.index.search.query;

import dev.convoy.index.engine.column.ValuePredicate;

/** A query that matches the documents with a doc value that satisfies a predicate. */
public sealed class ValueQuery extends DeferredQuery permits LongRangeQuery {
  private final String field;
  private final ValuePredicate predicate;

  /** {@code resolver} returns an equivalent Lucene query. */
  ValueQuery(String field, ValuePredicate predicate, SegmentResolver resolver) {
    super(field, _ -> resolver);
    this.field = field;
    this.predicate = predicate;
  }

  public static ValueQuery createRange(String field, long min, long max) {
    return new LongRangeQuery(field, min, max);
  }

  public String getField() {
    return field;
  }

  public ValuePredicate getPredicate() {
    return predicate;
  }
}
