package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.BootInfo;
import dev.convoy.model.proto.BootPosition;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;

/**
 * Detects a restore from a backup that was taken within a boot.
 *
 * <p>Nodes put the {@link BootPosition} of a committed state into the object store. A crash loses
 * no committed state, so a stored version beyond the remembered end of its boot proves a restore. A
 * second cluster on a copy of the disks stores only positions of its own boots.
 */
public final class BootPositions {
  private static final int MAX_UNCHECKED_ENDS = 32;

  private BootPositions() {}

  /** Without a boot id, the positions of a copy of the cluster would pass for its own. */
  public static boolean isMaintained(ClusterInfo cluster) {
    return cluster.getBoot().getCount() > 0;
  }

  /**
   * Returns whether the object store may yet reveal that this cluster has forgotten writes of an
   * epoch that it led. Only a cluster that has had a member knows that it has a store. If every
   * data node has registered without one, none can ask it. A node of feature level 3 reports
   * neither.
   */
  public static boolean mayRevealLostWrites(ClusterState state) {
    ClusterInfo cluster = state.cluster();
    List<NodeInfo> dataNodes =
        state.nodes().values().stream().filter(NodeInfo::getHoldsData).toList();
    boolean isStoreRemoved =
        !dataNodes.isEmpty() && dataNodes.stream().allMatch(NodeInfo::getRestoresFromCopies);
    return cluster.getLeadership().getHasLeaderRecord()
        && !isStoreRemoved
        && cluster.getBoot().getUncheckedEndsList().stream()
            .anyMatch(end -> end.getUnprovenEpoch() != 0);
  }

  /** {@code state} must be committed. */
  public static BootPosition getPosition(ClusterState state) {
    return createPosition(state.cluster(), state.version());
  }

  /** Call it before the next boot gets its id. */
  static void recordBootEnd(Transaction transaction) {
    if (!isMaintained(transaction.getCluster())) {
      return;
    }
    BootPosition end =
        createPosition(transaction.getCluster(), transaction.getPendingVersion() - 1).toBuilder()
            .setUnprovenEpoch(EpochProofs.findOwnUnprovenEpoch(transaction.getCluster()))
            .build();
    transaction.updateCluster(
        cluster -> {
          BootInfo.Builder boot = cluster.getBootBuilder().addUncheckedEnds(end);
          if (boot.getUncheckedEndsCount() > MAX_UNCHECKED_ENDS) {
            boot.removeUncheckedEnds(0);
          }
        });
  }

  /** Takes the highest position that the store holds of an ended boot. Idempotent. */
  public static void checkPosition(Transaction transaction, BootPosition stored) {
    List<BootPosition> ends = transaction.getCluster().getBoot().getUncheckedEndsList();
    int index = ends.stream().map(BootPosition::getBootId).toList().indexOf(stored.getBootId());
    if (index < 0) {
      return;
    }
    if (stored.getVersion() > ends.get(index).getVersion()) {
      ClusterInfo before = transaction.getCluster();
      Boots.markRestored(transaction);
      // A cluster that still waits has not reported. A leader has just given up its epoch, but a
      // successor may have inherited the proof without its knowledge.
      long epoch = ends.get(index).getUnprovenEpoch();
      if (epoch != 0
          && (!Leadership.isLeader(before) || Leadership.isHandingOver(before))
          && !Boots.isWaiting(before)) {
        EpochProofs.recordLostEpoch(transaction, epoch, before.getUuid());
      }
    } else {
      transaction.updateCluster(cluster -> cluster.getBootBuilder().removeUncheckedEnds(index));
    }
  }

  /** Call it once a rollback is known, so that its loss need not be accepted a second time. */
  static void cancelChecks(Transaction transaction) {
    if (transaction.getCluster().getBoot().getUncheckedEndsCount() > 0) {
      transaction.updateCluster(cluster -> cluster.getBootBuilder().clearUncheckedEnds());
    }
  }

  private static BootPosition createPosition(ClusterInfo cluster, long version) {
    return BootPosition.newBuilder()
        .setBootId(Boots.getId(cluster.getBoot()))
        .setVersion(version)
        .build();
  }
}
