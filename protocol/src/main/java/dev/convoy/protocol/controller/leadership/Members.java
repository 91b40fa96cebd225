package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.Branch;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Member;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The other clusters of this cluster's lineage, and the boot in which each was last seen. */
public final class Members {
  private Members() {}

  public static Member getMember(ClusterInfo cluster, String name) {
    return cluster.getLeadership().getMembersOrDefault(name, Member.getDefaultInstance());
  }

  /**
   * Returns whether a message from {@code sender} counts as a member's. A follower learns of a
   * member without seeds only from its leader.
   */
  public static boolean acceptsSender(ClusterInfo cluster, String sender) {
    return mayBeMember(cluster, sender)
        && (Leadership.isLeader(cluster)
            || hasSeeds(cluster, sender)
            || cluster.getLeadership().containsMembers(sender));
  }

  public static boolean hasConfiguredSeeds(ClusterInfo cluster, String name) {
    return !cluster.getSettingsOrDefault("cluster.remote." + name + ".seeds", "").isBlank()
        && !name.equals(cluster.getName());
  }

  /** Returns the members that could be promoted, and whose grants a leader therefore requests. */
  public static List<String> listGrantors(ClusterInfo cluster) {
    return Leadership.hasGroup(cluster)
        ? Lists.copyWithout(cluster.getFailover().getGroupList(), cluster.getName())
        : List.copyOf(cluster.getLeadership().getMembersMap().keySet());
  }

  /** Returns the grantors, and the followers outside the failover group. */
  public static List<String> listAll(ClusterInfo cluster) {
    return Lists.computeUnion(
        listGrantors(cluster), cluster.getLeadership().getMembersMap().keySet());
  }

  /**
   * Records the boot in which {@code name} sent a message.
   *
   * @param waiting whether it was still waiting after that boot
   * @param isNew whether it cannot have granted to, or followed, a leader that this cluster does
   *     not know. This counts only for a member that was never seen before.
   */
  public static void recordBoot(
      Transaction transaction, String name, BootStamp boot, boolean waiting, boolean isNew) {
    ClusterInfo cluster = transaction.getCluster();
    Member known = getMember(cluster, name);
    if (boot.equals(known.getBoot()) && waiting == known.getWaiting()) {
      return;
    }
    String firstUuid =
        known.getFirstUuid().isEmpty() ? boot.getClusterUuid() : known.getFirstUuid();
    updateMember(
        transaction,
        name,
        member -> member.setBoot(boot).setWaiting(waiting).setFirstUuid(firstUuid));
    if (!Leadership.isLeader(cluster)) {
      return;
    }
    if (isNew && known.getFirstUuid().isEmpty()) {
      MemberReports.admitNewMember(transaction, name);
    } else {
      MemberReports.restartAfterMemberBoot(transaction, name);
    }
  }

  /**
   * Records that {@code name} has lost committed operations of its own epoch. No boot follows the
   * stored stamp, so its messages are ignored until it has seen that stamp and taken a new UUID.
   */
  public static void recordRestore(Transaction transaction, String name) {
    updateMember(
        transaction,
        name,
        member -> member.setBoot(Boots.createRestoreEvidence(member.getBoot().getClusterUuid())));
  }

  /**
   * Call it at a promotion. Every former leader is a member, and so may be any remote cluster if no
   * leader's catalog has listed the members here.
   */
  static void addUnseenMembers(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    for (String name : ClusterSettings.getRemoteSeeds(cluster).keySet()) {
      if ((cluster.getCatalog().getJoinedEpoch() != 0
              && cluster.getCatalog().getAppliedVersion() == 0)
          || EpochProofs.listUnproven(cluster).stream()
              .anyMatch(epoch -> epoch.getLeader().equals(name))) {
        updateMember(transaction, name, member -> member);
      }
    }
  }

  /** Forgets the clusters for which {@link #mayBeMember} no longer holds. */
  public static void removeUnreachable(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    for (String name : cluster.getLeadership().getMembersMap().keySet()) {
      if (!mayBeMember(cluster, name)) {
        removeMember(transaction, name);
      } else if (cluster.getLeadership().containsAnnouncedSeeds(name)
          && hasConfiguredSeeds(cluster, name)) {
        transaction.updateCluster(
            updated -> updated.getLeadershipBuilder().removeAnnouncedSeeds(name));
      }
    }
  }

  /**
   * Stops awaiting a cluster that has left, unless it is in the group. Its epochs stay unproven.
   */
  public static void removeMember(Transaction transaction, String name) {
    if (!transaction.getCluster().getFailover().getGroupList().contains(name)) {
      MemberReports.cancelRequest(transaction, name);
      MemberReports.endExclusion(transaction, name);
      transaction.updateCluster(
          cluster -> cluster.getLeadershipBuilder().removeMembers(name).removeAnnouncedSeeds(name));
    }
  }

  /** On a follower, takes over the members of {@code leader}, which a promotion must await. */
  static void copyFromLeader(Transaction transaction, ClusterInfo leader) {
    ClusterInfo cluster = transaction.getCluster();
    Map<String, Member> known = cluster.getLeadership().getMembersMap();
    Map<String, Member> listed = leader.getLeadership().getMembersMap();
    listed.forEach(
        (name, member) -> {
          if (!known.containsKey(name) && mayBeMember(cluster, name)) {
            updateMember(transaction, name, added -> added.setFirstUuid(member.getFirstUuid()));
          }
        });
    for (String name : known.keySet()) {
      // Only the leader can tell that a member without seeds here has left.
      if (!listed.containsKey(name) && !name.equals(leader.getName()) && !hasSeeds(cluster, name)) {
        removeMember(transaction, name);
      }
    }
    avoidSharedBranch(transaction, listed);
  }

  /**
   * Moves this follower's own branch if another member has its offset. The later of two such
   * members learns of the other with its first catalog, and their names order them if both do.
   */
  private static void avoidSharedBranch(Transaction transaction, Map<String, Member> members) {
    ClusterInfo cluster = transaction.getCluster();
    List<String> collidingNames =
        members.entrySet().stream()
            .filter(member -> !member.getKey().equals(cluster.getName()))
            .filter(
                member ->
                    Stream.of(
                            member.getValue().getFirstUuid(),
                            member.getValue().getBoot().getClusterUuid())
                        .anyMatch(
                            uuid ->
                                Branch.computeLocalOffset(uuid) == Branch.getLocalOffset(cluster)))
            .map(Map.Entry::getKey)
            .toList();
    int shift =
        1
            + (int)
                collidingNames.stream()
                    .filter(name -> name.compareTo(cluster.getName()) < 0)
                    .count();
    if (!collidingNames.isEmpty() && shift > cluster.getLocalIncarnationShift()) {
      transaction.updateCluster(updated -> updated.setLocalIncarnationShift(shift));
    }
  }

  /** Has no effect unless {@code name} is a recorded member. */
  public static void setMayLackGroup(Transaction transaction, String name, boolean mayLack) {
    Member known = transaction.getCluster().getLeadership().getMembersMap().get(name);
    if (known != null && known.getMayLackGroup() != mayLack) {
      updateMember(transaction, name, member -> member.setMayLackGroup(mayLack));
    }
  }

  public static void updateMember(
      Transaction transaction, String name, UnaryOperator<Member.Builder> change) {
    Member member = change.apply(getMember(transaction.getCluster(), name).toBuilder()).build();
    transaction.updateCluster(cluster -> cluster.getLeadershipBuilder().putMembers(name, member));
  }

  /**
   * Returns whether {@code name} is recorded as a member once it is known. Without a group any
   * follower could be promoted, so one without seeds is a member too, until its loss is accepted.
   */
  private static boolean mayBeMember(ClusterInfo cluster, String name) {
    return Completeness.isTracked(cluster)
        && !name.equals(cluster.getName())
        && (hasSeeds(cluster, name)
            || !(Leadership.hasGroup(cluster) || MemberReports.isExcluded(cluster, name)));
  }

  private static boolean hasSeeds(ClusterInfo cluster, String name) {
    return hasConfiguredSeeds(cluster, name)
        || cluster.getLeadership().containsAnnouncedSeeds(name);
  }
}
