package dev.convoy.server.read.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.RequiredClause;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.read.local.ReadMetrics;
import dev.convoy.server.read.local.SearchRead;
import dev.convoy.server.read.local.ShardList;
import dev.convoy.server.read.local.ShardSet;
import dev.convoy.server.read.local.StreamChanges;
import dev.convoy.server.rest.TargetResolver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the target of a search. It visits a stream's rolled-over generations once per change of
 * that stream, and a search does no work per generation. Thread-safe.
 */
public final class SearchPlanner {
  /** A set takes heap per shard only if the search fails, and then shares its targets. */
  private static final int SET_SHARDS_PER_RESERVED_TARGET = 8;

  private final ReadMetrics metrics;
  private final StreamChanges changes;
  private final Cache<String, StreamShards> streams =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterAccess(Duration.ofHours(1)).build();

  public SearchPlanner(StreamChanges changes, ReadMetrics metrics) {
    this.changes = changes;
    this.metrics = metrics;
  }

  /** Returns the list of the stream that the index backs, or null if there is none. */
  public @Nullable ShardList findShardList(ClusterState state, long indexUuid) {
    IndexInfo index = state.findIndex(indexUuid);
    return index == null || !state.streams().containsKey(index.getStream())
        ? null
        : getStreamShards(state, index.getStream()).list;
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
    int excludedShardCount = 0;
    List<String> excludedStreams = new ArrayList<>();
    Function<String, @Nullable TimeBoundedQuery> timeBounds = createTimeBounds(request, search);
    for (IndexInfo index : wholeTargets.reversed()) {
      if (index.getStream().isEmpty()) {
        mappingIndices.add(index);
        shardIds.addAll(ReadCoordinator.Plan.listShardIds(List.of(index)));
      } else {
        StreamShards stream = getStreamShards(state, index.getStream());
        mappingIndices.addAll(stream.mappingIndices);
        shardIds.addAll(stream.otherShards);
        if (stream.list != null) {
          ShardSet set = stream.selectShards(stream.list, search, timeBounds);
          excludedShardCount += stream.list.targets.size() - set.countShards();
          if (set.isEmpty()) {
            excludedStreams.add(index.getStream());
          } else {
            sets.add(set);
          }
        }
      }
    }
    var plan =
        new ReadCoordinator.Plan<>(
            SearchRead.create(search, state, mappingIndices.reversed()),
            shardIds,
            sets,
            excludedShardCount,
            excludedStreams);
    request
        .context()
        .reserveTargets(
            shardIds.size()
                + (plan.countShards() - shardIds.size()) / SET_SHARDS_PER_RESERVED_TARGET);
    return plan;
  }

  /** A token must be checked against the copies that it names, so its search excludes none. */
  private static Function<String, @Nullable TimeBoundedQuery> createTimeBounds(
      RestRequest request, SearchRequest search) {
    RequiredClause range =
        request.findParameter("min_checkpoint") == null
            ? RequiredClause.findTimeRange(search)
            : null;
    if (range == null) {
      return _ -> null;
    }
    Map<String, TimeBoundedQuery> boundsByMapping = new HashMap<>(2);
    return mappingJson ->
        boundsByMapping.computeIfAbsent(
            mappingJson, _ -> range.compileBounds(Mapping.parse(mappingJson), search.nowMillis()));
  }

  private StreamShards getStreamShards(ClusterState state, String name) {
    StreamShards cached = streams.getIfPresent(name);
    if (cached != null && changes.isUnchanged(name, cached.stateVersion, state)) {
      return cached;
    }
    // Searches of all streams would otherwise each repeat the same work at once.
    return streams.asMap().compute(name, (_, previous) -> updateStream(state, name, previous));
  }

  private StreamShards updateStream(
      ClusterState state, String name, @Nullable StreamShards previous) {
    if (previous != null && changes.isUnchanged(name, previous.stateVersion, state)) {
      return previous;
    }
    var updated =
        new StreamShards(
            state, Objects.requireNonNull(state.streams().get(name)), previous, changes);
    metrics.add(ReadMetrics.Counter.RESCANNED_SHARDS, updated.readCount);
    return updated;
  }
}
