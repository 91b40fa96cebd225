package dev.convoy.server.metadata.raft;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.state.ChangedKeys;
import dev.convoy.server.metadata.client.VersionWaiters;
import dev.convoy.server.runtime.HeapBudgets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The committed state and its recent versions, from which readers get deltas. Thread-safe. */
public final class StateHistory {
  private static final int MAX_RETAINED_VERSIONS = 4_096;

  /** The objects of an entity, and the tree nodes that a change of it copies. */
  private static final int ENTITY_OVERHEAD_BYTES = 1_024;

  /** Bounds the encoding work that one lagging reader can cause by itself. */
  private static final int MAX_INTERVAL_ENTITY_COUNT = 2_000;

  private final long maxRetainedBytes;
  private final VersionWaiters waiters = new VersionWaiters();
  private final TreeMap<Long, Step> stepsByBaseVersion = new TreeMap<>();

  /** Versions that divide the history into intervals of few entities, or of one large step. */
  private final TreeSet<Long> boundaries = new TreeSet<>();

  private long intervalEntityCount;
  private volatile ClusterState state = ClusterState.EMPTY;
  private long versionTag;
  private long retainedBytes;

  public StateHistory() {
    this(HeapBudgets.ofMaxHeap().stateHistoryBytes);
  }

  /** Retains the latest change, and earlier ones of up to {@code maxRetainedBytes} of heap. */
  public StateHistory(long maxRetainedBytes) {
    this.maxRetainedBytes = maxRetainedBytes;
  }

  public ClusterState getState() {
    return state;
  }

  public VersionWaiters getWaiters() {
    return waiters;
  }

  public void append(MetadataDelta delta, long nextTag) {
    ClusterState next = state.apply(delta);
    synchronized (this) {
      while (stepsByBaseVersion.size() >= MAX_RETAINED_VERSIONS
          || retainedBytes > maxRetainedBytes) {
        Step oldest = requireNonNull(stepsByBaseVersion.pollFirstEntry()).getValue();
        retainedBytes -= estimateRetainedBytes(oldest.base(), oldest.delta());
      }
      stepsByBaseVersion.put(state.version(), new Step(state, versionTag, next, nextTag, delta));
      retainedBytes += estimateRetainedBytes(state, delta);
      extendInterval(countEntities(delta));
      state = next;
      versionTag = nextTag;
    }
    waiters.advance(next.version());
  }

  void reset(ClusterState snapshot, long snapshotTag) {
    synchronized (this) {
      stepsByBaseVersion.clear();
      boundaries.clear();
      retainedBytes = 0;
      state = snapshot;
      versionTag = snapshotTag;
    }
    waiters.advance(snapshot.version());
  }

  /** Returns whether {@link #getChangeSince} would return a delta and not a snapshot. */
  public synchronized boolean isRetained(long version) {
    return version != 0 && (version == state.version() || stepsByBaseVersion.containsKey(version));
  }

  /** Returns whether {@code version} is retained and has {@code tag}. */
  public synchronized boolean isRetained(long version, long tag) {
    Step step = stepsByBaseVersion.get(version);
    return isRetained(version) && tag == (step == null ? versionTag : step.baseTag());
  }

  /** Returns the change from {@code version}, or from the empty state if that is not retained. */
  public Step getChangeSince(long version) {
    Step change = getChangeWithoutSnapshot(version);
    return change.base().version() != 0
        ? change
        : new Step(
            change.base(), 0, change.result(), change.resultTag(), change.result().toSnapshot());
  }

  /** As {@link #getChangeSince}, but the delta from the empty state is left empty. */
  public Step getChangeWithoutSnapshot(long version) {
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
      return new Step(
          ClusterState.EMPTY, 0, current, currentTag, MetadataDelta.getDefaultInstance());
    }
    return steps.isEmpty()
        ? new Step(
            current,
            currentTag,
            current,
            currentTag,
            ChangedKeys.mergeDeltas(current, current, List.of()))
        : mergeSteps(steps);
  }

  /**
   * As {@link #getChangeSince}, but a delta ends at the first boundary from {@code minVersion} on.
   * Its cost is then bounded, and readers that lag by different amounts next ask for the same one.
   */
  public Step getBoundedChangeSince(long version, long minVersion) {
    List<Step> steps = List.of();
    synchronized (this) {
      Long boundary = boundaries.ceiling(Math.max(version + 1, minVersion));
      if (boundary != null && isRetained(version)) {
        steps = List.copyOf(stepsByBaseVersion.subMap(version, boundary).values());
      }
    }
    return steps.isEmpty() ? getChangeSince(version) : mergeSteps(steps);
  }

  private static Step mergeSteps(List<Step> steps) {
    Step first = steps.getFirst();
    Step last = steps.getLast();
    if (steps.size() == 1) {
      return first;
    }
    List<MetadataDelta> deltas = steps.stream().map(Step::delta).toList();
    return new Step(
        first.base(),
        first.baseTag(),
        last.result(),
        last.resultTag(),
        ChangedKeys.mergeDeltas(first.base(), last.result(), deltas));
  }

  /** Accounts for the step from the current state. */
  private void extendInterval(long entityCount) {
    intervalEntityCount += entityCount;
    if (intervalEntityCount > MAX_INTERVAL_ENTITY_COUNT) {
      boundaries.add(state.version());
      intervalEntityCount = entityCount;
    }
    boundaries.headSet(stepsByBaseVersion.firstKey()).clear();
  }

  private static long countEntities(MetadataDelta delta) {
    return delta.getAllFields().values().stream()
        .mapToLong(value -> value instanceof List<?> list ? list.size() : 1)
        .sum();
  }

  /** Returns the heap that {@code base} does not share with its successor. */
  private static long estimateRetainedBytes(ClusterState base, MetadataDelta delta) {
    Set<String> replacedTexts = new HashSet<>();
    for (IndexInfo index : delta.getIndicesList()) {
      String mapping = base.indices().getOrDefault(index.getUuid(), index).getMappingJson();
      if (!mapping.equals(index.getMappingJson())) {
        replacedTexts.add(mapping);
      }
    }
    for (long uuid : delta.getRemovedIndicesList()) {
      replacedTexts.add(
          base.indices().getOrDefault(uuid, IndexInfo.getDefaultInstance()).getMappingJson());
    }
    Stream.concat(delta.getResourcesList().stream(), delta.getRemovedResourcesList().stream())
        .flatMap(key -> Stream.ofNullable(base.findResource(key.getKind(), key.getName())))
        .forEach(resource -> replacedTexts.add(resource.getJson()));
    return countEntities(delta) * ENTITY_OVERHEAD_BYTES
        + delta.getStreamsList().stream().mapToLong(StreamInfo::getSerializedSize).sum()
        + replacedTexts.stream().mapToLong(String::length).sum();
  }

  /** {@code delta} turns {@code base} into {@code result}. */
  public record Step(
      ClusterState base, long baseTag, ClusterState result, long resultTag, MetadataDelta delta) {}
}
