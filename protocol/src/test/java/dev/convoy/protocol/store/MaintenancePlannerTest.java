package dev.convoy.protocol.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MaintenancePlannerTest {
  private static final int SHARD_COUNT = 2_000;

  @Test
  void repeatedRechecksAreSpreadOverSixHours() {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder();
    new SplittableRandom(1)
        .longs(SHARD_COUNT)
        .forEach(
            uuid ->
                delta
                    .addShardsBuilder()
                    .setKey(new ShardId(uuid, 0).toKey())
                    .setPrimary("node")
                    .setCollectedStart(1));
    ClusterState state = ClusterState.EMPTY.apply(delta.build());
    var planner = new MaintenancePlanner("node");
    assertThat(planner.selectShardsToRecheck(state)).isEmpty();
    assertThat(planner.selectShardsToRecheck(state)).hasSize(SHARD_COUNT);

    for (int period = 0; period < 2; period++) {
      List<ShardId> rechecked = new ArrayList<>();
      for (long count = Duration.ofHours(6).dividedBy(MaintenancePlanner.RECHECK_INTERVAL);
          count > 0;
          count--) {
        List<ShardId> due = planner.selectShardsToRecheck(state);
        assertThat(due).hasSizeLessThan(SHARD_COUNT / 20);
        rechecked.addAll(due);
      }
      assertThat(rechecked).hasSize(SHARD_COUNT).doesNotHaveDuplicates();
    }
  }
}
