package dev.convoy.protocol.store;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.RecordCommit;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of one attempt to replace a shard's stored commit, the base, with a new one.
 *
 * <p>The new commit refers only to objects that {@link GarbageRules} cannot have selected while the
 * base is current: the base's own and those of a higher generation. The controller records it only
 * if the base and the discarded generation are still current.
 */
public final class UploadPlan {
  private final ShardPlacement base;
  private final String directory;
  private final long minUnreferencedGeneration;
  private final Map<String, Map.Entry<ObjectKey, Long>> reusableByHash = new HashMap<>();
  private long generation;

  /** An object of the base is missing, as if the upload of a newer commit had collected it. */
  private boolean mayHaveForgottenCommit;

  private UploadPlan(ClusterState state, ShardPlacement base, long firstAttemptVersion) {
    this.base = base;
    directory = ObjectKey.formatShardDirectory(state.cluster(), ShardId.fromKey(base.getKey()));
    minUnreferencedGeneration =
        Math.max(
            base.getCommit().getManifestKey().isEmpty() ? firstAttemptVersion : 0,
            GarbageRules.getMaxGarbageGeneration(base) + 1);
    generation = Math.max(state.version(), minUnreferencedGeneration);
  }

  /**
   * Plans an upload by the primary of {@code term}, or fails if that term is not current.
   *
   * @param firstAttemptVersion the cluster state version when the caller made its first attempt.
   *     Without a base, older objects may belong to a deleted shard and are not reused.
   */
  public static UploadPlan create(
      ClusterState state, ShardId shardId, long term, long firstAttemptVersion) {
    return new UploadPlan(state, getPlacementInTerm(state, shardId, term), firstAttemptVersion);
  }

  /** Fails once the term has ended, after which the controller would refuse the commit. */
  public void checkTerm(ClusterState state) {
    var _ = getPlacementInTerm(state, ShardId.fromKey(base.getKey()), base.getTerm());
  }

  private static ShardPlacement getPlacementInTerm(ClusterState state, ShardId shardId, long term) {
    ShardPlacement placement = state.shards().get(shardId);
    if (placement == null || placement.getTerm() != term) {
      throw ConvoyException.shardUnavailable(
          "term " + term + " of shard [" + shardId + "] is no longer current");
    }
    return placement;
  }

  /**
   * Fails if a primary with {@code ownMarks} must not record {@code remote}. Copies of its cluster
   * would be rebuilt from that commit, and lose the tail that it lacks.
   */
  public static void checkImport(StoredCommit remote, HighWaterMarks ownMarks) {
    if (remote.hasMarks() && !HighWaterMarks.fromCommit(remote).covers(ownMarks)) {
      throw ConvoyException.shardUnavailable(
          "the upstream's stored commit, with end "
              + remote.getEnd()
              + ", lacks the copy's marks "
              + ownMarks);
    }
  }

  public String getDirectory() {
    return directory;
  }

  public @Nullable ObjectKey findBaseManifestKey() {
    return ObjectKey.tryParse(base.getCommit().getManifestKey());
  }

  /** Returns whether a reader has reported the object called {@code name}. */
  public boolean isDamaged(String name) {
    return base.getDamagedObjectsList().contains(name);
  }

  /** Returns whether a reader has reported an object with the content of {@code key}. */
  public boolean isContentDamaged(ObjectKey key) {
    return base.getDamagedObjectsList().stream().anyMatch(name -> name.endsWith(key.contentHash()));
  }

  /**
   * Selects the objects that the new commit may reuse, and raises its generation to theirs. After a
   * restore they can be ahead of the state version, and {@link GarbageRules} would spare them.
   *
   * @param storedSizes the listing of the shard's directory
   * @param baseChunks the chunks of the base, or none if its manifest cannot be read
   */
  public void selectReusableObjects(Map<ObjectKey, Long> storedSizes, Set<ObjectKey> baseChunks) {
    mayHaveForgottenCommit =
        GarbageRules.hasNewerObjects(base, storedSizes.keySet())
            && !(storedSizes.containsKey(findBaseManifestKey())
                && storedSizes.keySet().containsAll(baseChunks));
    for (Map.Entry<ObjectKey, Long> object : storedSizes.entrySet()) {
      ObjectKey key = object.getKey();
      generation = Math.max(generation, key.generation());
      if (isDamaged(key.getName())) {
        continue;
      }
      if (baseChunks.contains(key)) {
        reusableByHash.put(key.contentHash(), object);
      } else if (key.generation() >= minUnreferencedGeneration) {
        reusableByHash.putIfAbsent(key.contentHash(), object);
      }
    }
  }

  /** Returns a stored object with this content, or null if the content must be uploaded. */
  public @Nullable ObjectKey findReusableObject(String contentHash, long sizeBytes) {
    Map.Entry<ObjectKey, Long> object = reusableByHash.get(contentHash);
    return object != null && object.getValue() == sizeBytes ? object.getKey() : null;
  }

  public ObjectKey createKey(String contentHash) {
    return new ObjectKey(directory, generation, contentHash);
  }

  /** Returns the base if it needs no repair and has the position of {@code summary}, or null. */
  public @Nullable StoredCommit findEquivalentBase(StoredCommit summary) {
    StoredCommit commit = base.getCommit();
    return base.getDamagedObjectsCount() == 0
            && commit.getEnd() == summary.getEnd()
            && commit.getDigest() == summary.getDigest()
        ? commit
        : null;
  }

  /**
   * Returns whether the upload of {@code summary} must skip garbage collection. It only repairs the
   * base, and newer objects may be the last copy of writes that a restore has lost. The erasure of
   * what a compaction has removed takes precedence.
   */
  public boolean mustRetainObjects(StoredCommit summary) {
    StoredCommit commit = base.getCommit();
    return (base.getRetainsObjects() || mayHaveForgottenCommit)
        && commit.getEnd() == summary.getEnd()
        && commit.getDigest() == summary.getDigest()
        && base.getCollectedStart() >= summary.getHistoryStart();
  }

  /** Returns the command that records {@code commit}, once all its objects are stored. */
  public StoreCommand.Builder createRecordCommand(StoredCommit commit) {
    return StoreCommand.newBuilder()
        .setExpectedDiscardedGeneration(base.getDiscardedGeneration())
        .setRecordCommit(
            RecordCommit.newBuilder()
                .setTerm(base.getTerm())
                .setExpectedManifestKey(base.getCommit().getManifestKey())
                .setCommit(commit)
                .setRetainsObjects(mustRetainObjects(commit))
                .addAllReplacedObjects(base.getDamagedObjectsList()));
  }
}
