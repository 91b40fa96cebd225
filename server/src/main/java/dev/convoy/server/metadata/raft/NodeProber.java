package dev.convoy.server.metadata.raft;

import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.placement.FailureDetector;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.ControllerDirectory;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's probes of other nodes. A closed connection alone may be a reset link, so a node
 * counts as dead only if it then refuses new connections. If it was the Raft leader, the survivor
 * with the best log starts an election without waiting for a timeout.
 */
public final class NodeProber {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProber.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(15);
  private static final int REQUIRED_REFUSALS = 3;

  private final String nodeName;
  private final ControllerDirectory controllers;
  private final Transport transport;
  private final RaftSupervisor supervisor;
  private final FailureDetector detector;
  private final Async timer;
  private final Runnable onRefusal;
  private final Set<String> probedNodes = ConcurrentHashMap.newKeySet();

  public NodeProber(
      String nodeName,
      ControllerDirectory controllers,
      Transport transport,
      RaftSupervisor supervisor,
      FailureDetector detector,
      Async timer,
      Runnable onRefusal) {
    this.nodeName = nodeName;
    this.controllers = controllers;
    this.transport = transport;
    this.supervisor = supervisor;
    this.detector = detector;
    this.timer = timer;
    this.onRefusal = onRefusal;
  }

  public void onDisconnect(NodeInfo node) {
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
          RaftMember raft = supervisor.findMember();
          if (raft != null
              && !detector.isConnected(node.getName())
              && raft.getLeaderName().equals(node.getName())) {
            timer.execute(() -> replaceLeader(raft, node.getName()));
          }
        });
  }

  private void replaceLeader(RaftMember raft, String deadLeader) {
    Set<String> members = raft.getMembers();
    LogEntryId lastEntry = raft.getLastEntry();
    CompletableFuture<Integer> supporterCount = CompletableFuture.completedFuture(1);
    for (Map.Entry<String, String> peer : controllers.getAddresses().entrySet()) {
      if (members.contains(peer.getKey())
          && !peer.getKey().equals(nodeName)
          && !peer.getKey().equals(deadLeader)) {
        CompletableFuture<Integer> support =
            sendProbe(peer.getValue())
                .thenApply(
                    status -> {
                      int order = lastEntry.compareTo(LogEntryId.fromStatus(status));
                      // One better peer vetoes, so that two survivors never split the vote.
                      return order > 0 || (order == 0 && nodeName.compareTo(peer.getKey()) < 0)
                          ? 1
                          : -members.size();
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
                    if (count > members.size() / 2 && raft.getLeaderName().equals(deadLeader)) {
                      raft.replaceLeader(deadLeader);
                    }
                  } catch (IOException failure) {
                    LOGGER.warn("could not start an election to replace [{}]", deadLeader, failure);
                  }
                }),
        _ -> {});
  }

  private CompletableFuture<ControllerStatus> sendProbe(String address) {
    return sendProbe(transport, address, ControllerHeartbeat.getDefaultInstance());
  }

  public static CompletableFuture<ControllerStatus> sendProbe(
      Transport transport, String address, ControllerHeartbeat probe) {
    return transport
        .request(address, Action.CONTROLLER_HEARTBEAT, probe.toByteArray(), PROBE_TIMEOUT)
        .thenApply(bytes -> MetadataCodec.parse(ControllerStatus.parser(), bytes));
  }
}
