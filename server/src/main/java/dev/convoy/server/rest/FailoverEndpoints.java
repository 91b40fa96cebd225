package dev.convoy.server.rest;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.MetadataNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code /_failover}: who leads, the failover group, and promotion. */
public final class FailoverEndpoints {
  private static final Duration LEASE_WAIT_TIMEOUT = Duration.ofSeconds(10);
  private static final Executor POLL_DELAY =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

  private final MetadataNode metadata;

  public FailoverEndpoints(MetadataNode metadata) {
    this.metadata = metadata;
  }

  public void registerRoutes(Router router) {
    router.addSynchronous("GET", "/_failover", Privilege.AUTHENTICATED, Set.of(), _ -> getStatus());
    router.addSynchronous(
        "GET", "/_failover/writable", Privilege.PUBLIC, Set.of(), _ -> checkWritable());
    router.add(
        "PUT",
        "/_failover/group",
        Privilege.ADMIN,
        Set.of(),
        request -> setGroup(parseGroup(request)));
    router.add("DELETE", "/_failover/group", Privilege.ADMIN, Set.of(), _ -> setGroup(List.of()));
    router.add(
        "POST",
        "/_failover/promote",
        Privilege.ADMIN,
        Set.of("force"),
        request ->
            metadata
                .promote(request.getBoolean("force", false))
                .thenCompose(
                    _ -> waitUntilWritable(System.nanoTime() + LEASE_WAIT_TIMEOUT.toNanos())));
    router.add(
        "POST",
        "/_failover/accept_loss",
        Privilege.ADMIN,
        Set.of(),
        _ ->
            CatalogEndpoints.submitCommands(
                metadata, List.of(Command.newBuilder().setAcceptLoss(true))));
  }

  private static List<String> parseGroup(RestRequest request) {
    ObjectNode body = request.parseBody();
    JsonNode clusters = body.path("clusters");
    if (body.size() != 1
        || !clusters.isArray()
        || clusters.isEmpty()
        || !clusters.valueStream().allMatch(JsonNode::isString)) {
      throw ConvoyException.illegalArgument(
          "the body must hold only [clusters], an array of cluster names in priority order");
    }
    return clusters.valueStream().map(JsonNode::asString).toList();
  }

  private CompletableFuture<RestResponse> setGroup(List<String> clusters) {
    return CatalogEndpoints.submitCommands(
        metadata,
        List.of(
            Command.newBuilder()
                .setSetFailoverGroup(FailoverGroup.newBuilder().addAllClusters(clusters))));
  }

  private boolean isWritable() {
    return Leadership.isLeader(metadata.getState().cluster()) && metadata.hasWriteLease();
  }

  private RestResponse checkWritable() {
    boolean writable = isWritable();
    return RestResponse.ofJson(
        writable ? 200 : 503, Json.MAPPER.createObjectNode().put("writable", writable));
  }

  /** The first lease follows the election by one round trip to another region. */
  private CompletableFuture<RestResponse> waitUntilWritable(long deadlineNanos) {
    return isWritable() || System.nanoTime() > deadlineNanos
        ? CompletableFuture.completedFuture(getStatus())
        : CompletableFuture.completedFuture(deadlineNanos)
            .thenComposeAsync(this::waitUntilWritable, POLL_DELAY);
  }

  private RestResponse getStatus() {
    ClusterState state = metadata.getState();
    ClusterInfo cluster = state.cluster();
    ObjectNode status =
        Json.MAPPER
            .createObjectNode()
            .put("leader", cluster.getLeader())
            .put("epoch", cluster.getEpoch())
            .put("writable", isWritable())
            .put("cluster", cluster.getName());
    String controllerAddress = metadata.getControllerLeaderAddress();
    state.nodes().values().stream()
        .filter(node -> node.getTransportAddress().equals(controllerAddress))
        .forEach(node -> status.put("controller", node.getName()));
    cluster.getFailover().getGroupList().forEach(status.putArray("group")::add);
    status.put(
        "automatic_failover",
        Leadership.hasGroup(cluster)
            && (Leadership.isLeader(cluster) || cluster.getFailover().getGroupConfirmed()));
    if (Leadership.hasGroup(cluster) && Leadership.isLeader(cluster)) {
      status.put(
          "lease_remaining_ms",
          Math.max(0, TimeUnit.NANOSECONDS.toMillis(metadata.getWriteLeaseRemainingNanos())));
    }
    if (!cluster.getFailover().getSwitchoverTarget().isEmpty()) {
      status.put("switchover_target", cluster.getFailover().getSwitchoverTarget());
    }
    status.put(
        "catalog_staleness_ms",
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - metadata.getCatalogFreshAtNanos()));
    // Before the first failover there is nothing to count.
    ClusterState counted = cluster.getEpoch() > 1 ? state : ClusterState.EMPTY;
    status.put(
        "incomplete_indices",
        counted.indices().values().stream().filter(IndexInfo::getIncomplete).count());
    status.putPOJO(
        "unreconciled_shards",
        counted.shards().values().stream()
            .flatMap(shard -> shard.getTailSourcesList().stream())
            .collect(
                Collectors.groupingBy(
                    RemoteShard::getCluster, TreeMap::new, Collectors.counting())));
    return RestResponse.ofJson(status);
  }
}
