package dev.convoy.protocol.controller.state;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.Resources;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The keys of the entities that some deltas touched. Merges those deltas into one. */
public final class ChangedKeys {
  private final Set<String> nodes = new LinkedHashSet<>();
  private final Set<Long> indices = new LinkedHashSet<>();
  private final Set<String> streams = new LinkedHashSet<>();
  private final Set<ShardId> shards = new LinkedHashSet<>();
  private final Set<Resource> resources = new LinkedHashSet<>();
  private final Set<String> changes = new LinkedHashSet<>();
  private final Set<Long> detachedIndices = new LinkedHashSet<>();
  private final Set<String> repositories = new LinkedHashSet<>();
  private final boolean includesUnchanged;

  /**
   * Returns the net change from {@code base} to {@code target}.
   *
   * @param deltas every delta between the two states
   */
  public static MetadataDelta mergeDeltas(
      ClusterState base, ClusterState target, Collection<MetadataDelta> deltas) {
    return new ChangedKeys(deltas, false).compareStates(base, target);
  }

  /**
   * As {@link #mergeDeltas}, but includes the entities whose changes cancel out. The result leads
   * to {@code target} for a reader that has applied any part of {@code deltas}.
   */
  public static MetadataDelta restateDeltas(
      ClusterState base, ClusterState target, Collection<MetadataDelta> deltas) {
    return new ChangedKeys(deltas, true).compareStates(base, target);
  }

  private ChangedKeys(Collection<MetadataDelta> deltas, boolean includesUnchanged) {
    this.includesUnchanged = includesUnchanged;
    deltas.forEach(this::add);
  }

  private void add(MetadataDelta delta) {
    nodes.addAll(delta.getRemovedNodesList());
    delta.getNodesList().forEach(node -> nodes.add(node.getName()));
    indices.addAll(delta.getRemovedIndicesList());
    delta.getIndicesList().forEach(index -> indices.add(index.getUuid()));
    streams.addAll(delta.getRemovedStreamsList());
    delta.getStreamsList().forEach(stream -> streams.add(stream.getName()));
    delta.getRemovedShardsList().forEach(key -> shards.add(ShardId.fromKey(key)));
    delta.getShardsList().forEach(shard -> shards.add(ShardId.fromKey(shard.getKey())));
    resources.addAll(delta.getRemovedResourcesList());
    delta.getResourcesList().forEach(resource -> resources.add(Resources.toKey(resource)));
    changes.addAll(delta.getRemovedChangesList());
    delta.getChangesList().forEach(change -> changes.add(change.getKey()));
    repositories.addAll(delta.getRemovedRepositoriesList());
    delta.getRepositoriesList().forEach(repository -> repositories.add(repository.getName()));
    detachedIndices.addAll(delta.getRemovedDetachedIndicesList());
    delta
        .getDetachedIndicesList()
        .forEach(detached -> detachedIndices.add(detached.getIndex().getUuid()));
  }

  private MetadataDelta compareStates(ClusterState base, ClusterState target) {
    var delta =
        MetadataDelta.newBuilder().setBaseVersion(base.version()).setVersion(target.version());
    if (includesUnchanged || !base.cluster().equals(target.cluster())) {
      delta.setCluster(target.cluster());
    }
    compareValues(
        nodes, base.nodes()::get, target.nodes()::get, delta::addNodes, delta::addRemovedNodes);
    compareValues(
        indices,
        base.indices()::get,
        target.indices()::get,
        delta::addIndices,
        delta::addRemovedIndices);
    compareValues(
        streams,
        base.streams()::get,
        target.streams()::get,
        delta::addStreams,
        delta::addRemovedStreams);
    compareValues(
        shards,
        id -> base.shards().get(id),
        id -> target.shards().get(id),
        delta::addShards,
        id -> delta.addRemovedShards(id.toKey()));
    compareValues(
        resources,
        key -> base.findResource(key.getKind(), key.getName()),
        key -> target.findResource(key.getKind(), key.getName()),
        delta::addResources,
        delta::addRemovedResources);
    compareValues(
        changes,
        base.changes()::get,
        target.changes()::get,
        delta::addChanges,
        delta::addRemovedChanges);
    compareValues(
        detachedIndices,
        base.detachedIndices()::get,
        target.detachedIndices()::get,
        delta::addDetachedIndices,
        delta::addRemovedDetachedIndices);
    compareValues(
        repositories,
        base.repositories()::get,
        target.repositories()::get,
        delta::addRepositories,
        delta::addRemovedRepositories);
    return delta.build();
  }

  private <K, V> void compareValues(
      Set<K> keys,
      Function<K, @Nullable V> base,
      Function<K, @Nullable V> target,
      Consumer<V> onChanged,
      Consumer<K> onRemoved) {
    for (K key : keys) {
      V before = base.apply(key);
      V after = target.apply(key);
      if (after != null && (includesUnchanged || !after.equals(before))) {
        onChanged.accept(after);
      } else if (after == null && (includesUnchanged || before != null)) {
        onRemoved.accept(key);
      }
    }
  }
}
