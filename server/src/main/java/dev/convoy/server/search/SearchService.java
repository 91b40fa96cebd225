package dev.convoy.server.search;

import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.model.ClusterState;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.rest.TargetResolver;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;

/** Runs searches over the current or pinned snapshots of a target, and renders their responses. */
record SearchService(ReadCoordinator coordinator) {
  /** Searches the request's target. {@code finisher} receives the merged result. */
  <T> CompletableFuture<T> searchTarget(
      RestRequest request,
      SearchRequest search,
      Function<CompletedRead<PartialResult>, T> finisher) {
    var read = new SearchRead(search);
    return runSearch(
        ReadOptions.parse(request, false),
        search,
        state ->
            ReadCoordinator.Plan.ofIndices(read, TargetResolver.resolveIndices(state, request)),
        finisher);
  }

  /** Like {@link #searchTarget}, for the snapshots of {@code pointInTime}. */
  <T> CompletableFuture<T> searchPointInTime(
      RestRequest request,
      SearchRequest search,
      PointInTime pointInTime,
      Duration keepAlive,
      Function<CompletedRead<PartialResult>, T> finisher) {
    var read = new SearchRead(search);
    return runSearch(
        ReadOptions.parse(request, false).withPointInTime(pointInTime, keepAlive),
        search,
        state -> new ReadCoordinator.Plan<>(read, pointInTime.authorizeShards(state, request)),
        finisher);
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
      Function<ClusterState, ReadCoordinator.Plan<PartialResult>> planner,
      Function<CompletedRead<PartialResult>, T> finisher) {
    return coordinator.read(
        options,
        planner,
        read -> {
          read.checkFailures(options);
          return finisher.apply(read.withResult(PartialResult.merge(search, read.results())));
        });
  }
}
