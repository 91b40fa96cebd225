package dev.convoy.protocol.compaction;

import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.state.DeadlineQueue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;

/**
 * Selects the copies of a node whose {@link CompactionPlanner} may have a new step, in time that
 * does not grow with the number of sealed copies. Thread-safe.
 */
public final class CompactionQueue {
  /** Unlike a hash table, this set shrinks after a start has marked every copy. */
  private final Set<ShardId> changedShards = new ConcurrentSkipListSet<>();

  private final Set<ShardId> runningShards = new HashSet<>();
  private final DeadlineQueue<ShardId> deadlines = new DeadlineQueue<>();

  /**
   * The shards whose last visit started a run. Only their steps depend on {@link
   * #checkedConditions}, because {@link CompactionPlanner#mayHaveWork} reads none of those.
   */
  private final Set<ShardId> plannedShards = new HashSet<>();

  private List<Long> checkedConditions = List.of();

  /**
   * Call it for a new or active copy, and for a change of its placement or index. It never waits
   * for {@link #startDueShards}, because a node's next cluster state waits for its metadata
   * listeners.
   */
  public void markChanged(ShardId shardId) {
    changedShards.add(shardId);
  }

  /**
   * Visits each due shard that is not running.
   *
   * @param tryStart returns whether it has started a run, which must end with {@link #finishRun}
   */
  public synchronized void startDueShards(ClusterInfo cluster, Predicate<ShardId> tryStart) {
    // A frozen index changes its role with the epoch, and is in no delta.
    List<Long> conditions =
        List.of(
            (long) cluster.getFeatureLevel(),
            Completeness.getCompletionId(cluster),
            cluster.getEpoch());
    if (!conditions.equals(checkedConditions)) {
      checkedConditions = conditions;
      changedShards.addAll(plannedShards);
    }
    changedShards.addAll(deadlines.listDueKeys(RunningTime.getMillis(cluster), Integer.MAX_VALUE));
    for (ShardId shardId : List.copyOf(changedShards)) {
      if (runningShards.contains(shardId)) {
        continue;
      }
      // The removal comes first, so that it cannot undo a concurrent change.
      changedShards.remove(shardId);
      deadlines.setDeadline(shardId, DeadlineQueue.NEVER);
      if (tryStart.test(shardId)) {
        runningShards.add(shardId);
        plannedShards.add(shardId);
      } else {
        plannedShards.remove(shardId);
      }
    }
  }

  /** {@code dueMillis} is the running time of the next visit, or {@link DeadlineQueue#NEVER}. */
  public synchronized void finishRun(ShardId shardId, long dueMillis) {
    runningShards.remove(shardId);
    deadlines.setDeadline(shardId, dueMillis);
  }
}
