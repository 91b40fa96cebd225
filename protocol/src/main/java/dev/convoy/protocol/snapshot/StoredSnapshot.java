package dev.convoy.protocol.snapshot;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RepositoryOperation;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SnapshotCreation;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.model.proto.StartRestore;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.store.ObjectKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The content of a snapshot's root object.
 *
 * @param root its {@code cluster} has the running time and the feature level, its {@code resources}
 *     are the global state, and its detached indices name manifests in the repository. Unless
 *     release 0.4.0 wrote it, its only repository has the operation that created it.
 */
public record StoredSnapshot(MetadataDelta root) {
  /** In an order in which each can be stored. Credentials are never part of a snapshot. */
  private static final List<Resource.Kind> GLOBAL_KINDS =
      List.of(
          Resource.Kind.LIFECYCLE_POLICY,
          Resource.Kind.COMPONENT_TEMPLATE,
          Resource.Kind.INDEX_TEMPLATE);

  /**
   * Describes the indices of which {@code commits} has every shard, unless they were deleted.
   *
   * @param state is at least as new as every commit, so that its mappings and time ranges cover
   *     them
   */
  public static StoredSnapshot create(
      ClusterState state,
      SnapshotCreation creation,
      Map<ShardId, StoredCommit> commits,
      Map<String, DetachedIndex> aliasesByTarget) {
    MetadataDelta.Builder root = MetadataDelta.newBuilder();
    root.getClusterBuilder()
        .setName(state.cluster().getName())
        .setFeatureLevel(state.cluster().getFeatureLevel())
        .setRunningMillis(state.cluster().getRunningMillis());
    if (creation.getIncludesGlobalState()) {
      GLOBAL_KINDS.forEach(
          kind ->
              state
                  .listResources(kind)
                  .forEach(resource -> root.addResources(resource.toBuilder().clearFollowed())));
    }
    List<List<IndexInfo>> targets = new ArrayList<>();
    state
        .streams()
        .values()
        .forEach(
            stream ->
                targets.add(
                    stream.getIndexUuidsList().stream()
                        .map(uuid -> requireNonNull(state.indices().get(uuid)))
                        .toList()));
    state.indicesByName().values().stream()
        .filter(index -> index.getStream().isEmpty())
        .forEach(index -> targets.add(List.of(index)));
    for (List<IndexInfo> target : targets) {
      List<IndexInfo> indices =
          target.stream()
              .filter(
                  index ->
                      IntStream.range(0, index.getShardCount())
                          .allMatch(
                              shard -> commits.containsKey(new ShardId(index.getUuid(), shard))))
              .toList();
      for (int position = 0; position < indices.size(); position++) {
        IndexInfo index = indices.get(position);
        DetachedIndex.Builder detached =
            DetachedIndex.newBuilder()
                .setIndex(index)
                .addAllUnindexedPaths(DeletedSnapshot.listUnindexedPaths(state, index))
                .setSnapshot(creation.getName())
                .setPosition(position)
                .setIndexCount(indices.size())
                .mergeFrom(
                    aliasesByTarget.getOrDefault(
                        ClusterState.getAccessName(index), DetachedIndex.getDefaultInstance()));
        StreamInfo stream = state.streams().get(index.getStream());
        if (stream != null) {
          detached.setStream(DeletedSnapshot.describeStream(stream));
        }
        for (int shard = 0; shard < index.getShardCount(); shard++) {
          detached.addShardsBuilder().setCommit(commits.get(new ShardId(index.getUuid(), shard)));
        }
        root.addDetachedIndices(detached);
      }
    }
    return new StoredSnapshot(root.build());
  }

  /** Adds what {@link #describeEntry} needs. */
  public StoredSnapshot withCreation(RepositoryOperation operation, boolean isPartial) {
    MetadataDelta.Builder described = root.toBuilder();
    described
        .addRepositoriesBuilder()
        .getOperationBuilder()
        .setId(operation.getId())
        .setStartMillis(operation.getStartMillis())
        .setStartRunningMillis(operation.getStartRunningMillis())
        .setCreation(operation.getCreation().toBuilder().setAllowsPartial(isPartial));
    return new StoredSnapshot(described.build());
  }

  /**
   * Returns the catalog's entry, as far as the root shows it. A root that lacks its operation gets
   * an id from its key, and counts as partial.
   */
  public SnapshotEntry describeEntry(ObjectKey rootKey) {
    Collection<StoredCommit> commits = listCommits().values();
    SnapshotEntry.Builder entry =
        SnapshotEntry.newBuilder()
            .setRootKey(rootKey.toString())
            .setClusterName(root.getCluster().getName())
            .setShardCount(commits.size())
            .setSizeBytes(commits.stream().mapToLong(StoredCommit::getSizeBytes).sum());
    if (root.getRepositoriesCount() == 0) {
      long id = Long.parseUnsignedLong(rootKey.contentHash(), 0, 16, 16);
      return entry
          .setId(id)
          .setName(
              root.getDetachedIndicesCount() == 0
                  ? ShardId.formatUuid(id)
                  : root.getDetachedIndices(0).getSnapshot())
          .setIncludesGlobalState(root.getResourcesCount() > 0)
          .setIsPartial(true)
          .build();
    }
    RepositoryOperation operation = root.getRepositories(0).getOperation();
    return entry
        .setId(operation.getId())
        .setName(operation.getCreation().getName())
        .setPolicy(operation.getCreation().getPolicy())
        .setIncludesGlobalState(operation.getCreation().getIncludesGlobalState())
        .setIsPartial(operation.getCreation().getAllowsPartial())
        .setStartMillis(operation.getStartMillis())
        .setStartRunningMillis(operation.getStartRunningMillis())
        .setEndMillis(operation.getStartMillis())
        .build();
  }

  /** Undoes what {@link #describeRestore} does to repeated mappings. */
  public static List<DetachedIndex> expandMappings(List<DetachedIndex> sources) {
    List<DetachedIndex> expanded = new ArrayList<>();
    for (DetachedIndex source : sources) {
      DetachedIndex.Builder builder = source.toBuilder();
      if (source.getIndex().getMappingReference() != 0) {
        builder
            .getIndexBuilder()
            .clearMappingReference()
            .setMappingJson(expanded.getLast().getIndex().getMappingJson());
      }
      expanded.add(builder.build());
    }
    return expanded;
  }

  /** Returns the indices of each stream or plain index, oldest first. */
  public Map<String, List<DetachedIndex>> listTargets() {
    return groupByTarget(root.getDetachedIndicesList());
  }

  /** Groups {@code indices} by their stream or plain index, and keeps their order. */
  public static Map<String, List<DetachedIndex>> groupByTarget(List<DetachedIndex> indices) {
    return indices.stream()
        .collect(
            Collectors.groupingBy(
                detached -> ClusterState.getAccessName(detached.getIndex()),
                TreeMap::new,
                Collectors.toList()));
  }

  /** Returns each shard's commit. That of an empty shard has no manifest. */
  public Map<ShardId, StoredCommit> listCommits() {
    Map<ShardId, StoredCommit> commits = new HashMap<>();
    for (DetachedIndex detached : root.getDetachedIndicesList()) {
      for (int shard = 0; shard < detached.getShardsCount(); shard++) {
        commits.put(
            new ShardId(detached.getIndex().getUuid(), shard),
            detached.getShards(shard).getCommit());
      }
    }
    return commits;
  }

  /** Returns the command, without its options, that restores indices of one target. */
  public StartRestore.Builder describeRestore(String repository, List<DetachedIndex> sources) {
    StartRestore.Builder restore =
        StartRestore.newBuilder()
            .setRepository(repository)
            .setSnapshot(sources.getFirst().getSnapshot())
            .setSourceCluster(root.getCluster());
    for (int position = 0; position < sources.size(); position++) {
      DetachedIndex.Builder source = sources.get(position).toBuilder();
      if (position > 0
          && source
              .getIndex()
              .getMappingJson()
              .equals(sources.get(position - 1).getIndex().getMappingJson())) {
        source.getIndexBuilder().clearMappingJson().setMappingReference(1);
      }
      restore.addSources(source);
    }
    return restore;
  }
}
