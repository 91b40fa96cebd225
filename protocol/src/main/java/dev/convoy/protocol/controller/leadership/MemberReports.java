package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Member;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.catalog.Revocations;
import dev.convoy.protocol.controller.merge.PendingAliases;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;

/**
 * The leader's record of its members' reports. A member reports by entering the leader's epoch and
 * handing over first its catalog and then the tails of its shards.
 *
 * <p>Each request has a new round number. A catalog or a tail counts only if it was fetched under
 * the member's current round, so a report holds everything that the member had at the request.
 *
 * <p>A grantor that has booted may have forgotten a grant to another leader, whose writes can be in
 * any member. Its grant therefore counts for reads only once every member has reported in a round
 * that began after the leader saw that boot. The leader's own boot or promotion voids all reports.
 */
public final class MemberReports {
  private MemberReports() {}

  /** Returns the round of the latest request to {@code member}, or 0. */
  public static long getRound(ClusterInfo cluster, String member) {
    return Members.getMember(cluster, member).getRequestedRound();
  }

  /** Returns whether the latest request to {@code member} has no complete report yet. */
  public static boolean isOutstanding(ClusterInfo cluster, String member) {
    return Members.getMember(cluster, member).getReportedRound() < getRound(cluster, member);
  }

  public static boolean isExcluded(ClusterInfo cluster, String member) {
    return cluster.getLeadership().getExcludedMembersList().contains(member);
  }

  /** Returns whether a grant that {@code grantor} made in {@code boot} counts for reads. */
  public static boolean isTrusted(ClusterInfo cluster, String grantor, BootStamp boot) {
    if (!Completeness.isTracked(cluster)) {
      return true;
    }
    Member member = Members.getMember(cluster, grantor);
    return member.getBoot().equals(boot)
        && member.hasRequiredRound()
        && haveAllReported(cluster, member.getRequiredRound());
  }

  /**
   * Returns whether {@code cluster} may send history to the cluster {@code readerUuid}. After a
   * restore, a member of a later epoch still has this cluster's addresses, and would take its tail
   * without a merge.
   */
  public static boolean mayServeHistory(ClusterInfo cluster, String readerUuid) {
    for (Member member : cluster.getLeadership().getMembersMap().values()) {
      if (member.getBoot().getClusterUuid().equals(readerUuid)) {
        return Leadership.isLeader(cluster) && !member.getChangesUnmerged();
      }
    }
    return true;
  }

  /** Requests a new report from {@code member}, which outdates one that is in progress. */
  public static void requestReport(Transaction transaction, String member) {
    requestReports(transaction, List.of(member));
  }

  /**
   * Begins an incarnation and requests every report again. Call it before a shard election that may
   * lose committed operations, which followers may still hold.
   */
  public static void requestAfterLoss(Transaction transaction) {
    Incarnations.beginAbove(transaction, 0);
    restartAll(transaction);
  }

  /**
   * Returns whether {@link #requestAfterLoss} has taken effect after {@code incarnation} began. A
   * follower has no reports to request for a local index, so any later incarnation counts there.
   */
  public static boolean isLossRecordedAfter(ClusterInfo cluster, long incarnation) {
    return incarnation
        < (Leadership.isLeader(cluster) && Completeness.isTracked(cluster)
            ? cluster.getLeadership().getBaseIncarnation()
            : cluster.getIncarnation());
  }

  /** Call it for every message that {@code grantor} sent in this leader's epoch. */
  public static void observeGrantor(Transaction transaction, String grantor) {
    Member member = Members.getMember(transaction.getCluster(), grantor);
    if (!member.hasRequiredRound() && !member.getWaiting()) {
      long round = requestReports(transaction, Members.listAll(transaction.getCluster()));
      Members.updateMember(transaction, grantor, updated -> updated.setRequiredRound(round));
    } else if (!isOutstanding(transaction.getCluster(), grantor)
        && EpochProofs.awaitsProof(transaction.getCluster(), grantor)) {
      requestReport(transaction, grantor);
    }
  }

  /** Records that the templates, policies and tombstones of {@code source} are merged. */
  public static void onChangesMerged(Transaction transaction, ClusterInfo source) {
    if (Members.getMember(transaction.getCluster(), source.getName()).getChangesUnmerged()) {
      Members.updateMember(transaction, source.getName(), Member.Builder::clearChangesUnmerged);
      Revocations.inheritFromMember(transaction, source);
    }
  }

  /** Records that the indices of {@code source} are adopted, and its shards are tail sources. */
  public static void onCatalogMerged(Transaction transaction, ClusterInfo source) {
    onChangesMerged(transaction, source);
    Incarnations.observeIncarnation(transaction, source.getIncarnation());
    stopAwaitingCatalog(transaction, source.getName());
  }

  /**
   * Records that the catalog and every tail of {@code member}, in its recorded boot, are merged.
   */
  public static void completeReport(Transaction transaction, String member) {
    Members.updateMember(
        transaction, member, updated -> updated.setReportedRound(updated.getRequestedRound()));
    if (EpochProofs.hasAcceptedLoss(transaction.getCluster(), member)) {
      // Without this proof, the removals have kept the pairs that they could not judge.
      TailSources.scheduleAllDuplicateChecks(transaction);
    }
    EpochProofs.recordProof(transaction, member);
    endExclusion(transaction, member);
  }

  public static void endExclusion(Transaction transaction, String member) {
    if (isExcluded(transaction.getCluster(), member)) {
      setExcluded(
          transaction,
          Lists.copyWithout(
              transaction.getCluster().getLeadership().getExcludedMembersList(), member));
    }
  }

  /** Returns whether every grantor that is not excluded has reported in {@code round} or later. */
  static boolean haveAllReported(ClusterInfo cluster, long round) {
    for (String member : Members.listGrantors(cluster)) {
      if (Members.getMember(cluster, member).getReportedRound() < round
          && !isExcluded(cluster, member)) {
        return false;
      }
    }
    return true;
  }

  /** On a leader, voids every report and requests new ones. Reads are incomplete until then. */
  static void restartAll(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    List<String> members = Members.listAll(cluster);
    if (!Completeness.isTracked(cluster) || !Leadership.isLeader(cluster)) {
      return;
    }
    transaction.updateCluster(
        updated -> updated.getLeadershipBuilder().setBaseIncarnation(cluster.getIncarnation()));
    if (members.isEmpty()) {
      return;
    }
    members.forEach(member -> distrustGrantor(transaction, member));
    long round = requestReports(transaction, members);
    transaction.updateCluster(updated -> updated.getLeadershipBuilder().setBaseRound(round));
    Completeness.markIncomplete(transaction);
  }

  /**
   * In a group, a majority's grants vouch for the other members. Before it, a member whose grant is
   * missing may have been promoted without a vote, so an incomplete leader needs all reports again.
   */
  static void distrustGrantsAtGroupEntry(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    if (Leadership.isLeader(cluster) && Completeness.mayLackWrites(cluster)) {
      for (String grantor : Members.listGrantors(cluster)) {
        Members.updateMember(transaction, grantor, Member.Builder::clearRequiredRound);
      }
    }
  }

  static void restartAfterMemberBoot(Transaction transaction, String name) {
    distrustGrantor(transaction, name);
    requestReport(transaction, name);
  }

  /** A member without a past has nothing to report, and its grant needs no further reports. */
  static void admitNewMember(Transaction transaction, String member) {
    long round = transaction.getCluster().getLeadership().getBaseRound();
    Members.updateMember(
        transaction,
        member,
        updated ->
            updated
                .setRequiredRound(round)
                .setReportedRound(transaction.getCluster().getLeadership().getLastRound()));
  }

  /**
   * A successor that holds all writes of a complete {@code predecessor} needs no reports for its
   * grant.
   */
  static void inheritFrom(Transaction transaction, String predecessor) {
    Members.updateMember(
        transaction, predecessor, updated -> updated.setRequiredRound(0).clearChangesUnmerged());
    EpochProofs.recordProof(transaction, predecessor);
  }

  /**
   * Excludes every member until it grants or reports, so reads still wait for the report of a
   * member that grants. A repeated call waives that report too, because its merge may be stalled. A
   * follower outside the group is excluded until it answers.
   */
  static void acceptLoss(Transaction transaction) {
    List<String> grantors = Members.listGrantors(transaction.getCluster());
    if (transaction.getCluster().getLeadership().getLossAccepted()) {
      for (String grantor : grantors) {
        Members.updateMember(
            transaction,
            grantor,
            member -> member.hasRequiredRound() ? member.setRequiredRound(0) : member);
      }
    }
    setExcluded(transaction, Members.listAll(transaction.getCluster()));
    PendingAliases.acceptLoss(transaction);
  }

  static void cancelRequest(Transaction transaction, String member) {
    stopAwaitingCatalog(transaction, member);
    for (ShardPlacement shard : transaction.getState().listUnfrozenShards()) {
      TailSources.remove(
          transaction, transaction.getShard(ShardId.fromKey(shard.getKey())), member);
    }
  }

  /** Returns the new round. */
  private static long requestReports(Transaction transaction, List<String> members) {
    ClusterInfo current = transaction.getCluster();
    setUnadopted(
        transaction, Lists.computeUnion(current.getFailover().getUnadoptedClustersList(), members));
    long round = current.getLeadership().getLastRound() + 1;
    transaction.updateCluster(cluster -> cluster.getLeadershipBuilder().setLastRound(round));
    members.forEach(
        member ->
            Members.updateMember(transaction, member, updated -> updated.setRequestedRound(round)));
    return round;
  }

  private static void distrustGrantor(Transaction transaction, String member) {
    Members.updateMember(
        transaction, member, updated -> updated.clearRequiredRound().setChangesUnmerged(true));
  }

  private static void stopAwaitingCatalog(Transaction transaction, String member) {
    setUnadopted(
        transaction,
        Lists.copyWithout(
            transaction.getCluster().getFailover().getUnadoptedClustersList(), member));
  }

  private static void setUnadopted(Transaction transaction, List<String> members) {
    transaction.updateCluster(
        cluster ->
            cluster.getFailoverBuilder().clearUnadoptedClusters().addAllUnadoptedClusters(members));
  }

  private static void setExcluded(Transaction transaction, List<String> members) {
    transaction.updateCluster(
        cluster ->
            cluster.getLeadershipBuilder().clearExcludedMembers().addAllExcludedMembers(members));
  }
}
