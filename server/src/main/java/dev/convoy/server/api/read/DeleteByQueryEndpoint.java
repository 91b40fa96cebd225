package dev.convoy.server.api.read;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.read.MinCheckpoint;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.server.api.write.LeaderForwarder;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.read.coordinator.CompletedRead;
import dev.convoy.server.read.coordinator.PinnedTarget;
import dev.convoy.server.read.coordinator.ReadOptions;
import dev.convoy.server.read.coordinator.ReadRoutes;
import dev.convoy.server.read.coordinator.SearchParameters;
import dev.convoy.server.read.coordinator.SearchService;
import dev.convoy.server.read.local.PointInTime;
import dev.convoy.server.read.paging.PointInTimeService;
import dev.convoy.server.read.paging.Scroll;
import dev.convoy.server.write.WriteOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * {@code _delete_by_query}: scrolls through a point in time and deletes each hit unless the
 * document has changed since.
 */
record DeleteByQueryEndpoint(
    SearchService searches,
    PointInTimeService pointsInTime,
    Writer writer,
    Function<CheckpointToken, CompletableFuture<CheckpointToken>> refresher) {
  private static final int DEFAULT_BATCH_SIZE = 1_000;
  private static final Duration KEEP_ALIVE = Duration.ofMinutes(15);
  private static final byte[] NO_SOURCE = new byte[0];

  /** See {@link LeaderForwarder#write}. */
  @FunctionalInterface
  interface Writer {
    CompletableFuture<CheckpointToken> write(
        List<BulkItem> items, WriteOptions options, Executor executor);
  }

  void registerRoutes(ReadRoutes routes) {
    routes
        .router()
        .addWithBody(
            "POST",
            "/{target}/_delete_by_query",
            Privilege.READ_AND_WRITE,
            Route.addParameters(
                SearchParameters.QUERY_PARAMETERS,
                "conflicts",
                "max_docs",
                "scroll_size",
                "slices",
                "requests_per_second",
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
    private final boolean allowsIncomplete;
    private final int maxDocuments;
    private final CheckpointToken.Builder token =
        new CheckpointToken.Builder(CheckpointToken.NO_EPOCH);
    private final ArrayNode failures = Json.MAPPER.createArrayNode();
    private final Map<String, Long> pinnedUuidsByName = new HashMap<>();
    private int status = 200;
    private long matchCount;
    private long deletedCount;
    private long conflictCount;
    private long batchCount;

    Deletion(DeleteByQueryEndpoint services, RestRequest request) {
      if (!request.getBoolean("wait_for_completion", true)) {
        throw ConvoyException.illegalArgument("[wait_for_completion] must be [true]");
      }
      if (!request.getParameter("requests_per_second", "-1").matches("-1(\\.0)?")) {
        throw ConvoyException.illegalArgument("[requests_per_second] must be [-1]");
      }
      int batchSize = request.getInt("scroll_size", DEFAULT_BATCH_SIZE);
      var body =
          (ObjectNode)
              Options.removeDefaults(
                  SearchParameters.buildBodyWithOneQuery(request),
                  Map.of("_source", "false", "size", Integer.toString(batchSize)));
      Options options =
          SearchParameters.parseWithParameters(request, body, "query", "conflicts", "max_docs");
      ObjectNode search = Json.MAPPER.createObjectNode().put("sort", "_doc").put("_source", false);
      search.put("size", batchSize);
      this.services = services;
      this.request = request;

      this.firstPage = Scroll.parseFirstPage(search.set("query", options.require("query")));
      this.maxDocuments = options.getCount("max_docs", Integer.MAX_VALUE);
      this.refreshes = request.getBoolean("refresh", false);
      this.allowsIncomplete = request.getBoolean("allow_incomplete", false);
      if (request.getInt("max_docs", maxDocuments) != maxDocuments) {
        throw ConvoyException.illegalArgument(
            "[max_docs] has different values in the URL and in the request body");
      }
      // As in OpenSearch, the parameter overrides the body.
      body.put(
          "conflicts", request.getParameter("conflicts", options.getString("conflicts", "abort")));
      this.proceedsOnConflict =
          options.getChoice("conflicts", "abort", "proceed").equals("proceed");
    }

    /** A match that the search misses would survive, so it fails on a stale or incomplete copy. */
    CompletableFuture<RestResponse> start() {
      Map<String, String> freshness =
          Map.of("max_staleness", request.getParameter("max_staleness", "0"));
      return services
          .pointsInTime
          .open(
              ReadRoutes.deriveRequest(request, freshness, request.receivedNanos()),
              KEEP_ALIVE,
              false)
          .thenCompose(
              opened ->
                  CompletableFuture.completedFuture(opened)
                      .thenCompose(this::deleteMatches)
                      .exceptionallyCompose(
                          failure -> CompletableFuture.failedFuture(translateFailure(failure)))
                      .whenComplete(
                          (_, _) -> {
                            var _ = services.pointsInTime.release(opened.getResult());
                          }))
          .thenCompose(
              scroll ->
                  refreshes ? refreshShards(scroll) : CompletableFuture.completedFuture(scroll))
          .thenApply(_ -> renderResponse(token.build()));
    }

    /** The 404 of a lost point in time would tell the client that nothing is left to delete. */
    private Throwable translateFailure(Throwable failure) {
      ConvoyException error = RestErrors.translate(failure);
      if (error.hasCode(ErrorCode.SEARCH_CONTEXT_MISSING)) {
        return ConvoyException.shardUnavailable(
            "a node lost the request's point in time, so matches may remain; repeat the request");
      }
      return deniesDeletions(error.getStatus())
          ? ConvoyException.shardUnavailable(
              "the request failed after deleting %d documents, so repeat it: %s"
                  .formatted(deletedCount, error.getReason()))
          : failure;
    }

    /**
     * Returns whether {@code errorStatus} would falsely say that nothing was deleted. Clients
     * expect a conflict or a refused key to end the request midway.
     */
    private boolean deniesDeletions(int errorStatus) {
      return deletedCount > 0
          && errorStatus / 100 == 4
          && !Set.of(401, 403, 409).contains(errorStatus);
    }

    /** Covers every searched shard, since an earlier request may have deleted the matches there. */
    private CompletableFuture<Scroll> refreshShards(Scroll scroll) {
      var positions = new CheckpointToken.Builder(CheckpointToken.NO_EPOCH);
      positions.addToken(token.build());
      scroll
          .pointInTime()
          .nodesByShard()
          .keySet()
          .forEach(shardId -> positions.addShard(shardId, null, 0));
      return services.refresher.apply(positions.build()).thenApply(_ -> scroll);
    }

    /**
     * The response also stands for the matches that earlier requests deleted. Those can be in any
     * shard, and a token that named all shards would not fit into a URL.
     */
    private CompletableFuture<Scroll> deleteMatches(CompletedRead<PointInTime> opened) {
      ClusterState state = opened.state();

      Scroll scroll = Scroll.start(opened, firstPage);
      MinCheckpoint.addLeaderWrites(token, state.cluster());
      for (IndexInfo index : scroll.pointInTime().listExistingIndices(state)) {
        pinnedUuidsByName.put(index.getName(), index.getUuid());
      }
      return services
          .searches
          .resolveSearch(createTarget(scroll), scroll.nextPage())
          .thenCompose(resolved -> deleteRemaining(scroll.withNextPage(resolved)));
    }

    /** Skips the indices that were deleted meanwhile. Each batch has its own {@code timeout}. */
    private PinnedTarget createTarget(Scroll scroll) {
      RestRequest batchRequest =
          ReadRoutes.deriveRequest(
              request, Map.of("allow_partial_search_results", "false"), System.nanoTime());
      return new PinnedTarget(batchRequest, scroll.pointInTime(), KEEP_ALIVE, _ -> true);
    }

    private CompletableFuture<Scroll> deleteRemaining(Scroll scroll) {
      return services
          .searches
          .searchPinnedTarget(createTarget(scroll), scroll.nextPage(), CompletedRead::getResult)
          .thenCompose(
              page -> {
                Scroll advanced = scroll.advance(page);
                matchCount = advanced.matchCount();
                List<Hit> hits =
                    page.hits().hits().stream().limit(maxDocuments - deletedCount).toList();
                if (hits.isEmpty() || !failures.isEmpty()) {
                  return CompletableFuture.completedFuture(advanced);
                }
                // After a conflict, the hits beyond max_docs are needed.
                Scroll next = advanced.moveTo(hits.getLast().withDocument(null));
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
        // A new index of the same name can repeat the document's sequence number and term.
        Long indexUuid = pinnedUuidsByName.get(hit.indexName());
        if (indexUuid == null) {
          throw ConvoyException.shardUnavailable(
              "index [" + hit.indexName() + "] was renamed during the request");
        }
        items.add(
            new BulkItem(
                hit.indexName(), indexUuid, allowsIncomplete ? delete.allowIncomplete() : delete));
      }
      batchCount++;
      Duration timeout = ReadOptions.parse(request, false).timeout();
      return services
          .writer
          .write(
              items,
              new WriteOptions(
                  timeout,
                  false,
                  request.permittedNames(),
                  request.context()::checkCredential,
                  request.context().findForwardedCredential(),
                  false),
              services.searches.coordinator().executor())
          .thenAccept(
              batchToken -> {
                token.addToken(batchToken);
                for (int i = 0; i < items.size(); i++) {
                  recordResult(hits.get(i), Objects.requireNonNull(items.get(i).getResult()));
                }
              });
    }

    private void recordResult(Hit hit, WriteResult result) {
      if (!(result instanceof WriteResult.Failure(ConvoyException error))
          || (error.isIndexNotFound() && !allowsIncomplete)) {
        deletedCount++;
      } else if (error.isIndexNotFound()) {
        // An incomplete leader also lacks the indices that it has yet to adopt, or has just merged.
        recordFailure(
            hit,
            ConvoyException.shardUnavailable(
                "the leader cluster lacks index [%s], whose documents a merge may still restore"
                    .formatted(hit.indexName())));
      } else {
        recordFailure(hit, error);
      }
    }

    private void recordFailure(Hit hit, ConvoyException error) {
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

    private RestResponse renderResponse(CheckpointToken checkpoint) {
      String checkpointText = checkpoint.format();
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
              .put("_checkpoint", checkpointText);
      response.putObject("retries").put("bulk", 0).put("search", 0);
      return RestResponse.ofJson(
              deniesDeletions(status) ? 503 : status, response.set("failures", failures))
          .withCheckpoint(checkpoint, checkpointText);
    }
  }
}
