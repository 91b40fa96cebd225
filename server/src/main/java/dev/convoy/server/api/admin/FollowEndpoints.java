package dev.convoy.server.api.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.FollowerLag;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.SetFollowPaused;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.server.admin.CopyReport;
import dev.convoy.server.admin.FollowerLags;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.RequiredKeys;
import dev.convoy.server.rest.TargetResolver;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Pauses, resumes and reports on followed indices. */
final class FollowEndpoints {
  private final MetadataService metadata;
  private final FollowerLags lags;

  FollowEndpoints(MetadataService metadata, FollowerLags lags) {
    this.metadata = metadata;
    this.lags = lags;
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
    List<IndexInfo> indices = TargetResolver.resolveIndices(state, request);
    CompletableFuture<Map<String, FollowerLag>> followers =
        Leadership.isLeader(state.cluster())
            ? lags.askFollowers(state.cluster(), indices)
            : CompletableFuture.completedFuture(Map.of());
    return lags.readOwnLag(admission, indices)
        .thenCombine(
            followers,
            (own, others) -> formatStatistics(request, state.cluster().getName(), own, others));
  }

  /** On a leader, the total is the worst lag of its followers. */
  private static RestResponse formatStatistics(
      RestRequest request,
      String clusterName,
      FollowerLags.Report own,
      Map<String, FollowerLag> followers) {
    ObjectNode response = Json.MAPPER.createObjectNode();
    FollowerLag.Builder worst = own.computeLag();
    followers.forEach(
        (name, answer) -> {
          boolean isFollowing = answer.getLeader().equals(clusterName);
          FollowerLag lag = isFollowing ? answer : FollowerLag.getDefaultInstance();
          String otherStatus = answer.getLeader().isEmpty() ? "unreachable" : "not_following";
          addLag(response.withArrayProperty("followers").addObject().put("name", name), lag)
              .put("status", isFollowing ? "following" : otherStatus)
              .put("followed_indices", lag.getFollowedIndexCount())
              .put("paused_indices", lag.getPausedIndexCount());
          worst.setOperationCount(Math.max(worst.getOperationCount(), lag.getOperationCount()));
          if (worst.hasMillis() && lag.hasMillis()) {
            worst.setMillis(Math.max(worst.getMillis(), lag.getMillis()));
          } else {
            worst.clearMillis();
          }
        });
    addLag(response, worst.build());
    ArrayNode indices = response.putArray("indices");
    for (List<CopyReport> indexPrimaries : CopyReport.groupByIndex(own.primaries()).values()) {
      IndexInfo index = indexPrimaries.getFirst().index();
      ObjectNode entry =
          indices
              .addObject()
              .put("index", index.getName())
              .put("remote_cluster", index.getFollow().getRemoteCluster())
              .put("status", index.getFollow().getPaused() ? "paused" : "active");
      ArrayNode shards = entry.putArray("shards");
      indexPrimaries.forEach(copy -> describeShard(request, shards.addObject(), copy));
    }
    if (request.findParameter("target") == null
        && request.context().getClientDialect().isJavaClient()) {
      response.putObject("follow_stats").set("indices", indices);
      RequiredKeys.FOLLOW_STATISTICS.addTo(response, request);
    }
    return RestResponse.ofJson(response);
  }

  private static void describeShard(RestRequest request, ObjectNode entry, CopyReport copy) {
    CopyStatus status = copy.status();
    entry
        .put("shard_id", copy.shardId().shard())
        .put("node", copy.node())
        .put(
            "state",
            copy.hasFailed() ? "unreachable" : status.getState().name().toLowerCase(Locale.ROOT))
        .put("leader_global_checkpoint", status.getKnownCommittedEnd() - 1)
        .put("follower_global_checkpoint", status.getAppliedEnd() - 1);
    addLag(entry, new FollowerLags.Report(Freshness.CURRENT, List.of(copy)).computeLag().build());
    if (request.context().getClientDialect().isJavaClient()) {
      entry
          .put("remote_cluster", copy.index().getFollow().getRemoteCluster())
          .put("leader_index", copy.index().getName())
          .put("follower_index", copy.index().getName())
          .put("leader_max_seq_no", status.getKnownCommittedEnd() - 1)
          .put("follower_max_seq_no", status.getAppliedEnd() - 1);
      RequiredKeys.FOLLOWING_SHARD.addTo(entry, request);
    }
  }

  private static ObjectNode addLag(ObjectNode entry, FollowerLag lag) {
    return entry
        .put("lag_operations", lag.getOperationCount())
        .put("lag_millis", lag.hasMillis() ? Long.valueOf(lag.getMillis()) : null);
  }
}
