package dev.convoy.server.metadata;

import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.FailureDetector;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's probes of other nodes. A closed connection alone may be a reset link, so a node
 * counts as dead only if it then refuses new connections. If it was the Raft leader, the survivor
 * with the best log starts an election without waiting for a timeout.
 */
final class NodeProber {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProber.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int REQUIRED_REFUSALS = 3;

  private final String nodeName;
  private final Map<String, String> controllers;
  private final Transport transport;
  private final RaftMember raft;
  private final FailureDetector detector;
  private final Async timer;
  private final Runnable onRefusal;
  private final Set<String> probedNodes = ConcurrentHashMap.newKeySet();

  NodeProber(
      String nodeName,
      Map<String, String> controllers,
      Transport transport,
      RaftMember raft,
      FailureDetector detector,
      Async timer,
      Runnable onRefusal) {
    this.nodeName = nodeName;
    this.controllers = controllers;
    this.transport = transport;
    this.raft = raft;
    this.detector = detector;
    this.timer = timer;
    this.onRefusal = onRefusal;
  }

  /** Polls the other controllers until the {@link VoteGuard} has enough answers. */
  void pollControllers() {
    if (raft.getVoteGuard().isPollComplete()) {
      return;
    }
    controllers.forEach(
        (name, address) -> {
          if (!name.equals(nodeName)) {
            Async.addCallbacks(
                sendProbe(address),
                status -> raft.getVoteGuard().recordPeer(name, status),
                _ -> {});
          }
        });
    timer.schedule(POLL_INTERVAL, this::pollControllers);
  }

  void onDisconnect(NodeInfo node) {
    if (detector.isConnected(node.getName()) && probedNodes.add(node.getName())) {
      probeNode(node, 0);
    }
  }

  private void probeNode(NodeInfo node, int failureCount) {
    long attemptNanos = System.nanoTime();
    Async.addCallbacks(
        sendProbe(node.getTransportAddress()),
        _ -> probedNodes.remove(node.getName()),
        failure -> {
          if (failureCount + 1 < REQUIRED_REFUSALS) {
            timer.schedule(RETRY_DELAY, () -> probeNode(node, failureCount + 1));
            return;
          }
          if (failure instanceof TransportException refusal && !refusal.isPossiblyDelivered()) {
            detector.recordRefusal(node.getName(), attemptNanos);
            onRefusal.run();
          }
          probedNodes.remove(node.getName());
          if (!detector.isConnected(node.getName())
              && raft.getLeaderName().equals(node.getName())) {
            timer.execute(() -> replaceLeader(node.getName()));
          }
        });
  }

  private void replaceLeader(String deadLeader) {
    TermIndex lastEntry = raft.getLastEntry();
    CompletableFuture<Integer> supporterCount = CompletableFuture.completedFuture(1);
    for (Map.Entry<String, String> peer : controllers.entrySet()) {
      if (!peer.getKey().equals(nodeName) && !peer.getKey().equals(deadLeader)) {
        CompletableFuture<Integer> support =
            sendProbe(peer.getValue())
                .thenApply(
                    status -> {
                      int order = lastEntry.compareTo(VoteGuard.getLastEntry(status));
                      // One better peer vetoes, so that two survivors never split the vote.
                      return order > 0 || (order == 0 && nodeName.compareTo(peer.getKey()) < 0)
                          ? 1
                          : -controllers.size();
                    })
                .exceptionally(_ -> 0);
        supporterCount = supporterCount.thenCombine(support, Integer::sum);
      }
    }
    Async.addCallbacks(
        supporterCount,
        count ->
            timer.execute(
                () -> {
                  try {
                    if (count > controllers.size() / 2 && raft.getLeaderName().equals(deadLeader)) {
                      raft.replaceLeader(deadLeader);
                    }
                  } catch (IOException failure) {
                    LOGGER.warn("could not start an election to replace [{}]", deadLeader, failure);
                  }
                }),
        _ -> {});
  }

  private CompletableFuture<ControllerStatus> sendProbe(String address) {
    return transport
        .request(
            address,
            Action.CONTROLLER_HEARTBEAT,
            ControllerHeartbeat.getDefaultInstance().toByteArray(),
            PROBE_TIMEOUT)
        .thenApply(bytes -> MetadataCodec.parse(ControllerStatus.parser(), bytes));
  }
}
