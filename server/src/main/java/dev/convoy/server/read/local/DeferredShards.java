package dev.convoy.server.read.local;

import dev.convoy.index.directory.ShardSummary;
import dev.convoy.index.directory.SummarySet;
import dev.convoy.index.directory.TermDirectory;
import dev.convoy.index.directory.TermMatches;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.search.SearchExecution;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.TermLookup;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.server.rest.IndexLookup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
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
  private final List<IdleSet> idleSets = new ArrayList<>();
  private final Queue<DeferredShard> deferredShards;
  private final LookupMemo memo;
  private int idleCandidateCount;

  /** When {@link #pollTarget} last returned a shard. */
  private @Nullable Long lastPollNanos;

  /** The first shards of the queue that are being prefetched. */
  private int prefetchedCount;

  /** {@code index} has the mapping of the shard's index. */
  private record DeferredShard(TermMatches.Match match, IndexInfo index) {}

  /** Keeps the lookup of one read on one node for its further attempts, which never overlap. */
  static final class LookupMemo {
    private @Nullable TermLookup lookup;
    private boolean isLookedUp;
  }

  private record IdleSet(IdleShards shards, BitSet positions) {}

  /** Shards with the mapping of {@code index} that the query's time range does not exclude. */
  private record Candidates(IdleShards shards, IndexInfo index, BitSet positions) {}

  /** {@code state} is the one in which the arguments of {@link #addIdleShards} are current. */
  DeferredShards(
      SearchRequest request,
      TermDirectory directory,
      ShardPrefetcher prefetcher,
      ClusterState state,
      LookupMemo memo,
      SearchBudget budget) {
    this.memo = memo;
    // The shards that a generated id names can change, as a restored copy opens.
    if (memo.lookup != null && memo.lookup.field().equals(ColumnSet.ID_FIELD)) {
      memo.lookup = null;
      memo.isLookedUp = false;
    }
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
                        left.match.summary().minTimestamp(), right.match.summary().minTimestamp())
                : (left, right) ->
                    Long.compare(
                        right.match.summary().maxTimestamp(), left.match.summary().maxTimestamp()));
  }

  /** Call it once the shards are known to be fresh, and before any other method. */
  void addIdleShards(IdleShards shards, BitSet positions) {
    idleSets.add(new IdleSet(shards, positions));
  }

  /** Returns the number of idle shards that {@link #selectIdleShards} could not exclude. */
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
    if (targetCount < MIN_LOOKUP_SHARD_COUNT || target.hasCheckpoint()) {
      return false;
    }
    TermMatches matches = lookUpTerms();
    ShardSummary summary = matches == null ? null : matches.findSummary(target.shardId());
    if (matches == null || summary == null || !appliesTo(index)) {
      return false;
    }
    int count = matches.getCount(summary);
    if (count != 0) {
      deferredShards.add(new DeferredShard(new TermMatches.Match(summary, count), index));
    }
    return true;
  }

  /**
   * Finds the idle shards that may have a match. It precedes the search of any shard, so that an
   * I/O thread gives a read up before it has done the work that a search thread would repeat.
   */
  void selectIdleShards(SearchExecution execution) {
    if (hasIdleShards()) {
      int countBefore = deferredShards.size();
      enqueueIdleShards(execution);
      idleCandidateCount = deferredShards.size() - countBefore;
    }
  }

  /** Returns the next shard to open, or null once {@code execution} has counted all the others. */
  @Nullable ShardTarget pollTarget(SearchExecution execution) {
    boolean isCold = lastPollNanos != null && System.nanoTime() - lastPollNanos > COLD_SHARD_NANOS;
    for (DeferredShard next; (next = deferredShards.poll()) != null; ) {
      prefetchedCount--;
      int matchCount =
          memo.lookup != null && memo.lookup.isWholeQuery()
              ? next.match.count()
              : TermMatches.UNKNOWN;
      if (!execution.trySkipShard(next.index, next.match.summary().maxTimestamp(), matchCount)) {
        if (isCold
            && prefetchedCount < 0
            && memo.lookup != null
            && request.aggregations().isEmpty()) {
          prefetchShards(execution.countMissingHits() - Math.max(1, next.match.count()));
        }
        lastPollNanos = System.nanoTime();
        return ShardTarget.ofAnyCopy(next.match.summary().shardId());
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
      remainingCount -= Math.max(1, next.match.count());
      IndexInfo index = findIndex(next.match.summary());
      if (index != null && next.match.count() <= MAX_PREFETCHED_MATCH_COUNT) {
        prefetcher.prefetchShard(
            request, index, next.match.summary().shardId(), remainingCount >= 0, budget);
      }
    }
    deferredShards.addAll(prefetched);
    prefetchedCount = prefetched.size();
  }

  private void enqueueIdleShards(SearchExecution execution) {
    List<Candidates> candidates = new ArrayList<>(idleSets.size());
    int shardCount = 0;
    for (IdleSet set : idleSets) {
      for (IdleShards.Part part : set.shards.mappingParts) {
        if (!part.positions().intersects(set.positions)) {
          continue;
        }
        TimeBoundedQuery query = execution.prepareIndex(part.index());
        var positions = (BitSet) set.positions.clone();
        positions.and(part.positions());
        if (!request.aggregations().readsUnmatchedDocuments()) {
          positions = set.shards.summaries.selectByTime(positions, query.min(), query.max());
        }
        if (!positions.isEmpty()) {
          candidates.add(new Candidates(set.shards, part.index(), positions));
          shardCount += positions.cardinality();
        }
      }
    }
    TermMatches allTerms =
        memo.isLookedUp || shardCount >= MIN_LOOKUP_SHARD_COUNT ? lookUpTerms() : null;
    for (Candidates part : candidates) {
      SummarySet summaries = part.shards.summaries;
      TermMatches terms = appliesTo(part.index) ? allTerms : null;
      List<TermMatches.Match> matches =
          terms == null ? null : summaries.listMatches(terms, part.positions);
      if (matches == null || !part.shards.isUnchanged()) {
        matches = new ArrayList<>();
        for (int position = part.positions.nextSetBit(0);
            position >= 0;
            position = part.positions.nextSetBit(position + 1)) {
          matches.add(countMatches(summaries.getSummary(position), terms));
        }
      }
      for (TermMatches.Match match : matches) {
        if (match.count() != 0) {
          deferredShards.add(new DeferredShard(match, part.index));
        }
      }
    }
  }

  private static TermMatches.Match countMatches(ShardSummary summary, @Nullable TermMatches terms) {
    ShardSummary current = terms == null ? null : terms.findSummary(summary.shardId());
    return new TermMatches.Match(
        summary,
        terms != null && current != null && current.key() == summary.key()
            ? terms.getCount(summary)
            : TermMatches.UNKNOWN);
  }

  private boolean appliesTo(IndexInfo index) {
    return memo.lookup != null && memo.lookup.appliesTo(index);
  }

  private @Nullable IndexInfo findIndex(ShardSummary summary) {
    return IndexLookup.findIndex(state, summary.shardId().indexUuid());
  }

  private @Nullable TermMatches lookUpTerms() {
    if (!memo.isLookedUp) {
      memo.lookup = TermLookup.lookUpQuery(request, directory, budget);
      memo.isLookedUp = true;
    }
    return memo.lookup == null ? null : memo.lookup.matches();
  }
}
