package dev.convoy.protocol.controller.restore;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.RetainedDeletion;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.snapshot.Restore;
import java.util.List;

/**
 * Fills the indices of a restore that has no object store. Each is placed in the form of a deleted
 * index, so that no client or follower sees it, and a failed restore releases it like one. Its
 * commit has no objects, and a copy rebuilds from the {@link Restore#findLocalSource source's}
 * copies. The result is published once a majority of every shard has the log.
 */
final class LocalRestores {
  private LocalRestores() {}

  /** Each shard gets the voters of its source, which can link the files. */
  static void placeTargets(Transaction transaction, List<DetachedIndex> targets) {
    IndexOrigin origin = CatalogMarks.getBranchStart(transaction.getCluster());
    for (DetachedIndex target : targets) {
      IndexInfo index = target.getIndex();
      transaction.putIndex(
          IndexInfo.newBuilder()
              .setUuid(index.getUuid())
              .setSourceUuid(index.getSourceUuid())
              .setName(index.getName())
              .setShardCount(index.getShardCount())
              .putAllSettings(index.getSettingsMap())
              .setMappingJson(index.getMappingJson())
              .setMappingVersion(index.getMappingVersion())
              .setPlacementGroup(index.getPlacementGroup())
              .setUsesLocalIncarnations(true)
              .setOrigin(origin)
              .setRetainedDeletion(
                  RetainedDeletion.newBuilder()
                      .setOrigin(origin)
                      .setRunningMillis(transaction.getRunningMillis())
                      .setIsForUploadOnly(true))
              .build());
      for (int shard = 0; shard < index.getShardCount(); shard++) {
        ShardPlacement source =
            transaction.getShard(new ShardId(target.getRestore().getSnapshotIndexUuid(), shard));
        transaction.putShard(
            ShardPlacement.newBuilder()
                .setKey(new ShardId(index.getUuid(), shard).toKey())
                .setTerm(1)
                .setCreatedVersion(transaction.getPendingVersion())
                .addAllVoters(source.getVotersList())
                .setPrimary(
                    source.getVotersList().contains(source.getPrimary())
                        ? source.getPrimary()
                        : source.getVoters(0))
                .setCommit(target.getShards(shard).getCommit()));
      }
    }
    // The usual check of the limit would make room by removing the source.
    int limit = ClusterSettings.getMaxShardCount(transaction.getCluster());
    if (transaction.getState().shards().size() > limit) {
      throw new ConvoyException(
          ErrorCode.VALIDATION,
          "the restore would exceed [cluster.max_shards] of %d; raise it, or purge other snapshots"
              .formatted(limit));
    }
  }

  /** Call it when a majority has {@code log}. Further copies then replay the primary's history. */
  static void finishShard(
      Transaction transaction,
      ShardPlacement placement,
      DetachedIndex.Shard.Builder shard,
      StoredCommit log) {
    if (log.getEnd() == shard.getCommit().getEnd()
        && log.getDigest() == shard.getCommit().getDigest()) {
      shard.setIsFinal(true);
      if (placement.getCommit().getManifestKey().isEmpty()) {
        transaction.putShard(placement.toBuilder().clearCommit());
      }
    }
  }
}
