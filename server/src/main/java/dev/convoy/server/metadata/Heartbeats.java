package dev.convoy.server.metadata;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import dev.convoy.protocol.failover.NodeLeaseTracker;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.ControllerDirectory;
import dev.convoy.server.metadata.client.LeaderClient;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.client.StateReplica;
import dev.convoy.server.metadata.client.SuspensionDetector;
import dev.convoy.server.metadata.leader.LeaderSession;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's heartbeats to every controller. The responses name the Raft leader and feed the {@link
 * NodeLeaseTracker}.
 */
final class Heartbeats {
  private static final Duration LEADER_INTERVAL = Duration.ofMillis(100);
  private static final Duration STANDBY_INTERVAL = Duration.ofMillis(400);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final String nodeName;
  private final Transport transport;
  private final ControllerDirectory controllers;
  private final Set<String> startedControllers = ConcurrentHashMap.newKeySet();
  private final LeaderClient client;
  private final StateReplica replica;
  private final SuspensionDetector suspensions;
  private final Supplier<@Nullable LeaderSession> localSession;

  /** Spreads the heartbeats of the nodes on one machine. */
  private final long phaseNanos = ThreadLocalRandom.current().nextLong(LEADER_INTERVAL.toNanos());

  private final NodeLeaseTracker tracker = new NodeLeaseTracker();

  private volatile long sessionId;
  private volatile boolean isStopped;

  Heartbeats(
      String nodeName,
      Transport transport,
      ControllerDirectory controllers,
      LeaderClient client,
      StateReplica replica,
      SuspensionDetector suspensions,
      Supplier<@Nullable LeaderSession> localSession) {
    this.nodeName = nodeName;
    this.transport = transport;
    this.controllers = controllers;
    this.client = client;
    this.replica = replica;
    this.suspensions = suspensions;
    this.localSession = localSession;
  }

  /** Starts the heartbeats to each controller that gets none yet. */
  void startMissing() {
    for (String name : controllers.getAddresses().keySet()) {
      if (startedControllers.add(name)) {
        sendHeartbeat(name, true);
      }
    }
  }

  void stop() {
    isStopped = true;
  }

  void setSessionId(long newSessionId) {
    sessionId = newSessionId;
  }

  /** Call it for each query, because a timer could fire too late after a suspension. */
  NodeLeaseTracker getTracker() {
    tracker.recordResumption(suspensions.getResumedAtNanos());
    return tracker;
  }

  void recordState(ClusterState state) {
    tracker.recordOwnNode(
        state.nodes().getOrDefault(nodeName, NodeInfo.getDefaultInstance()), System.nanoTime());
    tracker.recordState(state, System.nanoTime());
  }

  /** Rounds the time to the leader's interval, so that all heartbeats share one wake-up. */
  private void scheduleHeartbeat(Duration delay, String controller, boolean previousWasAnswered) {
    long intervalNanos = LEADER_INTERVAL.toNanos();
    long excessNanos = Math.floorMod(System.nanoTime() + phaseNanos, intervalNanos);
    transport.scheduleMetadataTask(
        delay.minusNanos(excessNanos),
        () -> {
          if (!isStopped) {
            sendHeartbeat(controller, previousWasAnswered);
          }
        });
  }

  /** A node that hears no responses learns of no placement, so it must not count as alive. */
  private void sendHeartbeat(String controller, boolean previousWasAnswered) {
    String address = Objects.requireNonNull(controllers.getAddresses().get(controller));
    ClusterState state = replica.getState();
    byte[] payload =
        ControllerHeartbeat.newBuilder()
            .setNode(nodeName)
            .setSessionId(previousWasAnswered ? sessionId : 0)
            .setLeaseHolderId(replica.getLeaseHolderId())
            .setStateVersion(state.version())
            .setPosition(
                MetadataRollbacks.getPosition(state).toBuilder()
                    .setClusterUuid(replica.getClusterUuid()))
            .build()
            .toByteArray();
    long sentAtNanos = System.nanoTime();
    tracker.recordHeartbeatSent(sentAtNanos);
    Async.addCallbacks(
        transport
            .request(address, Action.CONTROLLER_HEARTBEAT, payload, TIMEOUT)
            .thenApply(bytes -> MetadataCodec.parse(ControllerStatus.parser(), bytes)),
        status -> {
          LeaderSession session = localSession.get();
          scheduleHeartbeat(
              status.getLeader() || (session != null && session.needsConfirmationFrom(controller))
                  ? LEADER_INTERVAL
                  : STANDBY_INTERVAL,
              controller,
              true);
          if (session != null && !controller.equals(nodeName)) {
            session.recordPeerTerm(controller, status.getRaftTerm(), sentAtNanos);
          }
          if (status.getLeader() && recordLeaderStatus(status, sentAtNanos)) {
            client.setLeader(address);
          }
        },
        _ -> scheduleHeartbeat(LEADER_INTERVAL, controller, false));
  }

  /** Returns whether the sender is the newest leader that this node has heard from. */
  private boolean recordLeaderStatus(ControllerStatus status, long sentAtNanos) {
    getTracker().recordStatus(status, sentAtNanos, System.nanoTime());
    return tracker.isNewestLeader(status.getRaftTerm());
  }
}
