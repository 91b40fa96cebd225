package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Slices;
import dev.convoy.index.search.hit.HitDecorator;
import dev.convoy.index.search.hit.HitPlan;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.hit.HitRequest;
import dev.convoy.index.search.hit.RankLimits;
import dev.convoy.index.search.hit.RankedCollector;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.IntsRef;

/** Keeps the best hits of each bucket. A document's rank rejects most without creating a hit. */
public final class TopHitsAggregator implements Aggregator {
  private static final int STATE_BYTES = 160;

  private final Plan plan;
  private final HitQueue.Source source;
  private final SearchBudget budget;
  private final BucketStates<HitQueue> queues;
  private int[] matchCounts = IntsRef.EMPTY_INTS;

  private final RankLimits limits = new RankLimits();

  /** Creates the aggregators of one request. */
  public record Plan(
      HitRequest request, HitPlan hits, HitDecorator decorator, SnapshotSearcher searcher)
      implements Factory {
    @Override
    public Aggregator createAggregator(Scope scope) {
      return new TopHitsAggregator(this, scope.budget());
    }
  }

  private TopHitsAggregator(Plan plan, SearchBudget budget) {
    this.plan = plan;
    this.source = HitQueue.Source.create(plan.searcher, plan.decorator);
    this.budget = budget;
    this.queues = new BucketStates<>(() -> new HitQueue(plan.request), STATE_BYTES, budget);
  }

  @Override
  public void growTo(int bucketCount) {
    queues.growTo(bucketCount);
    int previousLength = matchCounts.length;
    if (bucketCount > previousLength) {
      int capacity = Math.max(bucketCount, previousLength + previousLength / 2);
      budget.reserveBytes(
          (long) (Integer.BYTES + RankLimits.BYTES_PER_QUEUE) * (capacity - previousLength));
      matchCounts = Arrays.copyOf(matchCounts, capacity);
      limits.growTo(capacity);
    }
  }

  @Override
  public SegmentCollector openSegment(DocumentSet matches) throws IOException {
    LeafReader reader = matches.getLeaf().reader();
    RankedCollector hits =
        plan.hits.openSegment(plan.searcher, reader, matches, budget).openRanked(limits);
    // Offering the likeliest hits first lets their ranks refuse the others.
    boolean reverses = !ColumnValues.isTail(reader) == plan.request.favorsOldDocuments();
    int windowSize = plan.request.getWindowSize();
    return batch -> {
      int addedCount = 0;
      for (int row = 0; row < batch.getCount(); row++) {
        addedCount += matchCounts[batch.getBucket(row)]++ < windowSize ? 1 : 0;
      }
      budget.reserveBytes((long) HitQueue.HIT_BYTES * addedCount);
      var _ = hits.collectBatch(batch, reverses, queues::getState);
    };
  }

  @Override
  public void mergeSlice(Aggregator slice, int[] buckets) {
    var other = (TopHitsAggregator) slice;
    queues.mergeSlice(other.queues, buckets, (own, added) -> own.addAll(added.toTopHits()));
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      if (buckets[bucket] >= 0) {
        matchCounts[buckets[bucket]] += other.matchCounts[bucket];
      }
    }
  }

  @Override
  public void finishBuckets(int[] buckets, Route route) {
    HitQueue[] kept = Arrays.stream(buckets).mapToObj(queues::getState).toArray(HitQueue[]::new);
    Slices.runLoop(
        kept.length,
        budget.getIdleCores(),
        index -> kept[index].retainDocuments(kept[index].fetchDocuments(_ -> source, budget)));
  }

  @Override
  public void writeTo(int bucket, ByteWriter output) {
    output.writeVarLong(matchCounts[bucket]);
    queues.getState(bucket).toTopHits().writeTo(output);
  }
}
