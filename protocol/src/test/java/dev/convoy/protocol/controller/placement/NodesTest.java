package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.model.proto.SetNodeDraining;
import dev.convoy.protocol.controller.ControllerFixture;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodesTest {
  private final ControllerFixture cluster = new ControllerFixture("home", 6);
  private String voter;

  @BeforeEach
  void createIndex() {
    cluster.create("orders");
    voter = cluster.getShard("orders").getPrimary();
  }

  @Test
  void nodeGivesUpItsDataRoleOnlyAfterADrain() {
    ClusterState previous = cluster.getState();
    assertThatThrownBy(this::registerWithoutData).hasMessageContaining("still holds [1] shard");
    assertThat(cluster.getState()).isEqualTo(previous);

    cluster.execute(
        Command.newBuilder()
            .setSetNodeDraining(SetNodeDraining.newBuilder().setNode(voter).setDraining(true)));
    cluster.runUntilStable();
    registerWithoutData();

    assertThat(cluster.getState().nodes().get(voter).getHoldsData()).isFalse();
  }

  @Test
  void refusedNodeJoinsOnceItsCopiesAreReplaced() {
    cluster.setAlive(voter, false);
    assertThatThrownBy(this::registerWithoutData).hasMessageContaining("drain it first");

    cluster.advance(Duration.ofHours(1));
    cluster.runUntilStable();
    registerWithoutData();

    assertThat(cluster.getShard("orders").getVotersList()).hasSize(3).doesNotContain(voter);
  }

  private void registerWithoutData() {
    NodeInfo.Builder node = cluster.getState().nodes().get(voter).toBuilder().setHoldsData(false);
    cluster.execute(Command.newBuilder().setRegisterNode(RegisterNode.newBuilder().setNode(node)));
  }
}
