package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.AccessPatterns;
import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks the snapshots and the restored indices of an {@link UndeleteWorkload}. */
final class UndeleteChecker {
  private final World world;
  private final Map<ShardId, List<History>> writesByShard = new TreeMap<>();

  private final Set<History> acknowledgedWrites = new HashSet<>();

  /** By region and snapshot, the epoch of its deletion. */
  private final Map<List<String>, Long> deletionEpochs = new HashMap<>();

  /** The restored indices, as the first committed state listed them. */
  private final Map<Long, IndexInfo> publishedIndices = new TreeMap<>();

  private final List<Deletion> deletions = new ArrayList<>();
  private final Set<String> countedEvents = new HashSet<>();

  /** A command that a leader of {@code epoch} has executed, and may not have committed. */
  private record Deletion(IndexInfo index, long epoch) {}

  UndeleteChecker(World world) {
    this.world = world;
  }

  void recordWrite(ShardId shardId, History log) {
    writesByShard.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(log);
  }

  void recordAcknowledged(History log) {
    acknowledgedWrites.add(log);
  }

  void recordCommand(ClusterState before, ClusterState after) {
    for (IndexInfo index : before.indicesByName().values()) {
      if (after.findIndex(index.getUuid()) == null) {
        deletions.add(new Deletion(index, after.cluster().getEpoch()));
        DetachedIndex detached = after.detachedIndices().get(index.getUuid());
        if (detached != null) {
          deletionEpochs.put(
              List.of(after.cluster().getName(), detached.getSnapshot()),
              after.cluster().getEpoch());
        }
      }
    }
  }

  /** Checks the committed state of {@code region}, and its copies. */
  void checkRegion(Region region) {
    ClusterState state = region.getState();
    DeletedSnapshot.listSnapshots(state)
        .values()
        .forEach(snapshot -> checkSnapshot(region, snapshot));
    Restore.listRestores(state).values().stream()
        .filter(restore -> !restore.isRunning())
        .forEach(restore -> countOnce("failed restores", restore.getId()));
    for (IndexInfo index : state.indices().values()) {
      IndexInfo target =
          state.indices().getOrDefault(index.getMergedInto(), IndexInfo.getDefaultInstance());
      Invariant.RESTORES_ARE_COMPLETE.check(
          index.getMergedInto() == 0 || (index.getSourceUuid() == 0 && target.getSourceUuid() == 0),
          () -> "%s merges a restored index [%s] by name".formatted(region, index.getName()));
      if (index.getSourceUuid() != 0
          && !ClusterState.isDeleted(index)
          && publishedIndices.putIfAbsent(index.getUuid(), index) == null) {
        world.countEvent("restored indices");
      }
    }
    for (StreamInfo stream : state.streams().values()) {
      Invariant.RESTORES_ARE_COMPLETE.check(
          stream.getIndexUuidsList().stream()
                  .map(uuid -> state.getSourceId(new ShardId(uuid, 0)))
                  .distinct()
                  .count()
              == stream.getIndexUuidsCount(),
          () -> "%s has a generation twice in stream [%s]".formatted(region, stream.getName()));
    }
    region.machines.stream()
        .flatMap(machine -> Stream.ofNullable(machine.getProcess()))
        .flatMap(node -> node.copies.values().stream())
        .forEach(this::checkCopy);
  }

  Optional<String> findUnfinishedWork() {
    return world.regions.stream()
        .filter(
            region ->
                Restore.listRestores(region.getState()).values().stream()
                        .anyMatch(Restore::isRunning)
                    || DeletedSnapshot.listSnapshots(region.getState()).values().stream()
                        .anyMatch(
                            snapshot ->
                                snapshot.getState(region.getState())
                                    == DeletedSnapshot.State.IN_PROGRESS))
        .findFirst()
        .map(region -> "a restore or a final upload does not end in " + region);
  }

  /** Call it once all copies are equal. */
  void checkRestoredIndices() {
    Region leader = world.findLeader();
    ClusterState state = leader.getState();
    for (IndexInfo published : publishedIndices.values()) {
      if (state.findIndex(published.getUuid()) == null) {
        Invariant.RESTORES_ARE_COMPLETE.check(
            deletions.stream().anyMatch(deletion -> mayHaveRemoved(deletion, published)),
            () ->
                "the restored index [%s] %s is lost"
                    .formatted(published.getName(), ShardId.formatUuid(published.getUuid())));
        continue;
      }
      // An index whose deletion was voided keeps all its documents. No retained copy times out
      // here.
      if (deletions.stream().anyMatch(deletion -> mayHaveRemoved(deletion, published))) {
        world.countEvent("voided deletions of restored indices");
      }
      for (int shard = 0; shard < published.getShardCount(); shard++) {
        var shardId = new ShardId(published.getUuid(), shard);
        SimulatedCopy primary =
            requireNonNull(
                leader.findCopy(requireNonNull(state.shards().get(shardId)).getPrimary(), shardId));
        checkDocuments(primary, primary.getApplied(), streamExpectedWrites(shardId));
      }
    }
  }

  /** A deletion also removes the earlier indices of its name that another cluster holds. */
  private static boolean mayHaveRemoved(Deletion deletion, IndexInfo index) {
    return deletion.index.getUuid() == index.getUuid()
        || (deletion.epoch > index.getOrigin().getEpoch()
            && AccessPatterns.getOriginalName(ClusterState.getAccessName(deletion.index))
                .equals(ClusterState.getAccessName(index)));
  }

  private void checkSnapshot(Region region, DeletedSnapshot snapshot) {
    DeletedSnapshot.State state = snapshot.getState(region.getState());
    countOnce(state.name().toLowerCase(Locale.ROOT) + " snapshots", snapshot.getName());
    Long epoch = deletionEpochs.get(List.of(region.name, snapshot.getName()));
    if (state != DeletedSnapshot.State.SUCCESS || epoch == null) {
      return;
    }
    for (DetachedIndex detached : snapshot.indices()) {
      for (int shard = 0; shard < detached.getShardsCount(); shard++) {
        var shardId = new ShardId(detached.getIndex().getUuid(), shard);
        HighWaterMarks marks = HighWaterMarks.fromCommit(detached.getShards(shard).getCommit());
        // Only the tail of an earlier leader that deleted the index too may be missing.
        long voidedEpoch =
            findLastDeletionEpoch(
                deletion ->
                    deletion.index.getUuid() == shardId.indexUuid() && deletion.epoch < epoch);
        HighWaterMarks heldMarks =
            region.committedMarks.getOrDefault(shardId, HighWaterMarks.EMPTY);
        // A leader that has handed over can still commit a write, but does not acknowledge it.
        History restored = world.histories.getRestoredPrefix(shardId);
        streamExpectedWrites(shardId)
            .filter(write -> write.branch.epoch() <= epoch)
            .filter(
                write ->
                    write.branch.epoch() == epoch
                        || write.equals(restored)
                        || acknowledgedWrites.contains(write)
                        || heldMarks.getEnd(write.branch) >= write.getEnd())
            .filter(
                write ->
                    write.branch.epoch() > voidedEpoch
                        || heldMarks.getEnd(write.branch) >= write.getEnd())
            .forEach(
                write ->
                    Invariant.SNAPSHOTS_ARE_COMPLETE.check(
                        marks.getEnd(write.branch) >= write.getEnd(),
                        () ->
                            "snapshot [%s] of %s lacks %s of %s"
                                .formatted(snapshot.getName(), region, write, shardId)));
      }
    }
  }

  /** Until the cluster that has restored an index stops leading, no copy may show a part of it. */
  private void checkCopy(SimulatedCopy copy) {
    ClusterState state = copy.node.getState();
    IndexInfo index = state.findIndex(copy.shardId.indexUuid());
    IndexInfo published = publishedIndices.get(copy.shardId.indexUuid());
    if (index != null
        && published != null
        && !index.hasFollow()
        && published.getOrigin().getEpoch() == state.cluster().getEpoch()
        && copy.getStatus().isReadable(copy.getAppliedEnd())) {
      History restored = world.histories.getRestoredPrefix(copy.shardId);
      Invariant.RESTORES_ARE_COMPLETE.check(
          copy.getApplied().containsWrites(restored),
          () ->
              "%s is readable with %s, but was restored with %s"
                  .formatted(copy, copy.getApplied(), restored));
    }
  }

  /** Returns 0 if no deletion matches. */
  private long findLastDeletionEpoch(Predicate<Deletion> isMatch) {
    return deletions.stream().filter(isMatch).mapToLong(Deletion::epoch).max().orElse(0);
  }

  /** Returns the restored prefix and the committed writes. */
  private Stream<History> streamExpectedWrites(ShardId shardId) {
    return Stream.concat(
        Stream.of(world.histories.getRestoredPrefix(shardId)),
        writesByShard.getOrDefault(shardId, List.of()).stream()
            .filter(write -> world.histories.isCommitted(shardId, write)));
  }

  private static void checkDocuments(
      SimulatedCopy holder, History actual, Stream<History> expected) {
    expected
        .flatMap(History::streamDocuments)
        .forEach(
            document ->
                Invariant.RESTORES_ARE_COMPLETE.check(
                    actual.findRecord(document.id()).source().equals(document.source()),
                    () -> "%s lacks document [%s]".formatted(holder, document.id())));
  }

  private void countOnce(String event, Object subject) {
    if (countedEvents.add(event + subject)) {
      world.countEvent(event);
    }
  }
}
