package dev.convoy.server.api.read;

import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Quantities;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.read.coordinator.CompletedRead;
import dev.convoy.server.read.coordinator.PinnedTarget;
import dev.convoy.server.read.coordinator.ReadRoutes;
import dev.convoy.server.read.coordinator.SearchParameters;
import dev.convoy.server.read.coordinator.SearchService;
import dev.convoy.server.read.local.PointInTime;
import dev.convoy.server.read.paging.ScrollService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.databind.node.ObjectNode;

/** {@code _search} and {@code _count}. */
record SearchEndpoints(SearchService searches, ScrollService scrolls, SearchWarmUp warmUp) {
  void registerRoutes(ReadRoutes routes) {
    routes.addInline(
        "GET|POST",
        "/_search|/{target}/_search",
        SearchParameters.SEARCH_PARAMETERS,
        request -> {
          var response = search(request, SearchParameters.buildBody(request), Map.of());
          warmUp.offerSample(request, response);
          return response;
        });
    routes.add(
        "GET|POST",
        "/_count|/{target}/_count",
        Route.addParameters(SearchParameters.QUERY_PARAMETERS, "allow_partial_search_results"),
        this::count);
  }

  /**
   * Runs the search of {@code body}, which it modifies, and adds {@code extraProperties} to the
   * response.
   */
  CompletableFuture<RestResponse> search(
      RestRequest request, ObjectNode body, Map<String, Object> extraProperties) {
    if (body.has("timeout")) {
      Map<String, String> timeout =
          Map.of("timeout", Options.toText("timeout", body.remove("timeout")));
      return search(
          ReadRoutes.deriveRequest(request, timeout, request.receivedNanos()),
          body,
          extraProperties);
    }
    String searchType = request.getParameter("search_type", "query_then_fetch");
    if (!searchType.equals("query_then_fetch")) {
      throw ConvoyException.illegalArgument("unsupported [search_type] value [" + searchType + "]");
    }
    if (request.getBoolean("rest_total_hits_as_int", false)
        && !body.path("track_total_hits").asString("").equals("false")) {
      body.put("track_total_hits", true);
    }
    if (request.findParameter("scroll") != null) {
      return scrolls.startScroll(request, body);
    }
    if (body.has("pit")) {
      return searchPointInTime(request, body, extraProperties);
    }
    return SearchService.respond(
        request,
        parseSearch(request, body),
        new SearchService.Target() {
          @Override
          public <T> CompletableFuture<T> search(
              SearchRequest search, Function<CompletedRead<PartialResult>, T> finisher) {
            return searches.searchTarget(request, search, finisher);
          }
        },
        extraProperties);
  }

  private CompletableFuture<RestResponse> searchPointInTime(
      RestRequest request, ObjectNode body, Map<String, Object> extraProperties) {
    for (String name : List.of("target", "preference", "max_staleness", "min_checkpoint")) {
      if (request.findParameter(name) != null) {
        throw ConvoyException.illegalArgument(
            "[" + name + "] must be given when a point in time is opened, not with [pit]");
      }
    }
    Options pit = Options.parse("pit", body.remove("pit"), "id", "keep_alive");
    SearchParameters.addTieBreaker(body, pit.getString("id"));
    SearchRequest search = parseSearch(request, body);
    Map<String, Object> properties = new HashMap<>(extraProperties);
    properties.put("pit_id", pit.getString("id"));
    var target =
        new PinnedTarget(
            request,
            PointInTime.parse(pit.getString("id")),
            Quantities.parseDuration("keep_alive", pit.getString("keep_alive", "0")),
            _ -> false);
    return SearchService.respond(
        request,
        search,
        new SearchService.Target() {
          @Override
          public <T> CompletableFuture<T> search(
              SearchRequest unresolved, Function<CompletedRead<PartialResult>, T> finisher) {
            return searches
                .resolveSearch(target, unresolved)
                .thenCompose(resolved -> searches.searchPinnedTarget(target, resolved, finisher));
          }
        },
        properties);
  }

  private static SearchRequest parseSearch(RestRequest request, ObjectNode body) {
    return SearchRequest.parse(body, System.currentTimeMillis(), null)
        .withCache(request.getBoolean("request_cache", true));
  }

  private CompletableFuture<RestResponse> count(RestRequest request) {
    ObjectNode body = SearchParameters.buildBodyWithOneQuery(request);
    Options.parse("count", body, "query");
    body.put("size", 0).put("track_total_hits", true);
    return searches.searchTarget(
        request,
        SearchRequest.parse(body, System.currentTimeMillis(), null),
        read ->
            ReadRoutes.renderObject(
                200,
                0,
                output -> {
                  output.getGenerator().writeNumberProperty("count", read.getResult().matchCount());
                  read.renderSummary(output.getGenerator());
                }));
  }
}
