package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/** Requires one of a few terms. A keyword filter reads the column instead of merging postings. */
final class TermsClause implements SegmentClause {
  private final Column column;
  private final InvertedIndex index;
  private final int[] termIds;
  private final SegmentRange range;
  private final SegmentClause disjunction;
  private final List<InvertedIndex.Postings> postings = new ArrayList<>(1);

  private TermsClause(Column column, int[] termIds, SegmentRange range, SegmentClause disjunction) {
    this.column = column;
    this.index = Objects.requireNonNull(column.terms());
    this.termIds = termIds;
    this.range = range;
    this.disjunction = disjunction;
  }

  /** Returns null if the segment has none of the terms. {@code disjunction} is an equal clause. */
  static @Nullable SegmentClause open(
      List<Term> terms, SegmentRange range, SegmentClause disjunction) {
    Column column = ColumnValues.findColumn(range.leaf().reader(), terms.getFirst().field());
    if (column == null || column.terms() == null) {
      return null;
    }
    int[] termIds = new int[terms.size()];
    int count = 0;
    for (Term term : terms) {
      termIds[count] = column.terms().findTerm(term.bytes());
      count += termIds[count] < 0 ? 0 : 1;
    }
    return count == 0
        ? null
        : new TermsClause(column, Arrays.copyOf(termIds, count), range, disjunction);
  }

  @Override
  public long estimateCost(long maxCost) {
    long postingCount = 0;
    int rangeSize = range.endDoc() - range.startDoc();
    long cost = 0;
    while (cost < maxCost && postings.size() < termIds.length) {
      postings.add(index.getPostings(termIds[postings.size()]));
      postingCount += postings.getLast().docFreq();
      // Assuming an even spread saves two searches through the postings of a clause that filters.
      cost = postingCount * rangeSize / range.leaf().reader().maxDoc();
    }
    return cost;
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    return termIds.length == 1 ? openCursor() : disjunction.openSource(filters);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) throws IOException {
    if (column.type() == ColumnType.KEYWORD && !column.values().isDerived()) {
      long[] ids = new long[termIds.length];
      Arrays.setAll(ids, i -> termIds[i]);
      return range.openValueFilter(column.name(), ValuePredicate.AnyOf.create(ids));
    }
    return termIds.length == 1 ? openCursor() : disjunction.openFilter(candidateCount);
  }

  private PostingsCursor openCursor() {
    return new PostingsCursor(
        postings.isEmpty() ? index.getPostings(termIds[0]) : postings.getFirst(), range);
  }
}
