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
import dev.convoy.protocol.read.IdleWatch;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.rest.IndexLookup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * This node's idle copies among the shards of a {@link ShardList}. A search checks their freshness,
 * time bounds and terms without visiting them. Immutable.
 */
final class IdleShards {
  final SummarySet summaries;

  /** The idle shards. The others must be checked one by one. */
  final BitSet positions = new BitSet();

  /** Divides the idle shards by the way in which they compile and limit a search. */
  final List<Part> mappingParts;

  /** Divides the idle shards by their freshness, and by the flags that change its assessment. */
  final List<Part> freshnessParts;

  private final Context context;
  private final String stream;
  private final long stateVersion;
  private final long epoch;
  private final IdleWatch watch;

  /**
   * By position, an index with the mapping, limit and flags of that shard's, or null if it is
   * unknown.
   */
  private final @Nullable IndexInfo[] equivalentIndices;

  /** The parts of the node that know its copies. */
  record Context(
      ShardService shards, CopyCoverage coverage, StreamChanges changes, ReadMetrics metrics) {}

  /** Shards for all of which {@code index} can stand. {@code group} is one of the watch. */
  record Part(IndexInfo index, int group, BitSet positions) {}

  private IdleShards(
      ShardList list, ClusterState state, Context context, @Nullable IdleShards previous) {
    this.context = context;
    stream = list.findStream(state);
    stateVersion = state.version();
    epoch = state.cluster().getEpoch();
    watch = new IdleWatch(context.changes.getCopyChangeCount(stream));
    equivalentIndices = new IndexInfo[list.targets.size()];
    if (previous != null && previous.epoch == epoch && previous.stream.equals(stream)) {
      for (int position = 0; position < equivalentIndices.length; position++) {
        long uuid = list.targets.get(position).shardId().indexUuid();
        if (context.changes.isIndexUnchanged(uuid, previous.stateVersion, state)) {
          equivalentIndices[position] = previous.equivalentIndices[position];
        }
      }
    }
    Map<List<?>, Part> byMapping = new LinkedHashMap<>();
    Map<List<?>, Part> byFreshness = new LinkedHashMap<>();
    summaries =
        new SummarySet(context.coverage, () -> divideShards(list, state, byMapping, byFreshness));
    mappingParts = List.copyOf(byMapping.values());
    freshnessParts = List.copyOf(byFreshness.values());
  }

  /**
   * Returns the idle copies of the list of {@code set}. They are found again only after a change.
   */
  static IdleShards getOrCreate(
      ShardSet set, ClusterState state, Context context, SearchBudget budget) {
    IdleShards cached = set.list().localShards;
    if (cached == null || !cached.isCurrent(state) || cached.hasNewIdleCopy(set, state)) {
      budget.checkDeadline();
      context.metrics.add(ReadMetrics.Counter.RESCANNED_SHARDS, set.list().targets.size());
      cached = new IdleShards(set.list(), state, context, cached);
      set.list().localShards = cached;
    }
    return cached;
  }

  /** Returns the staleness of one of {@link #freshnessParts}. It is unbounded after any change. */
  long getStalenessNanos(Part part, long nowNanos) {
    return Freshness.computeStalenessNanos(watch.getFreshAtNanos(part.group), nowNanos);
  }

  /** Returns whether every idle copy is still on this node, with the same summary. */
  boolean isUnchanged() {
    return watch.isValid() && summaries.isCurrent();
  }

  private List<@Nullable ShardSummary> divideShards(
      ShardList list,
      ClusterState state,
      Map<List<?>, Part> byMapping,
      Map<List<?>, Part> byFreshness) {
    List<@Nullable ShardSummary> idleSummaries = new ArrayList<>(list.targets.size());
    Map<List<?>, IndexInfo> distinctIndices = new HashMap<>();
    for (ShardTarget target : list.targets) {
      int position = idleSummaries.size();
      ShardId shardId = target.shardId();
      LocalCopy copy = context.shards.findCopy(shardId);
      IndexInfo found =
          copy == null || equivalentIndices[position] != null
              ? null
              : findWatchableIndex(state, shardId);
      if (found != null) {
        equivalentIndices[position] =
            distinctIndices.computeIfAbsent(
                List.of(createMappingKey(found), found.getMayHaveDuplicates()), _ -> found);
      }
      IndexInfo index = equivalentIndices[position];
      int group = copy == null || index == null ? IdleWatch.NO_GROUP : watch.addMember(copy);
      ShardSummary summary =
          group == IdleWatch.NO_GROUP ? null : context.coverage.findSummary(shardId);
      idleSummaries.add(summary);
      if (copy != null && index != null && summary != null) {
        positions.set(position);
        byMapping
            .computeIfAbsent(
                createMappingKey(index), _ -> new Part(index, IdleWatch.NO_GROUP, new BitSet()))
            .positions
            .set(position);
        // With a bounded staleness, only the flags of an index matter, and none is incomplete.
        byFreshness
            .computeIfAbsent(
                List.of(group, index.getMayHaveDuplicates()),
                _ -> new Part(index, group, new BitSet()))
            .positions
            .set(position);
      }
    }
    return idleSummaries;
  }

  private static List<?> createMappingKey(IndexInfo index) {
    return List.of(index.getMappingJson(), SearchLimits.getMaxResultWindow(index));
  }

  private boolean isCurrent(ClusterState state) {
    return isUnchanged()
        && epoch == state.cluster().getEpoch()
        && (stream.isEmpty()
            ? stateVersion == state.version()
            : context.changes.isUnchanged(stream, stateVersion, state));
  }

  /** Visits only shards that the search would have to check anyway. */
  private boolean hasNewIdleCopy(ShardSet set, ClusterState state) {
    BitSet others = set.removePositions(positions).positions();
    for (int position = others.nextSetBit(0);
        position >= 0;
        position = others.nextSetBit(position + 1)) {
      ShardId shardId = set.list().targets.get(position).shardId();
      LocalCopy copy =
          context.coverage.findSummary(shardId) == null ? null : context.shards.findCopy(shardId);
      if (copy != null
          && copy.watchIdleState(context.changes.getCopyChangeCount(stream)) != null
          && findWatchableIndex(state, shardId) != null) {
        return true;
      }
    }
    return false;
  }

  private @Nullable IndexInfo findWatchableIndex(ClusterState state, ShardId shardId) {
    IndexInfo index = IndexLookup.findIndex(state, shardId.indexUuid());
    return index != null
            && !stream.isEmpty()
            && index.getStream().equals(stream)
            && !index.getIncomplete()
        ? index
        : null;
  }
}
