package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.search.common.ColumnValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * Requires one of some terms. It reads their postings, or a keyword's column if that is cheaper.
 */
final class TermsClause implements SegmentClause {
  /** The postings of up to this many terms are read side by side. */
  private static final int MAX_CURSOR_COUNT = 16;

  /** Opening a term's postings costs about as much as scanning this many documents. */
  private static final int COST_PER_TERM = 128;

  /** A sealed segment decodes a whole block for it. */
  private static final int SEALED_COST_PER_TERM = 2_048;

  private final Column column;
  private final InvertedIndex index;
  private final TermIds ids;
  private final SegmentRange range;
  private final List<InvertedIndex.Postings> postings = new ArrayList<>(1);
  private long postingCount;
  private @Nullable SegmentClause union;

  private TermsClause(Column column, TermIds ids, SegmentRange range) {
    this.column = column;
    this.index = Objects.requireNonNull(column.terms());
    this.ids = ids;
    this.range = range;
  }

  /** Returns null if {@code finder} finds no term of {@code field} in the segment. */
  static @Nullable SegmentClause open(
      String field, IOFunction<InvertedIndex, TermIds> finder, SegmentRange range)
      throws IOException {
    Column column = ColumnValues.findColumn(range.leaf().reader(), field);
    if (column == null || column.terms() == null) {
      return null;
    }
    TermIds ids = finder.apply(column.terms());
    if (ids.count() == 0) {
      return null;
    }
    var clause = new TermsClause(column, ids, range);
    return column.type() == ColumnType.KEYWORD
        ? SketchedClause.wrap(clause, column, ids::toPredicate, range)
        : clause;
  }

  @Override
  public long estimateCost(long maxCost) {
    return prefersScan() ? maxCost : estimateMatchCount(maxCost);
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    if (ids.count() == 1) {
      return openCursor(0);
    }
    return ids.count() <= MAX_CURSOR_COUNT && postingCount > ColumnValues.BATCH_SIZE
        ? new WindowSource(openBits(), range)
        : getUnion().openSource(filters);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) throws IOException {
    if (hasKeywordColumn()
        && (ids.count() > 1
            || column.documents().isSingleValued()
            || ColumnValues.isTail(range.leaf().reader()))) {
      return range.openValueFilter(column.name(), ids.toPredicate());
    }
    if (ids.count() > MAX_CURSOR_COUNT) {
      return getUnion().openFilter(candidateCount);
    }
    return ids.count() == 1
        ? openCursor(0)
        : DocumentFilter.createUnion(
            IntStream.range(0, ids.count()).<DocumentFilter>mapToObj(this::openCursor).toList());
  }

  @Override
  public double estimateSelectivity() {
    return ColumnValues.isTail(range.leaf().reader())
        ? 0.5
        : (double) estimateMatchCount(Long.MAX_VALUE) / range.getSize();
  }

  @Override
  public long estimateBitsCost(long maxCost) {
    // A tail finds a term's postings by scanning the column.
    if (ColumnValues.isTail(range.leaf().reader()) || prefersScan()) {
      return maxCost;
    }
    return ids.count() > MAX_CURSOR_COUNT && ids.listed() != null
        ? (long) estimateUnionCost(estimateMatchCount(Long.MAX_VALUE))
        : 2 * estimateMatchCount(maxCost / 2 + 1);
  }

  @Override
  public DocumentBits openBits() throws IOException {
    if (prefersScan()) {
      return range.openValueBits(column.name(), ids.toPredicate());
    }
    if (ids.count() > MAX_CURSOR_COUNT) {
      return getUnion().openBits();
    }
    List<PostingsCursor> cursors =
        IntStream.range(0, ids.count()).mapToObj(this::openCursor).toList();
    return (from, to, words) -> {
      for (PostingsCursor cursor : cursors) {
        cursor.setBits(from, to, words);
      }
    };
  }

  private boolean hasKeywordColumn() {
    return column.type() == ColumnType.KEYWORD && !column.values().isDerived();
  }

  /** A scan can stop early, whereas the postings of many terms are read in full. */
  private boolean prefersScan() {
    if (ids.count() <= MAX_CURSOR_COUNT || !hasKeywordColumn()) {
      return false;
    }
    long matchCount = Math.max(1, estimateMatchCount(Long.MAX_VALUE));
    double scannedShare = Math.min(1, (double) range.neededMatchCount() / (double) matchCount);
    // A tail finds a term's postings by scanning the column.
    return ColumnValues.isTail(range.leaf().reader())
        || scannedShare * range.getSize() < estimateUnionCost(matchCount);
  }

  /**
   * The union reads the postings of the whole segment, of which the range has {@code matchCount}.
   */
  private double estimateUnionCost(long matchCount) {
    boolean isSealed = ColumnValues.isSealed(range.leaf().reader());
    return (isSealed ? SEALED_COST_PER_TERM : COST_PER_TERM)
            * (ids.listed() == null ? 1.0 : ids.count())
        + 2.0 * (double) matchCount * range.leaf().reader().maxDoc() / range.getSize();
  }

  /**
   * Assumes an even spread, which saves two searches through the postings of a clause that filters.
   */
  private long estimateMatchCount(long maxCount) {
    double share = (double) range.getSize() / range.leaf().reader().maxDoc();
    if (ids.count() > MAX_CURSOR_COUNT
        && ids.listed() == null
        && !ColumnValues.isTail(range.leaf().reader())) {
      return (long)
          (share
              * (index.getPostings(ids.get(ids.count() - 1)).to()
                  - index.getPostings(ids.first()).from()));
    }
    if (ids.count() > MAX_CURSOR_COUNT) {
      InvertedIndex.Statistics statistics = index.getStatistics();
      return (long) (share * ids.count() * statistics.sumDocFreq() / statistics.termCount());
    }
    while ((long) (share * (double) postingCount) < maxCount && postings.size() < ids.count()) {
      postings.add(index.getPostings(ids.get(postings.size())));
      postingCount += postings.getLast().docFreq();
    }
    return (long) (share * (double) postingCount);
  }

  private PostingsCursor openCursor(int position) {
    return new PostingsCursor(
        position < postings.size() ? postings.get(position) : index.getPostings(ids.get(position)),
        range);
  }

  /** In a segment, the postings of consecutive terms are one run of an array. */
  private SegmentClause getUnion() throws IOException {
    if (union == null) {
      int maxDoc = range.leaf().reader().maxDoc();
      boolean hasRuns = !ColumnValues.isTail(range.leaf().reader());
      var collector =
          new ValueIndexCollector(
              new DocumentIndex(maxDoc, maxDoc, null, null),
              range,
              estimateMatchCount(Long.MAX_VALUE) * maxDoc / range.getSize());
      int[] docs = new int[ColumnValues.BATCH_SIZE];
      LongArray scanner = null;
      for (int position = 0, last; position < ids.count(); position = last + 1) {
        last = hasRuns && ids.listed() == null ? ids.count() - 1 : position;
        while (hasRuns && last + 1 < ids.count() && ids.get(last + 1) == ids.get(last) + 1) {
          last++;
        }
        InvertedIndex.Postings first = index.getPostings(ids.get(position));
        scanner = hasRuns && scanner != null ? scanner : first.documents().openScanner();
        int end = last == position ? first.to() : index.getPostings(ids.get(last)).to();
        for (int from = first.from(), count; from < end; from += count) {
          count = Math.min(end - from, docs.length - from % docs.length);
          scanner.copyRange(from, count, docs);
          collector.acceptIndexes(docs, count);
        }
      }
      union = collector.buildDocuments().toClause();
    }
    return union;
  }
}
