package dev.convoy.server.read.coordinator;

import static java.util.Objects.requireNonNull;

import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.read.FrozenTimeRanges;
import dev.convoy.server.read.local.Preference;
import dev.convoy.server.read.local.ShardList;
import dev.convoy.server.read.local.ShardSet;
import dev.convoy.server.read.local.StreamChanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One stream in one version of the cluster state, as a search needs it. Immutable. */
final class StreamShards {
  final long stateVersion;

  /** The newest index of each mapping, newest first. */
  final List<IndexInfo> mappingIndices;

  /** The shards that are not in {@link #list}. */
  final List<ShardId> otherShards = new ArrayList<>();

  final @Nullable ShardList list;

  private final FrozenTimeRanges timeRanges;
  private final long maxResultWindow;

  private final Map<Long, Generation> generationsByUuid = new HashMap<>();

  /** How many generations had to be read from the cluster state. */
  final int readCount;

  private record Role(String node, boolean isLearner, boolean isSearchReplica) {}

  /**
   * What a search needs of one index. Finding and decoding its entries costs far more than keeping
   * this.
   *
   * @param rolesByShard empty if the shards must be routed one by one
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Generation(
      int shardCount,
      String mappingJson,
      long maxResultWindow,
      long @Nullable [] timeBounds,
      List<List<Role>> rolesByShard) {}

  /** Reads only the generations that have changed since {@code previous}. */
  StreamShards(
      ClusterState state,
      StreamInfo stream,
      @Nullable StreamShards previous,
      StreamChanges changes) {
    stateVersion = state.version();
    Map<String, IndexInfo> indicesByMapping = new LinkedHashMap<>();
    Map<Role, BitSet> positionsByRole = new LinkedHashMap<>();
    Map<List<Role>, List<Role>> internedRoles = new HashMap<>();
    List<ShardId> listedShards = new ArrayList<>();
    List<long @Nullable []> timeBounds = new ArrayList<>();
    long minWindow = Long.MAX_VALUE;
    int changedCount = 0;
    for (long uuid : stream.getIndexUuidsList().reversed()) {
      Generation generation =
          previous != null && changes.isIndexUnchanged(uuid, previous.stateVersion, state)
              ? previous.generationsByUuid.get(uuid)
              : null;
      if (generation == null) {
        generation = readGeneration(state, uuid, internedRoles);
        changedCount++;
      }
      generationsByUuid.put(uuid, generation);
      // Most checkpoint tokens name the write index.
      boolean isIndividual = indicesByMapping.isEmpty() || generation.rolesByShard.isEmpty();
      indicesByMapping.computeIfAbsent(
          generation.mappingJson, _ -> requireNonNull(state.indices().get(uuid)));
      for (int shard = 0; shard < generation.shardCount; shard++) {
        if (isIndividual) {
          otherShards.add(new ShardId(uuid, shard));
          continue;
        }
        for (Role role : generation.rolesByShard.get(shard)) {
          positionsByRole.computeIfAbsent(role, _ -> new BitSet()).set(listedShards.size());
        }
        listedShards.add(new ShardId(uuid, shard));
        timeBounds.add(generation.timeBounds);
        minWindow = Math.min(minWindow, generation.maxResultWindow);
      }
    }
    readCount = changedCount;
    mappingIndices = List.copyOf(indicesByMapping.values());
    List<ShardList.Holder> holders = new ArrayList<>();
    positionsByRole.forEach(
        (role, positions) ->
            holders.add(
                new ShardList.Holder(role.node, role.isLearner, role.isSearchReplica, positions)));
    list = listedShards.isEmpty() ? null : new ShardList(listedShards, holders);
    if (list != null && previous != null && previous.list != null) {
      list.inheritLocalShards(previous.list);
    }
    timeRanges = new FrozenTimeRanges(timeBounds);
    maxResultWindow = minWindow;
  }

  private static Generation readGeneration(
      ClusterState state, long uuid, Map<List<Role>, List<Role>> internedRoles) {
    IndexInfo index = requireNonNull(state.indices().get(uuid));
    List<List<Role>> rolesByShard = new ArrayList<>();
    for (int shard = 0; shard < index.getShardCount(); shard++) {
      ShardPlacement placement = state.shards().get(new ShardId(uuid, shard));
      if (placement != null) {
        rolesByShard.add(internedRoles.computeIfAbsent(listRoles(placement), Function.identity()));
      }
    }
    // Some checkpoint tokens name an index by a merged UUID.
    boolean isIndividual =
        index.getMergedUuidsCount() > 0 || rolesByShard.size() < index.getShardCount();
    return new Generation(
        index.getShardCount(),
        index.getMappingJson(),
        SearchLimits.getMaxResultWindow(index),
        FrozenTimeRanges.findBounds(index),
        isIndividual ? List.of() : List.copyOf(rolesByShard));
  }

  private static List<Role> listRoles(ShardPlacement placement) {
    return Preference.listCopies(placement).stream()
        .map(
            node ->
                new Role(
                    node,
                    placement.getLearnersList().contains(node),
                    placement.getSearchReplicasList().contains(node)))
        .toList();
  }

  /**
   * Returns the shards of {@code shardList}, which is {@link #list}, that some node must check.
   *
   * @param timeBounds returns the search's bounds under the JSON of a mapping, or null if it has
   *     none
   */
  ShardSet selectShards(
      ShardList shardList,
      SearchRequest search,
      Function<String, @Nullable TimeBoundedQuery> timeBounds) {
    long minMillis = Long.MAX_VALUE;
    long maxMillis = Long.MIN_VALUE;
    for (IndexInfo index : mappingIndices) {
      TimeBoundedQuery bounds = timeBounds.apply(index.getMappingJson());
      // An index refuses a window beyond its limit even if it has no match.
      if (bounds == null
          || !bounds.isBounded()
          || (long) search.hits().from() + search.hits().size() > maxResultWindow) {
        return shardList.selectAll();
      }
      minMillis = Math.min(minMillis, bounds.min());
      maxMillis = Math.max(maxMillis, bounds.max());
    }
    return new ShardSet(shardList, timeRanges.selectShards(minMillis, maxMillis));
  }
}
