package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import java.util.List;

/**
 * Keeps an unfollowed index apart from the leader's copy of the same UUID. A group would store its
 * documents as new writes, which would replace newer versions. A promotion would join the two
 * copies, whose operations have no order in real time.
 */
public final class UnfollowedIndexGuard {
  private static final int MAX_REPORTED_NAME_COUNT = 20;

  private UnfollowedIndexGuard() {}

  /** Fails if {@code state} is that of a follower with an unfollowed index. */
  static void checkGroupEntry(ClusterState state) {
    List<String> names = listUnfollowedNames(state);
    if (!names.isEmpty()) {
      throw ConvoyException.illegalArgument(
          "cluster [%s] cannot enter a failover group with the unfollowed indices or streams %s: write the documents that you need to the leader, and delete them here"
              .formatted(state.cluster().getName(), names));
    }
  }

  /**
   * Returns whether a promotion without {@code force} must fail. That is never so in a group, which
   * must be able to fail over, and which {@code force} would leave.
   */
  public static boolean blocksPromotion(ClusterState state) {
    return !Leadership.hasGroup(state.cluster()) && !listUnfollowedNames(state).isEmpty();
  }

  /** Returns the first names of a follower's unfollowed indices and streams. */
  public static List<String> listUnfollowedNames(ClusterState state) {
    ClusterInfo cluster = state.cluster();
    // Until its role change ends, a former leader's indices look like local ones.
    if (Leadership.isLeader(cluster) || cluster.getFailover().getRoleChange().getWasLeader()) {
      return List.of();
    }
    return state.unfrozenIndices().values().stream()
        .filter(ClusterState::isVisible)
        .filter(UnfollowedIndexGuard::isUnfollowed)
        .map(ClusterState::getAccessName)
        .distinct()
        .sorted()
        .limit(MAX_REPORTED_NAME_COUNT)
        .toList();
  }

  /** Earlier releases recorded no id for an unfollow. */
  private static boolean isUnfollowed(IndexInfo index) {
    return !index.hasFollow()
        && (index.getUnfollowIdsCount() > 0
            || (index.getWasLocal() && !index.getCreatedOutsideCatalog()));
  }
}
