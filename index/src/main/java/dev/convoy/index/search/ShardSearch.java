package dev.convoy.index.search;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.search.aggregation.Aggregations;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.hit.HitPlan;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.query.MatchIterator;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.index.search.query.TimeBoundedQuery;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Matches, counts, collects and aggregates the documents of one shard, segment by segment. */
final class ShardSearch {
  private final SearchRequest request;
  private final SearchPlan plan;
  private final TimeBoundedQuery query;
  private final ShardSnapshot snapshot;
  private final String indexName;
  private final HitQueue queue;
  private final SearchBudget budget;

  /** Created for the first segment that is not pruned. */
  private @Nullable Prepared prepared;

  /** Counting may stop once the shard's count exceeds this value. */
  private long countLimit;

  private long matchCount;

  private record Prepared(
      SnapshotSearcher searcher, Weight weight, Aggregations.@Nullable ShardCollector aggregator) {}

  ShardSearch(
      SearchRequest request,
      SearchPlan plan,
      ShardSnapshot snapshot,
      String indexName,
      HitQueue queue,
      SearchBudget budget) {
    this.request = request;
    this.plan = plan;
    this.query = plan.query();
    this.snapshot = snapshot;
    this.indexName = indexName;
    this.queue = queue;
    this.budget = budget;
  }

  /** Returns the number of matches, which is exact unless it exceeds {@code limit}. */
  long searchSegments(long limit) throws IOException {
    countLimit = limit;
    for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
      var timestamps = new SegmentTimestamps(leaf.reader());
      if (!query.isBounded() || timestamps.mayIntersect(query.min(), query.max())) {
        boolean needsHits = mayContainHits(timestamps);
        if (needsHits || needsAllMatches()) {
          searchSegment(leaf, timestamps, needsHits);
        }
      }
    }
    return matchCount;
  }

  /** Returns the serialized aggregations, or null if there are none or nothing matched. */
  byte @Nullable [] finishAggregations() {
    return prepared == null || prepared.aggregator == null || matchCount == 0
        ? null
        : prepared.aggregator.finish();
  }

  private boolean needsAllMatches() {
    return matchCount <= countLimit || !request.aggregations().isEmpty();
  }

  /** The maximum score covers every match, so nothing may be skipped if hits have scores. */
  private boolean canSkipHits() {
    return plan.hits().isNewestFirst() && !request.hits().needsScores();
  }

  private boolean mayContainHits(SegmentTimestamps timestamps) {
    return request.hits().size() > 0
        && (!canSkipHits()
            || !timestamps.isDense()
            || timestamps.mayIntersect(
                plan.hits().getMinTimestamp(queue), plan.hits().getMaxTimestamp()));
  }

  private Prepared prepare() throws IOException {
    if (prepared == null) {
      var searcher = new SnapshotSearcher(snapshot, indexName);
      Aggregations aggregations = request.aggregations();
      prepared =
          new Prepared(
              searcher,
              searcher.prepareWeight(query.remainder(), plan.needsScores()),
              aggregations.isEmpty()
                  ? null
                  : aggregations.openShard(searcher, plan.mapping(), budget));
    }
    return prepared;
  }

  private void searchSegment(
      LeafReaderContext leaf, SegmentTimestamps timestamps, boolean needsHits) throws IOException {
    Prepared shard = prepare();
    LeafReader reader = leaf.reader();
    Scorer scorer = shard.weight.scorer(leaf);
    if (scorer == null) {
      return;
    }
    int startDoc = 0;
    int endDoc = reader.maxDoc();
    boolean checksTime = query.isBounded() && !timestamps.isWithin(query.min(), query.max());
    if (timestamps.isSorted()) {
      long pageMax =
          canSkipHits() && !needsAllMatches() ? plan.hits().getMaxTimestamp() : Long.MAX_VALUE;
      startDoc = timestamps.countAbove(Math.min(query.max(), pageMax));
      endDoc = timestamps.countAtOrAbove(query.min());
      checksTime = false;
    }
    if (startDoc >= endDoc) {
      return;
    }
    boolean isInHitOrder = timestamps.isSorted() && canSkipHits();
    var matches = new MatchIterator(scorer, reader.getLiveDocs(), budget);
    HitPlan.SegmentCollector hits =
        needsHits ? plan.hits().openSegment(shard.searcher, reader, scorer) : null;
    Aggregations.DocumentCollector aggregator =
        shard.aggregator == null ? null : shard.aggregator.openSegment(leaf, scorer);
    for (int doc = matches.findFirst(startDoc, endDoc);
        doc < endDoc;
        doc = matches.findNext(endDoc)) {
      if (checksTime && !timestamps.hasValueWithin(doc, query.min(), query.max())) {
        continue;
      }
      matchCount++;
      if (hits != null && !hits.collect(doc, queue) && isInHitOrder) {
        hits = null;
      }
      if (aggregator != null) {
        aggregator.collect(doc);
      } else if (hits == null && matchCount > countLimit) {
        return;
      }
    }
  }
}
