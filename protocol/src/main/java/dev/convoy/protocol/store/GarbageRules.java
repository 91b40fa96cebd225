package dev.convoy.protocol.store;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitPin;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.compaction.CompactionPlanner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the objects that a committed cluster state proves to be unreachable. Nothing else deletes
 * an object of a shard.
 *
 * <p>A shard's directory is in use while the state {@link #isDirectoryInUse names the shard}, and
 * wholly garbage otherwise. In the directory of a placed shard, an object is garbage if its
 * generation is not above {@link #getMaxGarbageGeneration} and no root refers to it. The roots are
 * the current commit, the pinned ones, and the one that a deletion of the index has kept.
 *
 * <p>Only the current commit becomes another root, no later commit can refer to garbage (see {@link
 * UploadPlan}), and a restore copies into a new directory. A deletion that is based on an outdated
 * state, or delayed for any time, is therefore safe.
 */
public final class GarbageRules {
  /** Reads manifests from the store. */
  @FunctionalInterface
  public interface ManifestReader<E extends Exception> {
    /** Returns the chunks of a manifest, or null if it is missing or corrupt. */
    @Nullable List<ObjectKey> findChunkKeys(ObjectKey manifestKey) throws E;
  }

  private GarbageRules() {}

  /** Returns the garbage among {@code candidates}, which may have been listed at any time. */
  public static <E extends Exception> List<ObjectKey> listGarbage(
      ClusterState state,
      ShardPlacement placement,
      Collection<ObjectKey> candidates,
      ManifestReader<E> manifests)
      throws E {
    // The erasure of what a compaction has removed takes precedence over a retention.
    if (placement.getRetainsObjects()
        && placement.getCollectedStart() >= placement.getCommit().getHistoryStart()
        && RunningTime.getMillis(state.cluster())
            < CompactionPlanner.getRetentionEndMillis(state, placement)) {
      return List.of();
    }
    ObjectKey current = ObjectKey.tryParse(placement.getCommit().getManifestKey());
    Set<ObjectKey> reachable = new HashSet<>();
    if (current != null) {
      List<ObjectKey> currentChunks = manifests.findChunkKeys(current);
      if (currentChunks == null) {
        return List.of();
      }
      reachable.addAll(currentChunks);
      reachable.add(current);
    }
    for (ObjectKey pinned : listOtherRoots(state, placement)) {
      List<ObjectKey> pinnedChunks = manifests.findChunkKeys(pinned);
      // The holder of a damaged manifest has to move to the current commit.
      if (pinnedChunks != null) {
        reachable.addAll(pinnedChunks);
        reachable.add(pinned);
      }
    }
    long maxGeneration = getMaxGarbageGeneration(placement);
    return candidates.stream()
        .filter(key -> key.generation() <= maxGeneration && !reachable.contains(key))
        .toList();
  }

  /** Returns whether the shard is placed, can be undeleted or is being restored. */
  public static boolean isDirectoryInUse(ClusterState state, ShardId shardId) {
    DetachedIndex detached = state.detachedIndices().get(shardId.indexUuid());
    return state.shards().containsKey(shardId)
        || (detached != null && detached.getRestore().getFailure().isEmpty());
  }

  /** A deleted index can return in a merge, and then shares its directories with its snapshot. */
  private static List<ObjectKey> listOtherRoots(ClusterState state, ShardPlacement placement) {
    DetachedIndex deleted = state.detachedIndices().get(placement.getKey().getIndexUuid());
    return Stream.concat(
            placement.getCommitPinsList().stream().map(CommitPin::getCommit),
            Stream.ofNullable(deleted)
                .map(index -> index.getShards(placement.getKey().getShard()).getCommit()))
        .map(StoredCommit::getManifestKey)
        .filter(key -> !key.isEmpty())
        .map(ObjectKey::parse)
        .toList();
  }

  /**
   * Returns the garbage in one directory of a snapshot repository, whose objects {@code
   * RepositoryRules} describes. Nothing is garbage beside a root that cannot be read.
   *
   * @param roots the manifests or root objects that the catalog of attempt {@code number} reaches
   */
  public static <E extends Exception> List<ObjectKey> listRepositoryGarbage(
      long number,
      Collection<ObjectKey> roots,
      Collection<ObjectKey> candidates,
      ManifestReader<E> manifests)
      throws E {
    Set<ObjectKey> reachable = new HashSet<>(roots);
    for (ObjectKey root : roots) {
      List<ObjectKey> chunks = manifests.findChunkKeys(root);
      if (chunks == null) {
        return List.of();
      }
      reachable.addAll(chunks);
    }
    return candidates.stream()
        .filter(key -> key.generation() < number && !reachable.contains(key))
        .toList();
  }

  /** Returns the generation above which an object may belong to an unfinished upload. */
  public static long getMaxGarbageGeneration(ShardPlacement placement) {
    ObjectKey current = ObjectKey.tryParse(placement.getCommit().getManifestKey());
    return Math.max(current == null ? 0 : current.generation(), placement.getDiscardedGeneration());
  }

  /** Returns whether any of {@code keys} has a higher generation than the current commit. */
  public static boolean hasNewerObjects(ShardPlacement placement, Collection<ObjectKey> keys) {
    ObjectKey current = ObjectKey.tryParse(placement.getCommit().getManifestKey());
    return current != null
        && keys.stream().anyMatch(key -> key.generation() > current.generation());
  }

  /**
   * Returns the listed objects of the directories that are not in use.
   *
   * @param state must hold every change that committed before the listing. An older one lacks the
   *     shards that were created meanwhile.
   */
  public static <K> List<K> listDeletedShardObjects(
      ClusterState state, Map<ShardId, ? extends Collection<K>> keysByShard) {
    List<K> garbage = new ArrayList<>();
    keysByShard.forEach(
        (shardId, keys) -> {
          if (!isDirectoryInUse(state, shardId)) {
            garbage.addAll(keys);
          }
        });
    return garbage;
  }

  /** Returns a command without effect. After it, a node's state holds every earlier change. */
  public static StoreCommand.Builder createReadBarrier() {
    return StoreCommand.newBuilder().setReleasePin("");
  }
}
