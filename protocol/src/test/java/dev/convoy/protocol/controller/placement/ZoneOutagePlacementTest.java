package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.protocol.controller.FleetFixture;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneOutagePlacementTest {
  private static final int NODE_COUNT = 90;

  /** After a minute the zone's nodes count as lost. At twice the rate, new sets begin. */
  @ParameterizedTest
  @CsvSource({"1,1", "1,2", "120,1", "120,2"})
  void shardsOfASetGetTheSameVoterInTheDeadZone(int outageSeconds, int rateFactor) {
    var fleet = new FleetFixture(NODE_COUNT, 3, 280_000, Duration.ZERO);
    fleet.runFor(Duration.ofHours(1));
    for (int rank = 0; rank < FleetFixture.STREAM_COUNT; rank++) {
      fleet.rates[rank] *= rateFactor;
    }
    fleet.runFor(Duration.ofMinutes(1));
    for (int node = 0; node < NODE_COUNT; node += 3) {
      fleet.leader.setAlive("home-" + node, false);
    }
    fleet.leader.advance(Duration.ofSeconds(outageSeconds));

    fleet.leader.getState().streams().keySet().forEach(fleet.leader::rollOver);

    fleet.leader.update(
        transaction ->
            assertThat(ReplicaSets.listShardsBySet(transaction).values())
                .map(
                    shards ->
                        shards.stream()
                            .map(shard -> Set.copyOf(shard.getVotersList()))
                            .distinct()
                            .count())
                .containsOnly(1L));
  }
}
