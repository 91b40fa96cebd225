package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.engine.column.ValueOrder;
import dev.convoy.index.engine.column.ValueOrder.Ranks;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A test of column values. With a {@link ValueOrder}, it counts by rank, and lists the matching or
 * the other values if that is cheaper than a scan. Costs are in scanned values.
 */
final class ValueClause implements SegmentClause {
  /** Finding the ranks of one range of values. */
  private static final int SEARCH_COST = 1_024;

  private static final int MAX_TRIAL_SEARCH_COUNT = 8;

  /** Reading one element of the order, and setting its bit. */
  private static final int LISTING_COST = 2;

  /** Finding the document of a listed value in a column with arrays. */
  private static final int MAPPING_COST = 10;

  /** Testing one candidate, which is the unit of {@link #estimateCost}. */
  static final int FILTER_COST = 5;

  private final Column column;
  private final ValuePredicate predicate;
  private final SegmentRange range;

  // Set by findRanks. The ranks ascend.
  private @Nullable ValueOrder order;
  private List<Ranks> matchingRanks = List.of();
  private int matchingCount;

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
    if (column.valueIndex() != null) {
      return new GeoClause(column, column.valueIndex(), predicate, range);
    }
    ValueBounds bounds = column.bounds();
    return bounds == null || predicate.mayMatchBetween(bounds.minimum(), bounds.maximum())
        ? SketchedClause.wrap(
            new ValueClause(column, predicate, range), column, () -> predicate, range)
        : null;
  }

  /** Returns the documents of {@code range} with a value of listed {@code ranks}. */
  static DocumentSet collectRanks(
      Column column, ValueOrder order, List<Ranks> ranks, SegmentRange range) throws IOException {
    var collector = new ValueIndexCollector(column.documents(), range, countRanks(ranks));
    for (Ranks part : ranks) {
      order.visitIndexes(part, collector);
    }
    return collector.buildDocuments();
  }

  @Override
  public long estimateCost(long maxCost) {
    if (!findRanks(Math.min(maxCost, range.getSize()) * FILTER_COST)) {
      return maxCost;
    }
    long cost = Math.min(estimateListingCost(matchingRanks), range.getSize() + FILTER_COST);
    return Math.min(range.getSize(), Math.max(estimateMatchCount(), cost / FILTER_COST));
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    boolean isCounted =
        column.documents().isSingleValued() && range.getSize() == range.leaf().reader().maxDoc();
    if (matchingCount <= ColumnValues.BATCH_SIZE && prefersListing(matchingRanks)) {
      return listMatches(matchingRanks).openSource(filters);
    }
    // A count alone never opens the bits.
    DocumentBits lazyBits =
        new DocumentBits() {
          private @Nullable DocumentBits bits;

          @Override
          public void setBits(int from, int to, long[] words) throws IOException {
            if (bits == null) {
              bits = openBits();
            }
            bits.setBits(from, to, words);
          }
        };
    return new WindowSource(
        lazyBits, range, isCounted ? matchingCount : WindowSource.UNKNOWN_COUNT);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) {
    return range.openValueFilter(column.name(), predicate);
  }

  @Override
  public double estimateSelectivity() {
    return findRanks(range.getSize())
        ? (double) matchingCount / range.leaf().reader().maxDoc()
        : 0.5;
  }

  @Override
  public long estimateBitsCost(long maxCost) {
    return findRanks(maxCost / 4) ? estimateListingCost(selectListedRanks()) : maxCost;
  }

  /**
   * A search that may stop early scans first, and lists once the scan has cost a part of that. The
   * other clauses decide how far it reads, so no estimate of this one can tell.
   */
  @Override
  public DocumentBits openBits() throws IOException {
    long listingCost =
        findRanks(range.getSize()) ? estimateListingCost(selectListedRanks()) : Long.MAX_VALUE;
    if (listingCost >= range.getSize()) {
      return range.openValueBits(column.name(), predicate);
    }
    if (prefersListing(selectListedRanks())) {
      return listBits();
    }
    return new DocumentBits() {
      private DocumentBits bits = range.openValueBits(column.name(), predicate);
      private long remainingScanCount = listingCost / 2;
      private boolean isListed;

      @Override
      public void setBits(int from, int to, long[] words) throws IOException {
        if (!isListed && remainingScanCount < 0 && range.endDoc() - from > listingCost) {
          bits = listBits();
          isListed = true;
        }
        remainingScanCount -= to - from;
        bits.setBits(from, to, words);
      }
    };
  }

  private DocumentBits listBits() throws IOException {
    SegmentClause listed = listMatches(selectListedRanks());
    return (listsComplement() ? new NegationClause(listed, range) : listed).openBits();
  }

  private List<Ranks> selectListedRanks() {
    return listsComplement() ? listOtherRanks() : matchingRanks;
  }

  private boolean listsComplement() {
    DocumentIndex documents = column.documents();
    return matchingCount > documents.valueCount() / 2
        && documents.isSingleValued()
        && documents.valueCount() == range.leaf().reader().maxDoc();
  }

  /**
   * Returns false if there is no order, or if searching it would cost more than {@code maxCost}.
   */
  private boolean findRanks(long maxCost) {
    if (order != null) {
      return true;
    }
    long searchCount =
        switch (predicate) {
          case ValuePredicate.Range _ -> 1;
          case ValuePredicate.AnyOf set -> set.ascending().length;
          default -> Integer.MAX_VALUE;
        };
    // A part of a segment is often one of many.
    long limit = range.getSize() == range.leaf().reader().maxDoc() ? maxCost : maxCost / 8;
    ValueOrder found = searchCount * SEARCH_COST > limit ? null : column.findValueOrder();
    if (found == null) {
      return false;
    }
    if (searchCount > MAX_TRIAL_SEARCH_COUNT) {
      range.budget().abortTrial();
    }
    List<Ranks> ranks = new ArrayList<>();
    if (predicate instanceof ValuePredicate.Range(long min, long max)) {
      // An end beyond the column's bounds needs no search.
      ValueBounds bounds = Objects.requireNonNull(column.bounds());
      ranks.add(
          found.findRanks(
              min <= bounds.minimum() ? Long.MIN_VALUE : min,
              max >= bounds.maximum() ? Long.MAX_VALUE : max));
    } else if (predicate instanceof ValuePredicate.AnyOf set) {
      long[] values = set.ascending().longs;
      for (int i = 0; i < values.length; i++) {
        if (i == 0 || values[i] != values[i - 1]) {
          ranks.add(found.findRanks(values[i], values[i]));
        }
      }
    }
    order = found;
    matchingRanks = ranks;
    matchingCount = countRanks(ranks);
    return true;
  }

  private List<Ranks> listOtherRanks() {
    List<Ranks> others = new ArrayList<>();
    int from = 0;
    for (Ranks ranks : matchingRanks) {
      others.add(new Ranks(from, ranks.from()));
      from = ranks.to();
    }
    others.add(new Ranks(from, column.documents().valueCount()));
    return others;
  }

  /** A scan can stop early, whereas the order yields the matches of the whole segment. */
  private boolean prefersListing(List<Ranks> ranks) {
    double scannedShare =
        Math.min(1, (range.neededMatchCount() + 1.0) / (double) Math.max(1, estimateMatchCount()));
    return (double) estimateListingCost(ranks) < scannedShare * range.getSize();
  }

  private long estimateListingCost(List<Ranks> ranks) {
    for (Ranks part : ranks) {
      if (!Objects.requireNonNull(order).isListed(part)) {
        return Integer.MAX_VALUE;
      }
    }
    int mappingCost = column.documents().isSingleValued() ? 0 : MAPPING_COST;
    return (long) (LISTING_COST + mappingCost) * countRanks(ranks);
  }

  /** Assumes an even spread. */
  private long estimateMatchCount() {
    return (long) matchingCount * range.getSize() / range.leaf().reader().maxDoc();
  }

  private SegmentClause listMatches(List<Ranks> ranks) throws IOException {
    return collectRanks(column, Objects.requireNonNull(order), ranks, range).toClause();
  }

  private static int countRanks(List<Ranks> ranks) {
    int count = 0;
    for (Ranks part : ranks) {
      count += part.getCount();
    }
    return count;
  }
}
