package dev.convoy.protocol.failover;

import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.BootInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.Grant;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Ends a cluster's wait after its {@link Boots boot}, in which it may have forgotten grants and
 * votes. The wait lasts one lease, unless every other member of the group rules out a rival.
 *
 * <p>A lease that counts on a forgotten grant also counts on its holder's own, which that cluster
 * has stored. A forgotten vote is in the memory of a candidate. So if no member has either, only
 * the current leader can hold a forgotten grant, and this cluster assumes that it does. A
 * controller that takes over during the wait continues from the stored progress.
 */
final class BootWait {
  /** Nodes that have outlived the boot keep their write lease until their catalog lease ends. */
  private static final long MIN_DURATION_NANOS = CatalogLeases.DURATION_NANOS;

  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A time at or after the boot. */
  private final long startNanos;

  /** By member, the epoch whose leader had no rival there at some time after the boot. */
  private final Map<String, Long> confirmedEpochs = new HashMap<>();

  BootWait(ClusterInfo cluster, long nowNanos) {
    startNanos = nowNanos - getWaitedNanos(cluster.getBoot());
  }

  /**
   * Returns whether {@code cluster} may tell the sender of {@code request} that it knows of no
   * rival.
   */
  static boolean knowsNoRival(ClusterInfo cluster, FailoverMessage request) {
    Grant grant = cluster.getLeadership().getGrant();
    return request.getWaiting()
        && isSettledMember(cluster)
        && LeaderDiscovery.hasSameMembers(cluster, request)
        && !Boots.isWaiting(cluster)
        && (!cluster.getLeadership().hasGrant()
            || (grant.getHolder().equals(cluster.getLeader())
                && grant.getEpoch() == cluster.getEpoch()));
  }

  void recordResponse(PeerRequest request, FailoverMessage response) {
    // A deposed controller answers from a state that may precede the boot.
    if (response.hasNoRivalAgeNanos()
        && request.sentAtNanos() + WriteLease.discountClockDrift(-response.getNoRivalAgeNanos())
            >= startNanos) {
      confirmedEpochs.put(request.cluster(), response.getEpoch());
    }
  }

  /**
   * The full wait does not depend on the feature level, because a restored cluster may have granted
   * at a higher one.
   */
  void advance(Transaction transaction, OwnGrant ownGrant, long nowNanos) {
    ClusterInfo cluster = transaction.getCluster();
    long elapsedNanos = nowNanos - startNanos;
    if (cluster.getBoot().getWait() == BootInfo.Wait.NONE) {
      return;
    }
    if (elapsedNanos >= WriteLease.DURATION_NANOS) {
      setWait(transaction, BootInfo.Wait.NONE);
    } else if (elapsedNanos >= MIN_DURATION_NANOS && mayEndEarly(cluster)) {
      ownGrant.assumeGrantToLeader(transaction, startNanos + WriteLease.DURATION_NANOS);
      setWait(transaction, BootInfo.Wait.NONE);
    } else if (elapsedNanos >= WriteLease.READ_DURATION_NANOS) {
      setWait(transaction, BootInfo.Wait.WRITE_LEASES);
    }
    storeProgressIfDue(transaction, elapsedNanos);
  }

  private static void storeProgressIfDue(Transaction transaction, long elapsedNanos) {
    ClusterInfo current = transaction.getCluster();
    if (Leadership.hasGroup(current)
        && Boots.isWaiting(current)
        && elapsedNanos - getWaitedNanos(current.getBoot()) >= PROGRESS_INTERVAL_NANOS) {
      transaction.updateCluster(
          cluster ->
              cluster
                  .getBootBuilder()
                  .setWaitedNanos(elapsedNanos)
                  .setWaitedBootId(Boots.getId(current.getBoot())));
    }
  }

  private static long getWaitedNanos(BootInfo boot) {
    return boot.getWaitedBootId() == Boots.getId(boot) ? boot.getWaitedNanos() : 0;
  }

  /** The object store can still reveal a restore, for which the full wait leaves it the time. */
  private boolean mayEndEarly(ClusterInfo cluster) {
    BootInfo boot = cluster.getBoot();
    return Boots.isWaiting(cluster)
        && isSettledMember(cluster)
        && !(cluster.getLeadership().getHasLeaderRecord()
            && (boot.getAwaitsLeaderRecord() || boot.getUncheckedEndsCount() > 0))
        && Members.listGrantors(cluster).stream()
            .allMatch(member -> confirmedEpochs.getOrDefault(member, 0L) == cluster.getEpoch());
  }

  private static boolean isSettledMember(ClusterInfo cluster) {
    return Capability.SHORT_BOOT_WAIT.isActive(cluster)
        && Completeness.isTracked(cluster)
        && cluster.getFailover().getGroupConfirmed()
        && Leadership.hasGroup(cluster)
        && !Leadership.isHandingOver(cluster)
        && EpochProofs.getHighestEpoch(cluster) <= cluster.getEpoch();
  }

  private static void setWait(Transaction transaction, BootInfo.Wait wait) {
    transaction.updateCluster(cluster -> cluster.getBootBuilder().setWait(wait));
  }
}
