package dev.convoy.index.search.hit;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.Scores;
import dev.convoy.index.search.common.SearchBudget;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * Offers the documents of one segment to queues, and learns from each refusal which later documents
 * need no hit. The second rank is that of the second sort key, or else the sequence number.
 */
public final class RankedCollector {
  /** With more terms, few documents meet an earlier one of their group in the queue. */
  private static final int MAX_GROUP_COUNT = 1 << 16;

  private final HitPlan.SegmentCollector hits;
  private final HitRequest request;
  private final Scores scores;
  private final HitRanks firstReader;
  private final HitRanks secondReader;
  private final RankLimits limits;

  /** Up to this first rank, earlier pages have returned every document. */
  private long pagedRank = HitRanks.NO_RANK;

  /** The term ids of a {@code collapse} field, and the first rank that each group refuses. */
  private @Nullable ColumnValues groups;

  private long[] groupLimits = LongsRef.EMPTY_LONGS;

  /** The groups of the segment that have no limit yet. */
  private int unlimitedGroupCount;

  private long[] firstRanks = LongsRef.EMPTY_LONGS;
  private long[] secondRanks = LongsRef.EMPTY_LONGS;
  private boolean hasSecondRanks;

  RankedCollector(
      HitPlan.SegmentCollector hits,
      HitRequest request,
      Scores scores,
      HitRanks firstReader,
      HitRanks secondReader,
      RankLimits limits) {
    this.hits = hits;
    this.request = request;
    this.scores = scores;
    this.firstReader = firstReader;
    this.secondReader = secondReader;
    this.limits = limits;
  }

  /** Tracks the groups of {@code field}, if it is a keyword with at most one value per document. */
  void collapseBy(LeafReader reader, String field, SearchBudget budget) {
    Column column = ColumnValues.findColumn(reader, field);
    int termCount =
        column == null || column.terms() == null ? 0 : column.terms().getStatistics().termCount();
    if (column != null
        && termCount > 0
        && termCount <= MAX_GROUP_COUNT
        && column.documents().isSingleValued()) {
      groups = new ColumnValues(reader, field, budget);
      groups.setMissingValue(termCount);
      groupLimits = new long[termCount + 1];
      Arrays.fill(groupLimits, HitRanks.NO_LIMIT);
      unlimitedGroupCount = termCount + 1;
      if (column.documents().documentCount() == reader.maxDoc()) {
        limitGroup(termCount, HitRanks.NO_RANK);
      }
    }
  }

  /**
   * Offers each document to the queue of its bucket, backward if {@code reverses}. Returns false if
   * the first key keeps the batch's last document, and any of this segment with a later value, out
   * of its queue.
   */
  public boolean collectBatch(DocumentBatch batch, boolean reverses, IntFunction<HitQueue> queues)
      throws IOException {
    int count = batch.getCount();
    int[] docs = batch.getDocs();
    long[] ranks = ArrayUtil.growNoCopy(firstRanks, count);
    long[] firstLimits = limits.firstLimits;
    firstRanks = ranks;
    hasSecondRanks = false;
    int commonBucket = batch.getCommonBucket();
    firstReader.readRanks(
        batch,
        commonBucket == DocumentBatch.MIXED ? HitRanks.NO_LIMIT : firstLimits[commonBucket],
        ranks);
    // The maximum score covers every match.
    for (int row = 0; request.needsScores() && row < count; row++) {
      queues.apply(batch.getBucket(row)).recordScore(scores.getScore(docs[row]));
    }
    boolean hasCandidates =
        commonBucket == DocumentBatch.MIXED
            || findMinimum(ranks, count) < firstLimits[commonBucket];
    if (groups != null && hasCandidates) {
      var _ = groups.readBatch(batch);
    }
    for (int i = 0; hasCandidates && i < count; i++) {
      int row = reverses ? count - 1 - i : i;
      int bucket = batch.getBucket(row);
      long rank = ranks[row];
      if (rank == HitRanks.NO_RANK) {
        var _ = hits.offerDocument(docs[row], queues.apply(bucket));
      } else if (rank < firstLimits[bucket]
          && rank > pagedRank
          && mayEnterQueue(batch, row, bucket)) {
        recordOutcome(hits.offerDocument(docs[row], queues.apply(bucket)), batch, row, bucket);
      }
    }
    return ranks[count - 1] < firstLimits[batch.getBucket(count - 1)];
  }

  private static long findMinimum(long[] ranks, int count) {
    long minimum = HitRanks.NO_LIMIT;
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, ranks[i]);
    }
    return minimum;
  }

  private boolean mayEnterQueue(DocumentBatch batch, int row, int bucket) {
    return (groups == null || firstRanks[row] < groupLimits[(int) groups.getValues()[row]])
        && (firstRanks[row] != limits.tiedRanks[bucket]
            || readSecondRank(batch, row) < limits.secondLimits[bucket]);
  }

  private void recordOutcome(HitPlan.Outcome outcome, DocumentBatch batch, int row, int bucket) {
    switch (outcome) {
      case AFTER_FIRST_KEY -> limits.firstLimits[bucket] = firstRanks[row];
      case AFTER_SECOND_KEY -> {
        if (readSecondRank(batch, row) != HitRanks.NO_RANK) {
          limits.tiedRanks[bucket] = firstRanks[row];
          limits.secondLimits[bucket] = readSecondRank(batch, row);
        }
      }
      case AFTER_GROUP -> {
        if (groups != null) {
          limitGroup((int) groups.getValues()[row], firstRanks[row]);
        }
      }
      case BEFORE_PAGE -> pagedRank = firstRanks[row];
      case OFFERED -> {}
    }
  }

  /** Once every group refuses a rank, the segment's later ranks need no group. */
  private void limitGroup(int group, long rank) {
    boolean wasUnlimited = groupLimits[group] == HitRanks.NO_LIMIT;
    groupLimits[group] = rank;
    if (wasUnlimited) {
      unlimitedGroupCount--;
    }
    if (unlimitedGroupCount == 0 && (wasUnlimited || groupLimits.length <= Long.SIZE)) {
      limits.firstLimits[0] =
          Math.min(limits.firstLimits[0], Arrays.stream(groupLimits).max().orElseThrow());
    }
  }

  private long readSecondRank(DocumentBatch batch, int row) {
    if (!hasSecondRanks) {
      hasSecondRanks = true;
      secondRanks = ArrayUtil.growNoCopy(secondRanks, batch.getCount());
      secondReader.readRanks(batch, HitRanks.NO_LIMIT, secondRanks);
    }
    return secondRanks[row];
  }
}
