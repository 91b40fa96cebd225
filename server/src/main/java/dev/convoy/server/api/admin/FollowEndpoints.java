package dev.convoy.server.api.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.SetFollowPaused;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.server.admin.CopyClient;
import dev.convoy.server.admin.CopyReport;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.TargetResolver;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Pauses, resumes and reports on followed indices. */
final class FollowEndpoints {
  private final MetadataService metadata;
  private final CopyClient copies;

  FollowEndpoints(MetadataService metadata, CopyClient copies) {
    this.metadata = metadata;
    this.copies = copies;
  }

  void registerRoutes(Router router) {
    Set<String> parameters = CatalogEndpoints.TARGET_PARAMETERS;
    router.add(
        "POST",
        "/{target}/_ccr/pause_follow",
        Privilege.FOLLOW,
        parameters,
        request -> setPaused(request, true));
    router.add(
        "POST",
        "/{target}/_ccr/resume_follow",
        Privilege.FOLLOW,
        parameters,
        request -> setPaused(request, false));
    router.add(
        "GET", "/_ccr/stats|/{target}/_ccr/stats", Privilege.READ, parameters, this::getStatistics);
  }

  private CompletableFuture<RestResponse> setPaused(RestRequest request, boolean paused) {
    SetFollowPaused.Builder change = SetFollowPaused.newBuilder().setPaused(paused);
    ClusterState state = metadata.getState();
    TargetResolver.resolveIndices(state, request)
        .forEach(index -> change.addIndexUuids(index.getUuid()));
    Set<Long> uuids = Set.copyOf(change.getIndexUuidsList());
    state.streams().values().stream()
        .filter(stream -> uuids.containsAll(stream.getIndexUuidsList()))
        .forEach(stream -> change.addStreams(stream.getName()));
    return CatalogEndpoints.submitCommands(
        metadata, List.of(Command.newBuilder().setSetFollowPaused(change)));
  }

  private CompletableFuture<RestResponse> getStatistics(RestRequest request) {
    ReadAdmission admission = metadata.createReadAdmission();
    ClusterState state = admission.state();
    List<IndexInfo> followed =
        TargetResolver.resolveIndices(state, request).stream()
            .filter(IndexInfo::hasFollow)
            .toList();
    // A write can be missing together with its index.
    Freshness catalog =
        Leadership.isLeader(state.cluster())
            ? Freshness.CURRENT
            : admission.assessCatalog(
                false, new FreshnessPromise(Freshness.UNBOUNDED, true, false));
    return copies
        .run(Operation.READ_CHECKPOINT, followed, 0)
        .thenApply(
            reports ->
                formatStatistics(
                    catalog,
                    reports.stream()
                        .filter(copy -> copy.role() == CopyReport.Role.PRIMARY)
                        .toList()));
  }

  private static RestResponse formatStatistics(Freshness catalog, List<CopyReport> primaries) {
    ObjectNode response = addLag(Json.MAPPER.createObjectNode(), catalog, primaries);
    ArrayNode indices = response.putArray("indices");
    for (List<CopyReport> indexPrimaries : CopyReport.groupByIndex(primaries).values()) {
      IndexInfo index = indexPrimaries.getFirst().index();
      ObjectNode entry =
          indices
              .addObject()
              .put("index", index.getName())
              .put("remote_cluster", index.getFollow().getRemoteCluster())
              .put("status", index.getFollow().getPaused() ? "paused" : "active");
      ArrayNode shards = entry.putArray("shards");
      indexPrimaries.forEach(copy -> describeShard(shards.addObject(), copy));
    }
    return RestResponse.ofJson(response);
  }

  private static void describeShard(ObjectNode entry, CopyReport copy) {
    CopyStatus status = copy.status();
    entry
        .put("shard_id", copy.shardId().shard())
        .put("node", copy.node())
        .put(
            "state",
            copy.hasFailed() ? "unreachable" : status.getState().name().toLowerCase(Locale.ROOT))
        .put("leader_global_checkpoint", status.getKnownCommittedEnd() - 1)
        .put("follower_global_checkpoint", status.getAppliedEnd() - 1);
    addLag(entry, Freshness.CURRENT, List.of(copy));
  }

  /** The lag in time is null if {@code catalog} or any copy cannot bound it. */
  private static ObjectNode addLag(
      ObjectNode entry, Freshness catalog, List<CopyReport> primaries) {
    long lagOperations = 0;
    long lagMillis = catalog.getStalenessMillis();
    boolean bounded = catalog.stalenessNanos() != Freshness.UNBOUNDED;
    for (CopyReport copy : primaries) {
      CopyStatus status = copy.status();
      lagOperations += Math.max(0, status.getKnownCommittedEnd() - status.getAppliedEnd());
      lagMillis = Math.max(lagMillis, status.getStalenessMillis());
      bounded &= copy.isServing() && status.getStalenessMillis() >= 0;
    }
    entry.put("lag_operations", lagOperations);
    return bounded ? entry.put("lag_millis", lagMillis) : entry.putNull("lag_millis");
  }
}
