package dev.convoy.index.search;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.ColumnAccount;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.FieldDefinitions;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.index.search.common.Slices;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.hit.TopHits;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One search over some of a node's shards. The shards share a hit queue and a match count, so
 * passing the newest shard first lets older ones be skipped. Not thread-safe.
 */
public final class SearchExecution {
  /** Fewer documents are aggregated before another thread has started. */
  private static final int MIN_SLICE_DOCUMENT_COUNT = 1 << 15;

  private final SearchRequest request;
  private final SearchBudget budget;
  private final HitQueue queue;
  private final Map<Mapping, SearchPlan> plans = new HashMap<>();
  private final Map<ShardName, SearchedShard> shards = new HashMap<>();
  private final List<byte[]> shardAggregations = new ArrayList<>();
  private final FieldDefinitions fields = new FieldDefinitions();
  private long matchCount;
  private final Map<Mapping, Optional<ResultCache>> resultCaches = new HashMap<>();
  private final AtomicLong aggregationBytes = new AtomicLong();
  private final AtomicInteger aggregatedCount = new AtomicInteger();

  /** An open shard of an index. */
  public record Shard(IndexInfo index, ShardSnapshot snapshot) {}

  /** A shard that the query's time range does not exclude. */
  private static final class ShardTask {
    final ShardSnapshot snapshot;
    final ShardLayout layout;
    final SearchPlan plan;
    final @Nullable ResultCache cache;
    @Nullable ShardResult result;

    ShardTask(
        ShardSnapshot snapshot, ShardLayout layout, SearchPlan plan, @Nullable ResultCache cache) {
      this.snapshot = snapshot;
      this.layout = layout;
      this.plan = plan;
      this.cache = cache;
      this.result = cache == null ? null : cache.findResult(snapshot.getShardId(), layout);
    }
  }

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
    searchShards(List.of(new Shard(index, snapshot)), 1);
  }

  /**
   * Like {@link #searchShard} for each of {@code batch}, whose aggregations may use idle cores.
   *
   * @param totalCount the number of shards in all batches, by which the heap is projected
   */
  public void searchShards(List<Shard> batch, int totalCount) {
    List<ShardTask> tasks = new ArrayList<>(needsAllShards() ? batch.size() : 0);
    for (Shard shard : batch) {
      ShardTask task = prepareShard(shard);
      if (task == null) {
        aggregatedCount.incrementAndGet();
      } else if (needsAllShards()) {
        tasks.add(task);
      } else {
        finishShard(task, totalCount);
      }
    }
    if (tasks.size() > 1) {
      aggregateShards(tasks, totalCount);
    }
    tasks.forEach(task -> finishShard(task, totalCount));
  }

  /** Returns whether {@link #trySkipShard} skips no shard. */
  public boolean needsAllShards() {
    return !request.aggregations().isEmpty();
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
    if (needsAllShards() || (shardMatchCount < 0 && matchCount <= request.countLimit())) {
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

  private @Nullable ShardTask prepareShard(Shard shard) {
    ShardLayout layout =
        ShardReadException.attributeFailure(
            shard.snapshot.getShardId(),
            () -> ShardLayout.getOrCreate(shard.index, shard.snapshot));
    SearchPlan plan = preparePlan(layout.mapping(), layout.maxResultWindow());
    TimeBoundedQuery query = plan.query();
    if (query.isBounded()
        && !plan.request().aggregations().readsUnmatchedDocuments()
        && (query.min() > layout.maxTimestamp() || query.max() < layout.minTimestamp())) {
      return null;
    }
    budget.checkDeadline();
    // Reading a sealed segment blocks on the disk.
    if (!plan.matches().isSimple() || layout.isSealed()) {
      budget.abortTrial();
    }
    ResultCache cache =
        needsAllShards()
            ? resultCaches
                .computeIfAbsent(
                    layout.mapping(),
                    _ -> Optional.ofNullable(ResultCache.open(plan, budget.getCache())))
                .orElse(null)
            : null;
    var task = new ShardTask(shard.snapshot, layout, plan, cache);
    if (task.result != null) {
      reserveResult(task.result, 0);
    }
    return task;
  }

  /**
   * Aggregates the shards that need no hits, or whose hits a second search finds at little cost.
   */
  private void aggregateShards(List<ShardTask> tasks, int totalCount) {
    List<ShardTask> selected =
        tasks.stream()
            .filter(
                task ->
                    task.result == null
                        && task.plan.rejection() == null
                        && (request.hits().size() == 0 || task.plan.canSkipHits()))
            .toList();
    long documentCount = selected.stream().mapToLong(task -> task.layout.countDocuments()).sum();
    Slices.Slice slice =
        part ->
            selected.get(part).result =
                runSearch(selected.get(part), ShardSearch.Goal.MATCHES, 0, totalCount);
    try {
      var _ =
          Slices.runParts(
              selected.size(),
              (int) Math.min(selected.size(), documentCount / MIN_SLICE_DOCUMENT_COUNT),
              slice,
              () -> slice,
              budget.getIdleCores());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Collects the shard's hits, and its matches unless they are known. */
  private void finishShard(ShardTask task, int totalCount) {
    long countBefore = queue.getAddedCount();
    ConvoyException rejection = task.plan.rejection();
    ShardResult result = task.result;
    if (result == null) {
      result =
          runSearch(
              task,
              ShardSearch.Goal.BOTH,
              rejection == null ? request.countLimit() - matchCount : 0,
              totalCount);
    } else if (request.hits().size() > 0 && result.matchCount() > 0) {
      var _ = runSearch(task, ShardSearch.Goal.HITS, -1, totalCount);
    }
    String indexName = task.layout.index().getName();
    if (rejection != null && result.matchCount() > 0) {
      throw rejection.withReason("in index [%s], %s".formatted(indexName, rejection.getReason()));
    }
    matchCount += result.matchCount();
    if (queue.getAddedCount() > countBefore) {
      shards.put(
          new ShardName(indexName, task.snapshot.getShardId().shard()),
          new SearchedShard(task.snapshot, task.plan));
    }
    if (result.aggregations() != null) {
      shardAggregations.add(result.aggregations());
      fields.addAll(task.plan.lookup().getAggregatedFields());
    }
  }

  /** With the goal {@code MATCHES}, several threads may call this at once. */
  private ShardResult runSearch(
      ShardTask task, ShardSearch.Goal goal, long countLimit, int totalCount) {
    ShardId shardId = task.snapshot.getShardId();
    ShardResult result;
    // The shard's buckets are garbage once they are serialized.
    try (SearchBudget shardBudget = budget.createChild()) {
      var search = new ShardSearch(task.plan, task.snapshot, task.layout, goal, queue, shardBudget);
      result =
          ColumnAccount.runSearch(
              shardBudget::reserveBytes,
              () ->
                  ShardReadException.attributeFailure(
                      shardId, () -> search.searchSegments(countLimit)));
    }
    if (goal != ShardSearch.Goal.HITS && needsAllShards()) {
      reserveResult(result, totalCount);
      if (task.cache != null) {
        task.cache.putResult(shardId, task.layout, result);
      }
      budget.checkDeadline();
    }
    return result;
  }

  private void reserveResult(ShardResult result, int totalCount) {
    int byteCount = result.aggregations() == null ? 0 : result.aggregations().length;
    budget.reserveBytes(byteCount);
    budget.checkProjection(
        aggregationBytes.addAndGet(byteCount), aggregatedCount.incrementAndGet(), totalCount);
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
