package dev.convoy.server.metadata;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandRequest;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.protocol.failover.WriteLease;
import java.io.Closeable;
import java.util.Comparator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that a controller does during one Raft term as the leader. */
final class LeaderSession implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderSession.class);
  private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RECENT_CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final LeaderContext context;
  private final CommitLoop loop;
  private final ShardSurveyor surveyor;
  private final CatalogFetcher catalogFetcher;
  private final FailoverDriver failover;
  private final Map<String, Long> confirmationsByPeer = new ConcurrentHashMap<>();
  private final RolloverPacer rolloverPacer = new RolloverPacer(System.nanoTime());
  private long lastMaintenanceNanos = System.nanoTime();

  LeaderSession(LeaderContext context) {
    this.context = context;
    loop = new CommitLoop(context);
    surveyor = new ShardSurveyor(context.transport(), loop);
    var remotes = new RemoteClusters(context);
    catalogFetcher = new CatalogFetcher(loop, remotes, context.executors());
    failover = new FailoverDriver(loop, remotes, surveyor);
    loop.start(this::runBackgroundWork);
  }

  boolean isActive() {
    return loop.isRunning() && context.raft().getLeaderTerm() == context.raftTerm();
  }

  CompletableFuture<CommandResult> execute(CommandRequest request) {
    if (request.hasPromotion()) {
      return failover.promote(request.getPromotion().getForce());
    }
    long delayNanos =
        request.getCommand().hasRollover() ? rolloverPacer.reserveDelayNanos(System.nanoTime()) : 0;
    return delayNanos == 0
        ? submitCommand(request)
        : new CompletableFuture<CommandRequest>()
            .completeOnTimeout(request, delayNanos, TimeUnit.NANOSECONDS)
            .thenCompose(this::submitCommand);
  }

  private CompletableFuture<CommandResult> submitCommand(CommandRequest request) {
    Command command = request.getCommand();
    return loop.submit(
        controller -> {
          controller.setLeaseHeld(holdsLease(controller));
          CommandResult result = loop.executeCommand(controller, request.getCommandId(), command);
          if (command.hasRegisterNode()) {
            context
                .detector()
                .recordHeartbeat(
                    command.getRegisterNode().getNode().getName(),
                    result.getSessionId(),
                    System.nanoTime());
          }
          return result;
        });
  }

  CompletableFuture<FailoverMessage> handleFailoverRequest(FailoverMessage request) {
    long confirmedAtNanos =
        getConfirmedAtNanos().orElse(System.nanoTime() - WriteLease.DURATION_NANOS);
    return failover
        .handleRequest(request, confirmedAtNanos)
        .thenApply(
            response ->
                response.toBuilder()
                    .addAllControllerAddresses(context.controllers().getAddresses().values())
                    .build());
  }

  /** Records another controller's answer to a heartbeat that was sent at {@code sentAtNanos}. */
  void recordPeerTerm(String peer, long term, long sentAtNanos) {
    Set<String> members = context.raft().getMembers();
    confirmationsByPeer.keySet().retainAll(members);
    if (term == context.raftTerm() && members.contains(peer)) {
      confirmationsByPeer.merge(peer, sentAtNanos, Math::max);
    }
  }

  /**
   * Returns whether a majority needs frequent answers from {@code peer}, as those before it lag.
   */
  boolean needsConfirmationFrom(String peer) {
    long oldestNanos = System.nanoTime() - RECENT_CONFIRMATION_NANOS;
    return confirmationsByPeer.entrySet().stream()
            .filter(other -> other.getKey().compareTo(peer) < 0 && other.getValue() > oldestNanos)
            .count()
        < context.raft().getMembers().size() / 2;
  }

  CompletableFuture<Boolean> confirmLeadership() {
    return loop.confirmLeadership();
  }

  void wakeUp() {
    loop.wakeUp();
  }

  ControllerStatus getStatus() {
    // The times are read before the state, which therefore holds everything that they vouch for.
    OptionalLong freshAtNanos = getCatalogFreshAtNanos();
    WriteLease lease = getLease();
    ClusterState state = context.history().getState();
    long nowNanos = System.nanoTime();
    ControllerStatus.Builder status =
        ControllerStatus.newBuilder()
            .setLeader(true)
            .setRaftTerm(context.raftTerm())
            .setStateVersion(state.version());
    freshAtNanos.ifPresent(nanos -> status.setCatalogAgeNanos(Math.max(0, nowNanos - nanos)));
    if (lease.epoch() == state.cluster().getEpoch() && !Leadership.isFenced(state.cluster())) {
      status
          .setLeaseEpoch(lease.epoch())
          .setLeaseRemainingNanos(Math.max(0, lease.expiresAtNanos() - nowNanos));
    }
    return status.build();
  }

  /** Returns a time before which every acknowledged catalog change is in the committed state. */
  OptionalLong getCatalogFreshAtNanos() {
    OptionalLong confirmedAtNanos = getConfirmedAtNanos();
    WriteLease lease = getLease();
    ClusterInfo cluster = context.history().getState().cluster();
    OptionalLong limit;
    if (!Leadership.isLeader(cluster)) {
      limit = catalogFetcher.getFreshAtNanos();
    } else if (cluster.getFailover().getVotedEpoch() > cluster.getEpoch()) {
      limit = OptionalLong.empty();
    } else if (Leadership.hasGroup(cluster)) {
      limit =
          lease.epoch() == cluster.getEpoch()
              ? OptionalLong.of(lease.expiresAtNanos())
              : OptionalLong.empty();
    } else {
      limit = failover.hasCheckedForSuccessor() ? confirmedAtNanos : OptionalLong.empty();
    }
    return confirmedAtNanos.isPresent() && limit.isPresent()
        ? OptionalLong.of(Math.min(confirmedAtNanos.getAsLong(), limit.getAsLong()))
        : OptionalLong.empty();
  }

  @Override
  public void close() {
    loop.stop();
    catalogFetcher.close();
  }

  /**
   * Returns a time at which a majority was still in this term, so that no successor existed.
   * Ratis's read index cannot tell this: it skips the check while the commit index is unchanged.
   */
  private OptionalLong getConfirmedAtNanos() {
    int requiredPeerCount = context.raft().getMembers().size() / 2;
    OptionalLong confirmed =
        requiredPeerCount == 0
            ? OptionalLong.of(System.nanoTime())
            : confirmationsByPeer.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(requiredPeerCount - 1L)
                .mapToLong(Long::longValue)
                .findFirst();
    return isActive() ? confirmed : OptionalLong.empty();
  }

  /** A successor waits one lease duration from its start, so this session's lease ends by then. */
  private WriteLease getLease() {
    WriteLease lease = failover.getLease();
    OptionalLong confirmedAtNanos = getConfirmedAtNanos();
    return confirmedAtNanos.isEmpty()
        ? WriteLease.NONE
        : new WriteLease(
            lease.epoch(),
            Math.min(
                lease.expiresAtNanos(),
                confirmedAtNanos.getAsLong()
                    + WriteLease.discountClockDrift(WriteLease.DURATION_NANOS)));
  }

  private boolean holdsLease(Controller controller) {
    WriteLease lease = failover.getLease();
    return lease.epoch() == controller.getState().cluster().getEpoch()
        && lease.expiresAtNanos() > System.nanoTime();
  }

  private void runBackgroundWork(Controller controller) {
    long nowNanos = System.nanoTime();
    for (NodeInfo node : controller.getState().nodes().values()) {
      boolean alive = context.detector().isAlive(node, nowNanos);
      if (alive != node.getAlive()) {
        LOGGER.info("node [{}] is {}", node.getName(), alive ? "alive again" : "unreachable");
        controller.setNodeAlive(node.getName(), alive, System.currentTimeMillis());
      }
    }
    failover.tick(controller);
    catalogFetcher.tick(controller);
    if (nowNanos - lastMaintenanceNanos >= MAINTENANCE_INTERVAL_NANOS) {
      lastMaintenanceNanos = nowNanos;
      surveyor.tick(controller);
      controller.setLeaseHeld(holdsLease(controller));
      controller.tick(System.currentTimeMillis());
    }
  }
}
