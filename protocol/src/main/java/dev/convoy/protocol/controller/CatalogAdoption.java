package dev.convoy.protocol.controller;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Applies, on a new leader, a {@link CatalogExport} of a cluster that now follows it: adopts the
 * indices and mapped fields that never arrived here, and tells shards where their tails are.
 */
public final class CatalogAdoption {
  private static final Comparator<IndexInfo> CREATION_ORDER =
      Comparator.comparing(
          IndexInfo::getOrigin,
          Comparator.comparingLong(IndexOrigin::getEpoch)
              .thenComparingLong(IndexOrigin::getVersion));

  /** Acknowledged documents use the source's fields, so field limits must not refuse them. */
  private static final Map<String, String> NO_MAPPING_LIMITS =
      Map.of(
          IndexSettings.FIELD_LIMIT,
          Integer.toString(Integer.MAX_VALUE),
          IndexSettings.DEPTH_LIMIT,
          Integer.toString(Integer.MAX_VALUE));

  private CatalogAdoption() {}

  /** Applies an update that its source exported in this cluster's epoch. */
  public static void apply(Transaction transaction, MetadataDelta update) {
    String source = update.getCluster().getName();
    if (update.getCluster().getCatalog().getJoinedEpoch() == transaction.getCluster().getEpoch()) {
      // It has a former member's name at most, not its data.
      forgetSource(transaction, source);
    } else if (update.getBaseVersion() == 0) {
      if (transaction.getCluster().getFailover().getUnadoptedClustersList().contains(source)) {
        adoptIndices(transaction, update);
      }
      Set<Long> sourceIndices =
          update.getIndicesList().stream().map(IndexInfo::getUuid).collect(Collectors.toSet());
      for (ShardPlacement shard : transaction.getState().shards().values()) {
        if (!sourceIndices.contains(shard.getKey().getIndexUuid())) {
          TailSources.remove(transaction, shard, source);
        }
      }
      markAdopted(transaction, source);
    }
    for (ShardPlacement remote : update.getShardsList()) {
      ShardPlacement shard = transaction.getState().shards().get(ShardId.fromKey(remote.getKey()));
      int position = shard == null ? -1 : TailSources.findSource(shard, source);
      if (shard != null && position >= 0 && remote.hasUpstream()) {
        transaction.putShard(
            shard.toBuilder()
                .setTailSources(
                    position,
                    shard.getTailSources(position).toBuilder().mergeFrom(remote.getUpstream())));
      }
    }
  }

  /**
   * Stops waiting for {@code source}, which holds no copy of this catalog. If it is a former leader
   * that was rebuilt empty, its writes are gone, so indices stay incomplete until that is accepted.
   */
  public static void forgetSource(Transaction transaction, String source) {
    for (ShardPlacement shard : transaction.getState().shards().values()) {
      int position = TailSources.findSource(shard, source);
      if (position >= 0) {
        transaction.putShard(
            TailSources.scheduleDuplicateRemoval(transaction, shard).removeTailSources(position));
      }
    }
    markAdopted(transaction, source);
  }

  private static void markAdopted(Transaction transaction, String source) {
    List<String> remaining =
        Lists.copyWithout(
            transaction.getCluster().getFailover().getUnadoptedClustersList(), source);
    transaction.updateCluster(
        cluster ->
            cluster
                .getFailoverBuilder()
                .clearUnadoptedClusters()
                .addAllUnadoptedClusters(remaining));
  }

  private static void adoptIndices(Transaction transaction, MetadataDelta snapshot) {
    ClusterInfo cluster = transaction.getCluster();
    Map<Long, IndexInfo> unseen = new LinkedHashMap<>();
    for (IndexInfo remote : snapshot.getIndicesList()) {
      IndexInfo local = transaction.getState().indices().get(remote.getUuid());
      if (local != null) {
        mergeMapping(transaction, local, remote);
      } else if (!CatalogExport.hasSeen(cluster.getCatalog(), remote)) {
        unseen.put(
            remote.getUuid(), IndexAges.convertTimes(transaction, snapshot.getCluster(), remote));
      }
    }
    for (IndexInfo index : unseen.values()) {
      if (index.getStream().isEmpty()) {
        adoptIndex(transaction, index.toBuilder(), null);
      }
    }
    for (StreamInfo stream : snapshot.getStreamsList()) {
      List<IndexInfo> indices =
          stream.getIndexUuidsList().stream()
              .filter(unseen::containsKey)
              .map(uuid -> requireNonNull(unseen.get(uuid)))
              .toList();
      if (!indices.isEmpty()) {
        adoptBackingIndices(transaction, stream, indices);
      }
    }
    CatalogInfo sourceCatalog = snapshot.getCluster().getCatalog();
    transaction.updateCluster(
        updated -> {
          // A partial source has seen indices that it does not hold; a later source may still have
          // them.
          if (!sourceCatalog.getPartial()) {
            CatalogExport.mergeSeenVersions(updated.getCatalogBuilder(), sourceCatalog);
          }
        });
  }

  private static void adoptBackingIndices(
      Transaction transaction, StreamInfo remote, List<IndexInfo> indices) {
    String name =
        transaction.getState().indicesByName().containsKey(remote.getName())
            ? Names.formatRecoveredName(remote.getName(), indices.getFirst().getOrigin())
            : remote.getName();
    StreamInfo local = transaction.getState().streams().get(name);
    List<Long> uuids = new ArrayList<>(local == null ? List.of() : local.getIndexUuidsList());
    for (IndexInfo index : indices) {
      // The write index belongs to the current epoch and stays last.
      int position = local == null ? uuids.size() : uuids.size() - 1;
      while (position > 0
          && CREATION_ORDER.compare(transaction.getIndex(uuids.get(position - 1)), index) > 0) {
        position--;
      }
      adoptIndex(
          transaction,
          IndexAges.markRolledOver(transaction, index.toBuilder().setStream(name)),
          uuids.isEmpty() ? null : transaction.getIndex(uuids.getLast()));
      uuids.add(position, index.getUuid());
    }
    StreamInfo base = local == null ? remote : local;
    StreamInfo stream =
        base.toBuilder()
            .setName(name)
            .setGeneration(Math.max(base.getGeneration(), remote.getGeneration()))
            .clearIndexUuids()
            .addAllIndexUuids(uuids)
            .build();
    transaction.putStream(stream);
    if (local == null) {
      Streams.appendWriteIndex(transaction, stream);
    }
  }

  private static void adoptIndex(
      Transaction transaction, IndexInfo.Builder builder, @Nullable IndexInfo neighbor) {
    if (Names.isUsed(transaction.getState(), builder.getName())) {
      builder.setName(Names.formatRecoveredName(builder.getName(), builder.getOrigin()));
    }
    // The clusters adopted earlier did not have this index. Any other may hold more than the
    // source.
    List<String> sources = transaction.getCluster().getFailover().getUnadoptedClustersList();
    IndexInfo index = TailSources.setIncomplete(builder.clearFollow(), sources).build();
    Indices.add(transaction, index, neighbor);
    for (ShardPlacement shard : transaction.listShards(index)) {
      transaction.putShard(shard.toBuilder().addAllTailSources(TailSources.create(sources)));
    }
  }

  private static void mergeMapping(Transaction transaction, IndexInfo local, IndexInfo remote) {
    if (local.getMappingJson().equals(remote.getMappingJson())
        && local.getMappingVersion() >= remote.getMappingVersion()) {
      return;
    }
    String merged =
        transaction
            .getMappingMerger()
            .merge(local.getMappingJson(), remote.getMappingJson(), true, NO_MAPPING_LIMITS);
    // Both clusters may have used the same version numbers since the fork.
    transaction.putIndex(
        local.toBuilder()
            .setMappingJson(merged)
            .setMappingVersion(Math.max(local.getMappingVersion(), remote.getMappingVersion()) + 1)
            .build());
  }
}
