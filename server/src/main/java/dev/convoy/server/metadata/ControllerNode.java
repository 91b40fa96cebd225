package dev.convoy.server.metadata;

import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.protocol.controller.FailureDetector;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.copy.FailStop;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The controller role of a node: a Raft member that runs a {@link LeaderSession} while it leads.
 */
final class ControllerNode implements Closeable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  private static final Duration LEADER_READY_DELAY = Duration.ofMillis(2);

  private final NodeConfig config;
  private final Map<String, String> controllers;
  private final Transport transport;
  private final StateHistory history = new StateHistory();
  private final StatePublisher publisher = new StatePublisher(history);
  private final Async timer = new Async("controller-timer");
  private final RaftMember raft;
  private final FailureDetector detector;
  private volatile @Nullable LeaderSession session;
  private volatile boolean closed;

  /** Starts Raft. {@code controllers} maps node names to transport addresses. */
  ControllerNode(NodeConfig config, Map<String, String> controllers, Transport transport)
      throws IOException {
    this.config = config;
    this.controllers = controllers;
    this.transport = transport;
    raft = new RaftMember(config, controllers, transport, history);
    detector = new FailureDetector(System.nanoTime());
    var prober =
        new NodeProber(
            config.nodeName(), controllers, transport, raft, detector, timer, this::wakeSession);
    transport.addDisconnectListener(
        address ->
            history.getState().nodes().values().stream()
                .filter(node -> node.getTransportAddress().equals(address))
                .forEach(prober::onDisconnect));
    timer.execute(prober::pollControllers);
    raft.setLeaderReadyListener(() -> timer.execute(this::startSessionWhenReady));
    timer.scheduleRepeatedly(TICK_INTERVAL, this::tick);
  }

  /** Returns the session if this controller is the ready Raft leader. */
  @Nullable LeaderSession findSession() {
    LeaderSession current = session;
    return current != null && current.isActive() ? current : null;
  }

  StatePublisher getPublisher() {
    return publisher;
  }

  ControllerStatus handleHeartbeat(ControllerHeartbeat heartbeat) {
    if (heartbeat.getNode().isEmpty()) {
      if (closed || !raft.isRunning()) {
        throw RaftRpc.createUnavailableError("the Raft log is closed");
      }
      TermIndex lastEntry = raft.getLastEntry();
      return ControllerStatus.newBuilder()
          .setRaftTerm(raft.getTerm())
          .setLastLogTerm(lastEntry.getTerm())
          .setLastLogIndex(lastEntry.getIndex())
          .build();
    }
    if (heartbeat.getSessionId() != 0) {
      detector.recordHeartbeat(heartbeat.getNode(), heartbeat.getSessionId(), System.nanoTime());
    }
    LeaderSession current = findSession();
    if (current != null) {
      return current.getStatus();
    }
    // A term read from an old disk must not confirm a deposed leader.
    long term = raft.getTerm();
    return ControllerStatus.newBuilder()
        .setRaftTerm(raft.getVoteGuard().isTermCurrent(term) ? term : 0)
        .build();
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    timer.close();
    publisher.close();
    closeSession();
    raft.close();
  }

  private synchronized void tick() {
    detector.tick(System.nanoTime());
    if (!closed && !raft.isRunning()) {
      FailStop.haltNode(
          "the Raft log", new IOException("Ratis stopped after the error logged above"));
    }
    if (!closed && findSession() == null) {
      closeSession();
      long term = raft.getLeaderTerm();
      if (term != 0) {
        session =
            new LeaderSession(
                new LeaderContext(
                    config.clusterName(), term, controllers, transport, raft, history, detector));
      }
    }
  }

  /** Ratis notifies just before it reports itself ready. */
  private void startSessionWhenReady() {
    tick();
    if (findSession() == null && raft.getLeaderName().equals(config.nodeName())) {
      timer.schedule(LEADER_READY_DELAY, this::startSessionWhenReady);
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
