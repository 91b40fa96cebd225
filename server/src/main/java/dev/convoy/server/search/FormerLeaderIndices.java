package dev.convoy.server.search;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.server.rest.IndexLookup;
import java.util.Collection;

/** Decides whether a read's target may also name an index that only a former leader has. */
final class FormerLeaderIndices {
  private FormerLeaderIndices() {}

  /**
   * Returns false if one of {@code shardIds} is as old as an incomplete index. Its own flag then
   * covers the read, because it clears only after the former leader's indices were adopted.
   */
  static boolean mayMatchTarget(ClusterState state, Collection<ShardId> shardIds) {
    if (state.cluster().getEpoch() <= 1) {
      return false;
    }
    long incompleteEpoch = IndexLookup.findOldestIncompleteEpoch(state);
    if (incompleteEpoch == Long.MAX_VALUE) {
      return false;
    }
    boolean mayMatch = shardIds.isEmpty();
    for (ShardId shardId : shardIds) {
      IndexInfo index = IndexLookup.findIndex(state, shardId.indexUuid());
      if (index == null || index.getOrigin().getEpoch() <= incompleteEpoch) {
        return false;
      }
      // A read without its stream's oldest index names backing indices, which carry their epoch.
      StreamInfo stream = state.streams().get(index.getStream());
      mayMatch |= stream == null || stream.getIndexUuids(0) == index.getUuid();
    }
    return mayMatch;
  }
}
