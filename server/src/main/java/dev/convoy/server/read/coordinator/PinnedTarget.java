package dev.convoy.server.read.coordinator;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.read.local.PointInTime;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * A point in time as one request reads it.
 *
 * @param mayBeDeleted selects, by UUID, the indices that count as empty once they are deleted
 */
public record PinnedTarget(
    RestRequest request, PointInTime pointInTime, Duration keepAlive, LongPredicate mayBeDeleted) {
  ReadOptions parseOptions() {
    return ReadOptions.parse(request, false).withPointInTime(pointInTime, keepAlive);
  }

  /** Throws a 403 unless the caller may read the shards, and a 404 for a deleted index. */
  Collection<ShardId> listShards(ClusterState state) {
    pointInTime.checkAccess(state, request);
    List<ShardId> existing = pointInTime.listExistingShards(state);
    Set<ShardId> pinned = pointInTime.nodesByShard().keySet();
    if (existing.size() == pinned.size()) {
      return pinned;
    }
    List<ShardId> shardIds =
        pinned.stream()
            .filter(
                id -> state.findIndex(id.indexUuid()) != null || !mayBeDeleted.test(id.indexUuid()))
            .toList();
    // Otherwise the shards of a deleted index are reported as failed.
    if (existing.size() < shardIds.size() && !parseOptions().allowsPartialResults()) {
      throw new ConvoyException(
          ErrorCode.INDEX_NOT_FOUND, "an index of this scroll or point in time has been deleted");
    }
    return shardIds;
  }
}
