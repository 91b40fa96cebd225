package dev.convoy.server.read.coordinator;

import dev.convoy.index.search.FieldResolver;
import dev.convoy.index.search.InnerHits;
import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.model.ClusterState;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.read.local.MappingRead;
import dev.convoy.server.read.local.SearchRead;
import dev.convoy.server.rest.TargetResolver;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;

/** Runs searches over the current or pinned snapshots of a target, and renders their responses. */
public record SearchService(ReadCoordinator coordinator, SearchPlanner planner) {
  /** Searches the request's target. {@code finisher} receives the merged result. */
  public <T> CompletableFuture<T> searchTarget(
      RestRequest request,
      SearchRequest search,
      Function<CompletedRead<PartialResult>, T> finisher) {
    if (search.searchAfter().isEmpty()) {
      return searchUnchecked(request, search, finisher);
    }
    // The check needs a state that has the target, so it follows the search, which then repeats.
    CompletableFuture<Supplier<CompletableFuture<T>>> continuation =
        searchUnchecked(
            request,
            search,
            read -> {
              NanosCursorCheck check =
                  NanosCursorCheck.findCheck(
                      search, () -> TargetResolver.resolveIndices(read.state(), request));
              if (check == null) {
                T result = finisher.apply(read);
                return () -> CompletableFuture.completedFuture(result);
              }
              return () ->
                  checkCursor(request, search, check)
                      .thenCompose(_ -> searchUnchecked(request, search, finisher));
            });
    return continuation.thenCompose(Supplier::get);
  }

  private CompletableFuture<?> checkCursor(
      RestRequest request, SearchRequest search, NanosCursorCheck check) {
    return searchUnchecked(
        request,
        check.createSearch(search.nowMillis()),
        read -> {
          if (read.getResult().matchCount() == 0 && read.failures().isEmpty()) {
            throw check.createError();
          }
          return check;
        });
  }

  private <T> CompletableFuture<T> searchUnchecked(
      RestRequest request,
      SearchRequest search,
      Function<CompletedRead<PartialResult>, T> finisher) {
    return runSearch(
        ReadOptions.parse(request, false),
        search,
        state -> planner.planSearch(state, request, search),
        finisher);
  }

  /**
   * Returns {@code search} with its fields resolved over the mappings of the pinned snapshots, so
   * that every page has the same sort values.
   */
  public CompletableFuture<SearchRequest> resolveSearch(PinnedTarget target, SearchRequest search) {
    ReadOptions options = target.parseOptions();
    return coordinator.read(
        options,
        current -> new ReadCoordinator.Plan<>(new MappingRead(), target.listShards(current)),
        read -> {
          read.checkFailures(options);
          return CompilationAccount.runCompilation(
              read.budget(),
              () ->
                  FieldResolver.resolveMappings(
                      SearchRead.addAliases(search, read.state()),
                      MappingRead.listNewestFirst(read.results())));
        });
  }

  /** Like {@link #searchTarget}, for pinned snapshots and a result of {@link #resolveSearch}. */
  public <T> CompletableFuture<T> searchPinnedTarget(
      PinnedTarget target,
      SearchRequest resolved,
      Function<CompletedRead<PartialResult>, T> finisher) {
    // Only a pin records when the snapshots were taken.
    var unknownAge = new Freshness(Freshness.UNBOUNDED, false, false);
    return runSearch(
        target.parseOptions(),
        resolved,
        state -> new ReadCoordinator.Plan<>(new SearchRead(resolved), target.listShards(state)),
        read -> finisher.apply(read.shardCount() == 0 ? read.addFreshness(unknownAge) : read));
  }

  /** Runs searches over one target. */
  public interface Target {
    <T> CompletableFuture<T> search(
        SearchRequest search, Function<CompletedRead<PartialResult>, T> finisher);
  }

  /** Runs {@code search}, then that of its {@link InnerHits} if any, and renders the response. */
  public static CompletableFuture<RestResponse> respond(
      RestRequest request,
      SearchRequest search,
      Target target,
      Map<String, Object> extraProperties) {
    if (!InnerHits.areRequested(search)) {
      return target.search(search, read -> renderResponse(request, search, read, extraProperties));
    }
    return target
        .search(search, read -> read)
        .thenCompose(
            collapsed -> {
              SearchRequest groups = InnerHits.createSearch(search, collapsed.getResult().hits());
              return target.search(
                  groups,
                  read ->
                      renderResponse(
                          request,
                          search,
                          read.followRead(collapsed),
                          extraProperties,
                          output ->
                              InnerHits.openRenderer(
                                  groups, read.getResult(), read.budget(), output)));
            });
  }

  /** Renders a search response that starts with {@code extraProperties}. */
  public static RestResponse renderResponse(
      RestRequest request,
      SearchRequest search,
      CompletedRead<PartialResult> read,
      Map<String, Object> extraProperties) {
    return renderResponse(request, search, read, extraProperties, _ -> _ -> {});
  }

  private static RestResponse renderResponse(
      RestRequest request,
      SearchRequest search,
      CompletedRead<PartialResult> read,
      Map<String, Object> extraProperties,
      Function<JsonOutput, IntConsumer> innerHits) {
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
          result.renderHits(
              output,
              search,
              request.getBoolean("rest_total_hits_as_int", false),
              innerHits.apply(output));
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
