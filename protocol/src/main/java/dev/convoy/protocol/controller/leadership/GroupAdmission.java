package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import java.util.List;

/**
 * Keeps unfollowed indices out of a failover group. A group would store their documents as new
 * writes in the leader's copy of the same UUID, where they would replace newer versions.
 */
final class GroupAdmission {
  private static final int MAX_REPORTED_NAME_COUNT = 20;

  private GroupAdmission() {}

  /** Fails if {@code state} is that of a follower with an unfollowed index. */
  static void checkIndices(ClusterState state) {
    ClusterInfo cluster = state.cluster();
    // Until its role change ends, a former leader's indices look like local ones.
    if (Leadership.isLeader(cluster) || cluster.getFailover().getRoleChange().getWasLeader()) {
      return;
    }
    List<String> names =
        state.indicesByName().values().stream()
            .filter(GroupAdmission::isUnfollowed)
            .map(ClusterState::getAccessName)
            .distinct()
            .limit(MAX_REPORTED_NAME_COUNT)
            .toList();
    if (!names.isEmpty()) {
      throw ConvoyException.illegalArgument(
          "cluster [%s] cannot enter a failover group with the unfollowed indices or streams %s: write the documents that you need to the leader, and delete them here"
              .formatted(cluster.getName(), names));
    }
  }

  /** Earlier releases recorded no id for an unfollow. */
  private static boolean isUnfollowed(IndexInfo index) {
    return !index.hasFollow()
        && (index.getUnfollowIdsCount() > 0
            || (index.getWasLocal() && !index.getCreatedOutsideCatalog()));
  }
}
