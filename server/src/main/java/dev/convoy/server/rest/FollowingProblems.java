package dev.convoy.server.rest;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.following.AbandonedTails;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The health check for a follower with a restricted certificate that waits for its operator. */
final class FollowingProblems {
  private static final int MAX_NAME_COUNT = 20;

  private FollowingProblems() {}

  /** Returns the problem and its remedy, or null if there is none. */
  static @Nullable String findProblem(ClusterState state) {
    ClusterInfo cluster = state.cluster();
    if (Leadership.isJoining(cluster) && cluster.getCatalog().getIsJoinBlocked()) {
      Collection<IndexInfo> indices = state.indicesByName().values();
      return "cannot join [%s], whose epoch is lower, while this cluster has the indices or streams %s. Save their documents and delete them"
          .formatted(
              cluster.getLeader(), listNames(indices.stream().map(ClusterState::getAccessName)));
    }
    if (!AbandonedTails.getRestoredLeader(cluster).isEmpty()) {
      return "the leader [%s] was restored to below this cluster's epoch, so this cluster may hold the only copy of later writes. Save their documents, and send POST /_failover/accept_loss to this cluster, which then copies all indices again"
          .formatted(AbandonedTails.getRestoredLeader(cluster));
    }
    List<IndexInfo> keptIndices = AbandonedTails.listKeptIndices(state);
    return keptIndices.isEmpty()
        ? null
        : "the leader [%s] has lost the indices %s, of which this cluster may hold the only copy. Save their documents, and send POST /_failover/accept_loss to this cluster"
            .formatted(
                cluster.getLeader(), listNames(keptIndices.stream().map(IndexInfo::getName)));
  }

  static List<String> listNames(Stream<String> names) {
    return names.distinct().sorted().limit(MAX_NAME_COUNT).toList();
  }
}
