package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The requests that have named the policy of one index, and which of them each cluster has seen. It
 * tells apart two requests for one policy, which have the same retention.
 */
final class PolicyAssignments {
  private static final IndexOrigin NO_ORIGIN = IndexOrigin.getDefaultInstance();

  /** {@code replaced} identifies the request that the user's cluster held before. */
  record Assignment(String policyName, long millis, IndexOrigin replaced) {}

  private final Map<IndexOrigin, Assignment> assignmentsByOrigin = new HashMap<>();

  /** By cluster: the state version in which it first held each request. */
  private final Map<String, Map<IndexOrigin, Long>> heldOriginsByCluster = new HashMap<>();

  /**
   * Records a request that has given index {@code uuid} a policy that retains for {@code millis}.
   */
  void recordRequest(
      ClusterState before, ClusterState after, long uuid, String policyName, long millis) {
    IndexOrigin origin = getOrigin(after, uuid);
    IndexOrigin replaced = getOrigin(before, uuid);
    if (!origin.equals(replaced) && !origin.equals(NO_ORIGIN)) {
      assignmentsByOrigin.put(origin, new Assignment(policyName, millis, replaced));
    }
  }

  void recordState(ClusterState state, long uuid) {
    heldOriginsByCluster
        .computeIfAbsent(state.cluster().getName(), _ -> new HashMap<>())
        .putIfAbsent(getOrigin(state, uuid), state.version());
  }

  /** A cluster that is restored to {@code stateVersion} has not seen the later requests. */
  void forgetRequests(String cluster, long stateVersion) {
    heldOriginsByCluster
        .getOrDefault(cluster, new HashMap<>())
        .values()
        .removeIf(version -> version > stateVersion);
  }

  /**
   * Returns the request that {@code after} holds. Returns null if there is none, or if the cluster
   * of {@code former} may ever have held it or one that replaced it.
   */
  @Nullable Assignment findUnseenRequest(ClusterState former, ClusterState after, long uuid) {
    recordState(former, uuid);
    IndexOrigin origin = getOrigin(after, uuid);
    Assignment assignment = assignmentsByOrigin.get(origin);
    return assignment == null
            || heldOriginsByCluster
                .getOrDefault(former.cluster().getName(), Map.of())
                .keySet()
                .stream()
                .anyMatch(held -> mayDescendFrom(held, origin))
        ? null
        : assignment;
  }

  /** A value that no user has requested, such as a merge's extension, may follow any request. */
  private boolean mayDescendFrom(IndexOrigin held, IndexOrigin origin) {
    if (held.equals(NO_ORIGIN)) {
      return false;
    }
    Assignment assignment = assignmentsByOrigin.get(held);
    return held.equals(origin) || assignment == null || mayDescendFrom(assignment.replaced, origin);
  }

  private static IndexOrigin getOrigin(ClusterState state, long uuid) {
    return state
        .changes()
        .getOrDefault(
            "SETTING/" + uuid + "/" + IndexSettings.LIFECYCLE_NAME,
            CatalogChange.getDefaultInstance())
        .getOrigin();
  }
}
