package dev.convoy.protocol.controller.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.protocol.controller.state.Transaction;

/**
 * Records the branches whose leader had an index {@link IndexMerges hidden}. That leader logs joins
 * and erasures in it, and clients' writes in the target. The two logs count separately, so the
 * hidden index's mark of such a branch covers origins of versions that it has never had.
 */
public final class HiddenBranches {
  private HiddenBranches() {}

  /** Returns whether {@code index} may have been hidden in {@code branch}. */
  public static boolean containsBranch(IndexInfo index, Branch branch) {
    return index.getHiddenBranchesList().stream()
        .anyMatch(
            first ->
                first.getEpoch() == branch.epoch()
                    && first.getIncarnation() <= branch.incarnation());
  }

  /** If {@code index} is hidden, adds the leader's epoch from {@code minIncarnation} on. */
  public static void recordEpoch(ClusterInfo leader, IndexInfo.Builder index, long minIncarnation) {
    if (!ClusterState.isVisible(index.build())) {
      addBranch(
          index,
          IndexOrigin.newBuilder()
              .setEpoch(leader.getEpoch())
              .setIncarnation(minIncarnation)
              .build());
    }
  }

  /** Adds the branches of a member's entry {@code remote} to the leader's entry of that index. */
  static void inheritBranches(Transaction transaction, IndexInfo remote) {
    if (remote.getHiddenBranchesCount() > 0) {
      IndexInfo.Builder index = transaction.getIndex(remote.getUuid()).toBuilder();
      remote.getHiddenBranchesList().forEach(first -> addBranch(index, first));
      transaction.putIndex(index.build());
    }
  }

  private static void addBranch(IndexInfo.Builder index, IndexOrigin first) {
    if (!containsBranch(index.build(), new Branch(first.getEpoch(), first.getIncarnation()))) {
      index.addHiddenBranches(first);
    }
  }
}
