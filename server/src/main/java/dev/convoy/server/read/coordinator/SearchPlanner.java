package dev.convoy.server.read.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.read.local.Preference;
import dev.convoy.server.read.local.SearchRead;
import dev.convoy.server.read.local.ShardSet;
import dev.convoy.server.read.local.StreamChanges;
import dev.convoy.server.rest.TargetResolver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Resolves the target of a search. A stream's rolled-over generations are divided into {@link
 * ShardSet}s once per change of that stream, so a search does no work per generation. Thread-safe.
 */
public final class SearchPlanner {
  /** A set takes heap per shard only in a failover, and then shares its targets. */
  private static final int SET_SHARDS_PER_RESERVED_TARGET = 8;

  private final String zone;
  private final StreamChanges changes;
  private final Cache<String, StreamShards> streams =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterAccess(Duration.ofHours(1)).build();

  /**
   * One stream in one version of the cluster state.
   *
   * @param mappingIndices the newest index of each mapping, newest first
   * @param otherShards the shards that are in no set
   */
  private record StreamShards(
      long stateVersion,
      List<IndexInfo> mappingIndices,
      List<ShardSet> sets,
      List<ShardId> otherShards) {}

  public SearchPlanner(String zone, StreamChanges changes) {
    this.zone = zone;
    this.changes = changes;
  }

  ReadCoordinator.Plan<PartialResult> planSearch(
      ClusterState state, RestRequest request, SearchRequest search) {
    List<IndexInfo> wholeTargets = TargetResolver.resolveWholeTargets(state, request);
    if (wholeTargets == null) {
      List<IndexInfo> indices = TargetResolver.resolveIndices(state, request);
      return ReadCoordinator.Plan.ofIndices(SearchRead.create(search, state, indices), indices);
    }
    List<IndexInfo> mappingIndices = new ArrayList<>();
    List<ShardId> shardIds = new ArrayList<>();
    List<ShardSet> sets = new ArrayList<>();
    for (IndexInfo index : wholeTargets.reversed()) {
      if (index.getStream().isEmpty()) {
        mappingIndices.add(index);
        shardIds.addAll(ReadCoordinator.Plan.listShardIds(List.of(index)));
      } else {
        StreamShards stream = getStreamShards(state, index.getStream());
        mappingIndices.addAll(stream.mappingIndices);
        shardIds.addAll(stream.otherShards);
        sets.addAll(stream.sets);
      }
    }
    var plan =
        new ReadCoordinator.Plan<>(
            SearchRead.create(search, state, mappingIndices.reversed()), shardIds, sets);
    request
        .context()
        .reserveTargets(
            shardIds.size()
                + (plan.countShards() - shardIds.size()) / SET_SHARDS_PER_RESERVED_TARGET);
    return plan;
  }

  private StreamShards getStreamShards(ClusterState state, String name) {
    StreamShards cached = streams.getIfPresent(name);
    if (cached == null || !changes.isUnchanged(name, cached.stateVersion, state)) {
      cached = divideStream(state, Objects.requireNonNull(state.streams().get(name)));
      streams.put(name, cached);
    }
    return cached;
  }

  private StreamShards divideStream(ClusterState state, StreamInfo stream) {
    Map<String, IndexInfo> indicesByMapping = new LinkedHashMap<>();
    Map<Set<String>, List<ShardPlacement>> placementsByNodes = new LinkedHashMap<>();
    List<ShardId> otherShards = new ArrayList<>();
    for (IndexInfo index : TargetResolver.listBackingIndices(state, stream).reversed()) {
      // Most checkpoint tokens name the write index, and some name an index by a merged UUID.
      boolean isIndividual = indicesByMapping.isEmpty() || index.getMergedUuidsCount() > 0;
      indicesByMapping.putIfAbsent(index.getMappingJson(), index);
      for (ShardId shardId : ReadCoordinator.Plan.listShardIds(List.of(index))) {
        ShardPlacement placement = state.shards().get(shardId);
        if (isIndividual || placement == null) {
          otherShards.add(shardId);
        } else {
          placementsByNodes
              .computeIfAbsent(listNearestHolders(state, placement), _ -> new ArrayList<>())
              .add(placement);
        }
      }
    }
    return new StreamShards(
        state.version(),
        List.copyOf(indicesByMapping.values()),
        placementsByNodes.values().stream().map(SearchPlanner::createSet).toList(),
        otherShards);
  }

  /** Shards with equal results are read from the same node while this zone is healthy. */
  private Set<String> listNearestHolders(ClusterState state, ShardPlacement placement) {
    Set<String> holders = listHolders(placement);
    Set<String> holdersInZone = new HashSet<>(holders);
    holdersInZone.removeIf(
        name ->
            !state
                .nodes()
                .getOrDefault(name, NodeInfo.getDefaultInstance())
                .getZone()
                .equals(zone));
    return holdersInZone.isEmpty() ? holders : holdersInZone;
  }

  private static ShardSet createSet(List<ShardPlacement> placements) {
    Set<String> holders = listHolders(placements.getFirst());
    placements.forEach(placement -> holders.retainAll(listHolders(placement)));
    return new ShardSet(
        placements.stream().map(placement -> ShardId.fromKey(placement.getKey())).toList(),
        holders,
        placements.stream().map(Preference::listCopies).allMatch(holders::containsAll));
  }

  private static Set<String> listHolders(ShardPlacement placement) {
    Set<String> holders = new HashSet<>(Preference.listCopies(placement));
    placement.getLearnersList().forEach(holders::remove);
    return holders;
  }
}
