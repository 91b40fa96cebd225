package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.FleetFixture;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With fewer than 36 nodes, the 12 replica sets share some. */
class SuccessorSelectionTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void failoverAvoidsAVoterThatLeadsAnotherSet(int rank) {
    var fleet = new FleetFixture(24, 3, 280_000, Duration.ZERO);
    fleet.runFor(Duration.ofHours(1));
    fleet.runFor(Duration.ofHours(1));
    fleet.runFor(Duration.ofMinutes(1));
    Set<String> formerPrimaries = listWritePrimaries(fleet);
    String failedNode = FleetFixture.listWriteShards(fleet.leader, rank).getFirst().getPrimary();
    List<ShardId> shardsWithAFreeVoter =
        FleetFixture.listWriteShards(fleet.leader).stream()
            .filter(shard -> shard.getPrimary().equals(failedNode))
            .filter(shard -> !formerPrimaries.containsAll(shard.getVotersList()))
            .map(shard -> ShardId.fromKey(shard.getKey()))
            .toList();

    fleet.leader.setAlive(failedNode, false);

    assertThat(shardsWithAFreeVoter)
        .map(shardId -> fleet.leader.getState().shards().get(shardId).getPrimary())
        .noneMatch(formerPrimaries::contains);
    assertThat(fleet.countPrimariesPerBulk()).isLessThanOrEqualTo(12);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void unsealedGenerationsAvoidTheNewWritePrimary(int rank) {
    var fleet = new FleetFixture(60, 3, 280_000, Duration.ZERO);
    fleet.runFor(Duration.ofHours(1));
    fleet.runFor(Duration.ofHours(1));
    fleet.runFor(Duration.ofMinutes(1));
    ShardPlacement writeShard = FleetFixture.listWriteShards(fleet.leader, rank).getFirst();
    List<ShardId> rolledOverShards =
        IntStream.range(0, FleetFixture.STREAM_COUNT)
            .boxed()
            .flatMap(
                other -> {
                  List<ShardPlacement> shards = FleetFixture.listWriteShards(fleet.leader, other);
                  fleet.leader.rollOver("events-" + other);
                  return shards.stream();
                })
            .filter(shard -> shard.getPrimary().equals(writeShard.getPrimary()))
            .map(shard -> ShardId.fromKey(shard.getKey()))
            .toList();

    fleet.leader.setAlive(writeShard.getPrimary(), false);

    Set<String> writePrimaries = listWritePrimaries(fleet);
    assertThat(rolledOverShards)
        .isNotEmpty()
        .map(shardId -> fleet.leader.getState().shards().get(shardId).getPrimary())
        .noneMatch(writePrimaries::contains);
  }

  private static Set<String> listWritePrimaries(FleetFixture fleet) {
    return FleetFixture.listWriteShards(fleet.leader).stream()
        .map(ShardPlacement::getPrimary)
        .collect(Collectors.toSet());
  }
}
