package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;

/**
 * Defers the join of a {@link IndexMerges hidden index} while a former leader may have acknowledged
 * its deletion, because a join cannot be undone. Its tails are recovered in the meantime.
 */
public final class DeferredJoins {
  private DeferredJoins() {}

  /**
   * Starts the joins that no longer wait. If the wait ended by an accepted loss, the hidden index
   * gets a recovered name instead. Scans all indices while any is pending.
   */
  public static void startDueJoins(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    if (cluster.getCatalog().getPendingIndexCount() == 0 || !Leadership.isLeader(cluster)) {
      return;
    }
    for (IndexInfo hidden : listIndices(transaction.getState())) {
      IndexInfo target = transaction.getIndex(hidden.getMergedInto());
      // A target with a pending deletion refuses writes until its joins have finished.
      if (hidden.hasPendingDeletion()
          || isSuccessor(hidden, target)
          || (awaitsTombstones(cluster) && !target.hasPendingDeletion())) {
        continue;
      }
      if (!target.hasPendingDeletion()
          && IndexMerges.mayLackDeletion(cluster, cluster.getUuid(), target, hidden)) {
        UnfollowedCopies.releaseHiddenIndex(transaction, hidden);
      } else {
        startJoin(transaction, hidden);
      }
    }
  }

  /**
   * Returns whether {@code hidden} is unjoined and later than the pending deletion of {@code
   * target}. That deletion ignores it, and makes it visible if it takes effect.
   */
  static boolean isSuccessor(IndexInfo hidden, IndexInfo target) {
    return target.hasPendingDeletion()
        && isDeferredAfter(hidden, target.getPendingDeletion().getOrigin());
  }

  /** Returns whether {@code hidden} has a deferred join and was created after {@code tombstone}. */
  static boolean isDeferredAfter(IndexInfo hidden, IndexOrigin tombstone) {
    return hidden.getIsJoinDeferred()
        && CatalogMarks.ORIGIN_ORDER.compare(PendingDeletions.getFirstOrigin(hidden), tombstone)
            > 0;
  }

  /** Returns whether the leader {@code cluster} adopts {@code remote} with a deferred join. */
  static boolean shouldDefer(ClusterInfo cluster, IndexInfo remote) {
    return ClusterState.isVisible(remote)
        ? Completeness.mayLackCatalogChange(cluster) && !remote.getFromJoiner()
        : remote.getIsJoinDeferred();
  }

  /** Starts a join if a member's entry of a shared index shows that another leader has. */
  public static void inheritStart(Transaction transaction, IndexInfo remote) {
    IndexInfo local = transaction.getIndex(remote.getUuid());
    if (local.getIsJoinDeferred()
        && remote.getMergedInto() == local.getMergedInto()
        && !remote.getIsJoinDeferred()) {
      startJoin(transaction, local);
    }
  }

  /**
   * Returns the hidden indices with a deferred join, if this cluster leads them and their targets.
   */
  static List<IndexInfo> listIndices(ClusterState state) {
    return RoleChanges.isPending(state.cluster())
        ? List.of()
        : state.unfrozenIndices().values().stream()
            .filter(IndexInfo::getIsJoinDeferred)
            .filter(hidden -> state.indices().containsKey(hidden.getMergedInto()))
            .toList();
  }

  /** An unreachable follower defers no join once every former leader has reported. */
  private static boolean awaitsTombstones(ClusterInfo cluster) {
    return Completeness.mayLackCatalogChange(cluster)
        && !EpochProofs.listUnproven(cluster).isEmpty()
        && Members.listGrantors(cluster).stream()
            .anyMatch(
                member ->
                    CatalogAdoption.awaitsChanges(cluster, member)
                        && !MemberReports.isExcluded(cluster, member));
  }

  private static void startJoin(Transaction transaction, IndexInfo hidden) {
    IndexInfo target = transaction.getIndex(hidden.getMergedInto());
    if (isSuccessor(hidden, target)) {
      // The deletion would now include the hidden index, whose writes may be in any member.
      transaction.putIndex(target.toBuilder().clearPendingDeletion().build());
    }
    transaction.putIndex(hidden.toBuilder().clearIsJoinDeferred().clearPendingDeletion().build());
    IndexMerges.restartMerge(transaction, hidden);
  }
}
