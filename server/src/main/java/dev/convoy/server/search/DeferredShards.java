package dev.convoy.server.search;

import dev.convoy.index.directory.ShardSummary;
import dev.convoy.index.directory.TermDirectory;
import dev.convoy.index.directory.TermMatches;
import dev.convoy.index.search.SearchExecution;
import dev.convoy.index.search.TermLookup;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a search from opening the shards that the term directory excludes, and defers those that it
 * lists until their hits are known to be needed. Not thread-safe.
 */
final class DeferredShards {
  /** Opening fewer shards costs less than a lookup. */
  private static final int MIN_TARGET_COUNT = 4;

  private final TermLookup lookup;
  private final Queue<DeferredShard> deferredShards =
      new PriorityQueue<>(Comparator.comparingLong(DeferredShard::maxTimestamp).reversed());

  /** {@code count} is the number of documents with the terms, or {@link TermMatches#UNKNOWN}. */
  private record DeferredShard(ShardTarget target, IndexInfo index, long maxTimestamp, int count) {}

  private DeferredShards(TermLookup lookup) {
    this.lookup = lookup;
  }

  /** Returns null if every shard must be opened. */
  static @Nullable DeferredShards create(
      NodeRequest<?> request, @Nullable TermDirectory directory, SearchBudget budget) {
    TermLookup lookup =
        directory != null
                && request.read() instanceof SearchRead search
                && request.requirements().pin() == null
                && request.targets().size() >= MIN_TARGET_COUNT
            ? TermLookup.lookUpQuery(search.request(), directory, budget)
            : null;
    return lookup == null ? null : new DeferredShards(lookup);
  }

  /** Returns false if the shard must be opened now. Call it once the copy is known to be fresh. */
  boolean tryDeferShard(ShardTarget target, IndexInfo index) {
    ShardSummary summary = lookup.matches().findSummary(target.shardId());
    if (summary == null || target.minEnd() > 0 || !target.minMarks().isEmpty()) {
      return false;
    }
    int count = lookup.matches().getCount(summary);
    if (count != 0) {
      deferredShards.add(new DeferredShard(target, index, summary.maxTimestamp(), count));
    }
    return true;
  }

  /**
   * Returns the newest deferred shards that can fill a page of {@code windowSize} hits, or none
   * once {@code execution} has counted all the others.
   */
  List<ShardTarget> pollTargets(SearchExecution execution, int windowSize) {
    var targets = new ArrayList<ShardTarget>();
    for (long hitCount = 0; hitCount < Math.max(1, windowSize) && !deferredShards.isEmpty(); ) {
      DeferredShard shard = deferredShards.remove();
      int matchCount = lookup.isWholeQuery() ? shard.count : TermMatches.UNKNOWN;
      if (!execution.trySkipShard(shard.index, shard.maxTimestamp, matchCount)) {
        targets.add(shard.target);
        hitCount += Math.max(1, shard.count);
      }
    }
    return targets;
  }
}
