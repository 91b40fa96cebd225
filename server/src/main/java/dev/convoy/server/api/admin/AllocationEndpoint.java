package dev.convoy.server.api.admin;

import dev.convoy.index.search.common.Options;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.placement.Topology;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.VoterCounts;
import dev.convoy.server.admin.CopyClient;
import dev.convoy.server.admin.CopyReport;
import dev.convoy.server.admin.Health;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.TargetResolver;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code _cluster/allocation/explain}: the state of a shard's copies, and where more could go. */
record AllocationEndpoint(MetadataService metadata, CopyClient copies) {
  void registerRoutes(Router router) {
    router.addWithBody(
        "GET|POST", "/_cluster/allocation/explain", Privilege.READ, Set.of(), this::explainShard);
  }

  private CompletableFuture<RestResponse> explainShard(RestRequest request) {
    Options options = Options.parse("explain", request.parseBody(), "index", "shard", "primary");
    ClusterState state = metadata.getState();
    List<IndexInfo> indices =
        TargetResolver.resolveIndices(state, request, options.getString("index", "*"));
    int requestedShard = options.getCount("shard", 0);
    return copies
        .run(Operation.READ_STATE, indices, 0)
        .thenApply(
            reports -> {
              Map<ShardId, List<CopyReport>> reportsByShard =
                  reports.stream()
                      .filter(copy -> !Health.isAutomaticReplica(state, copy))
                      .collect(Collectors.groupingBy(CopyReport::shardId));
              for (IndexInfo index : indices) {
                for (int shard = 0; shard < index.getShardCount(); shard++) {
                  var shardId = new ShardId(index.getUuid(), shard);
                  List<CopyReport> shardReports = reportsByShard.getOrDefault(shardId, List.of());
                  Health health =
                      Health.assessShard(shardReports, countExpectedCopies(state, index));
                  if (options.has("shard")
                      ? shard == requestedShard
                      : health.status() != Health.Status.GREEN) {
                    return formatShard(
                        state,
                        index,
                        shardId,
                        shardReports,
                        health,
                        options.getBoolean("primary", health.activePrimaries() == 0));
                  }
                }
              }
              throw ConvoyException.illegalArgument(
                  options.has("shard")
                      ? "no such [shard]: " + requestedShard
                      : "every copy has started; name an [index] and a [shard] to explain");
            });
  }

  private static int countExpectedCopies(ClusterState state, IndexInfo index) {
    return VoterCounts.getExpectedCount(state, index) + IndexSettings.getSearchReplicaCount(index);
  }

  private static RestResponse formatShard(
      ClusterState state,
      IndexInfo index,
      ShardId shardId,
      List<CopyReport> reports,
      Health health,
      boolean isPrimary) {
    boolean isStarted =
        isPrimary ? health.activePrimaries() > 0 : health.status() == Health.Status.GREEN;
    String waitingState = health.unassigned() > 0 ? "unassigned" : "initializing";
    ObjectNode response =
        Json.MAPPER
            .createObjectNode()
            .put("index", index.getName())
            .put("shard", shardId.shard())
            .put("primary", isPrimary)
            .put("current_state", isStarted ? "started" : waitingState)
            .put("status", health.status().toString())
            .put("expected_copies", countExpectedCopies(state, index))
            .put("explanation", explainHealth(state, reports, health));
    ArrayNode entries = response.putArray("copies");
    for (CopyReport copy : reports) {
      entries
          .addObject()
          .put("node", copy.node())
          .put("role", copy.role().name().toLowerCase(Locale.ROOT))
          .put(
              "state",
              copy.hasFailed()
                  ? "unassigned"
                  : copy.status().getState().name().toLowerCase(Locale.ROOT))
          .put("reason", copy.hasFailed() ? copy.status().getError() : null);
    }
    var topology = new Topology(state.nodes().values());
    List<String> holders = reports.stream().map(CopyReport::node).toList();
    ArrayNode decisions = response.putArray("node_allocation_decisions");
    for (NodeInfo node : state.nodes().values()) {
      if (node.getHoldsData()) {
        String obstacle = topology.findObstacle(node.getName(), holders, index);
        ObjectNode decision =
            decisions
                .addObject()
                .put("node_id", node.getName())
                .put("node_name", node.getName())
                .put("transport_address", node.getTransportAddress())
                .put("node_decision", obstacle == null ? "yes" : "no")
                .put("explanation", obstacle);
        decision.putObject("node_attributes").put("zone", node.getZone());
        NodeStatisticsEndpoint.addRoles(decision, node);
        decision.putArray("deciders");
      }
    }
    return RestResponse.ofJson(response);
  }

  private static String explainHealth(ClusterState state, List<CopyReport> reports, Health health) {
    if (health.status() != Health.Status.YELLOW) {
      return health.status() == Health.Status.GREEN
          ? "every copy has started"
          : "the shard has no active primary or no reachable majority; no copy is replaced until it has";
    }
    if (reports.stream().anyMatch(CopyReport::hasFailed)) {
      return "a copy does not answer; it is replaced %d s after its node has left, if another node can take it"
          .formatted(ClusterSettings.getNodeLeftDelay(state.cluster()).toSeconds());
    }
    return health.unassigned() > 0
        ? "a copy has no node yet; see node_allocation_decisions"
        : "a copy is recovering or stale; see _cat/recovery";
  }
}
