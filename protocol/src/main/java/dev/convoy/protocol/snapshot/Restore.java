package dev.convoy.protocol.snapshot;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.FailRestore;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.store.ObjectKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A restore of one stream or index that is running or has failed. A finished one leaves no record.
 *
 * @param indices oldest first, and never empty
 */
public record Restore(List<DetachedIndex> indices) {
  /**
   * The copy of one shard's commit into its new directory. Its keys depend on nothing but the task,
   * so any node may repeat or continue it at any time.
   *
   * @param source the commit in the snapshot
   */
  public record CopyTask(
      long restoreId,
      String repository,
      ShardId shardId,
      StoredCommit source,
      String directory,
      long generation) {
    public ObjectKey createKey(String contentHash) {
      return new ObjectKey(directory, generation, contentHash);
    }

    /** Returns false once further objects would be garbage. */
    public boolean isPending(ClusterState state) {
      DetachedIndex target = state.detachedIndices().get(shardId.indexUuid());
      return target != null && isRunning(target) && !target.getShards(shardId.shard()).getIsFinal();
    }

    public SnapshotCommand.Builder createReport(ObjectKey manifestKey) {
      SnapshotCommand.Builder command = SnapshotCommand.newBuilder();
      command
          .getRecordRestoredCommitsBuilder()
          .addShardsBuilder()
          .setKey(shardId.toKey())
          .setManifestKey(manifestKey.toString());
      return command;
    }
  }

  /** Returns the restores by id. Scans all detached indices. */
  public static Map<Long, Restore> listRestores(ClusterState state) {
    return state.detachedIndices().values().stream()
        .filter(DetachedIndex::hasRestore)
        .sorted(Comparator.comparingInt(DetachedIndex::getPosition))
        .collect(
            Collectors.groupingBy(
                index -> index.getRestore().getId(),
                TreeMap::new,
                Collectors.collectingAndThen(Collectors.toList(), Restore::new)));
  }

  /** See {@link ClusterState#isRestoring}. */
  public static boolean isRunning(DetachedIndex detached) {
    return ClusterState.isRestoring(detached);
  }

  /** Returns the nodes that can copy commits. */
  public static List<String> listWorkers(ClusterState state) {
    return state.nodes().values().stream()
        .filter(node -> node.getAlive() && node.getHasObjectStore())
        .map(NodeInfo::getName)
        .toList();
  }

  /** Returns the share of {@code nodeName}. The live nodes with a store divide the shards. */
  public static List<CopyTask> listTasks(ClusterState state, String nodeName) {
    return listTasks(state, state.detachedIndices().values(), nodeName);
  }

  /** {@code candidates} must include each detached index that lacks a final commit. */
  public static List<CopyTask> listTasks(
      ClusterState state, Collection<DetachedIndex> candidates, String nodeName) {
    List<String> workers = listWorkers(state);
    int ownRank = workers.indexOf(nodeName);
    List<CopyTask> tasks = new ArrayList<>();
    for (DetachedIndex target : candidates) {
      for (int shard = 0;
          ownRank >= 0
              && isRunning(target)
              && !target.getIsLocal()
              && shard < target.getShardsCount();
          shard++) {
        var shardId = new ShardId(target.getIndex().getUuid(), shard);
        if (!target.getShards(shard).getIsFinal()
            && Math.floorMod(shardId.indexUuid() + shard, workers.size()) == ownRank) {
          tasks.add(
              new CopyTask(
                  target.getRestore().getId(),
                  target.getRestore().getRepository(),
                  shardId,
                  target.getShards(shard).getCommit(),
                  ObjectKey.formatShardDirectory(state.cluster(), shardId),
                  target.getRestore().getGeneration()));
        }
      }
    }
    return tasks;
  }

  /**
   * Returns the deleted shard whose copies hold the commit of {@code placement}, or null if that
   * commit is empty or has objects.
   */
  public static @Nullable ShardId findLocalSource(ClusterState state, ShardPlacement placement) {
    DetachedIndex target = state.detachedIndices().get(placement.getKey().getIndexUuid());
    StoredCommit commit = placement.getCommit();
    return target != null
            && target.hasRestore()
            && commit.getEnd() > 0
            && commit.getManifestKey().isEmpty()
        ? new ShardId(target.getRestore().getSnapshotIndexUuid(), placement.getKey().getShard())
        : null;
  }

  /** Returns the text of a health problem, which also selects the restores that it concerns. */
  public static String formatWaitReason(String repository, String cause) {
    return "a restore from repository [%s] is waiting: %s".formatted(repository, cause);
  }

  public static SnapshotCommand.Builder createFailureCommand(long id, String reason) {
    return SnapshotCommand.newBuilder()
        .setFailRestore(FailRestore.newBuilder().setId(id).setReason(reason));
  }

  public long getId() {
    return indices.getFirst().getRestore().getId();
  }

  public String getRepository() {
    return indices.getFirst().getRestore().getRepository();
  }

  public String getSnapshotName() {
    return indices.getFirst().getSnapshot();
  }

  public String getTargetName() {
    return ClusterState.getAccessName(indices.getFirst().getIndex());
  }

  public boolean isRunning() {
    return isRunning(indices.getFirst());
  }

  /** Returns why the restore has failed, or an empty string. */
  public String getFailure() {
    return indices.getFirst().getRestore().getFailure();
  }

  public Stream<DetachedIndex.Shard> streamShards() {
    return indices.stream().flatMap(index -> index.getShardsList().stream());
  }
}
