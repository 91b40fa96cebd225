package dev.convoy.server.search;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.server.admin.CopyClient;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.write.BulkItem;
import dev.convoy.server.write.WriteCoordinator;
import dev.convoy.server.write.WriteOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * {@code _delete_by_query}: scrolls through a point in time and deletes each hit unless the
 * document has changed since.
 */
record DeleteByQueryEndpoint(
    SearchService searches,
    PointInTimeService pointsInTime,
    WriteCoordinator writes,
    CopyClient copies) {
  private static final int DEFAULT_BATCH_SIZE = 1_000;
  private static final Duration KEEP_ALIVE = Duration.ofMinutes(15);
  private static final byte[] NO_SOURCE = new byte[0];

  void registerRoutes(ReadRoutes routes) {
    routes
        .router()
        .add(
            "POST",
            "/{target}/_delete_by_query",
            Privilege.READ_AND_WRITE,
            Route.addParameters(
                SearchParameters.QUERY_PARAMETERS,
                "conflicts",
                "max_docs",
                "scroll_size",
                "slices",
                "refresh",
                "wait_for_completion"),
            request -> routes.executor().admit(() -> new Deletion(this, request).start()));
  }

  /** One request's progress. Its steps run one after another. */
  private static final class Deletion {
    private final DeleteByQueryEndpoint services;
    private final RestRequest request;
    private final SearchRequest firstPage;
    private final boolean proceedsOnConflict;
    private final boolean refreshes;
    private final int maxDocuments;
    private final long epoch;
    private final Map<ShardId, Long> committedEnds = new HashMap<>();
    private final ArrayNode failures = Json.MAPPER.createArrayNode();
    private int status = 200;
    private long matchCount;
    private long deletedCount;
    private long conflictCount;
    private long batchCount;

    Deletion(DeleteByQueryEndpoint services, RestRequest request) {
      if (!request.getBoolean("wait_for_completion", true)) {
        throw ConvoyException.illegalArgument("[wait_for_completion] must be [true]");
      }
      ObjectNode body = SearchParameters.buildBody(request);
      Options options =
          SearchParameters.parseWithParameters(request, body, "query", "conflicts", "max_docs");
      ObjectNode search = Json.MAPPER.createObjectNode().put("sort", "_doc").put("_source", false);
      search.put("size", request.getInt("scroll_size", DEFAULT_BATCH_SIZE));
      this.services = services;
      this.request = request;
      this.epoch = services.searches.coordinator().metadata().getState().cluster().getEpoch();
      this.firstPage = Scroll.parseFirstPage(search.set("query", options.require("query")));
      this.proceedsOnConflict =
          options.getChoice("conflicts", "abort", "proceed").equals("proceed");
      this.maxDocuments = options.getCount("max_docs", Integer.MAX_VALUE);
      this.refreshes = request.getBoolean("refresh", false);
    }

    CompletableFuture<RestResponse> start() {
      return services
          .pointsInTime
          .open(request, KEEP_ALIVE, true)
          .thenCompose(
              opened ->
                  deleteRemaining(Scroll.start(opened, firstPage))
                      .whenComplete(
                          (_, _) -> {
                            var _ = services.pointsInTime.release(opened.getResult());
                          }))
          .thenCompose(
              _ ->
                  services.copies.waitUntilApplied(
                      new CheckpointToken(epoch, refreshes ? committedEnds : Map.of())))
          .thenApply(_ -> renderResponse());
    }

    /** Each batch has its own {@code timeout}. */
    private CompletableFuture<Scroll> deleteRemaining(Scroll scroll) {
      RestRequest batchRequest = ReadRoutes.deriveRequest(request, Map.of(), System.nanoTime());
      return services
          .searches
          .searchRemainingIndices(batchRequest, scroll.nextPage(), scroll.pointInTime(), KEEP_ALIVE)
          .thenCompose(
              page -> {
                Scroll next = scroll.advance(page);
                matchCount = next.matchCount();
                List<Hit> hits =
                    page.hits().hits().stream().limit(maxDocuments - deletedCount).toList();
                if (hits.isEmpty() || !failures.isEmpty()) {
                  return CompletableFuture.completedFuture(next);
                }
                return deleteHits(hits)
                    .thenComposeAsync(
                        _ -> deleteRemaining(next), services.searches.coordinator().executor());
              });
    }

    private CompletableFuture<?> deleteHits(List<Hit> hits) {
      List<BulkItem> items = new ArrayList<>();
      for (Hit hit : hits) {
        StoredDocument document = hit.getFetchedDocument();
        var delete =
            new WriteItem(
                WriteItem.Type.DELETE,
                document.id(),
                document.seqNo(),
                document.primaryTerm(),
                NO_SOURCE,
                0,
                0);
        items.add(new BulkItem(hit.indexName(), delete));
      }
      batchCount++;
      Duration timeout = ReadOptions.parse(request, false).timeout();
      return services
          .writes
          .write(items, new WriteOptions(timeout, false, request.permittedNames()))
          .thenAccept(
              token -> {
                committedEnds.putAll(token.committedEnds());
                for (int i = 0; i < items.size(); i++) {
                  recordResult(hits.get(i), Objects.requireNonNull(items.get(i).getResult()));
                }
              });
    }

    private void recordResult(Hit hit, WriteResult result) {
      if (!(result instanceof WriteResult.Failure(ConvoyException error))) {
        deletedCount++;
        return;
      }
      boolean isConflict = error.hasCode(ErrorCode.VERSION_CONFLICT);
      conflictCount += isConflict ? 1 : 0;
      if (!isConflict || !proceedsOnConflict) {
        status = Math.max(status, error.getStatus());
        failures
            .addObject()
            .put("index", hit.indexName())
            .put("id", hit.getFetchedDocument().id())
            .put("status", error.getStatus())
            .set("cause", RestErrors.formatCause(error));
      }
    }

    private RestResponse renderResponse() {
      ObjectNode response =
          Json.MAPPER
              .createObjectNode()
              .put("took", ReadRoutes.getElapsedMillis(request))
              .put("timed_out", false)
              .put("total", Math.min(matchCount, maxDocuments))
              .put("deleted", deletedCount)
              .put("batches", batchCount)
              .put("version_conflicts", conflictCount)
              .put("noops", 0)
              .put("throttled_millis", 0)
              .put("requests_per_second", -1.0)
              .put("throttled_until_millis", 0)
              .put("_checkpoint", new CheckpointToken(epoch, committedEnds).toString());
      response.putObject("retries").put("bulk", 0).put("search", 0);
      return RestResponse.ofJson(status, response.set("failures", failures));
    }
  }
}
