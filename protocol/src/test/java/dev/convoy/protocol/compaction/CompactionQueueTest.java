package dev.convoy.protocol.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.state.DeadlineQueue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompactionQueueTest {
  private static final ShardId SEALED = new ShardId(1, 0);
  private static final ShardId UNSEALED = new ShardId(2, 0);

  private final CompactionQueue queue = new CompactionQueue();
  private final ClusterInfo.Builder cluster = ClusterInfo.newBuilder().setEpoch(1);
  private final Set<ShardId> shardsWithWork = new HashSet<>(Set.of(UNSEALED));

  @BeforeEach
  void startUnsealedShard() {
    queue.markChanged(SEALED);
    queue.markChanged(UNSEALED);
    assertThat(visitDueShards()).containsExactly(SEALED, UNSEALED);
  }

  @Test
  void newEpochVisitsOnlyTheShardsThatHadWork() {
    queue.finishRun(UNSEALED, DeadlineQueue.NEVER);
    assertThat(visitDueShards()).isEmpty();

    cluster.setEpoch(2);
    shardsWithWork.clear();
    assertThat(visitDueShards()).containsExactly(UNSEALED);

    cluster.setEpoch(3);
    assertThat(visitDueShards()).isEmpty();
  }

  @Test
  void newEpochDuringARunRepeatsIt() {
    cluster.setEpoch(2);
    assertThat(visitDueShards()).isEmpty();

    queue.finishRun(UNSEALED, DeadlineQueue.NEVER);

    assertThat(visitDueShards()).containsExactly(UNSEALED);
  }

  @Test
  void shardIsVisitedAtItsDeadline() {
    queue.finishRun(UNSEALED, 100);
    cluster.setRunningMillis(99);
    assertThat(visitDueShards()).isEmpty();

    cluster.setRunningMillis(100);

    assertThat(visitDueShards()).containsExactly(UNSEALED);
  }

  @Test
  void changeDuringAVisitNeitherWaitsForItNorIsLost() {
    queue.markChanged(SEALED);

    queue.startDueShards(
        cluster.build(),
        shardId -> {
          CompletableFuture.runAsync(() -> queue.markChanged(shardId))
              .orTimeout(1, TimeUnit.MINUTES)
              .join();
          return false;
        });

    assertThat(visitDueShards()).containsExactly(SEALED);
  }

  private List<ShardId> visitDueShards() {
    var visitedShards = new ArrayList<ShardId>();
    queue.startDueShards(
        cluster.build(),
        shardId -> {
          visitedShards.add(shardId);
          return shardsWithWork.contains(shardId);
        });
    return visitedShards;
  }
}
