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
import dev.convoy.index.search.hit.HitRequest;
import dev.convoy.index.search.hit.SortKey;
import dev.convoy.index.search.hit.TopHits;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One search over some of a node's shards. The shards share a hit queue and a match count, so
 * passing the newest shard first lets older ones be skipped. Not thread-safe.
 */
public final class SearchExecution {
  /** A search that is done with its shards by then starts no other thread. */
  private static final long SERIAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** Each slice has its own queue, which is only worth merging if it is small. */
  static final int MAX_SLICED_WINDOW_SIZE = 1_000;

  private final SearchRequest request;
  private final SearchBudget budget;
  private final HitQueue queue;
  private final Map<Mapping, SearchPlan> plans = new HashMap<>();
  private final Map<ShardName, HitQueue.Source> shards = new HashMap<>();
  private final List<byte[]> shardAggregations = new ArrayList<>();
  private final FieldDefinitions fields = new FieldDefinitions();
  private final boolean isFinal;
  private long matchCount;
  private int seenShardCount;

  /** The only shard that adds to the aggregations of a final result, if that is known. */
  private @Nullable ShardTask onlyTask;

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

    /** Whether a slice has collected the hits, and whether any entered its queue. */
    boolean isCollected;

    boolean hasHits;

    ShardTask(
        ShardSnapshot snapshot, ShardLayout layout, SearchPlan plan, @Nullable ResultCache cache) {
      this.snapshot = snapshot;
      this.layout = layout;
      this.plan = plan;
      this.cache = cache;
    }
  }

  private record ShardName(String indexName, int shard) {}

  public SearchExecution(SearchRequest request, SearchBudget budget) {
    this(request, budget, false);
  }

  /**
   * With {@code isFinal}, no other result is merged with this one. It then lacks the documents of
   * the hits before {@code from}, and the buckets that the response cannot show.
   */
  public SearchExecution(SearchRequest request, SearchBudget budget, boolean isFinal) {
    this.isFinal = isFinal;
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
   * Like {@link #searchShard} for each of {@code batch}, on idle cores too if none can be skipped.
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
    seenShardCount += batch.size();
    if (isFinal
        && seenShardCount == totalCount
        && shardAggregations.isEmpty()
        && request.targetFields() == null
        && request.aggregations().mayKeepOnlyShownBuckets()) {
      List<ShardTask> filled =
          tasks.stream().filter(task -> !task.layout.newestFirst().isEmpty()).toList();
      onlyTask = filled.size() == 1 ? filled.getFirst() : null;
    }
    for (ShardTask task : tasks) {
      task.result =
          task.cache == null
              ? null
              : task.cache.findResult(task.snapshot, task.layout, task.equals(onlyTask));
      if (task.result != null) {
        reserveResult(task.result, 0);
      }
    }
    long serialEndNanos = System.nanoTime() + SERIAL_NANOS;
    int serialCount = 0;
    for (;
        serialCount < tasks.size() && (serialCount == 0 || System.nanoTime() < serialEndNanos);
        serialCount++) {
      finishShard(tasks.get(serialCount), totalCount);
    }
    List<ShardTask> remaining = tasks.subList(serialCount, tasks.size());
    if (remaining.size() > 1 && request.hits().getWindowSize() <= MAX_SLICED_WINDOW_SIZE) {
      searchInSlices(remaining, totalCount);
    }
    remaining.forEach(task -> finishShard(task, totalCount));
  }

  /** Returns whether the search reads every shard that has a match, whatever the others hold. */
  public boolean needsAllShards() {
    HitRequest hits = request.hits();
    SortKey first = hits.sort().getFirst();
    return !request.aggregations().isEmpty()
        || (hits.size() == 0
            ? request.countLimit() == Long.MAX_VALUE
            : !(first.descending() && first.field().equals(Mapping.TIMESTAMP_FIELD)));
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

  /** Fetches the documents of the best hits so far. The caller may then close the snapshots. */
  public void releaseSnapshots() {
    if (!shards.isEmpty()) {
      queue.retainDocuments(queue.fetchDocuments(this::getShard, budget));
      shards.clear();
    }
  }

  /** Fetches the documents of the best hits. */
  public PartialResult finish() {
    return new PartialResult(
        queue.fetchDocuments(isFinal ? request.hits().from() : 0, this::getShard, budget),
        matchCount,
        shardAggregations,
        fields);
  }

  private @Nullable ShardTask prepareShard(Shard shard) {
    ShardLayout layout =
        ShardReadException.attributeFailure(
            shard.snapshot.getShardId(),
            () -> ShardLayout.getOrCreate(shard.index, shard.snapshot));
    Mapping mapping =
        ShardReadException.attributeFailure(
            shard.snapshot.getShardId(), () -> layout.getMapping(shard.snapshot));
    SearchPlan plan = preparePlan(mapping, layout.maxResultWindow());
    TimeBoundedQuery query = plan.query();
    if (query.isBounded()
        && !plan.request().aggregations().readsUnmatchedDocuments()
        && (query.min() > layout.maxTimestamp() || query.max() < layout.minTimestamp())) {
      return null;
    }
    budget.checkDeadline();
    if (!plan.matches().isSimple()) {
      budget.abortTrial();
    }
    ResultCache cache =
        !request.aggregations().isEmpty()
            ? resultCaches
                .computeIfAbsent(
                    mapping, _ -> Optional.ofNullable(ResultCache.open(plan, budget.getCache())))
                .orElse(null)
            : null;
    return new ShardTask(shard.snapshot, layout, plan, cache);
  }

  /**
   * Sets the results of {@code tasks}, and collects their hits unless few shards will have any. It
   * leaves the tasks for which the heap runs short, because one at a time they may fit.
   */
  private void searchInSlices(List<ShardTask> tasks, int totalCount) {
    List<ShardTask> selected =
        tasks.stream()
            .filter(task -> task.result == null && task.plan.rejection() == null)
            .toList();
    long countLimit = request.countLimit() - matchCount;
    TopHits hitsSoFar = queue.toTopHits();
    var sliceMatchCount = new AtomicLong();
    var isShortOfHeap = new AtomicBoolean();
    class Slice implements Slices.Slice {
      final HitQueue sliceQueue;

      Slice(HitQueue sliceQueue) {
        this.sliceQueue = sliceQueue;
      }

      @Override
      public void runPart(int part) {
        ShardTask task = selected.get(part);
        try {
          if (!isShortOfHeap.get() && !budget.isHeapScarce()) {
            searchTask(task);
          }
        } catch (ConvoyException failure) {
          if (!failure.hasCode(ErrorCode.SEARCH_MEMORY_EXHAUSTED)) {
            throw failure;
          }
          isShortOfHeap.set(true);
          task.hasHits = true;
        }
      }

      private void searchTask(ShardTask task) {
        long countBefore = sliceQueue.getAddedCount();
        task.isCollected = !task.plan.canSkipHits() && task.plan.postFilterPlan() == null;
        ShardSearch.Goal goal = task.isCollected ? ShardSearch.Goal.BOTH : ShardSearch.Goal.MATCHES;
        ShardResult result =
            runSearch(task, goal, sliceQueue, countLimit - sliceMatchCount.get(), totalCount);
        sliceMatchCount.addAndGet(result.matchCount());
        task.result = result;
        task.hasHits = sliceQueue.getAddedCount() > countBefore;
      }
    }
    Supplier<Slice> slices = () -> new Slice(HitQueue.copyHits(request.hits(), hitsSoFar, budget));
    try {
      for (Slice slice :
          Slices.runParts(
              selected.size(), selected.size(), new Slice(queue), slices, budget.getIdleCores())) {
        queue.addAll(slice.sliceQueue.toTopHits());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Collects the shard's hits, and its matches unless they are known. */
  private void finishShard(ShardTask task, int totalCount) {
    long countBefore = queue.getAddedCount();
    ConvoyException rejection = task.plan.rejection();
    ShardResult result = task.result;
    SearchPlan postFilterPlan = task.plan.postFilterPlan();
    if (postFilterPlan != null) {
      result =
          result != null ? result : runSearch(task, ShardSearch.Goal.MATCHES, queue, 0, totalCount);
      var hits = new ShardTask(task.snapshot, task.layout, postFilterPlan, null);
      result =
          new ShardResult(
              runSearch(
                      hits,
                      ShardSearch.Goal.BOTH,
                      queue,
                      request.countLimit() - matchCount,
                      totalCount)
                  .matchCount(),
              result.aggregations());
    } else if (result == null) {
      result =
          runSearch(
              task,
              ShardSearch.Goal.BOTH,
              queue,
              rejection == null ? request.countLimit() - matchCount : 0,
              totalCount);
    } else if (!task.isCollected && request.hits().size() > 0 && result.matchCount() > 0) {
      var _ = runSearch(task, ShardSearch.Goal.HITS, queue, -1, totalCount);
    }
    String indexName = task.layout.index().getName();
    if (rejection != null && result.matchCount() > 0) {
      throw rejection.withReason("in index [%s], %s".formatted(indexName, rejection.getReason()));
    }
    matchCount += result.matchCount();
    if (task.hasHits || queue.getAddedCount() > countBefore) {
      shards.put(
          new ShardName(indexName, task.snapshot.getShardId().shard()),
          new HitQueue.Source(
              task.snapshot,
              task.plan.decorator(),
              () -> task.plan.openSearcher(task.snapshot, task.layout, budget)));
    }
    if (result.aggregations() != null) {
      if (onlyTask != null && !task.equals(onlyTask)) {
        throw new IllegalStateException("a shard follows all " + seenShardCount + " of the search");
      }
      shardAggregations.add(result.aggregations());
      fields.addAll(task.plan.lookup().getAggregatedFields());
    }
  }

  /** Threads with different queues may call this at once. */
  private ShardResult runSearch(
      ShardTask task, ShardSearch.Goal goal, HitQueue target, long countLimit, int totalCount) {
    ShardId shardId = task.snapshot.getShardId();
    ShardResult result;
    // The shard's buckets are garbage once they are serialized.
    try (SearchBudget shardBudget = budget.createShardChild(task.snapshot)) {
      var search =
          new ShardSearch(task.plan, task.snapshot, task.layout, goal, target, shardBudget);
      result =
          ColumnAccount.runSearch(
              shardBudget::reserveBytes,
              () ->
                  ShardReadException.attributeFailure(
                      shardId, () -> search.searchSegments(countLimit, task.equals(onlyTask))));
    }
    if (goal != ShardSearch.Goal.HITS && !request.aggregations().isEmpty() && !isPostFilter(task)) {
      reserveResult(result, totalCount);
      if (task.cache != null) {
        task.cache.putResult(task.snapshot, task.layout, task.equals(onlyTask), result);
      }
      budget.checkDeadline();
    }
    return result;
  }

  private static boolean isPostFilter(ShardTask task) {
    return task.plan.rejection() == null && task.plan.request().aggregations().isEmpty();
  }

  private void reserveResult(ShardResult result, int totalCount) {
    int byteCount = result.aggregations() == null ? 0 : result.aggregations().length;
    budget.reserveBytes(byteCount);
    budget.checkProjection(
        aggregationBytes.addAndGet(byteCount), aggregatedCount.incrementAndGet(), totalCount);
  }

  private SearchPlan compilePlan(Mapping mapping) {
    if (!plans.isEmpty()) {
      budget.checkDeadline();
      // Most searches have one mapping, and need not contend for its reservation.
      budget.reserveSharedBytes(mapping, mapping.estimateHeapBytes());
    }
    SearchPlan plan = request.trialPlan().takeOrCompile(request, mapping, budget);
    budget.reserveBytes(plan.heapBytes());
    return plan;
  }

  private HitQueue.Source getShard(Hit hit) {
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
