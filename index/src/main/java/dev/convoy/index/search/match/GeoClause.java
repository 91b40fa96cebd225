package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.ValueIndex;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A test of geo points through their {@link ValueIndex}. It reads only the points near an edge. */
final class GeoClause implements SegmentClause {
  /** An index yields all its candidates at once and unordered, whereas a scan can stop early. */
  private static final int COST_PER_LEAF = 2 * ValueIndex.LEAF_SIZE;

  private final Column column;
  private final ValueIndex index;
  private final ValuePredicate predicate;
  private final SegmentRange range;

  /** Null until a search of the index has finished within its limit. */
  private ValueIndex.@Nullable Leaves leaves;

  GeoClause(Column column, ValueIndex index, ValuePredicate predicate, SegmentRange range) {
    this.column = column;
    this.index = index;
    this.predicate = predicate;
    this.range = range;
  }

  @Override
  public long estimateCost(long maxCost) {
    if (leaves == null) {
      int maxLeafCount = (int) Math.min(Integer.MAX_VALUE, maxCost / COST_PER_LEAF);
      ValueIndex.Leaves found = index.findLeaves(predicate, maxLeafCount);
      if (found.getCount() > maxLeafCount) {
        return maxCost;
      }
      leaves = found;
    }
    return (long) leaves.getCount() * COST_PER_LEAF;
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    return collectMatches(Objects.requireNonNull(leaves)).toClause().openSource(filters);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) {
    return range.openValueFilter(column.name(), predicate);
  }

  @Override
  public DocumentBits openBits() throws IOException {
    return estimateCost(range.getSize()) < range.getSize()
        ? collectMatches(Objects.requireNonNull(leaves)).toClause().openBits()
        : range.openValueBits(column.name(), predicate);
  }

  private DocumentSet collectMatches(ValueIndex.Leaves found) throws IOException {
    int valueCount = column.documents().valueCount();
    var matches = createCollector(found.getCount());
    index.visitLeaves(found.whole(), valueCount, matches);
    var candidates = createCollector(found.partial().size());
    index.visitLeaves(found.partial(), valueCount, candidates);
    LongArray points = column.values().openScanner();
    int maxCount = Math.min(ColumnValues.BATCH_SIZE, found.partial().size() * ValueIndex.LEAF_SIZE);
    long[] values = new long[maxCount];
    int[] selected = new int[maxCount];
    candidates.visitIndexes(
        (indexes, count) -> {
          range.budget().checkDeadline();
          points.gather(indexes, count, values);
          int matchCount = predicate.selectMatches(values, count, selected);
          for (int i = 0; i < matchCount; i++) {
            indexes[i] = indexes[selected[i]];
          }
          matches.acceptIndexes(indexes, matchCount);
        });
    return matches.buildDocuments();
  }

  private ValueIndexCollector createCollector(int leafCount) {
    return new ValueIndexCollector(
        column.documents(), range, (long) leafCount * ValueIndex.LEAF_SIZE);
  }
}
