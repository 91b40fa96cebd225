package dev.convoy.protocol.controller.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.protocol.controller.leadership.BootOrder;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;

/**
 * Applies a restored leader's deletion of a name to the indices of that name that it had forgotten.
 * Their branch can have a higher number than the tombstone's, although it ended earlier. Each gets
 * a tombstone of its UUID, which later leaders understand and which spares a successor of the name.
 */
final class ForgottenIndices {
  private ForgottenIndices() {}

  /** Call it after the changes of {@code source} are merged, and before its indices are adopted. */
  static void recordDeletions(
      Transaction transaction, ClusterState source, List<Long> listedUuids) {
    for (long uuid : listedUuids) {
      IndexInfo remote = source.indices().get(uuid);
      if (remote != null && wasDeletedByName(transaction.getState(), source, remote)) {
        CatalogChanges.recordOwnChange(
            transaction, CatalogChange.newBuilder().setKey(ChangeKeys.forDeletion(remote)));
      }
    }
  }

  private static boolean wasDeletedByName(
      ClusterState state, ClusterState source, IndexInfo remote) {
    if (state.indices().containsKey(remote.getUuid())
        || !ClusterState.isVisible(remote)
        || IndexAdoption.isOffered(remote)) {
      return false;
    }
    CatalogChange tombstone =
        CatalogChanges.getChange(state, ChangeKeys.forDeletion(ClusterState.getAccessName(remote)));
    IndexOrigin created = PendingDeletions.getFirstOrigin(remote);
    Branch deletion = toBranch(tombstone.getOrigin());
    return tombstone.hasOrigin()
        && !tombstone.getIsExpiry()
        && created.getEpoch() >= tombstone.getMinEpoch()
        && PendingDeletions.findTombstone(state, remote).isEmpty()
        // A catalog with both the tombstone and the index shows that the index is the later one.
        && !CatalogMarks.covers(
            source.cluster().getCatalog().getSeenVersionsMap(), tombstone.getOrigin())
        && toBranch(created).compareTo(deletion) > 0
        && !new BootOrder(state.cluster()).followsDeletion(remote, toBranch(created), deletion)
        // The member's latest branch may be another leader's, which can have written the index.
        && new BootOrder(state.cluster())
            .followsForgottenBranch(
                deletion, toBranch(source.cluster().getCatalog().getLatestBranch()));
  }

  private static Branch toBranch(IndexOrigin origin) {
    return new Branch(origin.getEpoch(), origin.getIncarnation());
  }
}
