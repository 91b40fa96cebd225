package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.LeaderRecord;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.function.Predicate;

/**
 * Recovers after a boot the epoch, the incarnation and the members that a restored leader may have
 * forgotten. Its object store keeps them in a {@link LeaderRecord}.
 *
 * <p>Only the wall clock orders a new incarnation after forgotten ones, whose deletions would
 * otherwise outrank its writes. A leader therefore acknowledges nothing until the store or every
 * member has told it the highest one. In a group, the grants of a majority do that.
 */
public final class LeaderRecords {

  private LeaderRecords() {}

  /** A follower maintains the record too, because its backup can be from when it led. */
  public static boolean isMaintained(ClusterInfo cluster) {
    return Completeness.isTracked(cluster);
  }

  /**
   * Returns whether {@code cluster} must keep waiting although it has {@code record}, which shows a
   * later epoch. Only the members know who leads that one.
   */
  public static boolean isSuperseded(ClusterInfo cluster, LeaderRecord record) {
    return cluster.getBoot().getIsUnconfirmed()
        && Leadership.isLeader(cluster)
        && record.getLineage().equals(cluster.getCatalog().getLineage())
        && record.getEpoch() > cluster.getEpoch();
  }

  public static LeaderRecord createRecord(ClusterInfo cluster) {
    return LeaderRecord.newBuilder()
        .setLineage(cluster.getCatalog().getLineage())
        .setEpoch(cluster.getEpoch())
        .setIncarnation(cluster.getIncarnation())
        .addAllMembers(Members.listAll(cluster).stream().sorted().toList())
        .build();
  }

  /**
   * Call it after {@link Boots#beginBoot}. Without a store, a leader waits for its members only if
   * its clock is visibly behind, since one dark follower would stop its writes at every restart.
   */
  public static void beginCheck(Transaction transaction) {
    ClusterInfo current = transaction.getCluster();
    if (!isMaintained(current) || !Leadership.isLeader(current) || current.getBoot().getFirst()) {
      return;
    }
    boolean mustWait =
        !Leadership.hasGroup(current)
            && (current.getLeadership().getHasLeaderRecord()
                || Incarnations.isAheadOfClock(transaction));
    transaction.updateCluster(
        cluster -> cluster.getBootBuilder().setAwaitsLeaderRecord(true).setIsUnconfirmed(mustWait));
  }

  /**
   * On the leader, ends the wait once every grantor that is not excluded has answered, and the
   * effect of {@link #waiveWait} once one has reported.
   */
  public static void confirmByMembers(Transaction transaction, Predicate<String> hasAnswered) {
    ClusterInfo cluster = transaction.getCluster();
    if (cluster.getBoot().getKeepsIncarnations()
        && Members.listGrantors(cluster).stream()
            .anyMatch(
                member ->
                    Members.getMember(cluster, member).getReportedRound()
                        >= cluster.getLeadership().getBaseRound())) {
      transaction.updateCluster(updated -> updated.getBootBuilder().clearKeepsIncarnations());
    }
    if (cluster.getBoot().getIsUnconfirmed()
        && Members.listGrantors(cluster).stream()
            .allMatch(hasAnswered.or(member -> MemberReports.isExcluded(cluster, member)))) {
      endWait(transaction);
    }
  }

  /**
   * Ends the wait on an operator's word. The leader may then write below a forgotten branch, so its
   * next boots count as this one for {@link BootOrder}.
   */
  static void waiveWait(Transaction transaction) {
    if (transaction.getCluster().getBoot().getIsUnconfirmed()) {
      transaction.updateCluster(cluster -> cluster.getBootBuilder().setKeepsIncarnations(true));
      endWait(transaction);
    }
  }

  static void endWait(Transaction transaction) {
    if (transaction.getCluster().getBoot().getIsUnconfirmed()) {
      transaction.updateCluster(cluster -> cluster.getBootBuilder().clearIsUnconfirmed());
    }
  }

  /** Applies the record that a node has read during the boot {@code stamp}. */
  static void applyRecord(Transaction transaction, BootStamp stamp) {
    ClusterInfo current = transaction.getCluster();
    LeaderRecord record = stamp.getLeaderRecord();
    if (!isMaintained(current)
        || stamp.getId() != Boots.getId(current.getBoot())
        || isSuperseded(current, record)) {
      return;
    }
    if (record.getLineage().equals(current.getCatalog().getLineage())) {
      Incarnations.observeIncarnation(transaction, record.getIncarnation());
      if (current.getBoot().getAwaitsLeaderRecord() && Leadership.isLeader(current)) {
        addForgottenMembers(transaction, record.getMembersList());
      }
    }
    endWait(transaction);
    transaction.updateCluster(
        cluster -> {
          cluster.getBootBuilder().clearAwaitsLeaderRecord();
          cluster.getLeadershipBuilder().setHasLeaderRecord(true);
        });
  }

  /** Such a member may hold writes that the backup lacks, or may have been promoted. */
  private static void addForgottenMembers(Transaction transaction, List<String> names) {
    List<String> known = Members.listAll(transaction.getCluster());
    List<String> forgotten = names.stream().filter(name -> !known.contains(name)).toList();
    if (!forgotten.isEmpty()) {
      forgotten.forEach(name -> Members.updateMember(transaction, name, member -> member));
      MemberReports.restartAll(transaction);
      Completeness.markCatalogUnverified(transaction);
    }
  }
}
