package dev.convoy.protocol.controller.lifecycle;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Repairs a catalog of 0.2.0. When a leader's shorter policy replaced a follower's, that release
 * moved the existing local indices to a copy, and left later ones to the leader's policy. The copy
 * still shows how long local data was meant to be kept.
 */
public final class LocalPolicyRepair {
  private static final Pattern COPY_NAME = Pattern.compile("(.+)-local-\\d+");

  private LocalPolicyRepair() {}

  /** Call it once, so that a user can then name the shorter policy. */
  public static void restoreRetention(Transaction transaction) {
    for (Resource copy : transaction.getState().listResources(Resource.Kind.LIFECYCLE_POLICY)) {
      Matcher name = COPY_NAME.matcher(copy.getName());
      if (name.matches() && !copy.getFollowed()) {
        restorePolicy(transaction, copy.toBuilder().setName(name.group(1)).build());
      }
    }
  }

  private static void restorePolicy(Transaction transaction, Resource replaced) {
    ClusterState state = transaction.getState();
    Resource current = state.findResource(replaced.getKind(), replaced.getName());
    boolean isLeader = Leadership.isLeader(state.cluster());
    if (current == null || !(isLeader || current.getFollowed())) {
      return;
    }
    Set<String> formerlyLocalNames =
        state.indices().values().stream()
            .filter(IndexInfo::getCreatedOutsideCatalog)
            .map(ClusterState::getAccessName)
            .collect(Collectors.toSet());
    Predicate<IndexInfo> isLocal =
        index ->
            !index.hasFollow()
                && (!isLeader || formerlyLocalNames.contains(ClusterState.getAccessName(index)));
    ClusterState intended =
        state.apply(
            MetadataDelta.newBuilder().setVersion(state.version()).addResources(replaced).build());
    new RetentionGuard(transaction, intended)
        .preserveRetention(
            intended.indices().values().stream()
                .filter(isLocal)
                .filter(index -> !isLeader || !RetentionGuard.hasUsersPolicy(state, index))
                .toList(),
            template -> !isLeader && !template.getFollowed(),
            isLocal);
  }
}
