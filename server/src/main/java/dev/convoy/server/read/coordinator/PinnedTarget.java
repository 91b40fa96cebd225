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

/**
 * A point in time as one request reads it.
 *
 * @param skipsDeletedIndices whether an index that has been deleted counts as empty
 */
public record PinnedTarget(
    RestRequest request, PointInTime pointInTime, Duration keepAlive, boolean skipsDeletedIndices) {
  ReadOptions parseOptions() {
    return ReadOptions.parse(request, false).withPointInTime(pointInTime, keepAlive);
  }

  /** Throws a 403 unless the caller may read the shards, and a 404 for a deleted index. */
  Collection<ShardId> listShards(ClusterState state) {
    pointInTime.checkAccess(state, request);
    List<ShardId> existing = pointInTime.listExistingShards(state);
    if (skipsDeletedIndices) {
      return existing;
    }
    Set<ShardId> shardIds = pointInTime.nodesByShard().keySet();
    // Otherwise the shards of a deleted index are reported as failed.
    if (existing.size() < shardIds.size() && !parseOptions().allowsPartialResults()) {
      throw new ConvoyException(
          ErrorCode.INDEX_NOT_FOUND, "an index of this scroll or point in time has been deleted");
    }
    return shardIds;
  }
}
