package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;

/** Gives an index a recovered name when the leader uses its own name for something else. */
public final class IndexRenames {
  private IndexRenames() {}

  /** Returns {@code name} if it is free, and otherwise a recovered name for {@code index}. */
  public static String selectFreeName(ClusterState state, String name, IndexInfo index) {
    String candidate = name;
    while (Names.isUsed(state, candidate)
        || state.findResource(Resource.Kind.ALIAS, candidate) != null) {
      candidate = Names.formatRecoveredName(candidate, index.getOrigin());
    }
    return candidate;
  }

  /**
   * A renamed index gets a new origin, so that no leader takes it for an expired one. It keeps its
   * order relative to tombstones, and the one of its former name passes to the new name.
   */
  static IndexInfo.Builder recordRename(
      Transaction transaction, IndexInfo.Builder index, IndexInfo former) {
    String name = ClusterState.getAccessName(index.build());
    if (name.equals(ClusterState.getAccessName(former))) {
      return index;
    }
    if (!IndexAdoption.isOffered(former)) {
      PendingDeletions.copyTombstone(transaction, former, name);
    }
    return index
        .setStreamOrigin(PendingDeletions.getFirstOrigin(index.build()))
        .setOrigin(transaction.createOrigin());
  }
}
