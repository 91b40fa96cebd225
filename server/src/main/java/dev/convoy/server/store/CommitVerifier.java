package dev.convoy.server.store;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.protocol.store.ObjectKey;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Reports stored commits that lack an object, so that their primaries upload them again. A shard
 * costs one listing and at most one read of its manifest. Not thread-safe.
 */
final class CommitVerifier {
  static final int MAX_SHARDS_PER_RUN = 10;

  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

  private final StoreControl control;
  private final CommitRepository repository;
  private final DeferredCollections deferredCollections;
  private final SequencedSet<ShardId> pendingShards = new LinkedHashSet<>();

  CommitVerifier(
      StoreControl control, CommitRepository repository, DeferredCollections deferredCollections) {
    this.control = control;
    this.repository = repository;
    this.deferredCollections = deferredCollections;
  }

  void addShards(List<ShardId> shardIds) {
    pendingShards.addAll(shardIds);
  }

  /** Stops at the first failure. That shard is then retried after the others. Blocks. */
  void verifyNextShards() throws IOException, InterruptedException {
    for (ShardId shardId : pendingShards.stream().limit(MAX_SHARDS_PER_RUN).toList()) {
      pendingShards.addLast(shardId);
      deferredCollections.runCheck(shardId, () -> verifyShard(shardId));
      pendingShards.remove(shardId);
    }
  }

  /** Returns whether the shard's directory has exactly the objects of its current commit. */
  private boolean verifyShard(ShardId shardId) throws IOException, InterruptedException {
    ShardPlacement placement = StoreControl.getPlacement(control.getState(), shardId);
    ObjectKey manifestKey = ObjectKey.tryParse(placement.getCommit().getManifestKey());
    if (manifestKey == null) {
      return false;
    }
    Set<ObjectKey> storedKeys = repository.listObjects(manifestKey.directory()).keySet();
    List<ObjectKey> chunkKeys =
        storedKeys.contains(manifestKey) ? repository.findChunkKeys(manifestKey) : null;
    ShardPlacement latest = StoreControl.getPlacement(control.getState(), shardId);
    if (!latest.getCommit().equals(placement.getCommit())) {
      return false;
    }
    if (chunkKeys == null) {
      reportDamage(shardId, manifestKey);
      return false;
    }
    for (ObjectKey key : chunkKeys) {
      if (!storedKeys.contains(key)) {
        // One object suffices, because the upload stores every chunk that its own listing lacks.
        reportDamage(shardId, key);
        return false;
      }
    }
    return storedKeys.size() == Set.copyOf(chunkKeys).size() + 1;
  }

  private void reportDamage(ShardId shardId, ObjectKey missingKey)
      throws IOException, InterruptedException {
    TransferPool.waitForResult(
        control
            .submit(
                control.getLocalCluster(),
                shardId,
                StoreCommand.newBuilder().setReportDamage(missingKey.getName()))
            .orTimeout(REPORT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
  }
}
