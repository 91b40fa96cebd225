package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import java.util.Collections;
import java.util.List;

/**
 * Reduces a cluster's metadata to what another cluster needs. The result is a {@link MetadataDelta}
 * without nodes, whose shards hold only the primary's address, as {@code upstream}. Its {@code
 * cluster} is set unless nothing changed.
 */
public final class CatalogExport {
  private CatalogExport() {}

  /**
   * Returns the catalog changes for cluster {@code reader}.
   *
   * @param base the state that the reader knows, or {@link ClusterState#EMPTY} for a snapshot
   * @param delta the change from {@code base} to {@code state}
   */
  public static MetadataDelta export(
      ClusterState base, ClusterState state, MetadataDelta delta, String reader) {
    MetadataDelta.Builder update =
        MetadataDelta.newBuilder()
            .addAllRemovedIndices(delta.getRemovedIndicesList())
            .addAllStreams(
                delta.getStreamsList().stream()
                    .map(stream -> exportStream(base, state, stream))
                    .toList())
            .addAllRemovedStreams(delta.getRemovedStreamsList());
    boolean isLeader = Leadership.isLeader(state.cluster());
    delta.getIndicesList().stream()
        .filter(index -> isLeader || index.hasFollow())
        .map(LocalSettings::removeOverrides)
        .forEach(update::addIndices);
    if (isLeader) {
      delta.getResourcesList().stream()
          .filter(Resources::isInCatalog)
          .forEach(update::addResources);
      delta.getRemovedResourcesList().stream()
          .filter(Resources::isInCatalog)
          .forEach(update::addRemovedResources);
    }
    for (ShardPlacement shard : delta.getShardsList()) {
      ShardPlacement exported = exportShard(state, shard, reader);
      ShardPlacement previous = base.shards().get(ShardId.fromKey(shard.getKey()));
      if (previous == null || !exported.equals(exportShard(base, previous, reader))) {
        update.addShards(exported);
      }
    }
    if (delta.hasCluster() || !update.build().equals(MetadataDelta.getDefaultInstance())) {
      update.setCluster(state.cluster().toBuilder().clearSettings());
    }
    return update.setBaseVersion(base.version()).setVersion(state.version()).build();
  }

  /**
   * Returns whether {@code source} may answer {@code reader}. Both must be in one epoch, and a new
   * leader first adopts the reader's indices, so that its catalog lacks none of them.
   */
  public static boolean isReadable(ClusterInfo source, String reader, String lineage, long epoch) {
    return source.getEpoch() == epoch
        && !RoleChanges.isPending(source)
        && source.getCatalog().getLineage().equals(lineage)
        && (Leadership.isLeader(source)
            ? !source.getFailover().getUnadoptedClustersList().contains(reader)
            : source.getLeader().equals(reader));
  }

  /** Returns whether the owner of {@code catalog} has seen the creation of {@code index}. */
  static boolean hasSeen(CatalogInfo catalog, IndexInfo index) {
    return catalog.getSeenVersionsOrDefault(index.getOrigin().getClusterUuid(), 0)
        >= index.getOrigin().getVersion();
  }

  static void mergeSeenVersions(CatalogInfo.Builder target, CatalogInfo source) {
    source
        .getSeenVersionsMap()
        .forEach(
            (uuid, version) ->
                target.putSeenVersions(
                    uuid, Math.max(version, target.getSeenVersionsOrDefault(uuid, 0))));
  }

  /** Omits the older generations unless an adoption inserted one among them. */
  private static StreamInfo exportStream(ClusterState base, ClusterState state, StreamInfo stream) {
    List<Long> uuids = stream.getIndexUuidsList();
    List<Long> known =
        base
            .streams()
            .getOrDefault(stream.getName(), StreamInfo.getDefaultInstance())
            .getIndexUuidsList()
            .stream()
            .filter(state.indices()::containsKey)
            .toList();
    if (known.isEmpty() || Collections.indexOfSubList(uuids, known) != 0) {
      return stream;
    }
    return stream.toBuilder()
        .clearIndexUuids()
        .addAllIndexUuids(uuids.subList(known.size(), uuids.size()))
        .setAppendedOnly(true)
        .build();
  }

  private static ShardPlacement exportShard(
      ClusterState state, ShardPlacement shard, String reader) {
    ShardPlacement.Builder exported = ShardPlacement.newBuilder().setKey(shard.getKey());
    NodeInfo primary = state.nodes().get(shard.getPrimary());
    // A reader that followed before its tail was recovered could discard that tail.
    if (primary != null && TailSources.findSource(shard, reader) < 0) {
      exported
          .getUpstreamBuilder()
          .setCluster(state.cluster().getName())
          .setTransportAddress(primary.getTransportAddress());
    }
    return exported.build();
  }
}
