package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RepairShards;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.ControllerFixture;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardRepairsTest {
  private final ControllerFixture cluster = new ControllerFixture("home", 5);
  private ShardPlacement original;

  @BeforeEach
  void createIndex() {
    cluster.create("parcels");
    original = cluster.getShard("parcels");
  }

  @Test
  void repairOfAShardWithAMajorityOnlyStartsATerm() {
    long incarnation = cluster.getState().cluster().getIncarnation();
    repairShard(false);
    ShardPlacement repaired = cluster.getShard("parcels");
    assertThat(repaired).isEqualTo(original.toBuilder().setTerm(2).setRepairTerm(2).build());
    assertThat(cluster.getState().cluster().getIncarnation()).isEqualTo(incarnation);
    cluster.report(repaired, ShardReport.newBuilder().setRepairFinished(true));
    assertThat(cluster.getShard("parcels").getRepairTerm()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void lostMajorityIsDroppedOnlyAfterRemovalAndConsent(int lostCount) {
    long incarnation = cluster.getState().cluster().getIncarnation();
    List<String> lostNodes = original.getVotersList().subList(0, lostCount);
    lostNodes.forEach(node -> cluster.setAlive(node, false));
    assertThatThrownBy(() -> repairShard(true)).hasMessageContaining(lostNodes.toString());
    lostNodes.forEach(node -> cluster.execute(Command.newBuilder().setRemoveNode(node)));
    assertThatThrownBy(() -> repairShard(false)).hasMessageContaining("accept_data_loss");

    repairShard(true);

    ShardPlacement repaired = cluster.getShard("parcels");
    assertThat(repaired.getVotersList())
        .containsExactly(repaired.getPrimary())
        .doesNotContainAnyElementsOf(lostNodes);
    assertThat(original.getVotersList().contains(repaired.getPrimary())).isEqualTo(lostCount == 2);
    assertThat(repaired.getAcceptsDataLoss()).isTrue();
    assertThat(cluster.getState().cluster().getIncarnation()).isGreaterThan(incarnation);
    cluster.report(repaired, ShardReport.newBuilder().setRepairFinished(true));
    assertThat(cluster.getShard("parcels").getAcceptsDataLoss()).isFalse();
    assertThat(cluster.getShard("parcels").getLearnersList()).hasSize(1);
  }

  private void repairShard(boolean acceptDataLoss) {
    cluster.execute(
        Command.newBuilder()
            .setRepairShards(
                RepairShards.newBuilder()
                    .addKeys(original.getKey())
                    .setAcceptDataLoss(acceptDataLoss)));
  }
}
