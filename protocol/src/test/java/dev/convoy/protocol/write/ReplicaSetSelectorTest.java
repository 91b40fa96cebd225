package dev.convoy.protocol.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.ControllerFixture;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaSetSelectorTest {
  private static final int BULK_COUNT = 30_000;

  /** {@code primaryZones} has one digit per shard. */
  @ParameterizedTest
  @CsvSource({"01, 0.667", "00, 0.333", "012, 1", "001, 0.667", "0120, 0.833", "01201, 0.867"})
  void shardsGetEqualRatesWithTheFewestZoneCrossings(String primaryZones, double localFraction) {
    var home = new ControllerFixture("home", 9);
    home.putStreamTemplate("{}");
    home.createStreams(1);
    ClusterState initialState = home.getState();
    IndexInfo index =
        initialState.indices().values().iterator().next().toBuilder()
            .setShardCount(primaryZones.length())
            .build();
    var delta = MetadataDelta.newBuilder().setVersion(initialState.version() + 1).addIndices(index);
    for (int shard = 0; shard < index.getShardCount(); shard++) {
      delta
          .addShardsBuilder()
          .setKey(new ShardId(index.getUuid(), shard).toKey())
          .setPrimary("home-" + primaryZones.charAt(shard));
    }
    ClusterState state = initialState.apply(delta.build());

    var random = new SplittableRandom(1);
    int[] bulkCounts = new int[index.getShardCount()];
    int localCount = 0;
    for (int bulk = 0; bulk < BULK_COUNT; bulk++) {
      int zone = bulk % 3;
      int shard =
          new ReplicaSetSelector(state, "home-" + zone, random.nextInt()).selectShard(index);
      bulkCounts[shard]++;
      localCount += primaryZones.charAt(shard) - '0' == zone ? 1 : 0;
    }

    for (int count : bulkCounts) {
      assertThat(count).isCloseTo(BULK_COUNT / bulkCounts.length, withinPercentage(4));
    }
    assertThat((double) localCount / BULK_COUNT).isCloseTo(localFraction, withinPercentage(2));
  }
}
