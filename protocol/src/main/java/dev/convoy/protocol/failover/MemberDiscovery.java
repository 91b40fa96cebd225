package dev.convoy.protocol.failover;

import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.Member;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.state.Transaction;

/** Learns of members, their boots and restores from the messages between clusters. */
final class MemberDiscovery {
  private MemberDiscovery() {}

  static BootStamp getSenderBoot(FailoverMessage message) {
    return Boots.createStamp(message.getClusterUuid(), message.getBoot());
  }

  /** Handles a message from a cluster that has not joined this lineage, or has left it. */
  static void observeOutsider(Transaction transaction, FailoverMessage message) {
    ClusterInfo cluster = transaction.getCluster();
    String sender = message.getCluster();
    Member member = Members.getMember(cluster, sender);
    if (!Members.acceptsSender(cluster, sender)) {
      return;
    }
    if (message.getLineage().isEmpty()) {
      // The response completes the sender's join, after which it could be promoted.
      if (message.getLeader().equals(cluster.getName()) && member.getFirstUuid().isEmpty()) {
        recordSender(transaction, message, message.getBoot().getFirst());
        recordGroup(transaction, message, /* isResponse= */ false);
      }
    } else if (member.getBoot().equals(getSenderBoot(message))
        && !message.getLineage().equals(message.getClusterUuid())) {
      // The same boot has another lineage than its original one, so it stopped following on
      // purpose.
      Members.removeMember(transaction, sender);
    }
  }

  /**
   * Checks each side's memory of the other's boots. Returns false if the sender lacks a boot that
   * is known here: it was restored and has yet to learn that, or the message is outdated.
   */
  static boolean compareBoots(Transaction transaction, FailoverMessage message) {
    ClusterInfo cluster = transaction.getCluster();
    Boots.checkBoot(transaction, message.getReceiverBoot());
    return !Boots.isForgotten(
        message.getClusterUuid(),
        message.getBoot(),
        Members.getMember(cluster, message.getCluster()).getBoot());
  }

  /** Handles a message from this lineage, after this cluster has entered the sender's epoch. */
  static void observeMember(Transaction transaction, FailoverMessage message, boolean isResponse) {
    ClusterInfo cluster = transaction.getCluster();
    String sender = message.getCluster();
    if (!isResponse) {
      recordAnnouncedSeeds(transaction, message);
      if (message.getKind() == FailoverMessage.Kind.LEASE
          && cluster.getLeadership().getUnlisted()
          && sender.equals(cluster.getLeader())) {
        transaction.updateCluster(updated -> updated.getLeadershipBuilder().clearUnlisted());
      }
    }
    if (!Members.acceptsSender(transaction.getCluster(), sender)) {
      return;
    }
    Incarnations.observeIncarnation(transaction, message.getIncarnation());
    // A leader that has neither booted nor replaced another one knows all of its members' leaders.
    recordSender(
        transaction,
        message,
        cluster.getLeadership().getBaseRound() == 0
            && (cluster.getBoot().getFirst() || !cluster.hasBoot()));
    recordGroup(transaction, message, isResponse);
    if (message.getEpoch() == cluster.getEpoch()
        && Leadership.isLeader(cluster)
        && Members.listGrantors(cluster).contains(sender)) {
      MemberReports.observeGrantor(transaction, sender);
    }
  }

  /** Tells the sender of a request how this cluster, if it leads, regards it. */
  static void describeReceiver(
      ClusterInfo cluster, String receiver, FailoverMessage.Builder response) {
    if (Completeness.isTracked(cluster) && Leadership.isLeader(cluster)) {
      Member member = Members.getMember(cluster, receiver);
      response
          .setReceiverIsFirst(member.getFirstUuid().equals(member.getBoot().getClusterUuid()))
          .setReceiverIsUnlisted(!Members.listGrantors(cluster).contains(receiver));
    }
  }

  /** Stores what the leader says in {@link #describeReceiver}. */
  static void recordDescription(Transaction transaction, FailoverMessage response) {
    ClusterInfo current = transaction.getCluster();
    if (!Completeness.isTracked(current)
        || response.getEpoch() != current.getEpoch()
        || !response.getCluster().equals(current.getLeader())) {
      return;
    }
    if (Boots.isWaiting(current, true)
        && current.getBoot().getFirst()
        && response.getReceiverIsFirst()
        && response.getReceiverBoot().getClusterUuid().equals(current.getUuid())) {
      transaction.updateCluster(
          cluster -> cluster.getBootBuilder().setWaivedLineage(response.getLineage()));
    }
    if (current.getLeadership().getUnlisted() != response.getReceiverIsUnlisted()) {
      transaction.updateCluster(
          cluster -> cluster.getLeadershipBuilder().setUnlisted(response.getReceiverIsUnlisted()));
    }
  }

  private static void recordAnnouncedSeeds(Transaction transaction, FailoverMessage request) {
    ClusterInfo current = transaction.getCluster();
    if (request.getControllerAddressesCount() > 0
        && Completeness.isTracked(current)
        && Leadership.isLeader(current)
        && !Leadership.hasGroup(current)
        && !Members.hasConfiguredSeeds(current, request.getCluster())) {
      String seeds = String.join(",", request.getControllerAddressesList());
      transaction.updateCluster(
          cluster -> cluster.getLeadershipBuilder().putAnnouncedSeeds(request.getCluster(), seeds));
    }
  }

  /** Only a response shows that its sender has also seen this cluster's group. */
  private static void recordGroup(
      Transaction transaction, FailoverMessage message, boolean isResponse) {
    ClusterInfo cluster = transaction.getCluster();
    boolean lacksGroup = !LeaderDiscovery.hasSameMembers(cluster, message);
    if (Leadership.hasGroup(cluster) && (lacksGroup || isResponse)) {
      Members.setMayLackGroup(transaction, message.getCluster(), lacksGroup);
    }
  }

  private static void recordSender(
      Transaction transaction, FailoverMessage message, boolean isNew) {
    String firstUuid =
        Members.getMember(transaction.getCluster(), message.getCluster()).getFirstUuid();
    boolean isWaitWaived =
        message.getBoot().getFirst()
            && (firstUuid.isEmpty() || firstUuid.equals(message.getClusterUuid()));
    Members.recordBoot(
        transaction,
        message.getCluster(),
        getSenderBoot(message),
        message.getWaiting() && !isWaitWaived,
        isNew);
  }
}
