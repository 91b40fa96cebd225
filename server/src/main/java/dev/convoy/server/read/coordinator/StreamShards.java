package dev.convoy.server.read.coordinator;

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
import dev.convoy.server.rest.TargetResolver;
import java.util.ArrayList;
import java.util.BitSet;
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

  private record Role(String node, boolean isLearner, boolean isSearchReplica) {}

  StreamShards(ClusterState state, StreamInfo stream) {
    stateVersion = state.version();
    Map<String, IndexInfo> indicesByMapping = new LinkedHashMap<>();
    Map<Role, BitSet> positionsByRole = new LinkedHashMap<>();
    List<ShardId> listedShards = new ArrayList<>();
    List<IndexInfo> listedIndices = new ArrayList<>();
    for (IndexInfo index : TargetResolver.listBackingIndices(state, stream).reversed()) {
      // Most checkpoint tokens name the write index, and some name an index by a merged UUID.
      boolean isIndividual = indicesByMapping.isEmpty() || index.getMergedUuidsCount() > 0;
      indicesByMapping.putIfAbsent(index.getMappingJson(), index);
      for (int shard = 0; shard < index.getShardCount(); shard++) {
        var shardId = new ShardId(index.getUuid(), shard);
        ShardPlacement placement = state.shards().get(shardId);
        if (isIndividual || placement == null) {
          otherShards.add(shardId);
          continue;
        }
        for (String node : Preference.listCopies(placement)) {
          var role =
              new Role(
                  node,
                  placement.getLearnersList().contains(node),
                  placement.getSearchReplicasList().contains(node));
          positionsByRole.computeIfAbsent(role, _ -> new BitSet()).set(listedShards.size());
        }
        listedShards.add(shardId);
        listedIndices.add(index);
      }
    }
    mappingIndices = List.copyOf(indicesByMapping.values());
    List<ShardList.Holder> holders = new ArrayList<>();
    positionsByRole.forEach(
        (role, positions) ->
            holders.add(
                new ShardList.Holder(role.node, role.isLearner, role.isSearchReplica, positions)));
    list = listedShards.isEmpty() ? null : new ShardList(listedShards, holders);
    timeRanges = new FrozenTimeRanges(listedIndices);
    maxResultWindow =
        listedIndices.stream()
            .mapToLong(SearchLimits::getMaxResultWindow)
            .min()
            .orElse(Long.MAX_VALUE);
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
