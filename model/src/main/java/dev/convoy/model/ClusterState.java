package dev.convoy.model;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.freeze.IndexTable;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.model.proto.StreamInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * One immutable version of a cluster's catalog and placement. Versions share structure, so applying
 * a delta costs time in proportion to the delta.
 */
public record ClusterState(
    long version,
    ClusterInfo cluster,
    PSortedMap<String, NodeInfo> nodes,
    IndexTable indexTable,
    PSortedMap<String, StreamInfo> streams,
    ShardTable shardTable,
    PSortedMap<String, Resource> resources,
    PSortedMap<String, CatalogChange> changes,
    PSortedMap<Long, DetachedIndex> detachedIndices,
    PSortedMap<String, SnapshotRepository> repositories,
    CatalogSize catalogSize) {

  public static final ClusterState EMPTY =
      new ClusterState(
          0,
          ClusterInfo.getDefaultInstance(),
          TreePMap.empty(),
          IndexTable.EMPTY,
          TreePMap.empty(),
          ShardTable.EMPTY,
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          CatalogSize.EMPTY);

  /** Returns every index by UUID, in that order. A frozen one has the role of this cluster. */
  public Map<Long, IndexInfo> indices() {
    return indexTable.getByUuid();
  }

  /** Returns the {@link #isVisible visible} ones of {@link #indices}, ordered by name. */
  public SortedMap<String, IndexInfo> indicesByName() {
    return indexTable.getByName();
  }

  /**
   * Returns {@link #indices} without the {@link FrozenLogs frozen} ones. Those are visible
   * generations of the shared catalog that are not paused, and await no merge or deletion.
   */
  public SortedMap<Long, IndexInfo> unfrozenIndices() {
    return indexTable.getUnfrozen();
  }

  /** Returns those of the indices {@code uuids} that are in {@link #unfrozenIndices}, in order. */
  public List<IndexInfo> listUnfrozenIndices(List<Long> uuids) {
    Map<Long, IndexInfo> unfrozen = unfrozenIndices();
    return uuids.stream().map(unfrozen::get).filter(Objects::nonNull).toList();
  }

  /** Returns every placement. A scan of many should use the outlines of {@link #shardTable}. */
  public SortedMap<ShardId, ShardPlacement> shards() {
    return shardTable.getPlacements();
  }

  /** Returns the placements of {@link #unfrozenIndices}, in the order of {@link #shards}. */
  public List<ShardPlacement> listUnfrozenShards() {
    return listShards(unfrozenIndices().values());
  }

  /** Applies removals, then insertions. The caller checks the delta's base version. */
  public ClusterState apply(MetadataDelta delta) {
    CatalogSize size = catalogSize;
    Map<Long, @Nullable IndexInfo> replaced = new HashMap<>();
    for (long uuid : delta.getRemovedIndicesList()) {
      size = size.countIndex(replaced.containsKey(uuid) ? null : indices().get(uuid), -1);
      replaced.put(uuid, null);
    }
    for (IndexInfo index : delta.getIndicesList()) {
      size =
          size.countIndex(index, 1)
              .countIndex(
                  replaced.getOrDefault(index.getUuid(), indices().get(index.getUuid())), -1);
      replaced.put(index.getUuid(), index);
    }
    ClusterInfo newCluster = delta.hasCluster() ? delta.getCluster() : cluster;
    IndexTable newIndexTable =
        indexTable.apply(
            delta.getRemovedIndicesList(),
            delta.getIndicesList(),
            newCluster.getFailover().getFrozenFollow());
    PSortedMap<String, Resource> newResources = resources;
    for (Resource removed : delta.getRemovedResourcesList()) {
      String key = formatResourceKey(removed);
      size = size.countResource(newResources.get(key), -1);
      newResources = newResources.minus(key);
    }
    for (Resource resource : delta.getResourcesList()) {
      String key = formatResourceKey(resource);
      size = size.countResource(resource, 1).countResource(newResources.get(key), -1);
      newResources = newResources.plus(key, resource);
    }
    return new ClusterState(
        delta.getVersion(),
        newCluster,
        update(nodes, delta.getRemovedNodesList(), delta.getNodesList(), NodeInfo::getName),
        newIndexTable,
        update(streams, delta.getRemovedStreamsList(), delta.getStreamsList(), StreamInfo::getName),
        shardTable.apply(delta, newIndexTable),
        newResources,
        update(
            changes, delta.getRemovedChangesList(), delta.getChangesList(), CatalogChange::getKey),
        update(
            detachedIndices,
            delta.getRemovedDetachedIndicesList(),
            delta.getDetachedIndicesList(),
            detached -> detached.getIndex().getUuid()),
        update(
            repositories,
            delta.getRemovedRepositoriesList(),
            delta.getRepositoriesList(),
            SnapshotRepository::getName),
        size);
  }

  /** Returns the delta that turns {@link #EMPTY} into this state. */
  public MetadataDelta toSnapshot() {
    return toSnapshot(indices().values(), shards().values());
  }

  /** As {@link #toSnapshot()}, with only the indices {@code uuids} and their shards. */
  public MetadataDelta toSnapshot(List<Long> uuids) {
    List<IndexInfo> selected =
        uuids.stream().map(uuid -> requireNonNull(indices().get(uuid))).toList();
    return toSnapshot(selected, listShards(selected));
  }

  /** Returns a state that holds nothing but this one's indices, without {@code removedUuids}. */
  public ClusterState retainOnlyIndices(List<Long> removedUuids) {
    return new ClusterState(
            0,
            cluster,
            EMPTY.nodes,
            indexTable,
            EMPTY.streams,
            EMPTY.shardTable,
            EMPTY.resources,
            EMPTY.changes,
            EMPTY.detachedIndices,
            EMPTY.repositories,
            catalogSize)
        .apply(MetadataDelta.newBuilder().addAllRemovedIndices(removedUuids).build());
  }

  public List<ShardPlacement> listShards(Collection<IndexInfo> selected) {
    List<ShardPlacement> placements = new ArrayList<>();
    for (IndexInfo index : selected) {
      for (int shard = 0; shard < index.getShardCount(); shard++) {
        ShardPlacement placement = shards().get(new ShardId(index.getUuid(), shard));
        if (placement != null) {
          placements.add(placement);
        }
      }
    }
    return placements;
  }

  private MetadataDelta toSnapshot(
      Collection<IndexInfo> selectedIndices, Collection<ShardPlacement> selectedShards) {
    return MetadataDelta.newBuilder()
        .setVersion(version)
        .setCluster(cluster)
        .addAllNodes(nodes.values())
        .addAllIndices(selectedIndices)
        .addAllStreams(streams.values())
        .addAllShards(selectedShards)
        .addAllResources(resources.values())
        .addAllChanges(changes.values())
        .addAllDetachedIndices(detachedIndices.values())
        .addAllRepositories(repositories.values())
        .build();
  }

  /** Returns index {@code uuid}, or null if it is absent or {@link #isDeleted deleted}. */
  public @Nullable IndexInfo findIndex(long uuid) {
    IndexInfo index = indices().get(uuid);
    return index == null || isDeleted(index) ? null : index;
  }

  /** Returns whether {@link #findIndex} finds the index. */
  public boolean hasIndex(long uuid) {
    IndexInfo index = indexTable.findOutline(uuid);
    return index != null && !isDeleted(index);
  }

  /** Scans the unfrozen indices for the {@link #isDeleted deleted} ones. */
  public List<IndexInfo> listDeletedIndices() {
    return unfrozenIndices().values().stream().filter(ClusterState::isDeleted).toList();
  }

  /** Returns this state without the {@link #isDeleted deleted} indices and their shards. */
  public ClusterState omitDeletedIndices() {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder().setVersion(version);
    for (IndexInfo index : listDeletedIndices()) {
      delta.addRemovedIndices(index.getUuid());
      for (int shard = 0; shard < index.getShardCount(); shard++) {
        delta.addRemovedShards(new ShardId(index.getUuid(), shard).toKey());
      }
    }
    return apply(delta.build());
  }

  /**
   * Returns the indices that {@code delta} deletes from this state. One whose copies are retained
   * counts at its deletion, and not at its later removal.
   */
  public List<IndexInfo> listIndicesDeletedBy(MetadataDelta delta) {
    return Stream.concat(
            delta.getRemovedIndicesList().stream(),
            delta.getIndicesList().stream().filter(ClusterState::isDeleted).map(IndexInfo::getUuid))
        .flatMap(uuid -> Stream.ofNullable(findIndex(uuid)))
        .toList();
  }

  public @Nullable Resource findResource(Resource.Kind kind, String name) {
    return resources.get(kind + "/" + name);
  }

  /** Returns the resources of one kind, ordered by name. */
  public List<Resource> listResources(Resource.Kind kind) {
    // '0' is the character after '/'.
    SortedMap<String, Resource> range = resources.subMap(kind + "/", kind + "0");
    return List.copyOf(range.values());
  }

  private static String formatResourceKey(Resource resource) {
    return resource.getKind() + "/" + resource.getName();
  }

  private static <K, V> PSortedMap<K, V> update(
      PSortedMap<K, V> map, List<K> removedKeys, List<V> values, Function<V, K> keyFunction) {
    PSortedMap<K, V> result = map;
    for (K key : removedKeys) {
      result = result.minus(key);
    }
    for (V value : values) {
      result = result.plus(keyFunction.apply(value), value);
    }
    return result;
  }

  /** Returns whether names resolve to {@code index}: it is neither merged nor deleted. */
  public static boolean isVisible(IndexInfo index) {
    return IndexTable.isVisible(index);
  }

  /** Returns whether {@code index} is listed only so that its copies keep their tail. */
  public static boolean isDeleted(IndexInfo index) {
    return index.hasRetainedDeletion();
  }

  /** Returns whether {@code detached} belongs to a restore that may still publish it. */
  public static boolean isRestoring(DetachedIndex detached) {
    return detached.hasRestore() && detached.getRestore().getFailure().isEmpty();
  }

  /** Returns the UUID that the files and generated ids of {@code index} carry. */
  public static long getSourceUuid(IndexInfo index) {
    return index.getSourceUuid() == 0 ? index.getUuid() : index.getSourceUuid();
  }

  /** Returns the id that the files of {@code shardId} carry, or {@code shardId} if it is absent. */
  public ShardId getSourceId(ShardId shardId) {
    IndexInfo index = indexTable.findOutline(shardId.indexUuid());
    return index == null || index.getSourceUuid() == 0
        ? shardId
        : new ShardId(index.getSourceUuid(), shardId.shard());
  }

  /** Returns the name that clients and privileges use: the stream of a backing index. */
  public static String getAccessName(IndexInfo index) {
    return index.getStream().isEmpty() ? index.getName() : index.getStream();
  }
}
