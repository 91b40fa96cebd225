package dev.convoy.server.metadata;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.ClusterSettings;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.protocol.controller.RoleChanges;
import dev.convoy.protocol.failover.FailoverAgent;
import dev.convoy.protocol.failover.ManualPromotion;
import dev.convoy.protocol.failover.PeerRequest;
import dev.convoy.protocol.failover.WriteLease;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link FailoverAgent} on the commit loop and does its I/O. */
final class FailoverDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverDriver.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final CommitLoop loop;
  private final RemoteClusters remotes;
  private final ShardSurveyor surveyor;
  private final FailoverAgent agent = new FailoverAgent(System.nanoTime());
  private volatile WriteLease committedLease = WriteLease.NONE;
  private final List<CompletableFuture<CommandResult>> promotionResults = new ArrayList<>();
  private final Set<String> respondedClusters = new HashSet<>();
  private final long startNanos = System.nanoTime();
  private volatile boolean successorChecked;
  private long loggedEpoch;

  FailoverDriver(CommitLoop loop, RemoteClusters remotes, ShardSurveyor surveyor) {
    this.loop = loop;
    this.remotes = remotes;
    this.surveyor = surveyor;
  }

  WriteLease getLease() {
    return committedLease;
  }

  /**
   * Returns whether every remote cluster has responded, or has had the time to. Without a group,
   * only their responses tell a restarted leader that it was replaced while it was down.
   */
  boolean hasCheckedForSuccessor() {
    return successorChecked;
  }

  CompletableFuture<FailoverMessage> handleRequest(FailoverMessage request, long confirmedAtNanos) {
    return loop.submit(
        controller ->
            controller.compute(
                System.currentTimeMillis(),
                transaction ->
                    agent.handleRequest(
                        transaction, request, System.nanoTime(), confirmedAtNanos)));
  }

  /** Completes once this cluster leads. Concurrent requests share one attempt. */
  CompletableFuture<CommandResult> promote(boolean force) {
    CompletableFuture<CommandResult> result = loop.createResult();
    Async.addCallbacks(
        loop.submit(
            _ -> {
              agent.requestPromotion(force, System.nanoTime());
              return promotionResults.add(result);
            }),
        _ -> {},
        result::completeExceptionally);
    return result;
  }

  void tick(Controller controller) {
    List<PeerRequest> requests =
        controller.compute(
            System.currentTimeMillis(),
            transaction -> agent.tick(transaction, System.nanoTime(), controller::isBehind));
    ClusterState state = controller.getState();
    boolean checked =
        successorChecked
            || !Leadership.isLeader(state.cluster())
            || System.nanoTime() - startNanos > WriteLease.DURATION_NANOS
            || respondedClusters.containsAll(
                ClusterSettings.getRemoteSeeds(state.cluster()).keySet());
    loop.runAfterCommit(
        () -> {
          if (checked) {
            successorChecked = true;
          }
          committedLease = agent.getLease();
          requests.forEach(this::sendRequest);
          surveyForSwitchover(state);
          reportLeadership(state);
        });
  }

  private void sendRequest(PeerRequest request) {
    LeaderClient client = remotes.getClient(request.cluster());
    loop.runOnCompletion(
        client
            .request(Action.FAILOVER, request.message().toByteArray(), REQUEST_TIMEOUT)
            .thenApply(bytes -> MetadataCodec.parse(FailoverMessage.parser(), bytes)),
        (controller, response) -> {
          response.ifPresent(
              message -> {
                client.setControllerAddresses(message.getControllerAddressesList());
                respondedClusters.add(message.getCluster());
              });
          controller.update(
              System.currentTimeMillis(),
              transaction ->
                  agent.handleResponse(
                      transaction, request, response.orElse(null), System.nanoTime()));
        });
  }

  private void surveyForSwitchover(ClusterState state) {
    long fenceVersion = agent.getFence().getUnconfirmedVersion();
    ManualPromotion promotion = agent.getPromotion();
    if (fenceVersion != 0 || promotion != null || RoleChanges.isPending(state.cluster())) {
      loop.shortenNextTick();
    }
    if (fenceVersion != 0) {
      surveyor.surveyEnds(
          state,
          fenceVersion,
          result -> {
            if (result.coversAllShards() || result.coversAllNodes()) {
              agent
                  .getFence()
                  .confirm(fenceVersion, result.coversAllShards() ? result.toSurvey() : null);
            }
          });
    } else if (promotion != null && promotion.needsLocalEnds()) {
      surveyor.surveyEnds(state, 0, result -> promotion.recordLocalEnds(result.ends()));
    }
  }

  private void reportLeadership(ClusterState state) {
    ClusterInfo cluster = state.cluster();
    if (cluster.getEpoch() != loggedEpoch) {
      loggedEpoch = cluster.getEpoch();
      LOGGER.info("cluster [{}] leads epoch {}", cluster.getLeader(), loggedEpoch);
    }
    if (agent.getPromotion() == null) {
      promotionResults.forEach(result -> completePromotion(result, state));
      promotionResults.clear();
    }
  }

  private static void completePromotion(
      CompletableFuture<CommandResult> promotionResult, ClusterState state) {
    ClusterInfo cluster = state.cluster();
    if (Leadership.isLeader(cluster) && !Leadership.isFenced(cluster)) {
      promotionResult.complete(CommandResult.newBuilder().setVersion(state.version()).build());
    } else {
      promotionResult.completeExceptionally(
          new ConvoyException(
              ErrorCode.PROMOTION_FAILED,
              "cluster [%s] was not elected within %d s: a majority of %s is unreachable or still grants the lease to [%s]"
                  .formatted(
                      cluster.getName(),
                      ManualPromotion.TIMEOUT.toSeconds(),
                      cluster.getFailover().getGroupList(),
                      cluster.getLeader())));
    }
  }
}
