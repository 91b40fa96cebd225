package dev.convoy.index.search.query;

import dev.convoy.index.engine.column.ValuePredicate;
import java.util.stream.LongStream;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;

/** Matches documents with a numeric doc value from {@code min} to {@code max}, inclusive. */
final class LongRangeQuery extends ValueQuery {
  private static final int MIN_FILTERED_CLAUSE_COUNT = 3;

  final long min;
  final long max;

  LongRangeQuery(String field, long min, long max) {
    super(
        field,
        new ValuePredicate.Range(min, max),
        _ -> SortedNumericDocValuesField.newSlowRangeQuery(field, min, max));
    this.min = min;
    this.max = max;
  }

  /**
   * Each clause scans the column, so a disjunction of exact values gets one set filter in front.
   */
  static Query addSetFilter(Query query) {
    if (!(query instanceof BooleanQuery bool)
        || bool.clauses().size() < MIN_FILTERED_CLAUSE_COUNT
        || !(bool.clauses().getFirst().query() instanceof LongRangeQuery first)) {
      return query;
    }
    LongStream.Builder exactValues = LongStream.builder();
    for (BooleanClause clause : bool) {
      if (clause.occur() != Occur.SHOULD
          || !(clause.query() instanceof LongRangeQuery range)
          || range.min != range.max
          || !range.getField().equals(first.getField())) {
        return query;
      }
      exactValues.add(range.min);
    }
    return new BooleanQuery.Builder()
        .add(createSet(first.getField(), exactValues.build()), Occur.FILTER)
        .add(query, Occur.MUST)
        .build();
  }

  static Query createSet(String field, LongStream values) {
    long[] members = values.toArray();
    Query set = SortedNumericDocValuesField.newSlowSetQuery(field, members);
    return new ValueQuery(field, ValuePredicate.AnyOf.create(members), _ -> set);
  }
}
