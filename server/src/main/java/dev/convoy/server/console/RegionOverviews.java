package dev.convoy.server.console;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.Json;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.Overview;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.node.ObjectNode;

/** Collects the {@link Overview} of this cluster and of each remote cluster. */
record RegionOverviews(Transport transport, MetadataService metadata) {
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SEED_TIMEOUT = Duration.ofMillis(1500);
  private static final int MAX_SEED_ATTEMPTS = 3;
  private static final Overview NO_RESPONSE = Overview.getDefaultInstance();

  CompletableFuture<RestResponse> describeRegions() {
    ClusterInfo cluster = metadata.getState().cluster();
    Map<String, CompletableFuture<Overview>> overviews = new TreeMap<>();
    overviews.put(cluster.getName(), summarizeLocalRegion());
    ClusterSettings.getRemoteSeeds(cluster)
        .forEach((name, seeds) -> overviews.put(name, fetchRemoteRegion(name, seeds)));
    return CompletableFuture.allOf(overviews.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              ObjectNode body =
                  Json.MAPPER.createObjectNode().put("cluster_name", cluster.getName());
              overviews.forEach(
                  (name, overview) ->
                      formatRegion(
                          body.withArray("regions").addObject().put("name", name),
                          overview.join()));
              return RestResponse.ofJson(body);
            });
  }

  CompletableFuture<Overview> summarizeLocalRegion() {
    ClusterState state = metadata.getState();
    CompletableFuture<Overview> total =
        CompletableFuture.completedFuture(
            Overview.newBuilder()
                .setLeader(state.cluster().getLeader())
                .setEpoch(Epochs.getNumber(state.cluster().getEpoch()))
                .setNodeCount(state.nodes().size())
                .setIncompleteIndexCount(
                    state.indices().values().stream()
                        .filter(index -> Completeness.mayLackWrites(state.cluster(), index))
                        .count())
                .setWritable(metadata.findWriteObstacle() == null)
                .build());
    for (NodeInfo node : state.nodes().values()) {
      if (node.getAlive()) {
        total =
            total.thenCombine(
                requestOverview(
                    state.cluster().getName(),
                    node.getTransportAddress(),
                    Action.NODE_OVERVIEW,
                    NODE_TIMEOUT),
                RegionOverviews::addNode);
      }
    }
    return total;
  }

  /** A seed that reaches no majority of its region may itself be what is cut off. */
  private CompletableFuture<Overview> fetchRemoteRegion(String cluster, List<String> seeds) {
    CompletableFuture<Overview> result = CompletableFuture.completedFuture(NO_RESPONSE);
    for (String seed : seeds.subList(0, Math.min(seeds.size(), MAX_SEED_ATTEMPTS))) {
      result =
          result.thenCompose(
              overview ->
                  2 * overview.getRespondingNodeCount() > overview.getNodeCount()
                      ? CompletableFuture.completedFuture(overview)
                      : requestOverview(cluster, seed, Action.REGION_OVERVIEW, SEED_TIMEOUT)
                          .thenApply(
                              other ->
                                  other.getRespondingNodeCount() < overview.getRespondingNodeCount()
                                          || other.equals(NO_RESPONSE)
                                      ? overview
                                      : other));
    }
    return result;
  }

  private CompletableFuture<Overview> requestOverview(
      String cluster, String address, Action action, Duration timeout) {
    return transport
        .requestFromCluster(cluster, address, action, new byte[0], timeout)
        .thenApply(RegionOverviews::parseOverview)
        .exceptionally(_ -> NO_RESPONSE);
  }

  private static Overview parseOverview(byte[] payload) {
    try {
      return Overview.parseFrom(payload);
    } catch (InvalidProtocolBufferException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  private static Overview addNode(Overview total, Overview node) {
    return total.toBuilder()
        .setRespondingNodeCount(total.getRespondingNodeCount() + node.getRespondingNodeCount())
        .setStartedCopyCount(total.getStartedCopyCount() + node.getStartedCopyCount())
        .setRecoveringCopyCount(total.getRecoveringCopyCount() + node.getRecoveringCopyCount())
        .setStaleCopyCount(total.getStaleCopyCount() + node.getStaleCopyCount())
        .setOperationsPerSecond(total.getOperationsPerSecond() + node.getOperationsPerSecond())
        .setStalenessNanos(Math.max(total.getStalenessNanos(), node.getStalenessNanos()))
        .build();
  }

  private static void formatRegion(ObjectNode region, Overview overview) {
    boolean reachable = !overview.equals(NO_RESPONSE);
    region.put("reachable", reachable);
    if (!reachable) {
      return;
    }
    region
        .put("leader", overview.getLeader())
        .put("epoch", overview.getEpoch())
        .put("writable", overview.getWritable())
        .put("incomplete_indices", overview.getIncompleteIndexCount());
    region
        .putObject("nodes")
        .put("total", overview.getNodeCount())
        .put("responding", overview.getRespondingNodeCount());
    region
        .putObject("copies")
        .put("started", overview.getStartedCopyCount())
        .put("recovering", overview.getRecoveringCopyCount())
        .put("stale", overview.getStaleCopyCount());
    if (!Double.isNaN(overview.getOperationsPerSecond())) {
      region.put("operations_per_second", Math.round(overview.getOperationsPerSecond()));
    }
    if (overview.getStalenessNanos() != Long.MAX_VALUE) {
      region.put("staleness_ms", TimeUnit.NANOSECONDS.toMillis(overview.getStalenessNanos()));
    }
  }
}
