package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.engine.column.ValueIndex;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.ScoreMode;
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
  static @Nullable SegmentClause open(String field, ValuePredicate predicate, SegmentRange range) {
    Column column = ColumnValues.findColumn(range.leaf().reader(), field);
    if (column == null) {
      return null;
    }
    ValueBounds bounds = column.bounds();

    return bounds == null || predicate.mayMatchBetween(bounds.minimum(), bounds.maximum())
        ? new ValueClause(column, predicate, range)
        : null;
  }

  @Override
  public long estimateCost(long maxCost) {
    if (column.valueIndex() == null) {
      return maxCost;
    }
    leaves.clear();
    column.valueIndex().findLeaves(predicate, (int) (maxCost / COST_PER_LEAF), leaves);
    return (long) leaves.size() * COST_PER_LEAF;
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    DocumentFilter filter = range.openValueFilter(column.name(), predicate);
    filters.add(column.values().isDerived() ? skipWholeLeaves(filter) : filter);
    return new ScorerCursor(
        new ConstantScoreScorer(
            0,
            ScoreMode.COMPLETE_NO_SCORES,
            column.collectLeafDocuments(leaves, range.leaf().reader().maxDoc())),
        range,
        false);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) {
    return range.openValueFilter(column.name(), predicate);
  }

  @Override
  public DocumentBits openBits() throws IOException {
    if (estimateCost(range.getSize()) >= range.getSize()) {
      return range.openValueBits(column.name(), predicate);
    }
    List<DocumentFilter> filters = new ArrayList<>();
    return new SourceBits(openSource(filters), filters);
  }

  /** Applies {@code filter} only to the candidates from leaves that match in part. */
  private DocumentFilter skipWholeLeaves(DocumentFilter filter) throws IOException {
    var partialLeaves = new IntArrayList();
    for (int i = 0; i < leaves.size(); i++) {
      if (!Objects.requireNonNull(column.valueIndex()).matchesWholeLeaf(leaves.get(i), predicate)) {
        partialLeaves.add(leaves.get(i));
      }
    }
    DocIdSetIterator uncertain =
        column.collectLeafDocuments(partialLeaves, range.leaf().reader().maxDoc());
    int[] tested = new int[1];
    return new DocumentFilter.Expensive(
        (docs, count) -> {
          int matchCount = 0;
          for (int i = 0; i < count; i++) {
            int next = uncertain.docID() < docs[i] ? uncertain.advance(docs[i]) : uncertain.docID();
            tested[0] = docs[i];
            if (next != docs[i] || filter.retainMatches(tested, 1) == 1) {
              docs[matchCount++] = docs[i];
            }
          }
          return matchCount;
        });
  }
}
