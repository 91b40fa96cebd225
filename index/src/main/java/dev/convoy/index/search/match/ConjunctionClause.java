package dev.convoy.index.search.match;

import dev.convoy.index.search.common.ColumnValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requires all of its clauses. Without any, it matches every document. */
final class ConjunctionClause implements SegmentClause {
  /** With this few candidates, filtering them is cheaper than estimating another clause's cost. */
  private static final int NEGLIGIBLE_COST = 256;

  /** Filtering one candidate costs about as much as finding the bits of this many documents. */
  private static final int FILTER_COST = 5;

  /** Opening a block of a column for a filter costs as much as scanning this many values. */
  private static final int BLOCK_COST = 50;

  /** Combining windows of this many documents costs as much as scanning one value. */
  private static final int WINDOW_COST_DIVISOR = 32;

  /** With fewer candidates, estimating every clause costs more than their order saves. */
  private static final int MIN_ORDERED_COST = 8_192;

  private final List<SegmentClause> clauses;
  private final SegmentRange range;

  /** The cost of the first clause, or more than the range's size if every clause has to scan. */
  private long leadCost = -1;

  /** Takes over {@code clauses}. */
  ConjunctionClause(List<SegmentClause> clauses, SegmentRange range) {
    this.clauses = clauses;
    this.range = range;
  }

  boolean matchesAll() {
    return clauses.isEmpty();
  }

  @Override
  public long estimateCost(long maxCost) throws IOException {
    if (leadCost < 0) {
      leadCost = range.getSize() + 1L;
      int leadIndex = 0;
      for (int index = 0; index < clauses.size(); index++) {
        long cost =
            leadCost <= NEGLIGIBLE_COST ? leadCost : clauses.get(index).estimateCost(leadCost);
        if (cost < leadCost) {
          leadCost = cost;
          leadIndex = index;
        }
      }
      if (leadIndex > 0) {
        clauses.addFirst(clauses.remove(leadIndex));
      }
      if (leadCost > MIN_ORDERED_COST && clauses.size() > 1) {
        orderBySelectivity(
            clauses.subList(leadCost * FILTER_COST > range.getSize() ? 0 : 1, clauses.size()));
      }
    }
    return leadCost;
  }

  /** Unlike other clauses, this one needs no estimate first. */
  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    long cost = estimateCost(Long.MAX_VALUE);
    boolean hasLead = cost <= range.getSize();
    boolean isDense = !hasLead || (clauses.size() > 1 && prefersBits(cost));
    if (isDense && !clauses.isEmpty() && range.getSize() > NEGLIGIBLE_COST) {
      return new WindowSource(openBits(), range);
    }
    DocumentSource source = hasLead ? clauses.getFirst().openSource(filters) : range.openSource();
    for (int index = hasLead ? 1 : 0; index < clauses.size(); index++) {
      filters.add(clauses.get(index).openFilter(cost));
    }
    return source;
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) throws IOException {
    List<DocumentFilter> filters = new ArrayList<>();
    for (SegmentClause clause : clauses) {
      filters.add(clause.openFilter(candidateCount));
    }
    return (docs, count) -> DocumentFilter.applyAll(filters, docs, count);
  }

  @Override
  public DocumentBits openBits() throws IOException {
    if (clauses.size() < 2) {
      return clauses.isEmpty() ? Words::setRange : clauses.getFirst().openBits();
    }
    var _ = estimateCost(Long.MAX_VALUE);
    return new Intersection();
  }

  /** The sooner few documents are left, the fewer columns are scanned whole. */
  private static void orderBySelectivity(List<SegmentClause> ordered) throws IOException {
    var selectivities = new IdentityHashMap<SegmentClause, Double>();
    for (int index = 0; index < ordered.size() && ordered.size() > 1; index++) {
      selectivities.put(ordered.get(index), ordered.get(index).estimateSelectivity());
    }
    ordered.sort(Comparator.comparingDouble(clause -> selectivities.getOrDefault(clause, 0.0)));
  }

  private boolean prefersBits(long candidateCount) throws IOException {
    if (candidateCount * FILTER_COST > range.getSize()) {
      return true;
    }
    long maxCost =
        estimateFilterCost(candidateCount, range.getSize()) - range.getSize() / WINDOW_COST_DIVISOR;
    for (int index = 1;
        index < clauses.size() && candidateCount > NEGLIGIBLE_COST && maxCost > 0;
        index++) {
      if (clauses.get(index).estimateBitsCost(maxCost) < maxCost) {
        return true;
      }
    }
    return false;
  }

  /** Returns the cost of testing candidates among {@code size} documents, in scanned values. */
  private static long estimateFilterCost(long candidateCount, int size) {
    long blockCount = Math.min(candidateCount, size / ColumnValues.BATCH_SIZE);
    return Math.min(size, candidateCount * FILTER_COST + blockCount * BLOCK_COST);
  }

  /** Chooses between the bits and the filter of a clause by the density of each window. */
  private final class Intersection implements DocumentBits {
    private final @Nullable DocumentBits[] bits = new DocumentBits[clauses.size()];
    private final @Nullable DocumentFilter[] filters = new DocumentFilter[clauses.size()];
    private final long[] bitsCosts = new long[clauses.size()];
    private final long[] matches = Words.createWindow();
    private final long[] clauseWords = Words.createWindow();
    private final int[] docs = new int[ColumnValues.BATCH_SIZE];

    @Override
    public void setBits(int from, int to, long[] words) throws IOException {
      int wordCount = Words.countWords(from, to);
      Arrays.fill(matches, 0, wordCount, 0);
      getBits(0).setBits(from, to, matches);
      for (int index = 1; index < clauses.size(); index++) {
        int count = Words.countBits(matches, 0, wordCount);
        if (count * FILTER_COST > to - from
            || (count > 0
                && getBitsCost(index) * (to - from) / range.getSize()
                    < estimateFilterCost(count, to - from))) {
          Arrays.fill(clauseWords, 0, wordCount, 0);
          getBits(index).setCandidateBits(from, to, matches, clauseWords);
          for (int word = 0; word < wordCount; word++) {
            matches[word] &= clauseWords[word];
          }
        } else if (count > 0) {
          Words.applyFilter(getFilter(index), Words.getBase(from), matches, wordCount, docs);
        }
      }
      for (int word = 0; word < wordCount; word++) {
        words[word] |= matches[word];
      }
    }

    private long getBitsCost(int index) throws IOException {
      if (bitsCosts[index] == 0) {
        bitsCosts[index] =
            1 + Math.min(range.getSize(), clauses.get(index).estimateBitsCost(range.getSize()));
      }
      return bitsCosts[index];
    }

    private DocumentBits getBits(int index) throws IOException {
      DocumentBits opened = bits[index];
      if (opened == null) {
        opened = clauses.get(index).openBits();
        bits[index] = opened;
      }
      return opened;
    }

    private DocumentFilter getFilter(int index) throws IOException {
      DocumentFilter opened = filters[index];
      if (opened == null) {
        opened = clauses.get(index).openFilter(Math.min(leadCost, range.getSize() / FILTER_COST));
        filters[index] = opened;
      }
      return opened;
    }
  }
}
