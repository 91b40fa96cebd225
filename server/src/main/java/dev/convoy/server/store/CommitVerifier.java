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
import org.jspecify.annotations.Nullable;

/**
 * Reports stored commits that lack an object, so that their primaries upload them again. A shard
 * costs one listing and at most one read of its manifest. Not thread-safe.
 */
final class CommitVerifier {
  static final int MAX_SHARDS_PER_RUN = 10;

  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

  private final StoreControl control;
  private final CommitRepository repository;
  private final SequencedSet<ShardId> pendingShards = new LinkedHashSet<>();

  CommitVerifier(StoreControl control, CommitRepository repository) {
    this.control = control;
    this.repository = repository;
  }

  void addShards(List<ShardId> shardIds) {
    pendingShards.addAll(shardIds);
  }

  /** Stops at the first failure. That shard is then retried after the others. Blocks. */
  void verifyNextShards() throws IOException, InterruptedException {

    for (ShardId shardId : pendingShards.stream().limit(MAX_SHARDS_PER_RUN).toList()) {
      pendingShards.addLast(shardId);
      verifyShard(shardId);
      pendingShards.remove(shardId);
    }
  }

  private void verifyShard(ShardId shardId) throws IOException, InterruptedException {
    ShardPlacement placement = StoreControl.getPlacement(control.getState(), shardId);
    ObjectKey manifestKey = ObjectKey.tryParse(placement.getCommit().getManifestKey());
    if (manifestKey == null) {
      return;
    }
    Set<ObjectKey> storedKeys = repository.listObjects(manifestKey.directory()).keySet();
    ObjectKey missingKey = findMissingObject(manifestKey, storedKeys);
    ShardPlacement latest = StoreControl.getPlacement(control.getState(), shardId);
    if (missingKey == null || !latest.getCommit().equals(placement.getCommit())) {
      return;
    }

    TransferPool.waitForResult(
        control
            .submit(
                control.getLocalCluster(),
                shardId,
                StoreCommand.newBuilder().setReportDamage(missingKey.getName()))
            .orTimeout(REPORT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
  }

  /** One object suffices, because the upload stores every chunk that its own listing lacks. */
  private @Nullable ObjectKey findMissingObject(ObjectKey manifestKey, Set<ObjectKey> storedKeys)
      throws IOException {
    List<ObjectKey> chunkKeys =
        storedKeys.contains(manifestKey) ? repository.findChunkKeys(manifestKey) : null;
    return chunkKeys == null
        ? manifestKey
        : chunkKeys.stream().filter(key -> !storedKeys.contains(key)).findFirst().orElse(null);
  }
}
