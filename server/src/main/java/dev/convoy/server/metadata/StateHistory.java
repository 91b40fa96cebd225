package dev.convoy.server.metadata;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.ChangedKeys;
import java.util.List;
import java.util.TreeMap;

/** The committed state and its recent versions, from which readers get deltas. Thread-safe. */
final class StateHistory {
  private static final int MAX_RETAINED_VERSIONS = 4_096;
  private static final int MAX_RETAINED_ENTITIES = 100_000;

  private final VersionWaiters waiters = new VersionWaiters();
  private final TreeMap<Long, Step> stepsByBaseVersion = new TreeMap<>();
  private volatile ClusterState state = ClusterState.EMPTY;
  private long versionTag;
  private int retainedEntityCount;

  ClusterState getState() {
    return state;
  }

  VersionWaiters getWaiters() {
    return waiters;
  }

  void append(MetadataDelta delta, long nextTag) {
    ClusterState next = state.apply(delta);
    synchronized (this) {
      while (stepsByBaseVersion.size() >= MAX_RETAINED_VERSIONS
          || retainedEntityCount > MAX_RETAINED_ENTITIES) {
        retainedEntityCount -=
            countEntities(requireNonNull(stepsByBaseVersion.pollFirstEntry()).getValue().delta());
      }
      stepsByBaseVersion.put(state.version(), new Step(state, versionTag, next, nextTag, delta));
      retainedEntityCount += countEntities(delta);
      state = next;
      versionTag = nextTag;
    }
    waiters.advance(next.version());
  }

  void reset(ClusterState snapshot, long snapshotTag) {
    synchronized (this) {
      stepsByBaseVersion.clear();
      retainedEntityCount = 0;
      state = snapshot;
      versionTag = snapshotTag;
    }
    waiters.advance(snapshot.version());
  }

  /** Returns whether {@link #getChangeSince} would return a delta and not a snapshot. */
  synchronized boolean isRetained(long version) {
    return version != 0 && (version == state.version() || stepsByBaseVersion.containsKey(version));
  }

  /** Returns whether {@code version} is retained and has {@code tag}. */
  synchronized boolean isRetained(long version, long tag) {
    Step step = stepsByBaseVersion.get(version);
    return isRetained(version) && tag == (step == null ? versionTag : step.baseTag());
  }

  /** Returns the change from {@code version}, or from the empty state if that is not retained. */
  Step getChangeSince(long version) {
    ClusterState current;
    long currentTag;
    List<Step> steps;
    synchronized (this) {
      current = state;
      currentTag = versionTag;
      steps =
          isRetained(version) ? List.copyOf(stepsByBaseVersion.tailMap(version).values()) : null;
    }
    if (steps == null) {
      return new Step(ClusterState.EMPTY, 0, current, currentTag, current.toSnapshot());
    }
    if (steps.size() == 1) {
      return steps.getFirst();
    }
    ClusterState base = steps.isEmpty() ? current : steps.getFirst().base();
    return new Step(
        base,
        steps.isEmpty() ? currentTag : steps.getFirst().baseTag(),
        current,
        currentTag,
        ChangedKeys.mergeDeltas(base, current, steps.stream().map(Step::delta).toList()));
  }

  private static int countEntities(MetadataDelta delta) {
    return delta.getIndicesCount()
        + delta.getShardsCount()
        + delta.getRemovedShardsCount()
        + delta.getStreamsCount()
        + delta.getResourcesCount();
  }

  /** {@code delta} turns {@code base} into {@code result}. */
  record Step(
      ClusterState base, long baseTag, ClusterState result, long resultTag, MetadataDelta delta) {}
}
