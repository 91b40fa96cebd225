package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import java.util.List;

/** Keeps a mirrored lifecycle policy from shortening the retention of a follower's own indices. */
final class LocalPolicies {
  private static final System.Logger LOGGER = System.getLogger(LocalPolicies.class.getName());

  private LocalPolicies() {}

  /**
   * Call it before {@code mirrored} is stored. If it replaces a local policy with a longer
   * retention, the indices of that policy move to a renamed copy. In a group, the leader adopts
   * them instead.
   */
  static void preserveRetention(Transaction transaction, Resource mirrored) {
    ClusterState state = transaction.getState();
    Resource local = state.findResource(mirrored.getKind(), mirrored.getName());
    if (mirrored.getKind() != Resource.Kind.LIFECYCLE_POLICY
        || local == null
        || local.getFollowed()
        || Leadership.hasGroup(state.cluster())
        || LifecyclePolicy.parse(local.getJson()).retentionMillis()
            <= LifecyclePolicy.parse(mirrored.getJson()).retentionMillis()) {
      return;
    }
    List<IndexInfo> indices =
        new LifecyclePolicies(state)
            .listIndices(local.getName())
            .filter(index -> !index.hasFollow())
            .toList();
    if (indices.isEmpty()) {
      return;
    }
    String name = local.getName() + "-local-" + transaction.getPendingVersion();
    transaction.putResource(local.toBuilder().setName(name).build());
    indices.forEach(
        index ->
            transaction.putIndex(
                index.toBuilder().putSettings(IndexSettings.LIFECYCLE_NAME, name).build()));
    LOGGER.log(
        System.Logger.Level.WARNING,
        "lifecycle policy [{0}] of the leader has a shorter retention, so local indices now use [{1}];"
            + " name that policy in local index templates too",
        local.getName(),
        name);
  }
}
