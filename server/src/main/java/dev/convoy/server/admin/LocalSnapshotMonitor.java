package dev.convoy.server.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.HealthProblem;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.server.admin.CopyReport.Role;
import dev.convoy.server.metadata.client.MetadataService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the copies of deleted indices whether they hold their logs, which are a snapshot's only data
 * in a cluster without an object store. A loss is never recorded, because a disk can return.
 */
public final class LocalSnapshotMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalSnapshotMonitor.class);
  private static final Duration RESTORE_CHECK_INTERVAL = Duration.ofSeconds(2);

  /** Ordered from best to worst. */
  enum Redundancy {
    /** Every voter has the log. */
    FULL,
    /** Some voter lacks the log, and another copy has it. */
    REDUCED,
    /** Only a node that has not answered may have the log. */
    UNAVAILABLE,
    LOST
  }

  private final MetadataService metadata;
  private final CopyClient copies;

  public LocalSnapshotMonitor(MetadataService metadata, CopyClient copies) {
    this.metadata = metadata;
    this.copies = copies;
  }

  /** Lets the reporting node fail each restore that needs a lost shard. */
  public void startRestoreChecks(String nodeName, ScheduledExecutorService thread) {
    long intervalMillis = RESTORE_CHECK_INTERVAL.toMillis();
    var _ =
        thread.scheduleWithFixedDelay(
            () -> {
              try {
                if (Repositories.findReporter(metadata.getState()).equals(nodeName)) {
                  failRestoresOfLostShards(metadata.getState());
                }
              } catch (RuntimeException failure) {
                LOGGER.debug("the check of local restores is repeated: {}", failure.toString());
              }
            },
            intervalMillis,
            intervalMillis,
            TimeUnit.MILLISECONDS);
  }

  /** Returns, by snapshot name, why those of {@code snapshots} with a lost shard are unusable. */
  public CompletableFuture<Map<String, String>> findLosses(
      ClusterState state, List<DeletedSnapshot> snapshots) {
    return assessShards(
            state, snapshots.stream().flatMap(snapshot -> snapshot.indices().stream()).toList())
        .thenApply(
            redundancies -> {
              Map<String, String> losses = new HashMap<>();
              redundancies.forEach(
                  (shardId, redundancy) -> {
                    if (redundancy == Redundancy.LOST) {
                      DetachedIndex index = getDetached(state, shardId);
                      losses.put(index.getSnapshot(), describeShard(index, shardId, redundancy));
                    }
                  });
              return losses;
            });
  }

  /** Returns one problem for each kind of redundancy but the full one. A loss is informational. */
  CompletableFuture<List<HealthProblem>> collectProblems() {
    ClusterState state = metadata.getState();
    return assessShards(
            state,
            state.detachedIndices().values().stream().filter(DetachedIndex::hasDeletion).toList())
        .thenApply(redundancies -> describeProblems(state, redundancies));
  }

  /** {@code reports} are those of one shard's copies. */
  static Redundancy assessCopies(ClusterState state, List<CopyReport> reports) {
    if (reports.stream().anyMatch(LocalSnapshotMonitor::holdsLog)) {
      return reports.stream()
              .filter(copy -> copy.role() == Role.PRIMARY || copy.role() == Role.BACKUP)
              .allMatch(LocalSnapshotMonitor::holdsLog)
          ? Redundancy.FULL
          : Redundancy.REDUCED;
    }
    return reports.stream()
            .allMatch(
                copy ->
                    copy.status().hasHasRequestedEnd() || !state.nodes().containsKey(copy.node()))
        ? Redundancy.LOST
        : Redundancy.UNAVAILABLE;
  }

  private static boolean holdsLog(CopyReport copy) {
    return copy.status().hasHasRequestedEnd()
        ? copy.status().getHasRequestedEnd()
        : copy.isServing();
  }

  /** Omits the shards that are in an object store, or empty. Those without a final end get 0. */
  private CompletableFuture<Map<ShardId, Redundancy>> assessShards(
      ClusterState state, Collection<DetachedIndex> indices) {
    Map<ShardId, Long> ends = new HashMap<>();
    for (DetachedIndex index : indices) {
      long uuid = index.getIndex().getUuid();
      if (index.getIsLocal() && DeletedSnapshot.hasCopies(state, uuid)) {
        for (int shard = 0; shard < index.getShardsCount(); shard++) {
          long end = index.getShards(shard).getCommit().getEnd();
          if (end > 0 || !index.getShards(shard).getIsFinal()) {
            ends.put(new ShardId(uuid, shard), end);
          }
        }
      }
    }
    return copies
        .run(Operation.READ_STATE, ends)
        .thenApply(
            reports ->
                reports.stream()
                    .collect(
                        Collectors.groupingBy(
                            CopyReport::shardId,
                            Collectors.collectingAndThen(
                                Collectors.toList(), shard -> assessCopies(state, shard)))));
  }

  private static List<HealthProblem> describeProblems(
      ClusterState state, Map<ShardId, Redundancy> redundancies) {
    Set<String> restoringNames =
        redundancies.containsValue(Redundancy.UNAVAILABLE)
            ? listLocalRestores(state).stream()
                .map(Restore::getSnapshotName)
                .collect(Collectors.toSet())
            : Set.of();
    Map<Redundancy, String> reasons = new TreeMap<>();
    redundancies.forEach(
        (shardId, redundancy) -> {
          if (redundancy == Redundancy.FULL) {
            return;
          }
          DetachedIndex index = getDetached(state, shardId);
          String reason = describeShard(index, shardId, redundancy);
          if (redundancy == Redundancy.UNAVAILABLE
              && restoringNames.contains(index.getSnapshot())) {
            reasons.put(redundancy, Restore.formatWaitReason(DeletedSnapshot.REPOSITORY, reason));
          } else {
            reasons.putIfAbsent(redundancy, reason);
          }
        });
    return reasons.entrySet().stream()
        .map(
            reason ->
                HealthProblem.newBuilder()
                    .setNode(Repositories.findReporter(state))
                    .setCheck(Repositories.HEALTH_CHECK)
                    .setReason(reason.getValue())
                    .setInformational(reason.getKey() == Redundancy.LOST)
                    .build())
        .toList();
  }

  /** Blocks. */
  private void failRestoresOfLostShards(ClusterState state) {
    for (Restore restore : listLocalRestores(state)) {
      List<DetachedIndex> indices = new ArrayList<>(restore.indices());
      restore.indices().stream()
          .map(target -> state.detachedIndices().get(target.getRestore().getSnapshotIndexUuid()))
          .filter(Objects::nonNull)
          .forEach(indices::add);
      String loss = findNeededLoss(state, restore, assessShards(state, indices).join());
      if (loss != null) {
        var _ =
            metadata.submit(
                Command.newBuilder()
                    .setSnapshot(Restore.createFailureCommand(restore.getId(), loss))
                    .build());
      }
    }
  }

  /** A shard that one copy of the restore has already filled no longer needs its source. */
  private static @Nullable String findNeededLoss(
      ClusterState state, Restore restore, Map<ShardId, Redundancy> redundancies) {
    for (DetachedIndex target : restore.indices()) {
      for (int shard = 0; shard < target.getShardsCount(); shard++) {
        var source = new ShardId(target.getRestore().getSnapshotIndexUuid(), shard);
        if (redundancies.get(source) == Redundancy.LOST
            && redundancies.get(new ShardId(target.getIndex().getUuid(), shard))
                == Redundancy.LOST) {
          return describeShard(getDetached(state, source), source, Redundancy.LOST);
        }
      }
    }
    return null;
  }

  private static List<Restore> listLocalRestores(ClusterState state) {
    return Restore.listRestores(state).values().stream()
        .filter(restore -> restore.isRunning() && restore.indices().getFirst().getIsLocal())
        .toList();
  }

  private static DetachedIndex getDetached(ClusterState state, ShardId shardId) {
    return Objects.requireNonNull(state.detachedIndices().get(shardId.indexUuid()));
  }

  private static String describeShard(DetachedIndex index, ShardId shardId, Redundancy redundancy) {
    return "shard %d of the deleted index [%s], which snapshot [%s] needs, %s"
        .formatted(
            shardId.shard(),
            index.getIndex().getName(),
            index.getSnapshot(),
            switch (redundancy) {
              case FULL -> "has every copy";
              case REDUCED -> "has a missing or recovering copy";
              case UNAVAILABLE -> "has no available copy";
              case LOST -> "has lost every copy";
            });
  }
}
