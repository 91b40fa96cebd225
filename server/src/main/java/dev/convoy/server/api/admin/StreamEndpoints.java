package dev.convoy.server.api.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.Quantities;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.BackingIndexNames;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.server.admin.CopyClient;
import dev.convoy.server.admin.CopyReport;
import dev.convoy.server.admin.Deletions;
import dev.convoy.server.admin.Health;
import dev.convoy.server.admin.HealthMonitor;
import dev.convoy.server.admin.HealthMonitor.Assessment;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.http.ClientDialect;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.lifecycle.RunningTimeEstimator;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.RequestBodies;
import dev.convoy.server.rest.TargetResolver;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Data streams and their rollover. */
final class StreamEndpoints {
  private final MetadataService metadata;
  private final CopyClient copies;
  private final HealthMonitor health;
  private final RunningTimeEstimator runningTime;

  StreamEndpoints(MetadataService metadata, CopyClient copies, HealthMonitor health) {
    this.metadata = metadata;
    this.copies = copies;
    this.health = health;
    runningTime = new RunningTimeEstimator(metadata);
  }

  void registerRoutes(Router router) {
    Set<String> parameters = CatalogEndpoints.TIMEOUT_PARAMETERS;
    router.add("PUT", "/_data_stream/{target}", Privilege.ADMIN, parameters, this::createStream);
    router.add(
        "DELETE",
        "/_data_stream/{target}",
        Privilege.ADMIN,
        Route.addParameters(parameters, Deletions.PURGE_PARAMETER),
        this::deleteStreams);
    router.add(
        "GET",
        "/_data_stream|/_data_stream/{target}",
        Privilege.READ,
        Route.addParameters(parameters, "expand_wildcards"),
        this::getStreams);
    router.addWithBody(
        "POST",
        "/{target}/_rollover",
        Privilege.ADMIN,
        Route.addParameters(parameters, "dry_run", "wait_for_active_shards"),
        this::rollOverStream);
  }

  private CompletableFuture<RestResponse> createStream(RestRequest request) {
    String name = request.getParameter("target");
    request.checkAccess(name);
    IndexEndpoints.checkWaitParameters(request);
    return metadata
        .submit(Command.newBuilder().setCreateStream(name).build())
        .thenCompose(_ -> health.waitUntilActive(request, name))
        .thenApply(_ -> RestResponse.ofAcknowledgement());
  }

  private CompletableFuture<RestResponse> deleteStreams(RestRequest request) {
    TargetResolver.checkDeletionTarget(metadata.getState(), request);
    return Deletions.submitDeletions(
        metadata,
        request,
        TargetResolver.resolveStreams(metadata.getState(), request),
        stream -> stream.getIndexUuidsList().getLast(),
        stream -> Command.newBuilder().setDeleteStream(stream.getName()));
  }

  private CompletableFuture<RestResponse> getStreams(RestRequest request) {
    ClusterState state = metadata.getState();
    List<StreamInfo> streams = TargetResolver.resolveStreams(state, request);
    List<IndexInfo> indices =
        streams.stream()
            .flatMap(stream -> TargetResolver.listBackingIndices(state, stream).stream())
            .toList();
    return health
        .assessIndices(state, indices)
        .thenApply(
            assessment -> {
              ObjectNode response = Json.MAPPER.createObjectNode();
              ArrayNode entries = response.putArray("data_streams");
              streams.forEach(stream -> describeStream(entries.addObject(), stream, assessment));
              entries.forEach(entry -> removeUnknownKeys((ObjectNode) entry, request));
              return RestResponse.ofJson(response);
            });
  }

  /** The high-level clients reject a key of a stream that is newer than they are. */
  private static void removeUnknownKeys(ObjectNode stream, RestRequest request) {
    ClientDialect dialect = request.context().getClientDialect();
    if (dialect.isHighLevel()) {
      stream.remove(
          List.of("prefer_ilm", "next_generation_managed_by", "rollover_on_write", "settings"));
    }
    if (dialect == ClientDialect.OPENSEARCH_HIGH_LEVEL) {
      stream.remove(List.of("ilm_policy", "hidden", "replicated"));
    }
  }

  private static void describeStream(ObjectNode entry, StreamInfo stream, Assessment assessment) {
    entry.put("name", stream.getName()).putObject("timestamp_field").put("name", "@timestamp");
    ArrayNode indexEntries = entry.putArray("indices");
    Health total = Health.EMPTY;
    List<IndexInfo> indices = TargetResolver.listBackingIndices(assessment.state(), stream);
    for (IndexInfo index : indices) {
      indexEntries
          .addObject()
          .put("index_name", index.getName())
          .put("index_uuid", ShardId.formatUuid(index.getUuid()));
      total = total.add(assessment.byIndex().getOrDefault(index.getName(), Health.EMPTY));
    }
    String policy = LifecyclePolicies.getPolicyName(indices.getLast().getSettingsMap());
    String policyProblem = new LifecyclePolicies(assessment.state()).findProblem(indices.getLast());
    if (!policy.isEmpty()) {
      entry.put("ilm_policy", policy);
    }
    boolean hasPolicy = !policy.isEmpty() && policyProblem == null;
    Health.Status status =
        policyProblem != null && total.status() == Health.Status.GREEN
            ? Health.Status.YELLOW
            : total.status();
    entry
        .put("generation", stream.getGeneration())
        .put("status", status.toString().toUpperCase(Locale.ROOT))
        .put("template", stream.getTemplate())
        .put("hidden", false)
        .put("prefer_ilm", true)
        .put("next_generation_managed_by", hasPolicy ? "Index Lifecycle Management" : "Unmanaged")
        .put("rollover_on_write", false)
        .put("replicated", indices.getLast().hasFollow())
        .putObject("settings");
  }

  private CompletableFuture<RestResponse> rollOverStream(RestRequest request) {
    String name = request.getParameter("target");
    request.checkAccess(name);
    IndexEndpoints.checkWaitParameters(request);
    ClusterState state = metadata.getState();
    StreamInfo stream = state.streams().get(name);
    if (stream == null) {
      throw ConvoyException.illegalArgument("rollover target [" + name + "] is not a data stream");
    }
    JsonNode body = request.parseBody();
    JsonNode conditions = body.path("conditions");
    RequestBodies.checkKeys("_rollover", body, "conditions");
    RequestBodies.checkKeys(
        "conditions",
        conditions,
        "max_age",
        "max_docs",
        "max_size",
        "max_primary_shard_docs",
        "max_primary_shard_size");
    IndexInfo writeIndex = TargetResolver.getWriteIndex(state, stream);
    String nextIndexName =
        BackingIndexNames.format(name, stream.getGeneration() + 1, state.cluster());
    return copies
        .run(Operation.READ_STATISTICS, conditions.isEmpty() ? List.of() : List.of(writeIndex), 0)
        .thenCompose(
            reports -> {
              ObjectNode results = Json.MAPPER.createObjectNode();
              conditions.forEachEntry(
                  (condition, limit) -> {
                    String text = limit.isValueNode() ? limit.asString() : limit.toString();
                    results.put(
                        "[" + condition + ": " + text + "]",
                        isConditionMet(condition, text, writeIndex, reports));
                  });
              return rollOverIfDue(request, writeIndex, nextIndexName, results);
            });
  }

  private CompletableFuture<RestResponse> rollOverIfDue(
      RestRequest request,
      IndexInfo writeIndex,
      String nextIndexName,
      ObjectNode conditionResults) {
    boolean dryRun = request.getBoolean("dry_run", false);
    boolean due =
        !dryRun
            && (conditionResults.isEmpty()
                || conditionResults.valueStream().anyMatch(JsonNode::booleanValue));
    ObjectNode response =
        Json.MAPPER
            .createObjectNode()
            .put("acknowledged", due)
            .put("shards_acknowledged", false)
            .put("old_index", writeIndex.getName())
            .put("new_index", nextIndexName)
            .put("rolled_over", due)
            .put("dry_run", dryRun)
            .set("conditions", conditionResults);
    if (!due) {
      return CompletableFuture.completedFuture(RestResponse.ofJson(response));
    }
    Rollover.Builder rollover =
        Rollover.newBuilder()
            .setStream(writeIndex.getStream())
            .setExpectedWriteIndex(writeIndex.getUuid());
    return metadata
        .submit(Command.newBuilder().setRollover(rollover).build())
        .thenCompose(
            result -> {
              response.put("new_index", result.getNewIndex());
              return health.waitUntilActive(request, result.getNewIndex());
            })
        .thenApply(active -> RestResponse.ofJson(response.put("shards_acknowledged", active)));
  }

  private boolean isConditionMet(
      String condition, String limit, IndexInfo index, List<CopyReport> reports) {
    if (condition.equals("max_age")) {
      long ageMillis = Math.max(0, runningTime.getMillis() - RunningTime.getCreatedMillis(index));
      return ageMillis >= Quantities.parseDuration(condition, limit).toMillis();
    }
    boolean isSize = condition.endsWith("_size");
    ToLongFunction<CopyStatus> statistic =
        isSize ? CopyStatus::getSizeBytes : CopyStatus::getDocumentCount;
    LongSummaryStatistics primaries = CopyReport.summarizeStatistic(reports, true, statistic);
    long value = condition.contains("primary_shard") ? primaries.getMax() : primaries.getSum();
    return value
        >= (isSize
            ? Quantities.parseByteSize(condition, limit)
            : Quantities.parseCount(condition, limit));
  }
}
