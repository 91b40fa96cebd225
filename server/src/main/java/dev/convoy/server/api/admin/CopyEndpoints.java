package dev.convoy.server.api.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.server.admin.CopyClient;
import dev.convoy.server.admin.CopyReport;
import dev.convoy.server.admin.ErasureReport;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.TargetResolver;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that read or maintain every copy of a target. */
final class CopyEndpoints {
  private static final List<String> SEGMENT_MEMORY_PREFIXES =
      List.of(
          "",
          "terms_",
          "stored_fields_",
          "term_vectors_",
          "norms_",
          "points_",
          "doc_values_",
          "index_writer_",
          "version_map_",
          "fixed_bit_set_");

  private final MetadataService metadata;
  private final CopyClient copies;

  CopyEndpoints(MetadataService metadata, CopyClient copies) {
    this.metadata = metadata;
    this.copies = copies;
  }

  void registerRoutes(Router router) {
    Set<String> parameters = TargetResolver.PARAMETERS;
    router.add(
        "GET|POST",
        "/_refresh|/{target}/_refresh",
        Privilege.WRITE,
        parameters,
        this::refreshCopies);
    router.add(
        "GET|POST",
        "/_flush|/{target}/_flush",
        Privilege.ADMIN,
        Route.addParameters(parameters, "force", "wait_if_ongoing"),
        this::flushCopies);
    router.add(
        "POST",
        "/_forcemerge|/{target}/_forcemerge",
        Privilege.ADMIN,
        Route.addParameters(parameters, "max_num_segments", "flush", "only_expunge_deletes=false"),
        this::mergeSegments);
    router.add("GET", "/_erasure|/{target}/_erasure", Privilege.READ, parameters, this::getErasure);
    router.add(
        "GET",
        "/_checkpoints|/{target}/_checkpoints",
        Privilege.READ,
        parameters,
        request ->
            copies.run(Operation.READ_CHECKPOINT, request).thenApply(this::formatCheckpoints));
    router.add(
        "GET",
        "/_stats|/_stats/{metric}|/{target}/_stats|/{target}/_stats/{metric}",
        Privilege.READ,
        parameters,
        this::getStatistics);
  }

  /** Applied operations are searchable at once, so a refresh only waits for lagging copies. */
  private CompletableFuture<RestResponse> refreshCopies(RestRequest request) {
    return maintainCopies(
        TargetResolver.resolveIndices(metadata.getState(), request), List.of(), 0);
  }

  private CompletableFuture<RestResponse> flushCopies(RestRequest request) {
    return maintainCopies(
        TargetResolver.resolveIndices(metadata.getState(), request), List.of(Operation.FLUSH), 0);
  }

  private CompletableFuture<RestResponse> mergeSegments(RestRequest request) {
    int segmentCount = request.getInt("max_num_segments", -1);
    if (segmentCount < 1 && segmentCount != -1) {
      throw ConvoyException.illegalArgument(
          "[max_num_segments] must be at least 1 but was [" + segmentCount + "]");
    }
    int maxCount = segmentCount == -1 ? Integer.MAX_VALUE : segmentCount;
    List<IndexInfo> indices = TargetResolver.resolveWithHiddenIndices(metadata.getState(), request);
    List<Operation> operations =
        List.of(Operation.FORCE_COMPACTION, Operation.FINISH_COMPACTION, Operation.FORCE_MERGE);
    return maintainCopies(indices, operations, maxCount);
  }

  /** Runs {@code operations} in turn, once the copies have applied every acknowledged write. */
  private CompletableFuture<RestResponse> maintainCopies(
      List<IndexInfo> indices, List<Operation> operations, long argument) {
    // Each copy's first failure, or else its last report.
    Map<List<Object>, CopyReport> results = new LinkedHashMap<>();
    Consumer<CopyReport> addResult =
        copy ->
            results.merge(
                copy.getKey(), copy, (earlier, later) -> earlier.hasFailed() ? earlier : later);
    CompletableFuture<?> completion =
        copies
            .waitUntilCommittedIsApplied(indices)
            .thenAccept(reports -> reports.forEach(addResult));
    for (Operation operation : operations) {
      completion =
          completion
              .thenCompose(_ -> copies.run(operation, indices, argument))
              .thenAccept(reports -> reports.forEach(addResult));
    }
    return completion.thenApply(
        _ -> RestResponse.ofJson(summarizeShards(List.copyOf(results.values()))));
  }

  private CompletableFuture<RestResponse> getErasure(RestRequest request) {
    CompletableFuture<ObjectNode> report =
        copies
            .run(
                Operation.READ_ERASURE,
                TargetResolver.resolveWithHiddenIndices(metadata.getState(), request),
                0)
            .thenApply(
                reports ->
                    summarizeShards(
                            reports.stream()
                                .filter(copy -> copy.role() != CopyReport.Role.NONE)
                                .toList())
                        .setAll(ErasureReport.formatReport(metadata.getState(), reports)));
    if (request.findParameter("target") == null) {
      // Read last, so that an index that is deleted meanwhile is in one of the two parts.
      report =
          report.thenCompose(
              body -> {
                ClusterState latest = metadata.getState();
                return copies
                    .readDeletedShards()
                    .thenApply(
                        responses -> ErasureReport.addDeletedIndices(body, latest, responses));
              });
    }
    if (!request.permittedNames().test("*")) {
      report = report.thenApply(ErasureReport::removeSnapshotNames);
    }
    return report.thenApply(RestResponse::ofJson);
  }

  private CompletableFuture<RestResponse> getStatistics(RestRequest request) {
    List<String> metrics = request.getList("metric");
    if (!Set.of("_all", "docs", "store", "segments").containsAll(metrics)) {
      throw ConvoyException.illegalArgument(
          "metrics " + metrics + " are not supported; use [docs, store, segments]");
    }
    return copies
        .run(Operation.READ_STATISTICS, request)
        .thenApply(CopyEndpoints::formatStatistics);
  }

  private static ObjectNode summarizeShards(List<CopyReport> reports) {
    List<CopyReport> failures = reports.stream().filter(CopyReport::hasFailed).toList();
    ObjectNode response = Json.MAPPER.createObjectNode();
    ObjectNode shards =
        response
            .putObject("_shards")
            .put("total", reports.size())
            .put("successful", reports.stream().filter(CopyReport::isServing).count())
            .put("failed", failures.size());
    for (CopyReport copy : failures) {
      ConvoyException error = ConvoyException.shardUnavailable(copy.status().getError());
      shards
          .withArrayProperty("failures")
          .add(formatLocation(copy).set("reason", RestErrors.formatCause(error)));
    }
    return response;
  }

  private static ObjectNode formatLocation(CopyReport copy) {
    return Json.MAPPER
        .createObjectNode()
        .put("index", copy.index().getName())
        .put("shard", copy.shardId().shard())
        .put("node", copy.node());
  }

  /** A copy that did not answer appears only under {@code _shards.failures}. */
  private RestResponse formatCheckpoints(List<CopyReport> reports) {
    ObjectNode response = summarizeShards(reports);
    var entries = response.putArray("copies");
    for (CopyReport copy : reports) {
      if (!copy.hasFailed()) {
        CopyReport.Role role =
            copy.role() == CopyReport.Role.LEARNER ? CopyReport.Role.BACKUP : copy.role();
        ShardPlacement placement =
            metadata
                .getState()
                .shards()
                .getOrDefault(copy.shardId(), ShardPlacement.getDefaultInstance());
        entries.add(
            formatLocation(copy)
                .put("role", role.name().toLowerCase(Locale.ROOT))
                .put("state", copy.status().getState().name().toLowerCase(Locale.ROOT))
                .put("checkpoint", copy.status().getAppliedEnd() - 1)
                .put("digest", HexFormat.of().toHexDigits(copy.status().getDigest()))
                .put("stored_checkpoint", placement.getCommit().getEnd() - 1)
                .put("retention_leases", placement.getLeasesCount()));
      }
    }
    return RestResponse.ofJson(response);
  }

  private static RestResponse formatStatistics(List<CopyReport> reports) {
    ObjectNode response = summarizeShards(reports);
    addStatistics(response.putObject("_all"), reports);
    ObjectNode indices = response.putObject("indices");
    CopyReport.groupByIndex(reports)
        .forEach(
            (name, indexReports) -> {
              String uuid = ShardId.formatUuid(indexReports.getFirst().index().getUuid());
              addStatistics(indices.putObject(name).put("uuid", uuid), indexReports);
            });
    return RestResponse.ofJson(response);
  }

  private static void addStatistics(ObjectNode parent, List<CopyReport> reports) {
    for (boolean primariesOnly : List.of(true, false)) {
      ObjectNode section = parent.putObject(primariesOnly ? "primaries" : "total");
      long sizeBytes = CopyReport.sumStatistic(reports, primariesOnly, CopyStatus::getSizeBytes);
      section
          .putObject("docs")
          .put("total_size_in_bytes", sizeBytes)
          .put(
              "count",
              CopyReport.sumStatistic(reports, primariesOnly, CopyStatus::getDocumentCount))
          .put(
              "deleted",
              CopyReport.sumStatistic(reports, primariesOnly, CopyStatus::getDeletedCount));
      section.putObject("store").put("size_in_bytes", sizeBytes).put("reserved_in_bytes", 0);
      ObjectNode segments =
          section
              .putObject("segments")
              .put(
                  "count",
                  CopyReport.sumStatistic(reports, primariesOnly, CopyStatus::getSegmentCount));
      // Typed clients require these fields, which Convoy does not measure.
      SEGMENT_MEMORY_PREFIXES.forEach(prefix -> segments.put(prefix + "memory_in_bytes", 0));
      segments.put("max_unsafe_auto_id_timestamp", -1).putObject("file_sizes");
    }
  }
}
