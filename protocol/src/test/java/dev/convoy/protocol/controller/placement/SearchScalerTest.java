package dev.convoy.protocol.controller.placement;

import static dev.convoy.protocol.controller.FleetFixture.listWriteShards;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeLoad;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.state.Lists;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A follower whose first stream gets all searches, each of which costs 1 ms. */
class SearchScalerTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east");
  private final ControllerFixture east = new ControllerFixture("east", 18, "home");
  private int searchRatePerZone;
  private int baseCpuMillis = 200;

  SearchScalerTest() {
    home.putStreamTemplate("{}");
    home.createStreams(2);
    east.follow(home, "*");
  }

  @Test
  void hotShardGetsReplicasInEachZoneUntilNoNodeIsBusy() {
    searchRatePerZone = 2_600;
    runSeconds(5);
    assertThat(listReplicaZones()).containsExactlyInAnyOrder("zone-0", "zone-1", "zone-2");

    runSeconds(1_800);
    assertThat(listReplicaZones()).hasSize(6);
    assertThat(listWriteShards(east, 1).getFirst().getSearchReplicasList()).isEmpty();
  }

  @Test
  void replicasAreRemovedOneByOneAfterTheLoad() {
    searchRatePerZone = 1_500;
    runSeconds(5);
    searchRatePerZone = 300;

    runSeconds(550);
    assertThat(listReplicaZones()).hasSize(3);
    runSeconds(200);
    assertThat(getWriteShard().getSearchReplicasList()).isEmpty();
    assertThat(getWriteShard().getAutomaticReplicasList()).isEmpty();
  }

  @Test
  void replicasPassToTheNextGenerationAndOutlastARaftElection() {
    searchRatePerZone = 1_500;
    runSeconds(5);
    ShardPlacement previous = getWriteShard();

    home.rollOver("events-0");
    east.mirror(home);
    assertThat(getWriteShard().getKey()).isNotEqualTo(previous.getKey());
    east.restartController();
    runSeconds(3_000);
    assertThat(getWriteShard().getSearchReplicasList())
        .hasSize(3)
        .isEqualTo(previous.getSearchReplicasList());
    ShardId previousId = ShardId.fromKey(previous.getKey());
    assertThat(east.getState().shards().get(previousId).getSearchReplicasList()).hasSize(3);

    runSeconds(1_400);
    assertThat(east.getState().shards().get(previousId).getSearchReplicasList()).isEmpty();
  }

  @Test
  void lostReplicaIsRemovedWithItsMark() {
    searchRatePerZone = 1_500;
    runSeconds(5);
    String lostNode = getWriteShard().getAutomaticReplicasList().getFirst();

    east.setAlive(lostNode, false);
    runSeconds(300);

    assertThat(getWriteShard().getSearchReplicasList())
        .hasSize(3)
        .doesNotContain(lostNode)
        .isEqualTo(getWriteShard().getAutomaticReplicasList());
  }

  @Test
  void generalOverloadAddsNoReplica() {
    searchRatePerZone = 1_500;
    baseCpuMillis = 1_500;
    runSeconds(60);
    assertThat(listReplicaZones()).isEmpty();
  }

  @Test
  void replicasAreLimited() {
    searchRatePerZone = 100_000;
    runSeconds(300);
    assertThat(listReplicaZones()).hasSize(3 * SearchScaler.MAX_REPLICAS_PER_ZONE);
  }

  private ShardPlacement getWriteShard() {
    return listWriteShards(east, 0).getFirst();
  }

  private List<String> listReplicaZones() {
    return getWriteShard().getSearchReplicasList().stream().map(this::getZone).toList();
  }

  private String getZone(String node) {
    return Nodes.getNode(east.getState(), node).getZone();
  }

  private void runSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      ShardPlacement shard = getWriteShard();
      List<String> holders =
          Lists.computeUnion(shard.getVotersList(), shard.getSearchReplicasList());
      Map<NodeInfo, NodeLoad> loads = new HashMap<>();
      for (NodeInfo node : east.getState().nodes().values()) {
        long searchCount =
            holders.contains(node.getName())
                ? searchRatePerZone
                    / holders.stream().map(this::getZone).filter(node.getZone()::equals).count()
                : 0;
        east.getController()
            .recordSearches(node.getName(), Map.of(shard.getKey().getIndexUuid(), searchCount));
        loads.put(
            node,
            NodeLoad.newBuilder()
                .setIntervalMillis(1_000)
                .setCoreCount(2)
                .setCpuMillis(Math.min(2_000, baseCpuMillis + searchCount))
                .build());
      }
      east.update(
          transaction ->
              transaction.getSamples().getNodeLoads().recordRound(east.getState().nodes(), loads));
      east.advance(Duration.ofSeconds(1));
    }
  }
}
