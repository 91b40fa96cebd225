package dev.convoy.server.snapshot;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The detached indices that lack a final commit, and so may need an upload or a copy. A day of
 * retention leaves thousands of others. Thread-safe.
 */
final class UnfinishedIndices {
  private final Set<Long> uuids = new ConcurrentSkipListSet<>();

  /** Call it with every delta. Returns whether that can have made a job due. */
  boolean trackChanges(MetadataDelta delta) {
    delta.getRemovedDetachedIndicesList().forEach(uuids::remove);
    for (DetachedIndex detached : delta.getDetachedIndicesList()) {
      if (DeletedSnapshot.lacksFinalCommit(detached)) {
        uuids.add(detached.getIndex().getUuid());
      } else {
        uuids.remove(detached.getIndex().getUuid());
      }
    }
    return delta.getDetachedIndicesCount() > 0
        || (delta.getNodesCount() + delta.getRemovedNodesCount() > 0 && !uuids.isEmpty())
        || delta.getShardsList().stream()
            .anyMatch(shard -> uuids.contains(shard.getKey().getIndexUuid()));
  }

  /** Returns them in the order of their UUIDs. */
  List<DetachedIndex> listIndices(ClusterState state) {
    return uuids.stream().map(state.detachedIndices()::get).filter(Objects::nonNull).toList();
  }
}
