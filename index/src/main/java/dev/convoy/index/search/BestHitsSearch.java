package dev.convoy.index.search;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.ValueOrder;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.index.search.hit.HitBounds;
import dev.convoy.index.search.hit.HitPlan;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.hit.HitRequest;
import dev.convoy.index.search.hit.SortKey;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.index.search.match.SegmentMatches;
import dev.convoy.index.search.match.SegmentRange;
import dev.convoy.index.search.match.SegmentRanking;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;

/**
 * Collects the hits of one range of a segment from its most promising part on, and stops once the
 * rest cannot enter the queue. It counts no matches. Costs are in scanned values.
 *
 * @param collector collects the hits of a part of {@code range}, in document order
 */
record BestHitsSearch(
    SearchPlan plan,
    SnapshotSearcher searcher,
    HitQueue queue,
    SegmentTimestamps timestamps,
    SegmentRange range,
    IOConsumer<SegmentRange> collector) {
  /** A smaller range is searched in one pass. */
  static final int MIN_RANGE_SIZE = 2_048;

  private static final int GROWTH_FACTOR = 4;
  private static final int MAX_OLDEST_BLOCK_COUNT = 8;

  /** Reading the sort value of a candidate that is far from the previous one, and of a near one. */
  private static final int FAR_READ_COST = 100;

  private static final int NEAR_READ_COST = 5;

  /** Opening a term's postings costs about as much as ranking this many candidates. */
  private static final int CANDIDATES_PER_TERM = 128;

  /** Listing one rank, with an allowance for the slices that overshoot. */
  private static final int RANK_COST = 10;

  static SegmentRanking.Threshold openThreshold(
      SearchPlan plan, SnapshotSearcher searcher, HitQueue queue, SegmentRange part) {
    HitBounds bounds = plan.hits().openBounds(searcher, part.leaf().reader(), null);
    long minSeqNo = bounds.findMinSeqNo(part.startDoc(), part.endDoc());
    return () -> {
      Hit threshold = queue.getThreshold();
      return threshold != null && threshold.sortValues()[0] instanceof Float score
          ? new SegmentRanking.MinScore(score, !bounds.mayEnterQueue(score, minSeqNo, queue))
          : null;
    };
  }

  /**
   * Among equal scores the oldest document wins, and a sorted segment ends with those. With {@code
   * needsEachThreshold}, a part learns the threshold only at its start.
   */
  void collectByScore(boolean needsEachThreshold) throws IOException {
    int end =
        collectFromEnd(
            MIN_RANGE_SIZE,
            restEnd -> {
              SegmentRanking.MinScore minimum =
                  openThreshold(plan, searcher, queue, createPart(range.startDoc(), restEnd))
                      .findMinScore();
              return minimum == null
                  || (!minimum.mustExceed() && timestamps.isSorted())
                  || needsEachThreshold;
            });
    if (end > range.startDoc()) {
      collector.accept(createPart(range.startDoc(), end));
    }
  }

  /**
   * Returns false if the range may hold further hits. The caller reads up to {@code
   * maxCountedCount} matches in either case.
   */
  boolean tryCollectBySortKey(boolean checksTime, long maxCountedCount) throws IOException {
    HitRequest request = plan.request().hits();
    Float score = plan.matches().getConstantScore();
    if (request.needsScores() && score == null) {
      return false;
    }
    if (timestamps.isSorted() && plan.canSkipHits()) {
      int start = Math.max(range.startDoc(), timestamps.countAbove(plan.hits().getMaxTimestamp()));
      if (start < range.endDoc()) {
        collector.accept(
            new SegmentRange(
                range.leaf(), start, range.endDoc(), request.getWindowSize(), range.budget()));
      }
      return true;
    }
    // Each step would read the phrase's postings again.
    if (plan.matches().hasPhrase()) {
      return false;
    }
    HitBounds bounds = plan.hits().openBounds(searcher, range.leaf().reader(), score);
    Column termColumn = bounds.findTermColumn();
    if (termColumn != null) {
      return tryCollectByTerm(bounds, termColumn, checksTime);
    }
    Column column = bounds.findNumberColumn();
    boolean isByTime = column != null && column.name().equals(Mapping.TIMESTAMP_FIELD);
    if (column != null
        && isByTime
        && !(timestamps.isDense() && column.documents().isSingleValued())) {
      return false;
    }
    boolean isBySeqNo =
        score != null
            && request.sort().size() == 1
            && request.sort().getFirst().isDescendingScore()
            && !plan.hits().hasPreviousPage();
    if (column == null && !isBySeqNo) {
      return false;
    }
    long candidateCount = plan.matches().estimateCandidateCount(searcher, range);
    // The number of documents among which the hits are expected.
    long spread =
        (long) request.getWindowSize() * range.leaf().reader().maxDoc() / (candidateCount + 1);
    long maxRankCount =
        Math.min(candidateCount * FAR_READ_COST, range.getSize() + candidateCount * NEAR_READ_COST)
            / RANK_COST;
    if (spread >= maxRankCount) {
      return false;
    }
    // The pass that counts a few matches collects them too, for less than the slices would cost.
    if (checksTime
        && maxCountedCount >= 0
        && plan.matches().countClauses() > 0
        && plan.matches().isSimple()
        && plan.matches().estimateMatchCount(searcher, range)
            <= Math.min(maxCountedCount, range.getSize() / FAR_READ_COST)) {
      return false;
    }
    // With several clauses, fewer candidates match and each slice costs more.
    var limits =
        new RankSlices.Limits(
            2 * spread, 4 * maxRankCount / Math.max(1, plan.matches().countClauses()));
    if (column == null) {
      return score != null && tryCollectBySeqNo(bounds, score, limits);
    }
    if (timestamps.isSorted() && isByTime) {
      if (!request.favorsOldDocuments() || plan.hits().hasPreviousPage()) {
        return false;
      }
      var _ =
          collectFromEnd(
              2 * spread, end -> bounds.mayEnterQueue(column.values().get(end - 1), queue));
      return true;
    }
    ValueOrder order = column.findValueOrder();
    if (order == null) {
      return false;
    }
    ValueOrder.Ranks ranks = findRanks(order, isByTime);
    ValuePredicate.Range required = plan.matches().findRequiredRange(column);
    if (required != null) {
      ValueOrder.Ranks allowed = order.findRanks(required.min(), required.max());
      int from = Math.max(ranks.from(), allowed.from());
      ranks = new ValueOrder.Ranks(from, Math.max(from, Math.min(ranks.to(), allowed.to())));
    }
    limits =
        new RankSlices.Limits(
            limits.firstSize() * ranks.getCount() / order.valueCount(), limits.maxSize());
    var slices = new RankSlices(order, ranks, request.sort().getFirst().descending(), limits);
    slices.skipWhile(value -> !bounds.mayFollowPreviousPage(value));
    if (queue.getThreshold() != null) {
      slices.dropUnneeded(value -> bounds.mayEnterQueue(value, queue));
    }
    return tryCollectSlices(
            column,
            slices,
            checksTime && !isByTime,
            () -> bounds.mayEnterQueue(slices.getNextValue(), queue))
        && (required != null || !bounds.mayLackValue(column, queue));
  }

  /** A keyword's postings give the documents in order. */
  private boolean tryCollectByTerm(HitBounds bounds, Column column, boolean checksTime)
      throws IOException {
    InvertedIndex terms = Objects.requireNonNull(column.terms());
    InvertedIndex.TermReader reader = terms.openTermReader();
    int termCount = terms.getStatistics().termCount();
    boolean isDescending = plan.request().hits().sort().getFirst().descending();
    IntFunction<BytesRef> termsInOrder =
        rank -> reader.readTerm(isDescending ? termCount - 1 - rank : rank);
    int rank = 0;
    for (int step = Integer.highestOneBit(termCount);
        step > 0 && plan.hits().hasPreviousPage();
        step >>>= 1) {
      rank +=
          step <= termCount - rank
                  && !bounds.mayFollowPreviousPage(termsInOrder.apply(rank + step - 1))
              ? step
              : 0;
    }
    long candidateCount = plan.matches().estimateCandidateCount(searcher, range);
    long endRank = rank + candidateCount / CANDIDATES_PER_TERM;
    long step =
        1L + (long) plan.request().hits().getWindowSize() * termCount / (candidateCount + 1);
    for (; rank < termCount; step *= 4) {
      if (!bounds.mayEnterQueue(termsInOrder.apply(rank), queue)) {
        return true;
      }
      int count = (int) Math.min(step, termCount - rank);
      if (rank + count > endRank) {
        return false;
      }
      range.budget().checkDeadline();
      SegmentMatches matches =
          plan.matches()
              .openTerms(
                  searcher,
                  range,
                  checksTime,
                  column,
                  isDescending ? termCount - rank - count : rank,
                  count);
      if (matches == null) {
        return true;
      }
      // With one term, the second key decides, and the timestamps of later documents descend.
      BytesRef term =
          count == 1 && isThenNewestFirst() ? BytesRef.deepCopyOf(termsInOrder.apply(rank)) : null;
      collectHits(matches, doc -> term == null || bounds.mayEnterQueue(term, doc, queue));
      rank += count;
    }
    return !bounds.mayLackValue(column, queue);
  }

  /** Sequence numbers roughly follow time, and the bounds make up for the difference. */
  private boolean tryCollectBySeqNo(HitBounds bounds, float score, RankSlices.Limits limits)
      throws IOException {
    if (timestamps.isSorted()) {
      var _ =
          collectFromEnd(
              limits.firstSize(),
              end ->
                  bounds.mayEnterQueue(score, bounds.findMinSeqNo(range.startDoc(), end), queue));
      return true;
    }
    Column column = ColumnValues.findColumn(range.leaf().reader(), Mapping.TIMESTAMP_FIELD);
    ValueOrder order = column == null || !timestamps.isDense() ? null : column.findValueOrder();
    if (column == null
        || order == null
        || order.minSeqNos() == null
        || plan.matches().findRequiredRange(column) != null) {
      return false;
    }
    if (limits.firstSize() <= 2 * ValueOrder.SEQ_NO_BLOCK_SIZE
        && tryCollectOldestBlocks(bounds, score, column, order)) {
      return true;
    }
    var slices = new RankSlices(order, findRanks(order, true), false, limits);
    return tryCollectSlices(
        column,
        slices,
        false,
        () -> bounds.mayEnterQueue(score, order.findMinSeqNo(slices.getRemainingRanks()), queue));
  }

  /**
   * Concurrent bulks put the first operations into a few blocks of ranks, far from the first one.
   */
  private boolean tryCollectOldestBlocks(
      HitBounds bounds, float score, Column column, ValueOrder order) throws IOException {
    ValueOrder.Ranks ranks = findRanks(order, true);
    int blockSize = ValueOrder.SEQ_NO_BLOCK_SIZE;
    int firstBlock = ranks.from() / blockSize;
    int endBlock = Math.ceilDiv(ranks.to(), blockSize);
    long[] minSeqNos = new long[Math.min(endBlock - firstBlock, ColumnValues.BATCH_SIZE)];
    Objects.requireNonNull(order.minSeqNos()).copyRange(firstBlock, minSeqNos.length, minSeqNos, 0);
    var rest = new ValueOrder.Ranks((firstBlock + minSeqNos.length) * blockSize, ranks.to());
    for (int visitCount = 0;
        visitCount < MAX_OLDEST_BLOCK_COUNT && ranks.getCount() > 0;
        visitCount++) {
      int best = 0;
      for (int index = 1; index < minSeqNos.length; index++) {
        best = minSeqNos[index] < minSeqNos[best] ? index : best;
      }
      if (minSeqNos[best] == Long.MAX_VALUE
          || !bounds.mayEnterQueue(score, minSeqNos[best], queue)) {
        return rest.getCount() <= 0
            || !bounds.mayEnterQueue(score, order.findMinSeqNo(rest), queue);
      }
      minSeqNos[best] = Long.MAX_VALUE;
      int from = (firstBlock + best) * blockSize;
      var block =
          new ValueOrder.Ranks(
              Math.max(from, ranks.from()), Math.min(from + blockSize, ranks.to()));
      SegmentMatches matches =
          order.isListed(block)
              ? plan.matches().openRanks(searcher, range, false, column, block)
              : null;
      if (matches == null) {
        return false;
      }
      collectSlice(matches);
    }
    return false;
  }

  /**
   * Collects growing parts from the range's end on while {@code needsPart} holds for the end of the
   * rest, and returns that end.
   */
  private int collectFromEnd(long firstSize, IntPredicate needsPart) throws IOException {
    int end = range.endDoc();
    for (long size = firstSize;
        end > range.startDoc() && needsPart.test(end);
        size *= GROWTH_FACTOR) {
      // Bounds are known by block, so a part starts with one.
      int start = (int) Math.max(range.startDoc(), (end - size - 1) & -ColumnValues.BATCH_SIZE);
      collector.accept(createPart(start, end));
      size = (long) end - start;
      end = start;
    }
    return end;
  }

  /** Returns false if a slice is too large or not listed. */
  private boolean tryCollectSlices(
      Column column, RankSlices slices, boolean checksTime, BooleanSupplier needsSlice)
      throws IOException {
    while (slices.hasNext() && needsSlice.getAsBoolean()) {
      ValueOrder.Ranks ranks = slices.takeSlice();
      if (ranks == null) {
        return false;
      }
      range.budget().checkDeadline();
      SegmentMatches matches = plan.matches().openRanks(searcher, range, checksTime, column, ranks);
      if (matches == null) {
        break;
      }
      collectSlice(matches);
    }
    return true;
  }

  /**
   * A slice is in document order, in which every match could enter the queue. Its ranks set a limit
   * first.
   */
  private void collectSlice(SegmentMatches matches) throws IOException {
    DocumentSet.Builder builder = plan.matches().createSetBuilder(range, matches);
    matches.copyRemaining(builder, range);
    DocumentSet slice = builder.build();
    if (slice.getCount() > 0) {
      openCollector(matches).collectSet(slice, queue);
    }
  }

  private HitPlan.SegmentCollector openCollector(SegmentMatches matches) throws IOException {
    return plan.hits()
        .openSegment(searcher, range.leaf().reader(), matches.getScores(), range.budget());
  }

  private boolean isThenNewestFirst() {
    List<SortKey> sort = plan.request().hits().sort();
    return timestamps.isSorted()
        && sort.size() == 2
        && sort.getLast().descending()
        && plan.hits().readsColumn(1, Mapping.TIMESTAMP_FIELD);
  }

  /** Stops at a document for which {@code needsRest} fails. */
  private void collectHits(SegmentMatches matches, IOFunction<Integer, Boolean> needsRest)
      throws IOException {
    HitPlan.SegmentCollector hits = openCollector(matches);
    int[] docs = new int[ColumnValues.BATCH_SIZE];
    var batch = new DocumentBatch();
    for (int count = 0; count >= 0; count = matches.readBatch(docs, docs.length)) {
      if (count > 0) {
        batch.setDocuments(docs, count);
        hits.collectBatch(batch, false, queue);
        if (!needsRest.apply(docs[count - 1])) {
          return;
        }
      }
      if (matches.getCandidateCount() > ColumnValues.BATCH_SIZE) {
        range.budget().checkDeadline();
      }
    }
  }

  private ValueOrder.Ranks findRanks(ValueOrder order, boolean isByTime) {
    return isByTime && plan.query().isBounded()
        ? order.findRanks(plan.query().min(), plan.query().max())
        : new ValueOrder.Ranks(0, order.valueCount());
  }

  private SegmentRange createPart(int startDoc, int endDoc) {
    return new SegmentRange(range.leaf(), startDoc, endDoc, range.budget());
  }
}
