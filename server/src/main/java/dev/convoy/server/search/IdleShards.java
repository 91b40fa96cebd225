package dev.convoy.server.search;

import dev.convoy.index.directory.ShardSummary;
import dev.convoy.index.directory.TermDirectory;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.IdleWatch;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.rest.IndexLookup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides a {@link ShardSet} into this node's idle copies, whose freshness and time bounds a search
 * checks without visiting them, and the others. Immutable.
 */
final class IdleShards {
  final String stream;

  /** The shards that must be checked one by one. */
  final List<ShardTarget> otherTargets = new ArrayList<>();

  /** One index for each distinct way in which the idle shards compile and limit a search. */
  final List<IndexInfo> distinctIndices;

  private final long stateVersion;
  private final long epoch;
  private final IdleWatch watch;
  private final List<Shard> newestFirst = new ArrayList<>();
  private final Map<ShardId, Shard> shardsById = new HashMap<>();

  /** A copy that has applied exactly the operations of {@code summary}. */
  record Shard(ShardTarget target, IndexInfo index, ShardSummary summary) {}

  private IdleShards(ShardSet set, ClusterState state, ShardService shards, StreamChanges changes) {
    stream = set.findStream(state);
    stateVersion = state.version();
    epoch = state.cluster().getEpoch();
    watch = new IdleWatch(changes.getCopyChangeCount(stream));
    Map<List<?>, IndexInfo> indices = new LinkedHashMap<>();
    for (ShardTarget target : set.targets) {
      Shard shard = watchShard(target, state, shards, watch);
      if (shard == null) {
        otherTargets.add(target);
      } else {
        newestFirst.add(shard);
        shardsById.put(target.shardId(), shard);
        indices.putIfAbsent(
            List.of(shard.index.getMappingJson(), SearchLimits.getMaxResultWindow(shard.index)),
            shard.index);
      }
    }
    newestFirst.sort(
        Comparator.comparingLong((Shard shard) -> shard.summary.maxTimestamp()).reversed());
    distinctIndices = List.copyOf(indices.values());
  }

  /** Returns the division of {@code set} in {@code state}. It is repeated only after a change. */
  static IdleShards getOrCreate(
      ShardSet set,
      ClusterState state,
      ShardService shards,
      StreamChanges changes,
      SearchBudget budget) {
    IdleShards cached = set.localShards;
    if (cached == null || !cached.isCurrent(state, shards, changes)) {
      budget.checkDeadline();
      cached = new IdleShards(set, state, shards, changes);
      set.localShards = cached;
    }
    return cached;
  }

  /**
   * Returns the worst freshness of the idle shards, or null if they must be checked one by one to
   * find those that break {@code promise}.
   */
  @Nullable Freshness assessFreshness(ReadAdmission admission, FreshnessPromise promise) {
    if (newestFirst.isEmpty()) {
      return Freshness.CURRENT;
    }
    long nowNanos = admission.nowNanos();
    long stalenessNanos =
        Freshness.computeStalenessNanos(watch.getFreshAtNanos(nowNanos), nowNanos);
    if (stalenessNanos == Freshness.UNBOUNDED) {
      return null;
    }
    // With a bounded staleness, only the incomplete flag of an index matters, and none has it.
    Freshness freshness =
        admission.assessCopy(distinctIndices.getFirst(), stalenessNanos, false, promise);
    return promise.findViolation(freshness) == null ? freshness : null;
  }

  /** Returns whether every idle copy is still on this node and unchanged. */
  boolean isUnchanged() {
    return watch.isValid();
  }

  @Nullable Shard findShard(ShardId shardId) {
    return shardsById.get(shardId);
  }

  /** Returns the shards that may have a timestamp of at least {@code minTimestamp}. */
  List<Shard> listShardsSince(long minTimestamp) {
    if (minTimestamp == Long.MIN_VALUE) {
      return newestFirst;
    }
    int count = 0;
    while (count < newestFirst.size()
        && newestFirst.get(count).summary.maxTimestamp() >= minTimestamp) {
      count++;
    }
    return newestFirst.subList(0, count);
  }

  private boolean isCurrent(ClusterState state, ShardService shards, StreamChanges changes) {
    if (!watch.isValid()
        || epoch != state.cluster().getEpoch()
        || (stream.isEmpty()
            ? stateVersion != state.version()
            : !changes.isUnchanged(stream, stateVersion, state))) {
      return false;
    }
    for (ShardTarget target : otherTargets) {
      if (watchShard(target, state, shards, new IdleWatch(changes.getCopyChangeCount(stream)))
          != null) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Shard watchShard(
      ShardTarget target, ClusterState state, ShardService shards, IdleWatch shardWatch) {
    IndexInfo index = IndexLookup.findIndex(state, target.shardId().indexUuid());
    LocalCopy copy = shards.findCopy(target.shardId());
    TermDirectory directory = shards.getTermDirectory();
    if (index == null
        || copy == null
        || directory == null
        || stream.isEmpty()
        || !index.getStream().equals(stream)
        || index.getIncomplete()
        || !shardWatch.tryAddMember(copy)) {
      return null;
    }
    ShardSummary summary = directory.getCoverage().findSummary(target.shardId());
    return summary == null ? null : new Shard(target, index, summary);
  }
}
