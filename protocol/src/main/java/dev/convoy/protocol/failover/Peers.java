package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Members;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** Paces requests to other clusters: one in flight per cluster and kind. */
final class Peers {
  private final Map<String, Peer> peers = new HashMap<>();
  private final List<PeerRequest> outbox = new ArrayList<>();
  private final long startNanos;

  Peers(long nowNanos) {
    startNanos = nowNanos;
  }

  /** Returns a message for {@code receiver} that holds {@code cluster}'s view of leadership. */
  static FailoverMessage.Builder createMessage(
      ClusterInfo cluster, String receiver, FailoverMessage.Kind kind) {
    EpochRecord epoch = EpochProofs.findCurrent(cluster);
    return FailoverMessage.newBuilder()
        .setClusterUuid(cluster.getUuid())
        .setBoot(
            cluster.getBoot().toBuilder()
                .clearWait()
                .clearWaivedLineage()
                .clearOriginalUuid()
                .clearWaitedNanos()
                .clearWaitedBootId())
        .setWaiting(Boots.isWaiting(cluster))
        .setReceiverBoot(Members.getMember(cluster, receiver).getBoot())
        .setIncarnation(cluster.getIncarnation())
        .setEpochsHash(EpochProofs.computeHash(cluster))
        .addAllEpochs(epoch == null ? List.of() : List.of(epoch))
        .setKind(kind)
        .setCluster(cluster.getName())
        .setLineage(cluster.getCatalog().getLineage())
        .setEpoch(cluster.getEpoch())
        .setLeader(cluster.getLeader())
        .addAllGroup(cluster.getFailover().getGroupList())
        .setVotedEpoch(cluster.getFailover().getVotedEpoch());
  }

  /** Returns what every response of {@code cluster} to {@code request} says. */
  static FailoverMessage.Builder createResponse(ClusterInfo cluster, FailoverMessage request) {
    FailoverMessage.Builder response =
        createMessage(cluster, request.getCluster(), request.getKind())
            .setSwitchoverVersion(cluster.getFailover().getSwitchoverVersion());
    MemberDiscovery.describeReceiver(cluster, request.getCluster(), response);
    return response;
  }

  /** Adds the epochs that the sender of {@code request}, a member of the lineage, may lack. */
  static FailoverMessage.Builder addEpochs(
      ClusterInfo cluster, FailoverMessage request, FailoverMessage.Builder response) {
    return request.getEpochsHash() == EpochProofs.computeHash(cluster)
        ? response
        : response.addAllEpochs(cluster.getLeadership().getEpochsList());
  }

  /** Queues a request unless one of its kind is in flight or was sent within its interval. */
  void sendIfDue(
      ClusterInfo cluster,
      String receiver,
      FailoverMessage.Kind kind,
      long nowNanos,
      UnaryOperator<FailoverMessage.Builder> addFields) {
    Peer peer = getPeer(receiver);
    Long sentAtNanos = peer.sentAtNanos.get(kind);
    if ((sentAtNanos == null || nowNanos - sentAtNanos >= getIntervalNanos(kind))
        && peer.inFlight.add(kind)) {
      peer.sentAtNanos.put(kind, nowNanos);
      outbox.add(
          new PeerRequest(
              receiver, addFields.apply(createMessage(cluster, receiver, kind)).build(), nowNanos));
    }
  }

  /** Lets the next request of every kind go out at once. */
  void resetIntervals() {
    peers.values().forEach(peer -> peer.sentAtNanos.clear());
  }

  void completeRequest(PeerRequest request, boolean answered) {
    Peer peer = getPeer(request.cluster());
    peer.inFlight.remove(request.message().getKind());
    peer.answeredLastRequest = answered;
  }

  /** A restored leader also answers, but from before the epoch that it led. */
  void recordAnswerInEpoch(String cluster, long nowNanos) {
    getPeer(cluster).answeredAtNanos = nowNanos;
  }

  boolean hasAnsweredLastRequest(String cluster) {
    return getPeer(cluster).answeredLastRequest;
  }

  /** Returns when {@code cluster} last answered from this cluster's epoch. */
  long getAnsweredAtNanos(String cluster) {
    return getPeer(cluster).answeredAtNanos;
  }

  List<PeerRequest> takeRequests() {
    List<PeerRequest> requests = List.copyOf(outbox);
    outbox.clear();
    return requests;
  }

  private static long getIntervalNanos(FailoverMessage.Kind kind) {
    return TimeUnit.MILLISECONDS.toNanos(
        switch (kind) {
          case SWITCHOVER -> 20;
          case PRE_VOTE, VOTE -> 200;
          case STATUS, LEASE, KEYS, UNRECOGNIZED -> 400;
        });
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
