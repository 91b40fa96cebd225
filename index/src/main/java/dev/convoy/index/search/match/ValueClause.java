package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.index.search.query.ValueQuery;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A range or bounding box. It filters by column, and produces candidates only from geo points. */
final class ValueClause extends LuceneClause {
  private final DocumentFilter filter;
  private final boolean hasPoints;

  private ValueClause(
      SnapshotSearcher searcher, ValueQuery query, SegmentRange range, boolean hasPoints) {
    super(searcher, query, range);
    this.filter = range.openValueFilter(query.getField(), query.getPredicate());
    this.hasPoints = hasPoints;
  }

  /** Returns null if no value of the segment can match. */
  static @Nullable SegmentClause open(
      SnapshotSearcher searcher, ValueQuery query, SegmentRange range) {
    Column column = ColumnValues.findColumn(range.leaf().reader(), query.getField());
    if (column == null) {
      return null;
    }
    ValueBounds bounds = column.bounds();
    return bounds == null || query.mayMatchBetween(bounds.minimum(), bounds.maximum())
        ? new ValueClause(searcher, query, range, column.points() != null)
        : null;
  }

  @Override
  public long estimateCost() throws IOException {
    return hasPoints ? super.estimateCost() : Long.MAX_VALUE;
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) {
    return filter;
  }
}
