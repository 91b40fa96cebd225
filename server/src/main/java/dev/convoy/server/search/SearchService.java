package dev.convoy.server.search;

import dev.convoy.index.search.FieldResolver;
import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;

/** Runs searches over the current or pinned snapshots of a target, and renders their responses. */
record SearchService(ReadCoordinator coordinator, SearchPlanner planner) {
  /** Searches the request's target. {@code finisher} receives the merged result. */
  <T> CompletableFuture<T> searchTarget(
      RestRequest request,
      SearchRequest search,
      Function<CompletedRead<PartialResult>, T> finisher) {

    return runSearch(
        ReadOptions.parse(request, false),
        search,
        state -> planner.planSearch(state, request, search),
        finisher);
  }

  /** Like {@link #searchTarget}, for the snapshots of {@code pointInTime}. */
  <T> CompletableFuture<T> searchPointInTime(
      RestRequest request,
      SearchRequest search,
      PointInTime pointInTime,
      Duration keepAlive,
      Function<CompletedRead<PartialResult>, T> finisher) {
    ReadOptions options = ReadOptions.parse(request, false).withPointInTime(pointInTime, keepAlive);
    Set<ShardId> shardIds = pointInTime.nodesByShard().keySet();
    return runSearch(
        options,
        search,
        state -> {
          pointInTime.checkAccess(state, request);
          // Otherwise the shards of a deleted index are reported as failed.
          if (!options.allowsPartialResults()
              && pointInTime.listExistingShards(state).size() < shardIds.size()) {
            throw new ConvoyException(
                ErrorCode.INDEX_NOT_FOUND,
                "an index of this scroll or point in time has been deleted");
          }
          return new ReadCoordinator.Plan<>(
              SearchRead.create(
                  search,
                  state,
                  FieldResolver.listIndices(state, pointInTime.nodesByShard().keySet())),
              shardIds);
        },
        finisher);
  }

  /** Like {@link #searchPointInTime}, but treats an index that has been deleted as empty. */
  CompletableFuture<PartialResult> searchRemainingIndices(
      RestRequest request, SearchRequest search, PointInTime pointInTime, Duration keepAlive) {
    return runSearch(
        ReadOptions.parse(request, false).withPointInTime(pointInTime, keepAlive),
        search,
        state -> {
          pointInTime.checkAccess(state, request);
          return new ReadCoordinator.Plan<>(
              SearchRead.create(
                  search,
                  state,
                  FieldResolver.listIndices(state, pointInTime.nodesByShard().keySet())),
              pointInTime.listExistingShards(state));
        },
        CompletedRead::getResult);
  }

  /** Renders a search response that starts with {@code extraProperties}. */
  static RestResponse renderResponse(
      RestRequest request,
      SearchRequest search,
      CompletedRead<PartialResult> read,
      Map<String, Object> extraProperties) {
    PartialResult result = read.getResult();
    return ReadRoutes.renderObject(
        200,
        result.hits().estimateBytes(),
        output -> {
          JsonGenerator json = output.getGenerator();
          extraProperties.forEach(json::writePOJOProperty);
          json.writeNumberProperty("took", ReadRoutes.getElapsedMillis(request));
          json.writeBooleanProperty("timed_out", read.hasTimedOut());
          read.renderSummary(json);
          result.renderHits(output, search, request.getBoolean("rest_total_hits_as_int", false));
          result.renderAggregations(
              output, search, read.budget(), request.getBoolean("typed_keys", false));
        });
  }

  private <T> CompletableFuture<T> runSearch(
      ReadOptions options,
      SearchRequest search,
      Function<ClusterState, ReadCoordinator.Plan<PartialResult>> planFunction,
      Function<CompletedRead<PartialResult>, T> finisher) {
    var resolved = new AtomicReference<>(search);
    return coordinator.read(
        options,
        planFunction.andThen(
            plan -> {
              resolved.set(((SearchRead) plan.read()).request());
              return plan;
            }),
        read -> {
          read.checkFailures(options);
          return finisher.apply(
              read.withResult(
                  PartialResult.merge(Objects.requireNonNull(resolved.get()), read.results())));
        });
  }
}
