package dev.convoy.index.search;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.ColumnAccount;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.FieldDefinitions;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.hit.TopHits;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One search over some of a node's shards, on one thread. The shards share a hit queue and a match
 * count, so passing the newest shard first lets older ones be skipped.
 */
public final class SearchExecution {
  private final SearchRequest request;
  private final SearchBudget budget;
  private final HitQueue queue;
  private final Map<Mapping, SearchPlan> plans = new HashMap<>();
  private final Map<ShardName, SearchedShard> shards = new HashMap<>();
  private final List<byte[]> shardAggregations = new ArrayList<>();
  private final FieldDefinitions fields = new FieldDefinitions();
  private long matchCount;
  private long aggregationBytes;

  private record ShardName(String indexName, int shard) {}

  private record SearchedShard(ShardSnapshot snapshot, SearchPlan plan) {}

  public SearchExecution(SearchRequest request, SearchBudget budget) {
    this.request = request;
    this.budget = budget;
    this.queue = new HitQueue(request.hits());
  }

  /**
   * Searches a shard of {@code index}. The snapshot must stay open until {@link #releaseSnapshots}
   * or {@link #finish}.
   */
  public void searchShard(IndexInfo index, ShardSnapshot snapshot) {
    ShardLayout layout =
        ShardReadException.attributeFailure(
            snapshot.getShardId(), () -> ShardLayout.getOrCreate(index, snapshot));
    SearchPlan plan = preparePlan(layout.mapping(), layout.maxResultWindow());
    TimeBoundedQuery query = plan.query();
    if (query.isBounded()
        && !plan.request().aggregations().readsUnmatchedDocuments()
        && (query.min() > layout.maxTimestamp() || query.max() < layout.minTimestamp())) {
      return;
    }
    budget.checkDeadline();
    // Reading a sealed segment blocks on the disk.
    if (!plan.matches().isSimple() || layout.isSealed()) {
      budget.abortTrial();
    }
    long countBefore = queue.getAddedCount();
    byte[] aggregations;
    // The shard's buckets are garbage once they are serialized.
    try (SearchBudget shardBudget = budget.createChild()) {
      var search = new ShardSearch(plan, snapshot, layout, queue, shardBudget);
      aggregations =
          ColumnAccount.<byte @Nullable []>runSearch(
              shardBudget::reserveBytes,
              () ->
                  ShardReadException.<byte @Nullable []>attributeFailure(
                      snapshot.getShardId(), () -> runSearch(search, plan, index)));
    }
    if (queue.getAddedCount() > countBefore) {
      shards.put(
          new ShardName(index.getName(), snapshot.getShardId().shard()),
          new SearchedShard(snapshot, plan));
    }
    if (aggregations != null) {
      budget.reserveBytes(aggregations.length);
      shardAggregations.add(aggregations);
      aggregationBytes += aggregations.length;
      fields.addAll(plan.lookup().getAggregatedFields());
    }
  }

  /**
   * Validates the request for {@code index}, whose shards may stay unopened, and returns the query
   * with the time range that it has under the index's mapping.
   */
  public TimeBoundedQuery prepareIndex(IndexInfo index) {
    return preparePlan(index).query();
  }

  /**
   * Counts a shard without opening it, unless it may have a hit or its matches must be read.
   *
   * @param maxTimestamp {@link Long#MAX_VALUE} unless each document has a timestamp
   * @param shardMatchCount negative if it is unknown
   */
  public boolean trySkipShard(IndexInfo index, long maxTimestamp, int shardMatchCount) {
    if (!request.aggregations().isEmpty()
        || (shardMatchCount < 0 && matchCount <= request.countLimit())) {
      return false;
    }
    SearchPlan plan =
        plans.computeIfAbsent(Mapping.parse(index.getMappingJson()), this::compilePlan);
    boolean hasNoHits =
        request.hits().size() == 0
            || (!request.hits().needsScores() && maxTimestamp < plan.hits().getMinTimestamp(queue));
    if (!hasNoHits || plan.rejection() != null) {
      return false;
    }
    matchCount += Math.max(0, shardMatchCount);
    return true;
  }

  /** Returns how many more hits would fill the page. */
  public long countMissingHits() {
    return request.hits().getWindowSize() - queue.getAddedCount();
  }

  /** Returns the size of the aggregation results of the shards so far. */
  public long getAggregationBytes() {
    return aggregationBytes;
  }

  /** Fetches the documents of the best hits so far. The caller may then close the snapshots. */
  public void releaseSnapshots() {
    if (!shards.isEmpty()) {
      queue.retainDocuments(fetchDocuments());
      shards.clear();
    }
  }

  /** Fetches the documents of the best hits. */
  public PartialResult finish() {
    return new PartialResult(fetchDocuments(), matchCount, shardAggregations, fields);
  }

  /** Counts the shard's matches, and returns its aggregations. */
  private byte @Nullable [] runSearch(ShardSearch search, SearchPlan plan, IndexInfo index)
      throws IOException {
    ConvoyException rejection = plan.rejection();
    long shardMatchCount =
        search.searchSegments(rejection == null ? request.countLimit() - matchCount : 0);
    if (rejection != null && shardMatchCount > 0) {
      throw rejection.withReason(
          "in index [%s], %s".formatted(index.getName(), rejection.getReason()));
    }
    matchCount += shardMatchCount;
    return search.aggregateMatches();
  }

  private TopHits fetchDocuments() {
    return queue.fetchDocuments(
        hit -> getShard(hit).snapshot, hit -> getShard(hit).plan.decorator(), budget);
  }

  private SearchPlan compilePlan(Mapping mapping) {
    if (!plans.isEmpty()) {
      budget.checkDeadline();
    }
    SearchPlan plan = SearchPlan.compileForShards(request, mapping);
    budget.reserveBytes(plan.heapBytes());
    return plan;
  }

  private SearchedShard getShard(Hit hit) {
    return Objects.requireNonNull(shards.get(new ShardName(hit.indexName(), hit.shard())));
  }

  private SearchPlan preparePlan(IndexInfo index) {
    return preparePlan(
        Mapping.parse(index.getMappingJson()), SearchLimits.getMaxResultWindow(index));
  }

  private SearchPlan preparePlan(Mapping mapping, long maxResultWindow) {
    long window = (long) request.hits().from() + request.hits().size();
    SearchLimits.checkLimit(
        "from + size, which [index.max_result_window] limits,", window, maxResultWindow);
    if (plans.isEmpty()) {
      budget.reserveBytes(window * HitQueue.HIT_BYTES);
    }
    SearchPlan plan = plans.computeIfAbsent(mapping, this::compilePlan);
    if (request.targetFields() == null && !request.aggregations().isEmpty()) {
      // The coordinator has no other source of the types by which it renders empty results.
      fields.addAll(plan.lookup().getAggregatedFields());
    }
    return plan;
  }
}
