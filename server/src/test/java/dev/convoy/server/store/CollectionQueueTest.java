package dev.convoy.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CollectionQueueTest {
  private static final ShardId SHARD = new ShardId(1, 0);

  private long nowNanos;
  private final CollectionQueue queue = new CollectionQueue(() -> nowNanos);
  private final List<ShardId> collected = new ArrayList<>();

  @Test
  void runTakesTheOldestRequestsAndAllocatesNothingPerOtherRequest() throws Exception {
    List<ShardId> shardIds =
        IntStream.range(0, 100_000).mapToObj(number -> new ShardId(-number, 0)).toList();
    for (ShardId shardId : shardIds) {
      nowNanos++;
      queue.addShard(shardId, Duration.ZERO);
    }

    // Linking lambdas and method handles allocates in some runs, and a pass over the queue in all.
    int runCount = 10;
    long minAllocatedBytes = Long.MAX_VALUE;
    for (int run = 0; run < runCount; run++) {
      long startBytes = getAllocatedBytes();
      queue.collectDueShards(collected::add);
      minAllocatedBytes = Math.min(minAllocatedBytes, getAllocatedBytes() - startBytes);
    }

    assertThat(minAllocatedBytes).isLessThan(shardIds.size());
    assertThat(collected)
        .isEqualTo(shardIds.subList(0, runCount * CollectionQueue.MAX_SHARDS_PER_RUN));
  }

  @Test
  void requestDuringACollectionStays() throws Exception {
    queue.addShard(SHARD, Duration.ZERO);
    queue.collectDueShards(
        shardId -> {
          queue.addShard(shardId, Duration.ZERO);
          return true;
        });
    assertThat(queue.containsShard(SHARD)).isTrue();

    queue.collectDueShards(collected::add);
    assertThat(collected).containsExactly(SHARD);
    assertThat(queue.containsShard(SHARD)).isFalse();
  }

  @Test
  void laterRequestKeepsTheRepetitionOfAnEarlierOne() throws Exception {
    queue.addShard(SHARD, CollectionQueue.ABANDONED_WRITE_DELAY);
    queue.addShard(SHARD, Duration.ZERO);
    queue.collectDueShards(collected::add);
    queue.collectDueShards(collected::add);
    assertThat(collected).hasSize(1);

    nowNanos += CollectionQueue.ABANDONED_WRITE_DELAY.toNanos();
    queue.collectDueShards(collected::add);
    assertThat(collected).hasSize(2);
    assertThat(queue.containsShard(SHARD)).isFalse();
  }

  private static long getAllocatedBytes() {
    return ((com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean())
        .getCurrentThreadAllocatedBytes();
  }
}
