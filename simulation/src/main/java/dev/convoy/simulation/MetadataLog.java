package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.state.ChangedKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A region's committed metadata. It stands in for Raft, which never loses a committed entry. */
final class MetadataLog {
  /** Results by command id, so that a retried command runs once. */
  final Map<Long, CommandResult> receipts = new HashMap<>();

  /** The latest version of a user's change that was acknowledged since the region last booted. */
  long acknowledgedVersion;

  // State versions are consecutive, so they index these lists.
  private final List<ClusterState> states = new ArrayList<>(List.of(ClusterState.EMPTY));
  private final List<MetadataDelta> deltas = new ArrayList<>();

  MetadataLog createSnapshot() {
    var snapshot = new MetadataLog();
    snapshot.receipts.putAll(receipts);
    snapshot.states.addAll(states.subList(1, states.size()));
    snapshot.deltas.addAll(deltas);
    return snapshot;
  }

  void append(MetadataDelta delta) {
    deltas.add(delta);
    states.add(getLatestState().apply(delta));
  }

  ClusterState getLatestState() {
    return states.getLast();
  }

  ClusterState getState(long version) {
    return states.get((int) version);
  }

  MetadataDelta computeDelta(long baseVersion, long version) {
    if (baseVersion == 0) {
      return getState(version).toSnapshot();
    }
    List<MetadataDelta> steps = deltas.subList((int) baseVersion, (int) version);
    return steps.size() == 1
        ? steps.getFirst()
        : ChangedKeys.mergeDeltas(getState(baseVersion), getState(version), steps);
  }
}
