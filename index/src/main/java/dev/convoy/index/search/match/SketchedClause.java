package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.AmortizedEntry;
import dev.convoy.index.search.common.ColumnValues;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/**
 * A test of one column that takes its bits from a cached {@link ColumnSketch} where that is
 * cheaper. Without a sketch, it records the cost that one would have saved, which decides when one
 * is built. Costs are in scanned values.
 */
final class SketchedClause implements SegmentClause {
  /** A smaller segment is scanned in about the time that other parts of a search take. */
  private static final int MIN_SEGMENT_SIZE = 1 << 15;

  /** The bits of this many documents cost at least, and typically, one scanned value. */
  private static final int MIN_COST_DIVISOR = 32;

  private static final int TYPICAL_COST_DIVISOR = 8;

  /** A smaller saving does not repay a lookup in the cache. */
  private static final int MIN_RECORDED_COST = DocumentBits.MAX_WINDOW_SIZE;

  private final SegmentClause clause;
  private final Column column;
  private final Supplier<ValuePredicate> predicate;
  private final boolean usesLargest;
  private final SegmentRange range;
  private boolean hasLookedUp;
  private ColumnSketch.@Nullable Selection selection;
  private long unrecordedCost;

  private record CacheKey(Object segment, String field, boolean usesLargest) {}

  private SketchedClause(
      SegmentClause clause,
      Column column,
      Supplier<ValuePredicate> predicate,
      boolean usesLargest,
      SegmentRange range) {
    this.clause = clause;
    this.column = column;
    this.predicate = predicate;
    this.usesLargest = usesLargest;
    this.range = range;
  }

  /**
   * Returns {@code clause} itself if no sketch can help it. It must match the documents that have a
   * value in {@code column} which satisfies {@code predicate}.
   */
  static SegmentClause wrap(
      SegmentClause clause, Column column, Supplier<ValuePredicate> predicate, SegmentRange range) {
    LeafReader reader = range.leaf().reader();
    if (reader.maxDoc() < MIN_SEGMENT_SIZE
        || range.getSize() < DocumentBits.MAX_WINDOW_SIZE
        || ColumnValues.isTail(reader)
        || column.documents().valueCount() == 0) {
      return clause;
    }
    if (column.documents().isSingleValued()) {
      return new SketchedClause(clause, column, predicate, false, range);
    }
    // One extreme of an array decides a range that is open at that end.
    ValueBounds bounds = column.bounds();
    return bounds != null
            && predicate.get() instanceof ValuePredicate.Range(long min, long max)
            && (min <= bounds.minimum() || max >= bounds.maximum())
        ? new SketchedClause(clause, column, predicate, max >= bounds.maximum(), range)
        : clause;
  }

  @Override
  public long estimateCost(long maxCost) throws IOException {
    return clause.estimateCost(maxCost);
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    return clause.openSource(filters);
  }

  @Override
  public double estimateSelectivity() throws IOException {
    return clause.estimateSelectivity();
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) throws IOException {
    DocumentFilter filter = clause.openFilter(candidateCount);
    if (filter instanceof DocumentFilter.Expensive
        || candidateCount < range.getSize() / (TYPICAL_COST_DIVISOR * ValueClause.FILTER_COST)) {
      return filter;
    }
    return (docs, count) -> {
      if (count > 0) {
        recordCost((long) count * ValueClause.FILTER_COST, docs[count - 1] - docs[0]);
      }
      return filter.retainMatches(docs, count);
    };
  }

  @Override
  public long estimateBitsCost(long maxCost) throws IOException {
    long cost = clause.estimateBitsCost(maxCost);
    ColumnSketch.Selection cheaper = findCheaperSelection(Math.min(cost, maxCost));
    return cheaper == null ? cost : cheaper.estimateCost(range);
  }

  @Override
  public DocumentBits openBits() throws IOException {
    long cost = Math.min(range.getSize(), clause.estimateBitsCost(range.getSize()));
    ColumnSketch.Selection cheaper = findCheaperSelection(cost);
    if (cheaper != null) {
      return cheaper.openBits(range.openValueFilter(column.name(), predicate.get()));
    }
    DocumentBits bits = clause.openBits();
    return (from, to, words) -> {
      recordCost(cost * (to - from) / range.getSize(), to - from);
      bits.setBits(from, to, words);
    };
  }

  private ColumnSketch.@Nullable Selection findCheaperSelection(long maxCost) {
    if (!hasLookedUp && maxCost > range.getSize() / MIN_COST_DIVISOR) {
      hasLookedUp = true;
      ColumnSketch sketch = column.values().isDerived() ? null : createEntry().findValue();
      selection = sketch == null ? null : sketch.selectBins(predicate.get());
    }
    return selection != null && selection.estimateCost(range) < maxCost ? selection : null;
  }

  /** Records that {@code documentCount} consecutive documents took {@code cost}. */
  private void recordCost(long cost, int documentCount) {
    unrecordedCost += Math.max(0, cost - documentCount / TYPICAL_COST_DIVISOR);
    if (unrecordedCost >= MIN_RECORDED_COST && selection == null && !column.values().isDerived()) {
      var _ =
          createEntry()
              .findOrBuild(
                  unrecordedCost,
                  () ->
                      new ColumnSketch(range.leaf().reader(), column, usesLargest, range.budget()));
      unrecordedCost = 0;
    }
  }

  private AmortizedEntry<ColumnSketch> createEntry() {
    LeafReader reader = range.leaf().reader();
    return new AmortizedEntry<>(
        new CacheKey(
            Objects.requireNonNull(ColumnValues.getCacheKey(reader)), column.name(), usesLargest),
        ColumnSketch.class,
        (long) ColumnSketch.BUILD_COST_PER_DOCUMENT
            * Math.max(reader.maxDoc(), column.documents().valueCount()),
        ColumnSketch.estimateHeapBytes(reader.maxDoc()),
        range.budget());
  }
}
