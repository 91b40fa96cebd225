package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks that each committed write of {@link LocalDataWorkload} ends in an index or in the conflict
 * stream, unless a user removed it, and that what a user removed does not return.
 */
final class LocalDataChecker {
  private final World world;
  private final List<Write> writes = new ArrayList<>();
  private final List<Deletion> deletions = new ArrayList<>();
  private final List<Deletion> committedDeletions = new ArrayList<>();
  private final Map<Long, Set<Long>> unfollowIdsByUuid = new HashMap<>();
  private final Map<Long, ClusterInfo> clustersByUnfollowId = new HashMap<>();
  private final Set<Long> locallyCreatedUuids = new HashSet<>();

  /**
   * A put, an update or a delete. {@code cluster} and {@code index} are the writer's at that time.
   */
  private record Write(ClusterInfo cluster, IndexInfo index, String id, History log, long nanos) {
    ShardId getShardId() {
      return new ShardId(index.getUuid(), 0);
    }

    /** Returns the unique source of a put, or an empty one. */
    ByteString getSource() {
      return log.findRecord(id).source();
    }

    boolean replaces(Write other) {
      return log.getParent().findRecord(id).source().equals(other.getSource());
    }

    /** Returns whether this write's copy had {@code other}, or a version that replaced it. */
    boolean hasSeen(Write other) {
      return (!other.getSource().isEmpty() && replaces(other))
          || (index.getUuid() == other.index.getUuid()
              && log.getParent().containsWrites(other.log));
    }

    @Override
    public String toString() {
      return "%s=%s of %s in %s %s at %s"
          .formatted(
              id,
              getSource().toStringUtf8(),
              cluster.getName(),
              index.getName(),
              getShardId(),
              log);
    }
  }

  /**
   * A user's deletion of the stream or index {@code name}.
   *
   * @param version the state version that it gets if it commits
   * @param heldMarks the writes that its cluster held
   * @param knownUuids the indices that the leader of its epoch had until then, and so did not skip
   */
  private record Deletion(
      ClusterInfo cluster,
      long version,
      String name,
      Map<Long, IndexInfo> indicesByUuid,
      Map<ShardId, HighWaterMarks> heldMarks,
      Set<Long> knownUuids) {
    boolean removes(Write write) {
      HighWaterMarks marks = heldMarks.getOrDefault(write.getShardId(), HighWaterMarks.EMPTY);
      return indicesByUuid.containsKey(write.index.getUuid())
          && marks.getEnd(write.log.branch) >= write.log.getEnd();
    }
  }

  LocalDataChecker(World world) {
    this.world = world;
  }

  void recordWrite(SimulatedCopy copy, String id, History log) {
    var write =
        new Write(
            copy.node.getState().cluster(),
            copy.getIndex(),
            id,
            log,
            world.scheduler.getNowNanos());
    world.scheduler.trace(copy, () -> "writes " + write);
    world.countEvent(Leadership.isLeader(write.cluster) ? "leader writes" : "follower writes");
    writes.add(write);
  }

  /** Call it once {@code process} has executed {@code command} on the state {@code before}. */
  void recordCommand(ControllerProcess process, Command command, ClusterState before) {
    ClusterState after = process.controller.getState();
    if (command.hasUnfollow()) {
      world.countEvent("unfollows");
      for (long uuid : command.getUnfollow().getIndexUuidsList()) {
        long unfollowId = requireNonNull(after.indices().get(uuid)).getUnfollowIdsList().getLast();
        unfollowIdsByUuid.computeIfAbsent(uuid, _ -> new HashSet<>()).add(unfollowId);
        clustersByUnfollowId.put(unfollowId, after.cluster());
        world.catalogs.localIndices.add(uuid);
      }
    } else if (command.hasDeleteIndex() || command.hasDeleteStream()) {
      Map<Long, IndexInfo> deleted = new HashMap<>(before.omitDeletedIndices().indices());
      deleted.keySet().removeAll(after.omitDeletedIndices().indices().keySet());
      String name =
          command.hasDeleteStream()
              ? command.getDeleteStream()
              : requireNonNull(deleted.get(command.getDeleteIndex())).getName();
      var deletion =
          new Deletion(
              before.cluster(),
              after.version(),
              name,
              deleted,
              Map.copyOf(process.region.committedMarks),
              Set.copyOf(
                  world.catalogs.sharedUuidsByEpoch.getOrDefault(
                      after.cluster().getEpoch(), Set.of())));
      deletions.add(deletion);
      process.runAfterCommit(() -> committedDeletions.add(deletion));
    } else if (!Leadership.isLeader(after.cluster())) {
      after.indices().keySet().stream()
          .filter(uuid -> !before.indices().containsKey(uuid))
          .forEach(locallyCreatedUuids::add);
      world.catalogs.localIndices.addAll(locallyCreatedUuids);
    }
  }

  /** Returns a region's own write index that has committed nothing since {@code sinceNanos}. */
  Optional<String> findUnwritableIndex(long sinceNanos) {
    for (Region region : world.regions) {
      for (IndexInfo index : region.getState().indicesByName().values()) {
        if (LocalDataWorkload.includesIndex(index)
            && !index.hasFollow()
            && index.getRolledOverMillis() == 0
            && writes.stream()
                .filter(write -> write.nanos >= sinceNanos && isCommitted(write))
                .filter(write -> write.cluster.getName().equals(region.name))
                .noneMatch(write -> write.index.getUuid() == index.getUuid())) {
          return Optional.of("no write commits in " + region + "/" + index.getName());
        }
      }
    }
    return Optional.empty();
  }

  /** Returns a follower's last write of an id that its own copy does not show. */
  Optional<String> findMissingLocalWrite() {
    for (Region region : world.regions) {
      for (SimulatedCopy copy :
          requireNonNull(region.machines.getFirst().getProcess()).copies.values()) {
        Map<String, Write> lastWritesById = new HashMap<>();
        writes.stream()
            .filter(write -> write.getShardId().equals(copy.shardId))
            .filter(write -> write.cluster.getName().equals(region.name))
            .filter(write -> getEntryEpoch(write) == Long.MAX_VALUE && isCommitted(write))
            .filter(
                write -> deletions.stream().noneMatch(deletion -> deletesLocally(deletion, write)))
            .forEach(write -> lastWritesById.put(write.id, write));
        for (Write write : lastWritesById.values()) {
          if (!copy.getApplied().findRecord(write.id).source().equals(write.getSource())) {
            return Optional.of("the local copy does not show " + write);
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Call it once all regions have converged. */
  void checkWrites() {
    Region leader = world.findLeader();
    Map<ByteString, Long> uuidsBySource = new HashMap<>();
    for (SimulatedCopy copy :
        requireNonNull(leader.machines.getFirst().getProcess()).copies.values()) {
      IndexInfo index = copy.getIndex();
      if (LocalDataWorkload.includesIndex(index) && ClusterState.isVisible(index)) {
        copy.getApplied()
            .streamDocuments()
            .forEach(document -> uuidsBySource.put(document.source(), index.getUuid()));
      }
    }
    deletions.removeIf(this::isDiscarded);
    // What a follower wrote and then deleted with its local index has no effect elsewhere.
    writes.removeIf(
        write ->
            !isCommitted(write)
                || deletions.stream().anyMatch(deletion -> deletesLocally(deletion, write)));
    for (Write write : writes) {
      if (uuidsBySource.containsKey(write.getSource())) {
        checkVisible(write, uuidsBySource.get(write.getSource()));
        checkOrder(write, uuidsBySource.get(write.getSource()));
        checkName(write, uuidsBySource.get(write.getSource()));
      } else if (!write.getSource().isEmpty()) {
        boolean hasEntry =
            world.documents.conflicts.stream()
                .anyMatch(
                    entry ->
                        entry.documentId().equals(write.id)
                            && entry.source().equals(write.getSource()));
        if (hasEntry) {
          checkErasure(write);
        }
        Invariant.ACKNOWLEDGED_WRITES_SURVIVE.check(
            (hasEntry && writes.stream().anyMatch(other -> mayDisplace(other, write)))
                || writes.stream().anyMatch(other -> mayReplace(other, write))
                || deletions.stream().anyMatch(deletion -> mayDelete(deletion, write)),
            () -> "no request explains the loss of " + write);
      }
    }
  }

  /** Returns whether a deposed controller ran {@code deletion}, so that it never took effect. */
  private boolean isDiscarded(Deletion deletion) {
    MetadataLog log = world.getRegion(deletion.cluster.getName()).metadata;
    if (committedDeletions.contains(deletion)) {
      return false;
    }
    ClusterState state = log.getState(Math.min(deletion.version, log.getLatestState().version()));
    return deletion.indicesByUuid.values().stream()
        .allMatch(
            deleted -> {
              IndexInfo index = state.findIndex(deleted.getUuid());
              return index != null && index.hasFollow() == deleted.hasFollow();
            });
  }

  /** A deleted index returns only with a later leader's write, or from an unfollowed copy. */
  private void checkVisible(Write write, long visibleUuid) {
    for (Deletion deletion : committedDeletions) {
      Invariant.ACKNOWLEDGED_CATALOG_CHANGES_STAY.check(
          !deletion.removes(write)
              || hasUndeletedCopy(deletion, write, visibleUuid)
              || isVoided(deletion, write, visibleUuid),
          () -> "%s outlives its deletion by %s".formatted(write, deletion.cluster.getName()));
    }
  }

  /** Returns whether a later leader has written in the index of {@code write}, or in its target. */
  private boolean isVoided(Deletion deletion, Write write, long visibleUuid) {
    return writes.stream()
        .filter(other -> getEntryEpoch(other) > deletion.cluster.getEpoch())
        .map(other -> other.index.getUuid())
        .anyMatch(uuid -> uuid == visibleUuid || uuid == write.index.getUuid());
  }

  /**
   * Returns whether an unfollow has left a copy that may hold {@code write}, and that no user
   * deleted.
   */
  private boolean hasUndeletedCopy(Deletion deletion, Write write, long visibleUuid) {
    return Stream.of(write.index.getUuid(), visibleUuid)
        .filter(
            uuid -> deletion.indicesByUuid.containsKey(uuid) && unfollowIdsByUuid.containsKey(uuid))
        .anyMatch(
            uuid ->
                requireNonNull(unfollowIdsByUuid.get(uuid)).stream()
                        .anyMatch(unfollowId -> !isCopyDeleted(uuid, unfollowId))
                    // The deletion of an unfollowed copy spares the one from which it was split.
                    || committedDeletions.stream()
                        .filter(
                            other -> other.equals(deletion) || !isVoided(other, write, visibleUuid))
                        .flatMap(other -> Stream.ofNullable(other.indicesByUuid.get(uuid)))
                        .noneMatch(
                            index ->
                                index
                                    .getUnfollowIdsList()
                                    .equals(write.index.getUnfollowIdsList())));
  }

  /** Only a leader that has skipped nothing deletes the copies of other clusters too. */
  private boolean isCopyDeleted(long uuid, long unfollowId) {
    String clusterName = requireNonNull(clustersByUnfollowId.get(unfollowId)).getName();
    return committedDeletions.stream()
        .filter(
            deletion ->
                deletion.cluster.getName().equals(clusterName)
                    || (Leadership.isLeader(deletion.cluster)
                        && !deletion.cluster.getCatalog().getPartial()))
        .anyMatch(deletion -> listDeletedCopies(deletion, uuid).contains(unfollowId));
  }

  /** A follower deletes only its latest copy. A promotion has shared the earlier ones. */
  private static List<Long> listDeletedCopies(Deletion deletion, long uuid) {
    List<Long> unfollowIds =
        deletion
            .indicesByUuid
            .getOrDefault(uuid, IndexInfo.getDefaultInstance())
            .getUnfollowIdsList();
    return Leadership.isLeader(deletion.cluster) || unfollowIds.isEmpty()
        ? unfollowIds
        : List.of(unfollowIds.getLast());
  }

  /**
   * Only a group merges a plain index that a follower has created or written with another one. An
   * unfollowed copy is united with the shared one, and so also with a merge that this one was in.
   */
  private void checkName(Write write, long visibleUuid) {
    ClusterState state = world.findLeader().getState();
    String name = ClusterState.getAccessName(requireNonNull(state.indices().get(visibleUuid)));
    long uuid = write.index.getUuid();
    boolean isCopyOfMergedIndex =
        write.index.getUnfollowIdsCount() > 0 && world.catalogs.uuidsMergedAsShared.contains(uuid);
    // A forced promotion can take the last leader out of the group.
    boolean mayBeMerged =
        Leadership.hasGroup(state.cluster())
            || world.catalogs.uuidsMergedInGroup.contains(uuid)
            || ((Leadership.isLeader(write.cluster) || isCopyOfMergedIndex)
                && Stream.of(uuid, visibleUuid).noneMatch(locallyCreatedUuids::contains));
    Invariant.DOCUMENTS_ARE_SEQUENTIAL.check(
        write.id.startsWith(name.replaceFirst("-recovered-.*", "") + "/")
            && (uuid == visibleUuid || mayBeMerged),
        () -> "%s ends in %s (%x)".formatted(write, name, visibleUuid));
  }

  /** The deletion of its index erases an entry, as does a later delete in the united index. */
  private void checkErasure(Write write) {
    ClusterState state = world.findLeader().getState();
    List<IndexInfo> holders =
        world.documents.conflicts.stream()
            .filter(
                entry ->
                    entry.documentId().equals(write.id) && entry.source().equals(write.getSource()))
            .flatMap(entry -> Stream.ofNullable(state.indices().get(entry.shardId().indexUuid())))
            .map(index -> state.indices().getOrDefault(index.getMergedInto(), index))
            .toList();
    Invariant.CONFLICTS_ARE_RECORDED.check(
        holders.stream()
            .anyMatch(
                holder -> writes.stream().noneMatch(other -> mustErase(other, write, holder))),
        () -> "the conflict stream keeps the deleted " + write);
  }

  private boolean mustErase(Write delete, Write write, IndexInfo holder) {
    return delete.getSource().isEmpty()
        && delete.index.getUuid() == holder.getUuid()
        && delete.index.getUnfollowIdsList().containsAll(holder.getUnfollowIdsList())
        && Leadership.isLeader(delete.cluster)
        && mayReplace(delete, write)
        && deletions.stream().noneMatch(deletion -> mayDelete(deletion, delete));
  }

  /** Returns whether {@code other} is a put that a join can prefer to {@code write}. */
  private boolean mayDisplace(Write other, Write write) {
    // A group stores the versions of an unfollowed copy again, also those that were replaced here.
    boolean mayBeStoredAgain =
        Leadership.hasGroup(world.findLeader().getState().cluster())
            && unfollowIdsByUuid.keySet().stream()
                .anyMatch(uuid -> wereMerged(uuid, other.index.getUuid()));
    return other.id.equals(write.id)
        && !other.getSource().isEmpty()
        && !other.getSource().equals(write.getSource())
        && wereMerged(other.index.getUuid(), write.index.getUuid())
        && (mayBeStoredAgain || !write.hasSeen(other));
  }

  /** Returns whether the two UUIDs have been one visible index in some cluster. */
  private boolean wereMerged(long uuid, long otherUuid) {
    return streamWithTargets(uuid)
        .anyMatch(target -> streamWithTargets(otherUuid).anyMatch(target::equals));
  }

  private Stream<Long> streamWithTargets(long uuid) {
    return Stream.concat(
        Stream.of(uuid), world.catalogs.mergeTargetsByUuid.getOrDefault(uuid, Set.of()).stream());
  }

  /** Checks that no other write to its index should have replaced the visible {@code write}. */
  private void checkOrder(Write write, long visibleUuid) {
    ClusterState state = world.findLeader().getState();
    IndexInfo index = requireNonNull(state.indices().get(visibleUuid));
    // A group stores the documents of a follower's copy as new writes, and ignores its deletes.
    boolean mayBeOffered =
        getEntryEpoch(write) == Long.MAX_VALUE
            // Its cluster offered the index to a group before it was promoted.
            || (!Leadership.isLeader(write.cluster)
                && state.indices().getOrDefault(write.index.getUuid(), index).getFromJoiner())
            || (Leadership.hasGroup(state.cluster())
                && unfollowIdsByUuid.containsKey(write.index.getUuid()));
    for (Write other : writes) {
      long uuid = other.index.getUuid();
      if (!other.id.equals(write.id)
          || (uuid != visibleUuid && !index.getMergedUuidsList().contains(uuid))
          || deletions.stream().anyMatch(deletion -> mayDelete(deletion, other))) {
        continue;
      }
      boolean isOffered = getEntryEpoch(other) == Long.MAX_VALUE;
      boolean isFinalPut =
          !other.getSource().isEmpty()
              && writes.stream()
                  .noneMatch(
                      later -> mayReplace(later, other) || deletesSeparately(later, other, write));
      boolean isLater =
          isFinalPut
              ? other.hasSeen(write)
                  || (!mayBeOffered
                      && (isOffered || other.log.branch.compareTo(write.log.branch) > 0))
              : other.hasSeen(write) && !isOffered && !mayBeSpared(write, other);
      Invariant.DOCUMENTS_ARE_SEQUENTIAL.check(
          !isLater, () -> "%s is visible after %s".formatted(write, other));
    }
  }

  /**
   * Returns whether {@code delete} is one in a separate copy that removes {@code seen} and spares
   * {@code unseen}. A join may have displaced {@code seen} before, so that no request replaced it.
   */
  private boolean deletesSeparately(Write delete, Write seen, Write unseen) {
    return delete.id.equals(seen.id)
        && delete.getSource().isEmpty()
        && precedesUnion(delete)
        && delete.hasSeen(seen)
        && !delete.hasSeen(unseen);
  }

  /** Returns whether {@code other}, or a delete after it in its copy, spares {@code write}. */
  private boolean mayBeSpared(Write write, Write other) {
    return writes.stream()
        .filter(
            delete ->
                delete.equals(other)
                    || (delete.id.equals(other.id)
                        && delete.cluster.getName().equals(other.cluster.getName())
                        && delete.hasSeen(other)))
        .anyMatch(delete -> mayUpdateUnseenVersion(write, delete));
  }

  /**
   * Returns whether a join may have applied the update {@code write} to an earlier version that
   * {@code delete} had not seen. A delete in a separate copy spares the resulting document.
   */
  private boolean mayUpdateUnseenVersion(Write write, Write delete) {
    return delete.getSource().isEmpty()
        && precedesUnion(delete)
        && !write.log.findRecord(write.id).origins().fields().isEmpty()
        && writes.stream()
            .filter(earlier -> earlier.id.equals(write.id) && !earlier.getSource().isEmpty())
            .filter(earlier -> wereMerged(earlier.index.getUuid(), write.index.getUuid()))
            .anyMatch(
                earlier ->
                    earlier.log.branch.compareTo(write.log.branch) < 0 && !delete.hasSeen(earlier));
  }

  /**
   * Returns whether a cluster that unfollowed the index of {@code write} had yet to be promoted.
   */
  private boolean precedesUnion(Write write) {
    return unfollowIdsByUuid.getOrDefault(write.index.getUuid(), Set.of()).stream()
        .map(unfollowId -> requireNonNull(clustersByUnfollowId.get(unfollowId)))
        .anyMatch(
            cluster ->
                world.catalogs.findLedEpoch(cluster.getName(), cluster.getEpoch())
                    > write.cluster.getEpoch());
  }

  /** Only a leader's delete removes a version unseen, and only one that was in the catalog. */
  private boolean mayReplace(Write later, Write write) {
    return later.id.equals(write.id)
        && (later.replaces(write)
            || (later.getSource().isEmpty()
                && Leadership.isLeader(later.cluster)
                && wereMerged(later.index.getUuid(), write.index.getUuid())
                && later.cluster.getEpoch() >= getEntryEpoch(write)
                && (later.cluster.getEpoch() > write.cluster.getEpoch()
                    || later.nanos > write.nanos)));
  }

  private boolean deletesLocally(Deletion deletion, Write write) {
    return deletion.cluster.getName().equals(write.cluster.getName())
        && deletion.indicesByUuid.containsKey(write.index.getUuid())
        && deletion
            .indicesByUuid
            .get(write.index.getUuid())
            .getUnfollowIdsList()
            .equals(write.index.getUnfollowIdsList())
        && deletion.cluster.getEpoch() >= write.cluster.getEpoch()
        && deletion.cluster.getEpoch() < getEntryEpoch(write);
  }

  /** The model of a leader's deletion in journal/catalog-merge.md. */
  private boolean mayDelete(Deletion deletion, Write write) {
    long entryEpoch = Math.min(getEntryEpoch(write), getAdoptionEpoch(write));
    if (!Leadership.isLeader(deletion.cluster) || deletion.cluster.getEpoch() < entryEpoch) {
      return false;
    }
    boolean isListed = deletion.indicesByUuid.containsKey(write.index.getUuid());
    boolean isPartial = deletion.cluster.getCatalog().getPartial();
    // Once a leader has merged the shared copy into an unfollowed one, they are one index.
    boolean isMerged =
        !isPartial
            || !deletion
                .cluster
                .getFailover()
                .getUnadoptedClustersList()
                .contains(write.cluster.getName());
    boolean wasSkipped =
        isPartial
            && !isListed
            && !deletion.knownUuids.contains(write.index.getUuid())
            && Leadership.isLeader(write.cluster)
            && CatalogMarks.covers(
                deletion.cluster.getCatalog().getSeenVersionsMap(), write.index.getOrigin());
    Collection<IndexInfo> deleted = deletion.indicesByUuid.values();
    boolean sparesEpoch =
        (wasSkipped || deleted.stream().anyMatch(IndexInfo::getWasLocal))
            && deleted.stream()
                .map(index -> index.hasStreamOrigin() ? index.getStreamOrigin() : index.getOrigin())
                .allMatch(origin -> origin.getEpoch() > entryEpoch);
    return deletion.removes(write)
        || (isListed && isMerged)
        || (!sparesEpoch
            && (isListed || deletion.name.equals(ClusterState.getAccessName(write.index))));
  }

  /**
   * Returns the epoch in which {@code write} entered the catalog: a follower's at its promotion.
   */
  private long getEntryEpoch(Write write) {
    return world.catalogs.findLedEpoch(write.cluster.getName(), write.cluster.getEpoch());
  }

  /** Returns the epoch whose leader has stored {@code write} as a joiner's, or the maximum. */
  private long getAdoptionEpoch(Write write) {
    return Leadership.isLeader(write.cluster) || write.index.getFromJoiner()
        ? Long.MAX_VALUE
        : world.catalogs.adoptionEpochsByUuid.getOrDefault(write.index.getUuid(), Long.MAX_VALUE);
  }

  private boolean isCommitted(Write write) {
    return world.histories.isCommitted(write.getShardId(), write.log);
  }
}
