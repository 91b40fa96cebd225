package dev.convoy.protocol.controller.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges two plain indices that two leaders created under one name. The adopted one is hidden, and
 * otherwise remains an ordinary index: its tails are recovered and followers follow it. Each
 * recovered tail makes it a tail source of the visible index, which joins its documents by id.
 */
public final class IndexMerges {
  private IndexMerges() {}

  /**
   * Returns whether {@code adopted} can be merged into {@code target}, which has its name. A join
   * compares origins, so no branch may have written to both.
   *
   * @param source the catalog that lists {@code adopted}
   */
  static boolean isMergeable(
      ClusterState state, ClusterState source, IndexInfo target, IndexInfo adopted) {
    // An index that outlived its deletion and its replacement can share a branch, and so origins.
    // Two such indices can also be given one recovered name, which has no tombstone.
    return target.getStream().isEmpty()
        && target.getSourceUuid() == 0
        && adopted.getSourceUuid() == 0
        && !areSeparateIn(source, target.getUuid(), adopted.getUuid())
        && !mayLackDeletion(state.cluster(), source.cluster().getUuid(), target, adopted)
        && (adopted.getFromJoiner()
            || UnfollowedCopies.isMergedInSource(state, source, target, adopted.getUuid())
            || !mayShareBranch(state, source, target, adopted))
        && !Names.isRecoveredName(target.getName())
        && DocumentRouting.haveSameRouting(target, adopted)
        && PendingDeletions.findTombstone(state, target).isEmpty()
        && PendingDeletions.findTombstone(state, adopted).isEmpty();
  }

  /**
   * Returns whether {@code catalog} has the two indices under different names. A delete under one
   * name was not meant for the other, and one branch may have written to both.
   */
  static boolean areSeparateIn(ClusterState catalog, long firstUuid, long secondUuid) {
    IndexInfo firstVisible = findVisibleIndex(catalog, firstUuid);
    IndexInfo secondVisible = findVisibleIndex(catalog, secondUuid);
    return firstVisible != null
        && secondVisible != null
        && firstVisible.getUuid() != secondVisible.getUuid();
  }

  /**
   * Returns whether a leader whose loss was accepted may have deleted {@code target} or {@code
   * adopted}. Its tombstone can still arrive, and a join cannot be undone.
   *
   * @param reporterUuid the cluster whose tombstones have just been merged
   */
  static boolean mayLackDeletion(
      ClusterInfo cluster, String reporterUuid, IndexInfo target, IndexInfo adopted) {
    long firstEpoch =
        Math.min(
            PendingDeletions.getFirstOrigin(target).getEpoch(),
            PendingDeletions.getFirstOrigin(adopted).getEpoch());
    // A joiner's documents are new writes, which void every earlier deletion.
    return !adopted.getFromJoiner()
        && cluster.getLeadership().getEpochsList().stream()
            .anyMatch(
                record ->
                    record.getOutcome() == EpochRecord.Outcome.LOSS_ACCEPTED
                        && record.getEpoch() >= firstEpoch
                        && !record.getLeaderUuid().equals(reporterUuid));
  }

  /** Returns index {@code uuid} or, if that is hidden, its target. Returns null if it is absent. */
  public static @Nullable IndexInfo findVisibleIndex(ClusterState state, long uuid) {
    IndexInfo index = state.indices().get(uuid);
    return index == null || ClusterState.isVisible(index)
        ? index
        : state.indices().get(index.getMergedInto());
  }

  /**
   * Call it for an index that this cluster begins to lead. A visible one takes the group's writes
   * from now on, so a later merge must honor its origins and tombstones.
   */
  public static void endJoinIfVisible(IndexInfo.Builder index) {
    if (index.getMergedInto() == 0) {
      index.clearFromJoiner().clearIsJoinDeferred().clearWasJoined();
    }
  }

  /** Repeats {@link #endJoinIfVisible} if a member's entry of a shared index shows its effect. */
  static void inheritEndOfJoin(Transaction transaction, IndexInfo remote) {
    IndexInfo local = transaction.getIndex(remote.getUuid());
    if (local.getFromJoiner() && !remote.getFromJoiner()) {
      transaction.putIndex(local.toBuilder().clearFromJoiner().build());
    }
  }

  /**
   * Call it on a follower when the leader has moved or deleted {@code hidden}. The follower may
   * retain a target that the leader lacks, and so never updates.
   */
  public static void removeFromTarget(Transaction transaction, IndexInfo hidden) {
    IndexInfo target = transaction.getState().indices().get(hidden.getMergedInto());
    if (target != null && target.getMergedUuidsList().contains(hidden.getUuid())) {
      List<Long> remaining =
          target.getMergedUuidsList().stream().filter(uuid -> uuid != hidden.getUuid()).toList();
      transaction.putIndex(
          target.toBuilder()
              .clearMergedUuids()
              .addAllMergedUuids(remaining)
              .setMergePending(target.getMergePending() && !remaining.isEmpty())
              .build());
    }
  }

  /**
   * On the leader, makes each hidden index without a target visible. A follower retains one that
   * its leader never had, even when that leader deletes the target.
   */
  public static void releaseOrphans(Transaction transaction) {
    for (IndexInfo index : transaction.getState().unfrozenIndices().values()) {
      ClusterState state = transaction.getState();
      if (index.getMergedInto() != 0 && !state.hasIndex(index.getMergedInto())) {
        IndexInfo.Builder released =
            index.toBuilder()
                .clearMergedInto()
                .setName(IndexRenames.selectFreeName(state, index.getName(), index));
        endJoinIfVisible(released);
        transaction.putIndex(IndexRenames.recordRename(transaction, released, index).build());
        Aliases.addAdoptedTarget(transaction, released.getName(), index.getName());
      }
    }
  }

  /** Call it after a tail source of the shard {@code key} was removed. */
  static void onTailRecovered(Transaction transaction, ShardKey key) {
    IndexInfo index = transaction.getIndex(key.getIndexUuid());
    if (!ClusterState.isVisible(index)) {
      addSource(transaction, index, key.getShard());
    } else if (index.getMergePending()
        && transaction.listShards(index).stream()
            .flatMap(shard -> shard.getTailSourcesList().stream())
            .allMatch(source -> source.getIndexUuid() == 0)) {
      transaction.putIndex(index.toBuilder().clearMergePending().build());
      index
          .getMergedUuidsList()
          .forEach(uuid -> recordJoin(transaction, transaction.getIndex(uuid)));
    }
  }

  /** A join does not count while a member that has listed {@code hidden} still sends its tail. */
  private static void recordJoin(Transaction transaction, IndexInfo hidden) {
    if (!hidden.getIsJoinDeferred()
        && transaction.listShards(hidden).stream()
            .flatMap(shard -> shard.getTailSourcesList().stream())
            .allMatch(source -> source.getTransportAddress().isEmpty())) {
      transaction.putIndex(hidden.toBuilder().setWasJoined(true).build());
    }
  }

  /** Returns whether the target's primaries are joining {@code hidden} for the first time. */
  static boolean isFirstJoinRunning(Transaction transaction, IndexInfo hidden) {
    return !hidden.getWasJoined()
        && !hidden.getIsJoinDeferred()
        && Stream.ofNullable(transaction.getState().indices().get(hidden.getMergedInto()))
            .flatMap(target -> transaction.listShards(target).stream())
            .flatMap(shard -> shard.getTailSourcesList().stream())
            .anyMatch(source -> source.getIndexUuid() == hidden.getUuid());
  }

  /** Starts the merges into {@code target} again on a new leader, which may lack their results. */
  public static void restartMerges(Transaction transaction, IndexInfo target) {
    for (long uuid : target.getMergedUuidsList()) {
      restartMerge(transaction, transaction.getIndex(uuid));
    }
  }

  /** Makes {@code hidden} a new tail source of every shard of its target. */
  static void restartMerge(Transaction transaction, IndexInfo hidden) {
    for (int shard = 0; shard < hidden.getShardCount(); shard++) {
      addSource(transaction, hidden, shard);
    }
  }

  /** Call it on the leader before it deletes {@code hidden} without its target. */
  static void cancelMerge(Transaction transaction, IndexInfo hidden) {
    IndexInfo target = transaction.getIndex(hidden.getMergedInto());
    for (ShardPlacement shard : transaction.listShards(target)) {
      shard.getTailSourcesList().stream()
          .filter(source -> source.getIndexUuid() == hidden.getUuid())
          .findAny()
          .ifPresent(source -> TailSources.remove(transaction, shard, source.getCluster()));
    }
    removeFromTarget(transaction, hidden);
  }

  private static boolean mayShareBranch(
      ClusterState state, ClusterState source, IndexInfo target, IndexInfo adopted) {
    // A member that has never led or mirrored the target's first epoch has none of its operations.
    boolean hasSeenTargetEpoch =
        source.cluster().getCatalog().getLatestBranch().getEpoch() >= target.getOrigin().getEpoch();
    return wasWrittenByFollower(adopted)
        || (hasSeenTargetEpoch && mayHaveReplaced(state, adopted, target))
        || Stream.concat(
                Stream.of(target), target.getMergedUuidsList().stream().map(state.indices()::get))
            .filter(part -> !part.getFromJoiner())
            .anyMatch(part -> wasWrittenByFollower(part) || mayHaveReplaced(source, part, adopted));
  }

  /**
   * Such an index may have branches from before its origin. Its deletes were also not meant for the
   * leader's index of that name, whose later writes they would outrank.
   */
  private static boolean wasWrittenByFollower(IndexInfo index) {
    return index.getWasLocal() || Branch.mayRepeatOrigins(index);
  }

  /**
   * Returns whether a leader may have created {@code successor} after its retention deleted {@code
   * index}. That leaves no tombstone in {@code catalog}, only a mark.
   */
  private static boolean mayHaveReplaced(
      ClusterState catalog, IndexInfo index, IndexInfo successor) {
    return !catalog.indices().containsKey(index.getUuid())
        && !successor.getCreatedOutsideCatalog()
        && CatalogMarks.covers(
            catalog.cluster().getCatalog().getSeenVersionsMap(), index.getOrigin());
  }

  private static void addSource(Transaction transaction, IndexInfo hidden, int shardIndex) {
    ShardPlacement shard = transaction.getShard(new ShardId(hidden.getMergedInto(), shardIndex));
    // The version in the name outdates the report of a merge that began before this call.
    RemoteShard.Builder source =
        RemoteShard.newBuilder()
            .setCluster(
                "_merge/"
                    + ShardId.formatUuid(hidden.getUuid())
                    + "/"
                    + transaction.getPendingVersion())
            .setIndexUuid(hidden.getUuid())
            .setJoined(hidden.getFromJoiner());
    transaction.putShard(
        shard.toBuilder()
            .clearTailSources()
            .addAllTailSources(
                shard.getTailSourcesList().stream()
                    .filter(other -> other.getIndexUuid() != hidden.getUuid())
                    .toList())
            .addTailSources(source));
    transaction.putIndex(
        transaction.getIndex(hidden.getMergedInto()).toBuilder().setMergePending(true).build());
  }
}
