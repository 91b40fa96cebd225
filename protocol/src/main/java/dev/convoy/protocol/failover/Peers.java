package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Paces requests to other clusters: one in flight per cluster and kind. */
final class Peers {
  private final Map<String, Peer> peers = new HashMap<>();
  private final List<PeerRequest> outbox = new ArrayList<>();
  private final long startNanos;

  Peers(long nowNanos) {
    startNanos = nowNanos;
  }

  /** Returns a message that holds {@code cluster}'s view of leadership. */
  static FailoverMessage.Builder createMessage(ClusterInfo cluster, FailoverMessage.Kind kind) {
    return FailoverMessage.newBuilder()
        .setKind(kind)
        .setCluster(cluster.getName())
        .setLineage(cluster.getCatalog().getLineage())
        .setEpoch(cluster.getEpoch())
        .setLeader(cluster.getLeader())
        .addAllGroup(cluster.getFailover().getGroupList())
        .setVotedEpoch(cluster.getFailover().getVotedEpoch());
  }

  /** Queues {@code message} unless one of its kind is in flight or was sent within the interval. */
  void sendIfDue(
      String cluster, FailoverMessage.Builder message, long nowNanos, long intervalNanos) {
    Peer peer = getPeer(cluster);
    Long sentAtNanos = peer.sentAtNanos.get(message.getKind());
    if ((sentAtNanos == null || nowNanos - sentAtNanos >= intervalNanos)
        && peer.inFlight.add(message.getKind())) {
      peer.sentAtNanos.put(message.getKind(), nowNanos);
      outbox.add(new PeerRequest(cluster, message.build(), nowNanos));
    }
  }

  /** Lets the next request of every kind go out at once. */
  void resetIntervals() {
    peers.values().forEach(peer -> peer.sentAtNanos.clear());
  }

  void completeRequest(PeerRequest request, boolean answered, long nowNanos) {
    Peer peer = getPeer(request.cluster());
    peer.inFlight.remove(request.message().getKind());
    peer.answeredLastRequest = answered;
    if (answered) {
      peer.answeredAtNanos = nowNanos;
    }
  }

  boolean hasAnsweredLastRequest(String cluster) {
    return getPeer(cluster).answeredLastRequest;
  }

  long getAnsweredAtNanos(String cluster) {
    return getPeer(cluster).answeredAtNanos;
  }

  List<PeerRequest> takeRequests() {
    List<PeerRequest> requests = List.copyOf(outbox);
    outbox.clear();
    return requests;
  }

  private Peer getPeer(String cluster) {
    return peers.computeIfAbsent(cluster, _ -> new Peer(startNanos));
  }

  private static final class Peer {
    final Map<FailoverMessage.Kind, Long> sentAtNanos = new HashMap<>();
    final Set<FailoverMessage.Kind> inFlight = new HashSet<>();
    boolean answeredLastRequest;
    long answeredAtNanos;

    Peer(long answeredAtNanos) {
      this.answeredAtNanos = answeredAtNanos;
    }
  }
}
