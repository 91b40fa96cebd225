package dev.convoy.server.api.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.protocol.controller.following.AbandonedTails;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Upgrades;
import dev.convoy.protocol.failover.WriteObstacle;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.MetadataNode;
import dev.convoy.server.metadata.client.CatalogBarrier;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.rest.FailoverStatus;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code /_failover}: who leads, the failover group, and promotion. */
public final class FailoverEndpoints {
  /** Exceeds the wait after a boot. */
  private static final Duration LEASE_WAIT_TIMEOUT = Duration.ofSeconds(20);

  private static final Executor POLL_DELAY =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Runnable::run);

  private final MetadataNode metadata;
  private final FailoverStatus status;
  private final CompletableFuture<Long> joinedAtNanos;

  /** {@code joined} completes with the node's first cluster state. */
  public FailoverEndpoints(
      MetadataNode metadata, MonitorRegistry monitor, CompletableFuture<?> joined) {
    joinedAtNanos = joined.thenApply(_ -> System.nanoTime());
    this.metadata = metadata;
    status = new FailoverStatus(metadata);
    status.registerMetrics(monitor);
    monitor.addHealthCheck("restore", this::findRestoreProblem);
  }

  public void registerRoutes(Router router) {
    router.addSynchronous("GET", "/_failover", Privilege.AUTHENTICATED, Set.of(), _ -> getStatus());
    router.addSynchronous(
        "GET", "/_failover/writable", Privilege.PUBLIC, Set.of(), _ -> checkWritable());
    router.addWithBody(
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
        Set.of("unindexed_values"),
        this::acceptLoss);
    router.add("POST", "/_failover/mark_restored", Privilege.ADMIN, Set.of(), _ -> markRestored());
  }

  /** A restricted follower consents to what its leader lacks, so it needs the current leader. */
  private CompletableFuture<RestResponse> acceptLoss(RestRequest request) {
    if (request.getBoolean("unindexed_values", false)) {
      if (!Upgrades.isActiveLocally(metadata.getState(), Capability.UNINDEXED_VALUES)) {
        throw ConvoyException.illegalArgument(
            "[unindexed_values] needs release 0.4.1 on every node of this cluster");
      }
      return CatalogEndpoints.submitCommands(
          metadata, List.of(Command.newBuilder().setAcceptUnindexedValues(true)));
    }
    return CatalogBarrier.poll(
            () -> {
              ClusterInfo cluster = metadata.getState().cluster();
              return !cluster.getCatalog().getHasLimitedScope()
                  || Leadership.isLeader(cluster)
                  || !AbandonedTails.getRestoredLeader(cluster).isEmpty()
                  || metadata.getCatalogFreshAtNanos() >= request.receivedNanos();
            },
            CatalogBarrier.TIMEOUT,
            Runnable::run,
            () ->
                ConvoyException.shardUnavailable("no leader has confirmed this follower's catalog"))
        .thenCompose(
            _ ->
                CatalogEndpoints.submitCommands(
                    metadata, List.of(Command.newBuilder().setAcceptLoss(true))));
  }

  private CompletableFuture<RestResponse> markRestored() {
    ClusterState state = metadata.getState();

    return CatalogEndpoints.submitCommands(
        metadata,
        List.of(
            Command.newBuilder()
                .setCheckBoot(Boots.createRestoreEvidence(state.cluster().getUuid()))));
  }

  private @Nullable String findRestoreProblem() {
    return EpochProofs.hasUnacceptedRestore(metadata.getState().cluster())
        ? "the cluster was restored and may lack writes that it acknowledged. Start it from its"
            + " intact disks, or send POST /_failover/accept_loss to the leader"
        : null;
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

  private RestResponse checkWritable() {
    long nowNanos = System.nanoTime();
    ObjectNode body =
        status.describeNodeWritability(Duration.ofNanos(nowNanos - joinedAtNanos.getNow(nowNanos)));
    return RestResponse.ofJson(body.path("writable").asBoolean() ? 200 : 503, body);
  }

  /** The first lease follows the election by one round trip to another region. */
  private CompletableFuture<RestResponse> waitUntilWritable(long deadlineNanos) {
    WriteObstacle obstacle = metadata.findWriteObstacle();
    if (obstacle == null) {
      ObjectNode body = status.describeLeadership();
      if (body.path("writable").asBoolean()) {
        return CompletableFuture.completedFuture(RestResponse.ofJson(body));
      }
    } else if (System.nanoTime() > deadlineNanos) {
      ClusterInfo cluster = metadata.getState().cluster();
      throw new ConvoyException(
          ErrorCode.PROMOTION_FAILED,
          "cluster [%s] takes no writes after %d s, and knows [%s] as the leader: %s"
              .formatted(
                  cluster.getName(),
                  LEASE_WAIT_TIMEOUT.toSeconds(),
                  cluster.getLeader(),
                  obstacle.getDescription()));
    }
    return CompletableFuture.completedFuture(deadlineNanos)
        .thenComposeAsync(this::waitUntilWritable, POLL_DELAY);
  }

  private RestResponse getStatus() {
    return RestResponse.ofJson(status.describeLeadership());
  }
}
