package dev.convoy.protocol.controller.following;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.catalog.Resources;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.merge.TailSources;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a cluster's metadata to what another cluster needs. The result is a {@link MetadataDelta}
 * without nodes, whose shards hold only the primary's address, as {@code upstream}. Its {@code
 * cluster} is set unless nothing changed. While a shard awaits the reader's tail, the address is in
 * {@code tail_sources} instead, and only a reader that already follows the shard uses it.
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
            .addAllRemovedStreams(delta.getRemovedStreamsList())
            .addAllChanges(delta.getChangesList())
            .addAllRemovedChanges(delta.getRemovedChangesList());
    boolean isLeader = Leadership.isLeader(state.cluster());
    // A deleted index is absent for followers. Its former leader reports it for its tail.
    if (isLeader) {
      base.listIndicesDeletedBy(delta).stream()
          .map(IndexInfo::getUuid)
          .filter(state.indices()::containsKey)
          .forEach(update::addRemovedIndices);
    }
    delta.getIndicesList().stream()
        .map(IndexInfo::getUuid)
        .filter(uuid -> wasUnfrozen(base, state, uuid))
        .forEach(update::addUnfrozenIndices);
    delta.getIndicesList().stream()
        .filter(index -> isLeader ? !ClusterState.isDeleted(index) : index.hasFollow())
        .map(LocalSettings::removeOverrides)
        .forEach(update::addIndices);
    delta.getResourcesList().stream()
        .filter(resource -> isLeader ? Resources.isInCatalog(resource) : resource.getFollowed())
        .forEach(update::addResources);
    delta.getRemovedResourcesList().stream()
        .filter(Resources::isInCatalog)
        .forEach(update::addRemovedResources);
    for (ShardPlacement shard : delta.getShardsList()) {
      long uuid = shard.getKey().getIndexUuid();
      if (isLeader && state.findIndex(uuid) == null) {
        continue;
      }
      ShardPlacement exported = exportShard(state, shard, reader);
      ShardPlacement previous = base.shards().get(ShardId.fromKey(shard.getKey()));
      if (previous == null
          || base.findIndex(uuid) == null
          || wasUnfrozen(base, state, uuid)
          || !exported.equals(exportShard(base, previous, reader))) {
        update.addShards(exported);
      }
    }
    if (delta.hasCluster() || !update.build().equals(MetadataDelta.getDefaultInstance())) {
      update.setCluster(exportCluster(state));
      if (isLeader) {
        update
            .getClusterBuilder()
            .getCatalogBuilder()
            .setSkipsIndices(false)
            .clearHasLimitedScope();
      }
    }
    return update.setBaseVersion(base.version()).setVersion(state.version()).build();
  }

  /** Returns the changes of {@code state} that {@code marks} do not cover, with their values. */
  public static MetadataDelta exportChanges(ClusterState state, Map<String, Long> marks) {
    MetadataDelta.Builder update = MetadataDelta.newBuilder().setCluster(exportCluster(state));
    Set<@Nullable Resource> resources = new LinkedHashSet<>();
    Set<@Nullable IndexInfo> indices = new LinkedHashSet<>();
    for (CatalogChange change : state.changes().values()) {
      if (!CatalogMarks.covers(marks, change.getOrigin())) {
        update.addChanges(change);
        ChangeKeys.Parts key = ChangeKeys.parse(change.getKey());
        switch (key.type()) {
          case RESOURCE -> resources.add(state.findResource(key.getResourceKind(), key.item()));
          case ALIAS -> resources.add(state.findResource(Resource.Kind.ALIAS, key.item()));
          case SETTING -> indices.add(state.findIndex(key.getIndexUuid()));
          case DELETION, JOIN, SKIPPED -> {}
        }
      }
    }
    // An index's policy name may mean another policy on the leader, even if this one is unchanged.
    for (IndexInfo index : indices) {
      Resource policy =
          index == null
              ? null
              : state.findResource(
                  Resource.Kind.LIFECYCLE_POLICY,
                  LifecyclePolicies.getPolicyName(index.getSettingsMap()));
      if (policy != null && resources.add(policy)) {
        update.addChanges(CatalogChanges.getChange(state, ChangeKeys.forResource(policy)));
      }
    }
    // The leader must know of an unfollowed copy before it merges that copy's policy.
    for (IndexInfo index : state.unfrozenIndices().values()) {
      Resource policy =
          index.getUnfollowIdsCount() == 0
              ? null
              : state.findResource(
                  Resource.Kind.LIFECYCLE_POLICY,
                  LifecyclePolicies.getPolicyName(index.getSettingsMap()));
      if (policy != null && resources.contains(policy)) {
        indices.add(index);
      }
    }
    // A follower's local resource is not the value of the mirrored tombstone of its name.
    boolean isLeader = Leadership.isLeader(state.cluster());
    resources.stream()
        .filter(resource -> resource != null && (isLeader || resource.getFollowed()))
        .forEach(update::addResources);
    indices.stream()
        .filter(Objects::nonNull)
        .forEach(index -> update.addIndices(LocalSettings.removeOverrides(requireNonNull(index))));
    return update.build();
  }

  private static ClusterInfo.Builder exportCluster(ClusterState state) {
    ClusterInfo.Builder cluster = state.cluster().toBuilder().clearSettings();
    if (cluster.hasFailover()) {
      cluster.getFailoverBuilder().clearFrozenFollow().clearMissingKeyChanges();
    }
    return cluster;
  }

  /** A reader that has frozen the index has forgotten its upstreams. */
  private static boolean wasUnfrozen(ClusterState base, ClusterState state, long uuid) {
    IndexInfo before = base.indices().getOrDefault(uuid, IndexInfo.getDefaultInstance());
    return FrozenLogs.isFrozen(before)
        && !FrozenLogs.haveSameLogs(before, requireNonNull(state.indices().get(uuid)));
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
            .filter(state::hasIndex)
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
    if (primary != null) {
      // A reader that starts to follow before its tail is recovered could discard that tail.
      RemoteShard.Builder address =
          TailSources.findSource(shard, reader) < 0
              ? exported.getUpstreamBuilder()
              : exported.addTailSourcesBuilder();
      address
          .setCluster(state.cluster().getName())
          .setTransportAddress(primary.getTransportAddress());
    }
    return exported.build();
  }
}
