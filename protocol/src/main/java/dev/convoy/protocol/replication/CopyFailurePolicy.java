package dev.convoy.protocol.replication;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.log.LogSummary;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.log.Quorum;

/**
 * Every decision about a damaged copy; {@link DamagedShards} and {@link Rebuild} carry them out.
 *
 * <p>A failed copy is never deleted. It is set aside with its records from the shared log, and an
 * empty copy takes its place. That copy votes with a {@link LostLog}, so no election can overlook
 * the damage.
 */
public final class CopyFailurePolicy {
  private CopyFailurePolicy() {}

  /** Returns whether neither a peer nor an upstream can supply what {@code nodeName} holds. */
  public static boolean isOnlyCopy(ShardPlacement placement, IndexInfo index, String nodeName) {
    return isOnlyVoter(placement, nodeName) && !hasUpstream(placement, index);
  }

  /**
   * Returns whether {@code nodeName} must be able to tell damage to the records that it has
   * acknowledged from an interrupted write. No other voter need hold them intact.
   */
  static boolean shouldSyncLogPosition(ShardPlacement placement, IndexInfo index, String nodeName) {
    return !hasUpstream(placement, index) && Quorum.isVoterOrLearner(placement, nodeName);
  }

  /** Returns whether the copy is set aside. Otherwise it stays {@link CopyHealth#DEGRADED}. */
  static boolean shouldSetAside(
      CopyFailure failure,
      ShardPlacement placement,
      IndexInfo index,
      String nodeName,
      long flushedEnd) {
    return failure.blocksProgress()
        || !isOnlyCopy(placement, index, nodeName)
        || placement.getAcceptsDataLoss()
        || (placement.getCommit().getEnd() >= flushedEnd
            && placement.getDamagedObjectsCount() == 0);
  }

  /**
   * Returns whether a replacement is built from what is intact of the copy that was set aside. That
   * reads all its files, so with other voters it happens only on an operator's request.
   *
   * @param salvagedTerm the term in which this boot last did so, or 0
   */
  static boolean shouldSalvage(ShardPlacement placement, String nodeName, long salvagedTerm) {
    return placement.getRepairTerm() > salvagedTerm
        || (salvagedTerm == 0 && isOnlyVoter(placement, nodeName));
  }

  /**
   * Returns whether a salvage starts from the stored commit. A follower's may have been imported
   * from a history that the saved records do not continue.
   */
  static boolean shouldSalvageFromStore(ShardPlacement placement, IndexInfo index, long intactEnd) {
    return placement.getCommit().getEnd() > intactEnd && !hasUpstream(placement, index);
  }

  /**
   * The current copy must keep the records that it acknowledged in a later term. A follower's later
   * term may have started from a shorter log, though, whose records another region holds.
   */
  static boolean shouldInstallSalvage(ShardCopy copy, LogSummary salvaged) {
    boolean hasFollowed =
        copy.getIndex().hasFollow() || copy.getPlacement().getTailSourcesCount() > 0;
    return LostLog.of(copy.summarizeLog()).isCoveredBy(salvaged)
        || (hasFollowed && salvaged.committedEnd() > copy.log.getEnd());
  }

  /**
   * Returns whether a repair takes records from the shard's other copies. A follower takes them
   * from its upstream.
   */
  static boolean shouldCollectRecords(ShardCopy copy, ClusterInfo cluster) {
    return copy.getPlacement().getRepairTerm() > 0
        && !hasUpstream(copy.getPlacement(), copy.getIndex());
  }

  /** Returns whether the best log may lead although it may lack committed operations. */
  static boolean mayElectDespiteLoss(ShardPlacement placement, IndexInfo index) {
    return placement.getAcceptsDataLoss() || hasUpstream(placement, index);
  }

  /**
   * Returns whether {@code copy} holds all that matters of {@code lostLog}, so that the files that
   * were set aside can be deleted. An active primary has won an election that took the loss into
   * account, but a follower's has relied on its upstream for that.
   */
  static boolean isRepaired(ShardCopy copy, LostLog lostLog) {
    return copy.intake.hasCaughtUp()
        || (copy.findActivePrimary() != null
            && (!hasUpstream(copy.getPlacement(), copy.getIndex())
                || lostLog.isCoveredBy(copy.summarizeLog())));
  }

  private static boolean isOnlyVoter(ShardPlacement placement, String nodeName) {
    return Quorum.isUnanimous(placement, nodeName::equals);
  }

  /** Until it has an upstream, a follower's copy may hold a tail that the leader lacks. */
  public static boolean hasUpstream(ShardPlacement placement, IndexInfo index) {
    return index.hasFollow() && placement.hasUpstream();
  }
}
