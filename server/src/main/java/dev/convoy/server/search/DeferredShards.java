package dev.convoy.server.search;

import dev.convoy.index.directory.ShardSummary;
import dev.convoy.index.directory.TermDirectory;
import dev.convoy.index.directory.TermMatches;
import dev.convoy.index.search.SearchExecution;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.TermLookup;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.server.rest.IndexLookup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a search from opening the shards that time bounds or the term directory exclude, and defers
 * the others that have a summary until their hits are known to be needed. Not thread-safe.
 */
final class DeferredShards {
  /** Opening fewer shards costs less than a lookup. */
  private static final int MIN_LOOKUP_SHARD_COUNT = 4;

  /** A lookup in one shard that takes longer has waited for the disk. */
  private static final long COLD_SHARD_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  /**
   * With more matches, a shard is slow because of the CPU, and a prefetch would double that work.
   */
  private static final int MAX_PREFETCHED_MATCH_COUNT = 1_024;

  private static final int MAX_PREFETCHED_SHARD_COUNT = 20;

  private final SearchRequest request;
  private final TermDirectory directory;
  private final ShardPrefetcher prefetcher;
  private final ClusterState state;
  private final SearchBudget budget;
  private final List<IdleShards> idleSets = new ArrayList<>();
  private final Queue<DeferredShard> deferredShards;
  private @Nullable TermLookup lookup;
  private boolean isLookedUp;
  private int idleCandidateCount;

  /** When {@link #pollTarget} last returned a shard. */
  private @Nullable Long lastPollNanos;

  /** The first shards of the queue that are being prefetched. */
  private int prefetchedCount;

  /** {@code count} is the number of documents with the terms, or {@link TermMatches#UNKNOWN}. */
  private record DeferredShard(IdleShards.Shard shard, int count) {}

  /** The part of {@code set} that is not older than the timestamps of the query. */
  private record Candidates(IdleShards set, List<IdleShards.Shard> shards, long min, long max) {}

  /** {@code state} is the one in which the arguments of {@link #addIdleShards} are current. */
  DeferredShards(
      SearchRequest request,
      TermDirectory directory,
      ShardPrefetcher prefetcher,
      ClusterState state,
      SearchBudget budget) {
    this.prefetcher = prefetcher;
    this.request = request;
    this.directory = directory;
    this.state = state;
    this.budget = budget;
    this.deferredShards =
        new PriorityQueue<>(
            request.hits().favorsOldDocuments()
                ? (left, right) ->
                    Long.compare(
                        left.shard.summary().minTimestamp(), right.shard.summary().minTimestamp())
                : (left, right) ->
                    Long.compare(
                        right.shard.summary().maxTimestamp(), left.shard.summary().maxTimestamp()));
  }

  /** Call it once the shards are known to be fresh, and before any other method. */
  void addIdleShards(IdleShards shards) {
    if (!shards.distinctIndices.isEmpty()) {
      idleSets.add(shards);
    }
  }

  /** Returns the number of idle shards that {@link #pollTarget} could not exclude. */
  int getIdleCandidateCount() {
    return idleCandidateCount;
  }

  boolean hasIdleShards() {
    return !idleSets.isEmpty();
  }

  /**
   * Returns false if the shard must be opened now. Call it once the copy is known to be fresh.
   *
   * @param targetCount the number of shards that are checked one by one
   */
  boolean tryDeferShard(ShardTarget target, IndexInfo index, int targetCount) {
    if (targetCount < MIN_LOOKUP_SHARD_COUNT
        || target.minEnd() > 0
        || !target.minMarks().isEmpty()) {
      return false;
    }
    TermMatches matches = lookUpTerms();
    if (matches != null && !matches.mayMatch(target.shardId())) {
      return true;
    }
    ShardSummary summary = matches == null ? null : matches.findSummary(target.shardId());
    if (summary != null) {
      enqueueShard(new IdleShards.Shard(target, index, summary));
    }
    return summary != null;
  }

  /** Returns the next shard to open, or null once {@code execution} has counted all the others. */
  @Nullable ShardTarget pollTarget(SearchExecution execution) {
    if (hasIdleShards()) {
      int countBefore = deferredShards.size();
      enqueueIdleShards(execution);
      idleCandidateCount = deferredShards.size() - countBefore;
      idleSets.clear();
    }
    boolean isCold = lastPollNanos != null && System.nanoTime() - lastPollNanos > COLD_SHARD_NANOS;
    for (DeferredShard next; (next = deferredShards.poll()) != null; ) {
      prefetchedCount--;
      int matchCount = lookup != null && lookup.isWholeQuery() ? next.count : TermMatches.UNKNOWN;
      if (!execution.trySkipShard(
          next.shard.index(), next.shard.summary().maxTimestamp(), matchCount)) {
        if (isCold && prefetchedCount < 0 && lookup != null && request.aggregations().isEmpty()) {
          prefetchShards(execution.countMissingHits() - Math.max(1, next.count));
        }
        lastPollNanos = System.nanoTime();
        return next.shard.target();
      }
    }
    return null;
  }

  /** Prefetches the next shards until they have {@code hitCount} matches. */
  private void prefetchShards(long hitCount) {
    List<DeferredShard> prefetched = new ArrayList<>();
    for (long remainingCount = hitCount;
        remainingCount > 0
            && prefetched.size() < MAX_PREFETCHED_SHARD_COUNT
            && !deferredShards.isEmpty(); ) {
      DeferredShard next = deferredShards.remove();
      prefetched.add(next);
      remainingCount -= Math.max(1, next.count);
      if (next.count <= MAX_PREFETCHED_MATCH_COUNT) {
        prefetcher.prefetchShard(request, next.shard, remainingCount >= 0, budget);
      }
    }
    deferredShards.addAll(prefetched);
    prefetchedCount = prefetched.size();
  }

  private void enqueueIdleShards(SearchExecution execution) {
    List<Candidates> candidates = new ArrayList<>(idleSets.size());
    int shardCount = 0;
    for (IdleShards set : idleSets) {
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (IndexInfo index : set.distinctIndices) {
        TimeBoundedQuery query = execution.prepareIndex(index);
        min = Math.min(min, query.min());
        max = Math.max(max, query.max());
      }
      if (request.aggregations().readsUnmatchedDocuments()) {
        min = Long.MIN_VALUE;
        max = Long.MAX_VALUE;
      }
      candidates.add(new Candidates(set, set.listShardsSince(min), min, max));
      shardCount += candidates.getLast().shards.size();
    }
    TermMatches matches = shardCount >= MIN_LOOKUP_SHARD_COUNT ? lookUpTerms() : null;
    Set<ShardId> matchingShards = matches == null ? null : matches.listShards(shardCount / 2);
    Map<String, List<ShardId>> shardsByStream =
        matchingShards == null ? null : groupByStream(matchingShards);
    for (Candidates part : candidates) {
      // The directory lists no copy that was removed before the lookup.
      if (shardsByStream == null || !part.set.isUnchanged()) {
        part.shards.forEach(shard -> enqueueIfInRange(shard, part));
      } else {
        for (ShardId shardId : shardsByStream.getOrDefault(part.set.stream, List.of())) {
          enqueueIfInRange(part.set.findShard(shardId), part);
        }
      }
    }
  }

  private Map<String, List<ShardId>> groupByStream(Set<ShardId> shardIds) {
    Map<String, List<ShardId>> shardsByStream = new HashMap<>();
    for (ShardId shardId : shardIds) {
      IndexInfo index = IndexLookup.findIndex(state, shardId.indexUuid());
      if (index != null) {
        shardsByStream.computeIfAbsent(index.getStream(), _ -> new ArrayList<>()).add(shardId);
      }
    }
    return shardsByStream;
  }

  private void enqueueIfInRange(IdleShards.@Nullable Shard shard, Candidates range) {
    if (shard != null
        && shard.summary().maxTimestamp() >= range.min
        && shard.summary().minTimestamp() <= range.max) {
      enqueueShard(shard);
    }
  }

  private void enqueueShard(IdleShards.Shard shard) {
    int count = TermMatches.UNKNOWN;
    if (lookup != null) {
      ShardSummary summary = lookup.matches().findSummary(shard.target().shardId());
      if (summary != null
          && summary.copyId() == shard.summary().copyId()
          && summary.end() == shard.summary().end()) {
        count = lookup.matches().getCount(summary);
      }
    }
    if (count != 0) {
      deferredShards.add(new DeferredShard(shard, count));
    }
  }

  private @Nullable TermMatches lookUpTerms() {
    if (!isLookedUp) {
      lookup = TermLookup.lookUpQuery(request, directory, budget);
      isLookedUp = true;
    }
    return lookup == null ? null : lookup.matches();
  }
}
