package dev.convoy.server.read.local;

import dev.convoy.index.directory.CopyCoverage;
import dev.convoy.index.directory.ShardSummary;
import dev.convoy.index.directory.SummarySet;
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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Divides a {@link ShardSet} into this node's idle copies, whose freshness, time bounds and terms a
 * search checks without visiting them, and the others. Immutable.
 */
final class IdleShards {
  final SummarySet summaries;

  /**
   * One index for each distinct way in which the idle shards compile, limit and assess a search.
   */
  final List<IndexInfo> distinctIndices = new ArrayList<>(1);

  /** The shards that must be checked one by one. */
  final List<ShardTarget> otherTargets = new ArrayList<>();

  private final Context context;
  private final String stream;
  private final long stateVersion;
  private final long epoch;
  private final IdleWatch watch;

  /** The parts of the node that know its copies. */
  record Context(ShardService shards, CopyCoverage coverage, StreamChanges changes) {}

  private IdleShards(ShardSet set, ClusterState state, Context context) {
    this.context = context;
    stream = set.findStream(state);
    stateVersion = state.version();
    epoch = state.cluster().getEpoch();
    watch = new IdleWatch(context.changes.getCopyChangeCount(stream));
    summaries = new SummarySet(context.coverage, () -> divideShards(set, state));
  }

  /** Returns the division of {@code set} in {@code state}. It is repeated only after a change. */
  static IdleShards getOrCreate(
      ShardSet set, ClusterState state, Context context, SearchBudget budget) {
    IdleShards cached = set.localShards;
    if (cached == null || !cached.isCurrent(state)) {
      budget.checkDeadline();
      cached = new IdleShards(set, state, context);
      set.localShards = cached;
    }
    return cached;
  }

  /**
   * Returns the worst freshness of the idle shards. Returns null if there are none, or if they must
   * be checked one by one to find those that break {@code promise}.
   */
  @Nullable Freshness assessFreshness(ReadAdmission admission, FreshnessPromise promise) {
    long nowNanos = admission.nowNanos();
    long stalenessNanos =
        Freshness.computeStalenessNanos(watch.getFreshAtNanos(nowNanos), nowNanos);
    if (distinctIndices.isEmpty()
        || stalenessNanos == Freshness.UNBOUNDED
        || !admission.hasCaughtUpSinceRevival(stalenessNanos)
        || admission.mayLackRefreshedWrites(stalenessNanos)) {
      return null;
    }
    // With a bounded staleness, only the flags of an index matter, and none is incomplete.
    Freshness freshness = Freshness.CURRENT;
    for (IndexInfo index : distinctIndices) {
      freshness = freshness.combine(admission.assessCopy(index, stalenessNanos, false, promise));
    }
    return promise.findViolation(freshness) == null ? freshness : null;
  }

  /** Returns whether every idle copy is still on this node, with the same summary. */
  boolean isUnchanged() {
    return watch.isValid() && summaries.isCurrent();
  }

  private List<ShardSummary> divideShards(ShardSet set, ClusterState state) {
    List<ShardSummary> idleSummaries = new ArrayList<>();
    Set<List<?>> indexKeys = new HashSet<>();
    for (ShardTarget target : set.targets) {
      IndexInfo index = IndexLookup.findIndex(state, target.shardId().indexUuid());
      ShardSummary summary = watchShard(target.shardId(), index, watch);
      if (index == null || summary == null) {
        otherTargets.add(target);
      } else {
        idleSummaries.add(summary);
        if (indexKeys.add(
            List.of(
                index.getMappingJson(),
                SearchLimits.getMaxResultWindow(index),
                index.getMayHaveDuplicates()))) {
          distinctIndices.add(index);
        }
      }
    }
    return idleSummaries;
  }

  private boolean isCurrent(ClusterState state) {
    if (!isUnchanged()
        || epoch != state.cluster().getEpoch()
        || (stream.isEmpty()
            ? stateVersion != state.version()
            : !context.changes.isUnchanged(stream, stateVersion, state))) {
      return false;
    }
    for (ShardTarget target : otherTargets) {
      IndexInfo index = IndexLookup.findIndex(state, target.shardId().indexUuid());
      var probe = new IdleWatch(context.changes.getCopyChangeCount(stream));
      if (watchShard(target.shardId(), index, probe) != null) {
        return false;
      }
    }
    return true;
  }

  /** Returns null unless the copy is idle and has a summary. */
  private @Nullable ShardSummary watchShard(
      ShardId shardId, @Nullable IndexInfo index, IdleWatch shardWatch) {
    LocalCopy copy = context.shards.findCopy(shardId);
    boolean isIdle =
        index != null
            && copy != null
            && !stream.isEmpty()
            && index.getStream().equals(stream)
            && !index.getIncomplete()
            && shardWatch.tryAddMember(copy);
    return isIdle ? context.coverage.findSummary(shardId) : null;
  }
}
