package dev.convoy.server.metadata;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandRequest;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.SenderCluster;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import dev.convoy.protocol.controller.leadership.Upgrades;
import dev.convoy.protocol.controller.placement.FailureDetector;
import dev.convoy.protocol.controller.raft.ControllerMembership;
import dev.convoy.protocol.controller.raft.StopWitness;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.ControllerDirectory;
import dev.convoy.server.metadata.client.SuspensionDetector;
import dev.convoy.server.metadata.leader.LeaderContext;
import dev.convoy.server.metadata.leader.LeaderSession;
import dev.convoy.server.metadata.leader.StatePublisher;
import dev.convoy.server.metadata.raft.NodeProber;
import dev.convoy.server.metadata.raft.RaftMember;
import dev.convoy.server.metadata.raft.RaftRpc;
import dev.convoy.server.metadata.raft.RaftSupervisor;
import dev.convoy.server.metadata.raft.StateHistory;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Action;
import dev.convoy.transport.Peer;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller role of a node: a Raft member that runs a {@link LeaderSession} while it leads.
 */
final class ControllerNode implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerNode.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final Duration UPGRADE_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration LEADER_READY_DELAY = Duration.ofMillis(2);

  private final NodeConfig config;
  private final ControllerDirectory controllers;
  private final Transport transport;
  private final StateHistory history = new StateHistory();
  private final NodeExecutors executors;
  private final StatePublisher publisher;
  private final Async timer;
  private final StopWitness stopWitness = new StopWitness();
  private final RaftSupervisor supervisor;
  private final FailureDetector detector;
  private final SuspensionDetector suspensions;
  private final RequestLeases requestLeases;
  private volatile @Nullable LeaderSession session;
  private volatile Upgrades upgrades = new Upgrades(System.nanoTime());
  private volatile List<String> upgradeBlockers = List.of();
  private volatile Runnable leaderMessageListener = () -> {};
  private volatile boolean started;
  private volatile boolean closed;

  /** Starts Raft. */
  ControllerNode(
      NodeConfig config,
      String diskClusterUuid,
      ControllerDirectory controllers,
      Transport transport,
      SuspensionDetector suspensions,
      RequestLeases requestLeases,
      NodeExecutors executors)
      throws IOException {
    this.suspensions = suspensions;
    this.requestLeases = requestLeases;
    this.executors = executors;
    publisher = new StatePublisher(history, executors);
    timer = new Async(executors, "controller-timer");
    this.config = config;
    this.controllers = controllers;
    this.transport = transport;
    supervisor =
        new RaftSupervisor(
            config,
            diskClusterUuid,
            controllers,
            transport,
            history,
            executors,
            () -> timer.execute(this::startSessionWhenReady));
    detector = new FailureDetector(config.nodeName(), System.nanoTime());
    transport.registerRequestHandler(Action.RAFT, this::handleRaftRequest);
    var prober =
        new NodeProber(
            config.nodeName(),
            controllers,
            transport,
            supervisor,
            detector,
            timer,
            this::wakeSession);
    transport.addDisconnectListener(
        address ->
            history.getState().nodes().values().stream()
                .filter(node -> node.getTransportAddress().equals(address))
                .forEach(prober::onDisconnect));
    started = true;
    timer.scheduleRepeatedly(TICK_INTERVAL, this::tick);
    timer.scheduleRepeatedly(UPGRADE_CHECK_INTERVAL, this::raiseFeatureLevelIfSupported);
  }

  /** Returns the session if this controller is the ready Raft leader. */
  @Nullable LeaderSession findSession() {
    LeaderSession current = session;
    return current != null && current.isActive() ? current : null;
  }

  StatePublisher getPublisher() {
    return publisher;
  }

  /**
   * Returns why this controller, or one that it leads, does not replicate the metadata, or null.
   */
  @Nullable String findProblem() {
    RaftMember raft = supervisor.findMember();
    if (raft == null || raft.getLeaderTerm() == 0) {
      return supervisor.findProblem();
    }
    String foreignMembership = supervisor.findForeignMembership();
    if (foreignMembership != null) {
      return foreignMembership;
    }
    return ControllerMembership.findProblem(
        history.getState(), raft.getMembers(), raft.listLaggingFollowers());
  }

  boolean isOtherCluster(SenderCluster sender) {
    return MetadataRollbacks.isOtherCluster(history.getState(), sender.getUuid());
  }

  /** Returns whether most controllers of {@code sender} are members here, so no other can lead. */
  boolean hasMajorityOf(SenderCluster sender) {
    RaftMember raft = supervisor.findMember();
    return raft != null
        && sender.getControllersList().stream().filter(raft.getMembers()::contains).count()
            > sender.getControllersCount() / 2;
  }

  /** {@code listener} runs for each message from the Raft leader, and must not block. */
  void setLeaderMessageListener(Runnable listener) {
    leaderMessageListener = listener;
  }

  void trustDisk() {
    supervisor.trustDisk();
  }

  void onRegistered() {
    timer.execute(supervisor::markFilesOriginal);
  }

  void recordCatalogRequest(Peer sender, CatalogRequest request) {
    upgrades.recordRequest(sender.cluster(), request, System.nanoTime());
  }

  ControllerStatus handleHeartbeat(Peer sender, ControllerHeartbeat heartbeat) {
    controllers.recordMessage(sender.node(), sender.address());
    if (heartbeat.getNode().isEmpty()) {
      return handleProbe(sender, heartbeat);
    }
    if (history.getState().version() > 0
        && MetadataRollbacks.isOtherCluster(
            history.getState(), heartbeat.getPosition().getClusterUuid())) {
      // Session ids and Raft terms of two clusters are not comparable.
      return ControllerStatus.getDefaultInstance();
    }
    if (heartbeat.getSessionId() != 0) {
      detector.recordHeartbeat(heartbeat.getNode(), heartbeat.getSessionId(), System.nanoTime());
    }
    LeaderSession current = findSession();
    if (current != null
        && MetadataRollbacks.mayContinue(history.getState(), heartbeat.getPosition())) {
      return current.answerHeartbeat(heartbeat);
    }
    // A term read from an old disk must not confirm a deposed leader.
    RaftMember raft = supervisor.findMember();
    if (raft != null
        && !raft.getVoteGuard().isPollComplete()
        && raft.getMembers().contains(sender.node())) {
      // The poll needs a follower's address, which the configuration may lack.
      controllers.addIfAbsent(sender.node(), sender.address());
    }
    long term = raft == null ? 0 : raft.getTerm();
    return ControllerStatus.newBuilder()
        .setRaftTerm(raft != null && raft.getVoteGuard().isTermCurrent(term) ? term : 0)
        .build();
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    timer.close();
    publisher.close();
    closeSession();
    supervisor.close();
  }

  private ControllerStatus handleProbe(Peer sender, ControllerHeartbeat probe) {
    if (probe.hasBoot()
        && (supervisor.isOnlyMember() || controllers.getConfiguredNames().size() == 1)) {
      // The supervisor polls the sender, which this node's configuration may not list. It needs the
      // address even after it has abandoned the files in which it was the only member.
      controllers.recordControllerMessage(sender.node(), sender.address());
    }
    ControllerStatus.Builder status = closed ? null : supervisor.describeLog();
    if (status == null) {
      throw RaftRpc.createUnavailableError(
          closed ? "the controller is stopping" : String.valueOf(supervisor.findProblem()));
    }
    status
        .getMemberBuilder()
        .addAllUpgradeBlockers(upgradeBlockers)
        .setStopConfirmed(
            probe.hasBoot() && stopWitness.recordMessage(sender.node(), probe.getBoot()));
    return status.build();
  }

  private CompletableFuture<byte[]> handleRaftRequest(Peer sender, byte[] payload) {
    controllers.recordControllerMessage(sender.node(), sender.address());
    RaftMember raft = supervisor.findMember();
    if (raft == null) {
      throw RaftRpc.createUnavailableError("the Raft server is not running");
    }
    if (raft.getLeaderName().equals(sender.node())) {
      leaderMessageListener.run();
    }
    return raft.handleRequest(payload);
  }

  private synchronized void tick() {
    if (closed) {
      return;
    }
    detector.tick(System.nanoTime());
    supervisor.tick();
    RaftMember raft = supervisor.findMember();
    if (findSession() == null) {
      closeSession();
      long term = raft == null ? 0 : raft.getLeaderTerm();
      if (raft != null && term != 0) {
        upgrades = new Upgrades(System.nanoTime());
        session =
            new LeaderSession(
                new LeaderContext(
                    config.clusterName(),
                    term,
                    controllers,
                    transport,
                    raft,
                    history,
                    detector,
                    suspensions,
                    requestLeases,
                    executors));
      }
    } else if (raft != null) {
      raft.changeMembers(
          ControllerMembership.planNextMembers(history.getState(), raft.getMembers()));
    }
  }

  /** Ratis notifies just before it reports itself ready. */
  private void startSessionWhenReady() {
    if (started) {
      tick();
      RaftMember raft = supervisor.findMember();
      if (findSession() != null
          || raft == null
          || !raft.getLeaderName().equals(config.nodeName())) {
        return;
      }
    }
    timer.schedule(LEADER_READY_DELAY, this::startSessionWhenReady);
  }

  private void raiseFeatureLevelIfSupported() {
    LeaderSession current = findSession();
    ClusterState state = history.getState();
    if (current == null
        || FeatureLevel.LATEST.isActive(state.cluster())
        || !Leadership.isLeader(state.cluster())) {
      upgradeBlockers = List.of();
      return;
    }
    int level = FeatureLevel.LATEST.getNumber();
    upgradeBlockers = upgrades.listBlockers(state, level, System.nanoTime());
    if (upgradeBlockers.isEmpty()) {
      LOGGER.info("every node supports feature level {}; raising the level", level);
      // After a failure, the next check repeats the command.
      var _ =
          current.execute(
              CommandRequest.newBuilder()
                  .setCommandId(UUID.randomUUID().toString())
                  .setCommand(Command.newBuilder().setRaiseFeatureLevel(level))
                  .build());
    }
  }

  private void wakeSession() {
    LeaderSession current = findSession();
    if (current != null) {
      current.wakeUp();
    }
  }

  private void closeSession() {
    LeaderSession previous = session;
    session = null;
    if (previous != null) {
      previous.close();
    }
  }
}
