package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Epochs;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.FailoverInfo;
import dev.convoy.model.proto.RoleChange;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.following.AutoFollowPattern;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.merge.IndexMerges;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Set;

/** The metadata changes by which a cluster becomes the leader or learns of another one. */
public final class Leadership {

  private static final int MIN_GROUP_SIZE = 3;

  /** What a successor has taken over from the leader that it replaces. */
  public enum Handover {
    NONE,
    /** Every write that the predecessor acknowledged. */
    DRAINED,
    /** Every write that the predecessor held, and it lacked none. */
    COMPLETE
  }

  private Leadership() {}

  public static boolean isLeader(ClusterInfo cluster) {
    return cluster.getLeader().equals(cluster.getName());
  }

  public static boolean hasGroup(ClusterInfo cluster) {
    return cluster.getFailover().getGroupCount() > 0;
  }

  /** Returns the UUID of the cluster that leads the current epoch, or "" if it is unknown. */
  public static String getLeaderUuid(ClusterInfo cluster) {
    EpochRecord record = EpochProofs.findCurrent(cluster);
    return record == null ? "" : record.getLeaderUuid();
  }

  /** Returns whether this cluster was told to follow and has not yet reached the other one. */
  public static boolean isJoining(ClusterInfo cluster) {
    return cluster.getCatalog().getLineage().isEmpty();
  }

  /**
   * Returns whether this cluster must not acknowledge, whatever lease it holds. It has stopped
   * writes for a successor and still leads or has writable indices, or it waits after a boot.
   */
  public static boolean isFenced(ClusterInfo cluster) {
    return isLeader(cluster)
        ? isHandingOver(cluster) || isWaitingAfterBoot(cluster)
        : cluster.getFailover().getRoleChange().getWasLeader();
  }

  /** Returns whether this leader has stopped writes for a switchover, or for good. */
  public static boolean isHandingOver(ClusterInfo cluster) {
    return !cluster.getFailover().getSwitchoverTarget().isEmpty() || hasResigned(cluster);
  }

  /** Returns whether this cluster never again acknowledges or grants in its current epoch. */
  public static boolean hasResigned(ClusterInfo cluster) {
    return cluster.getFailover().getVotedEpoch() > cluster.getEpoch();
  }

  /**
   * Returns whether a member may hold a grant that this cluster made before its boot, or an
   * incarnation above the current one.
   */
  public static boolean isWaitingAfterBoot(ClusterInfo cluster) {
    return (Boots.isWaiting(cluster) || cluster.getBoot().getIsUnconfirmed())
        && !Members.listGrantors(cluster).isEmpty();
  }

  /** Stops acknowledging and granting below {@code epoch}, as a vote for no cluster would. */
  public static void resign(Transaction transaction, long epoch) {
    if (epoch > transaction.getCluster().getFailover().getVotedEpoch()) {
      transaction.updateCluster(
          cluster -> cluster.getFailoverBuilder().setVotedEpoch(epoch).clearVotedFor());
    }
  }

  /**
   * Makes this cluster the leader of {@code epoch} and gives every stream a new write index. It
   * needs nothing from another cluster, and does nothing if the epoch has been reached.
   */
  public static void promote(Transaction transaction, long epoch, Handover handover) {
    ClusterInfo before = transaction.getCluster();
    if (epoch <= before.getEpoch()) {
      return;
    }
    RoleChanges.finishChange(transaction);
    if (!Capability.RETAINED_TAILS.isActive(before)) {
      RetainedDeletions.releaseAll(transaction);
    }
    List<String> formerLeaders = listFormerLeaders(before, handover != Handover.NONE);
    boolean isTracked = Completeness.isTracked(before);
    List<String> peers =
        Lists.computeUnion(
            isTracked ? Members.listAll(before) : ClusterSettings.getRemoteSeeds(before).keySet(),
            formerLeaders);
    if (isTracked) {
      EpochProofs.recordCurrent(transaction, "");
    }
    transaction.updateCluster(
        cluster -> {
          enterEpoch(cluster, epoch, cluster.getName())
              .addAllUnadoptedClusters(peers)
              .setGroupConfirmed(hasGroup(before));
          if (isJoining(before)) {
            cluster.getCatalogBuilder().setLineage(cluster.getUuid());
          }
        });
    Incarnations.beginAbove(transaction, 0);
    Completeness.beginEpoch(transaction, before, handover);
    PromotionLeases.recordPromotion(transaction, before);
    RoleChanges.startChange(
        transaction,
        RoleChange.newBuilder()
            .setWasLeader(isLeader(before))
            .addAllIncompleteClusters(formerLeaders)
            .build());
    if (isLeader(before)) {
      // A writable shard must not log records of the previous epoch under this epoch's lease.
      RoleChanges.finishChange(transaction);
    }
    Following.markResources(transaction, false);
    IndexMerges.releaseOrphans(transaction);
    for (StreamInfo stream : transaction.getState().streams().values()) {
      Streams.appendWriteIndex(transaction, stream);
    }
  }

  /**
   * Follows {@code leader} from now on. Shards keep their data and get no upstream until the new
   * leader has recovered their tails.
   */
  public static void followLeader(Transaction transaction, long epoch, String leader) {
    RoleChanges.finishChange(transaction);
    ClusterInfo before = transaction.getCluster();
    // Without epoch records, any cluster may have led an epoch that this one never heard of.
    List<String> formerLeaders =
        Lists.computeUnion(
            listFormerLeaders(before, false),
            !Completeness.isTracked(before)
                    && Epochs.getNumber(epoch) > Epochs.getNumber(before.getEpoch()) + 1
                ? ClusterSettings.getRemoteSeeds(before).keySet()
                : List.of());
    transaction.updateCluster(
        cluster -> enterEpoch(cluster, epoch, leader).addAllFormerLeaders(formerLeaders));
    RoleChanges.startChange(
        transaction, RoleChange.newBuilder().setWasLeader(isLeader(before)).build());
    if (isLeader(before)) {
      Following.markResources(transaction, true);
      transaction.putResource(AutoFollowPattern.createFailbackPattern(leader));
    } else {
      Following.startLocalTerms(transaction);
    }
  }

  /**
   * Returns whether this leader can give up its lineage: no other cluster is known to share it, or
   * it has neither an index nor an earlier leader.
   */
  public static boolean mayJoin(ClusterState state) {
    ClusterInfo cluster = state.cluster();
    // A promoted follower shares the lineage also with the members that it has never heard from.
    boolean isShared =
        cluster.getLeadership().getMembersMap().values().stream()
            .anyMatch(member -> member.hasBoot() || cluster.getCatalog().getJoinedEpoch() != 0);
    return !isShared
        || (state.omitDeletedIndices().indices().isEmpty() && cluster.getEpoch() == Epochs.FIRST);
  }

  /** As {@link #mayJoin}, and false if {@code remoteCluster} follows this leader. */
  public static boolean mayFollow(ClusterState state, String remoteCluster) {
    return mayJoin(state) && !Members.getMember(state.cluster(), remoteCluster).hasBoot();
  }

  public static void checkCatalogWritable(Transaction transaction) {
    if (transaction.isCatalogBlocked()) {
      throw new ConvoyException(
          ErrorCode.WRITES_BLOCKED,
          "cluster [%s] has no write lease or is transferring its leadership"
              .formatted(transaction.getCluster().getName()));
    }
  }

  public static void setGroup(Transaction transaction, List<String> group) {
    ClusterInfo current = transaction.getCluster();
    if (group.equals(current.getFailover().getGroupList())) {
      return;
    }
    if (!group.isEmpty()) {
      checkGroup(current, group);
      if (isLeader(current)
          && !hasGroup(current)
          && mayFollow(transaction.getState(), group.getFirst())
          && !group.getFirst().equals(current.getName())) {
        Following.join(transaction, group.getFirst());
      }
      if (!hasGroup(current)) {
        UnfollowedIndexGuard.checkGroupEntry(transaction.getState());
        MemberReports.distrustGrantsAtGroupEntry(transaction);
        group.forEach(member -> Members.setMayLackGroup(transaction, member, true));
      }
    }
    boolean confirmed = !group.isEmpty() && isLeader(transaction.getCluster());
    transaction.updateCluster(
        cluster -> {
          cluster.getFailoverBuilder().clearGroup().addAllGroup(group).setGroupConfirmed(confirmed);
          // Members follow everything, so a partial follower needs a new snapshot.
          if (cluster.getCatalog().getPartial()) {
            cluster.getCatalogBuilder().clearAppliedEpoch();
          }
        });
  }

  private static void checkGroup(ClusterInfo cluster, List<String> group) {
    Set<String> members = Set.copyOf(group);
    if (members.size() != group.size()
        || group.size() < MIN_GROUP_SIZE
        || !members.contains(cluster.getName())) {
      throw ConvoyException.illegalArgument(
          "[clusters] must list at least %d distinct clusters including [%s] but was %s"
              .formatted(MIN_GROUP_SIZE, cluster.getName(), group));
    }
    // Majorities of two different member sets need not intersect.
    if (hasGroup(cluster) && !members.equals(Set.copyOf(cluster.getFailover().getGroupList()))) {
      throw ConvoyException.illegalArgument(
          "to change the members of a failover group, first delete it on every member");
    }
    for (String member : Lists.copyWithout(group, cluster.getName())) {
      if (!ClusterSettings.getRemoteSeeds(cluster).containsKey(member)) {
        throw ConvoyException.illegalArgument(
            "group member [%s] requires the setting [cluster.remote.%s.seeds]"
                .formatted(member, member));
      }
    }
  }

  private static List<String> listFormerLeaders(ClusterInfo cluster, boolean drained) {
    return Lists.copyWithout(
        Lists.computeUnion(
            cluster.getFailover().getFormerLeadersList(),
            drained ? List.of() : List.of(cluster.getLeader())),
        cluster.getName());
  }

  private static FailoverInfo.Builder enterEpoch(
      ClusterInfo.Builder cluster, long epoch, String leader) {
    cluster.getCatalogBuilder().clearRestoredLeader();
    return cluster
        .setEpoch(epoch)
        .setLeader(leader)
        .getFailoverBuilder()
        .clearSwitchoverTarget()
        .clearSwitchoverVersion()
        .clearUnadoptedClusters()
        .clearFormerLeaders();
  }
}
