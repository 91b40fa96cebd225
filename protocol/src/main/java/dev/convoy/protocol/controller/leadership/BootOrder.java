package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.Branch;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import java.util.stream.Stream;

/**
 * Orders the branches of a restored leader's current boot after those that it had forgotten, which
 * ended before that boot even if their numbers are higher.
 */
public record BootOrder(ClusterInfo cluster) {
  /** Returns whether {@code own} is of the current boot, and {@code other} a forgotten branch. */
  public boolean followsForgottenBranch(Branch own, Branch other) {
    return !cluster.getBoot().getOriginalUuid().isEmpty()
        && isOfCurrentBoot(own)
        && !isOfCurrentBoot(other)
        && isForgotten(other)
        && !hasOtherLeaderSince(own.epoch());
  }

  /**
   * Returns whether a write of {@code write} to {@code index} is later than its {@code deletion}.
   * Only a higher number shows that for an index that a follower or joiner may have written.
   */
  public boolean followsDeletion(IndexInfo index, Branch write, Branch deletion) {
    if (write.compareTo(deletion) <= 0) {
      return followsForgottenBranch(write, deletion);
    }
    return !followsForgottenBranch(deletion, write)
        || CatalogChanges.wasOutsideCatalog(index)
        || index.hasSeparateUntil()
        || index.getMergedUuidsCount() > 0;
  }

  public boolean isOfCurrentBoot(Branch branch) {
    return cluster.getBoot().getIncarnationsList().contains(branch.incarnation());
  }

  private boolean isForgotten(Branch branch) {
    return streamEpochs()
        .anyMatch(
            record ->
                record.getEpoch() == branch.epoch()
                    && !record.getLeaderUuid().equals(cluster.getUuid()));
  }

  /** A new origin would also outrank the writes of that leader, which may be the later ones. */
  private boolean hasOtherLeaderSince(long epoch) {
    return streamEpochs()
        .anyMatch(
            record -> record.getEpoch() >= epoch && !record.getLeader().equals(cluster.getName()));
  }

  private Stream<EpochRecord> streamEpochs() {
    return cluster.getLeadership().getEpochsList().stream();
  }
}
