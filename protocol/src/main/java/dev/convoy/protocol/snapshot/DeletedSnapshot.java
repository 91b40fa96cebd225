package dev.convoy.protocol.snapshot;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StreamInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The indices that one deletion has removed: a plain index, one generation or a whole stream. Their
 * data is in the object store or, in a {@link #isLocal local} snapshot, in their retained copies.
 *
 * @param indices oldest first, and never empty
 */
public record DeletedSnapshot(List<DetachedIndex> indices) {
  /** The name under which the REST API lists these snapshots. */
  public static final String REPOSITORY = "deleted";

  /** As in Elasticsearch. */
  public enum State {
    /** Some primary has yet to store its last writes. */
    IN_PROGRESS,
    SUCCESS,
    /** The snapshot may lack acknowledged writes, and will not get them. */
    PARTIAL
  }

  /** Returns the snapshots by name. Scans all detached indices. */
  public static Map<String, DeletedSnapshot> listSnapshots(ClusterState state) {
    return groupIndices(state.detachedIndices().values().stream());
  }

  /** Returns the snapshots that hold one of the indices {@code uuids}, by name. */
  public static List<DeletedSnapshot> listSnapshots(ClusterState state, Collection<Long> uuids) {
    List<DetachedIndex> indices =
        uuids.stream()
            .flatMap(uuid -> Stream.ofNullable(state.detachedIndices().get(uuid)))
            .filter(DetachedIndex::hasDeletion)
            .toList();
    Set<String> names =
        indices.stream().map(DetachedIndex::getSnapshot).collect(Collectors.toSet());
    // Only the other indices of a deleted stream need a search.
    Collection<DetachedIndex> candidates =
        indices.stream().allMatch(index -> index.getIndexCount() == 1)
            ? indices
            : state.detachedIndices().values();
    return List.copyOf(
        groupIndices(candidates.stream().filter(index -> names.contains(index.getSnapshot())))
            .values());
  }

  private static Map<String, DeletedSnapshot> groupIndices(Stream<DetachedIndex> indices) {
    return indices
        .filter(DetachedIndex::hasDeletion)
        .sorted(Comparator.comparingInt(DetachedIndex::getPosition))
        .collect(
            Collectors.groupingBy(
                DetachedIndex::getSnapshot,
                TreeMap::new,
                Collectors.collectingAndThen(Collectors.toList(), DeletedSnapshot::new)));
  }

  /**
   * Returns the snapshot {@code name}, or else the only one of the stream or index {@code name}.
   */
  public static DeletedSnapshot resolveName(ClusterState state, String name) {
    Map<String, DeletedSnapshot> snapshots = listSnapshots(state);
    DeletedSnapshot exact = snapshots.get(name);
    List<DeletedSnapshot> matches =
        exact != null
            ? List.of(exact)
            : snapshots.values().stream()
                .filter(snapshot -> snapshot.getDeletedName().equals(name))
                .toList();
    if (matches.isEmpty()) {
      throw createMissingError(name);
    }
    if (matches.size() > 1) {
      throw ConvoyException.illegalArgument(
          "[%s] was deleted %d times; name one of the snapshots %s"
              .formatted(
                  name, matches.size(), matches.stream().map(DeletedSnapshot::getName).toList()));
    }
    return matches.getFirst();
  }

  public static ConvoyException createMissingError(String name) {
    return new ConvoyException(
        ErrorCode.SNAPSHOT_MISSING,
        "[%s:%s] is missing; only the cluster that led at a deletion has its snapshot"
            .formatted(REPOSITORY, name));
  }

  public static ConvoyException createPartialError(String name) {
    return new ConvoyException(
        ErrorCode.SNAPSHOT_RESTORE,
        "snapshot [%s] may lack acknowledged writes; set [partial] to restore it".formatted(name));
  }

  /** Returns what a snapshot keeps of {@code stream}. */
  public static StreamInfo describeStream(StreamInfo stream) {
    return StreamInfo.newBuilder()
        .setName(stream.getName())
        .setTemplate(stream.getTemplate())
        .setGeneration(stream.getGeneration())
        .build();
  }

  /** Returns what a snapshot keeps of the values that merges could not index in {@code index}. */
  public static List<String> listUnindexedPaths(ClusterState state, IndexInfo index) {
    return state.cluster().getLeadership().getUnindexedValuesList().stream()
        .filter(entry -> entry.getIndexUuid() == index.getUuid())
        .flatMap(entry -> entry.getPathsList().stream())
        .toList();
  }

  /** Returns the name of a snapshot of {@code deletedName}, whose last index has {@code uuid}. */
  public static String formatName(String deletedName, long uuid) {
    return deletedName + "-" + ShardId.formatUuid(uuid);
  }

  /** Returns whether a snapshot or a running restore needs the copies of index {@code uuid}. */
  public static boolean needsCopies(ClusterState state, long uuid) {
    DetachedIndex detached = state.detachedIndices().get(uuid);
    if (detached == null) {
      return false;
    }
    return detached.hasDeletion()
        ? detached.getIsLocal() || lacksFinalCommit(detached)
        : detached.getIsLocal() && Restore.isRunning(detached);
  }

  /** Returns whether index {@code uuid} has copies, and is deleted or not yet published. */
  public static boolean hasCopies(ClusterState state, long uuid) {
    IndexInfo retained = state.indices().get(uuid);
    return retained != null && ClusterState.isDeleted(retained);
  }

  /** Returns whether a primary of the detached index {@code uuid} has yet to report its log. */
  public static boolean awaitsUpload(ClusterState state, long uuid) {
    return hasCopies(state, uuid)
        && needsCopies(state, uuid)
        && lacksFinalCommit(requireNonNull(state.detachedIndices().get(uuid)));
  }

  public static boolean lacksFinalCommit(DetachedIndex detached) {
    return !detached.getShardsList().stream().allMatch(DetachedIndex.Shard::getIsFinal);
  }

  /** Returns the shards of which {@code nodeName} must store and report the final commit. */
  public static List<ShardPlacement> listDueUploads(ClusterState state, String nodeName) {
    return listDueUploads(state, state.detachedIndices().values(), nodeName);
  }

  /** {@code candidates} must include each detached index that {@link #lacksFinalCommit}. */
  public static List<ShardPlacement> listDueUploads(
      ClusterState state, Collection<DetachedIndex> candidates, String nodeName) {
    List<ShardPlacement> due = new ArrayList<>();
    for (DetachedIndex detached : candidates) {
      long uuid = detached.getIndex().getUuid();
      for (int shard = 0; shard < detached.getShardsCount(); shard++) {
        ShardPlacement placement = state.shards().get(new ShardId(uuid, shard));
        if (placement != null
            && placement.getPrimary().equals(nodeName)
            && !detached.getShards(shard).getIsFinal()
            && awaitsUpload(state, uuid)) {
          due.add(placement);
        }
      }
    }
    return due;
  }

  /** Returns the report of the primary of {@code placement}, which has flushed {@code log}. */
  public static SnapshotCommand.Builder createFinalReport(
      ShardPlacement placement, StoredCommit log) {
    SnapshotCommand.Builder report = SnapshotCommand.newBuilder();
    report
        .getRecordFinalEndsBuilder()
        .addShardsBuilder()
        .setKey(placement.getKey())
        .setTerm(placement.getTerm())
        .setLog(log);
    return report;
  }

  public String getName() {
    return indices.getFirst().getSnapshot();
  }

  /** Returns the name of the stream, generation or plain index that was deleted. */
  public String getDeletedName() {
    return getName().substring(0, getName().lastIndexOf('-'));
  }

  /** Returns the stream or plain index that a restore creates, unless it renames it. */
  public String getTargetName() {
    return ClusterState.getAccessName(indices.getFirst().getIndex());
  }

  public boolean isLocal() {
    return indices.getFirst().getIsLocal();
  }

  /** Returns whether this is a local snapshot, and an index of it has lost its copies. */
  public boolean lacksCopies(ClusterState state) {
    return isLocal()
        && !indices.stream().allMatch(index -> hasCopies(state, index.getIndex().getUuid()));
  }

  public State getState(ClusterState state) {
    if (indices.stream().anyMatch(index -> awaitsUpload(state, index.getIndex().getUuid()))) {
      return State.IN_PROGRESS;
    }
    // A generation that returned in a merge and was deleted again belongs to the later snapshot.
    return indices.size() < indices.getFirst().getIndexCount()
            || lacksCopies(state)
            || indices.stream()
                .anyMatch(
                    index -> index.getDeletion().getWasIncomplete() || lacksFinalCommit(index))
        ? State.PARTIAL
        : State.SUCCESS;
  }
}
