package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.engine.column.ValueIndex;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.query.ValueQuery;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.DocIdSetBuilder;
import org.jspecify.annotations.Nullable;

/** A test of column values. It produces candidates only if the column has a {@link ValueIndex}. */
final class ValueClause implements SegmentClause {
  /** An index yields all its candidates at once and unordered, whereas a scan can stop early. */
  private static final int COST_PER_LEAF = 4 * ValueIndex.LEAF_SIZE;

  private final Column column;
  private final ValuePredicate predicate;
  private final SegmentRange range;
  private final IntArrayList leaves = new IntArrayList();

  private ValueClause(Column column, ValuePredicate predicate, SegmentRange range) {
    this.column = column;
    this.predicate = predicate;
    this.range = range;
  }

  /** Returns null if no value of the segment can match. */
  static @Nullable SegmentClause open(ValueQuery query, SegmentRange range) {
    Column column = ColumnValues.findColumn(range.leaf().reader(), query.getField());
    if (column == null) {
      return null;
    }
    ValueBounds bounds = column.bounds();
    ValuePredicate predicate = query.getPredicate();
    return bounds == null || predicate.mayMatchBetween(bounds.minimum(), bounds.maximum())
        ? new ValueClause(column, predicate, range)
        : null;
  }

  @Override
  public long estimateCost(long maxCost) {
    if (column.valueIndex() == null) {
      return maxCost;
    }
    column.valueIndex().findLeaves(predicate, (int) (maxCost / COST_PER_LEAF), leaves);
    return (long) leaves.size() * COST_PER_LEAF;
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    LongArray order = Objects.requireNonNull(column.valueIndex()).getOrder();
    LongArray documents = column.documents().list();
    var builder = new DocIdSetBuilder(range.leaf().reader().maxDoc());
    DocIdSetBuilder.BulkAdder adder = builder.grow(leaves.size() * ValueIndex.LEAF_SIZE);
    int[] valueIndexes = new int[ValueIndex.LEAF_SIZE];
    for (int i = 0; i < leaves.size(); i++) {
      int from = leaves.get(i) * ValueIndex.LEAF_SIZE;
      int count = Math.min(ValueIndex.LEAF_SIZE, column.documents().valueCount() - from);
      order.copyRange(from, count, valueIndexes);
      for (int j = 0; j < count; j++) {
        adder.add(documents == null ? valueIndexes[j] : (int) documents.get(valueIndexes[j]));
      }
    }
    filters.add(range.openValueFilter(column.name(), predicate));
    return new ScorerCursor(
        new ConstantScoreScorer(0, ScoreMode.COMPLETE_NO_SCORES, builder.build().iterator()),
        range,
        false);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) {
    return range.openValueFilter(column.name(), predicate);
  }
}
