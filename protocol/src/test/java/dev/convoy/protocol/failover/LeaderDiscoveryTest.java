package dev.convoy.protocol.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Epochs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderDiscoveryTest {
  private static final List<String> GROUP = List.of("home", "east", "west");

  private final ControllerFixture home = new ControllerFixture("home", 1, "east", "west");

  @Test
  void clusterRestoredFromBeforeItsPromotionStartsALaterEpoch() {
    assertThat(observeEast(home.getState().cluster().getCatalog().getLineage(), 3, "home"))
        .matches(Leadership::isFenced);
    home.getController()
        .update(
            0,
            transaction ->
                new FailoverAgent(transaction, true, 0).tick(transaction, 0, () -> false));
    ClusterInfo cluster = home.getState().cluster();

    assertThat(cluster.getLeader()).isEqualTo("home");
    assertThat(Epochs.getNumber(cluster.getEpoch())).isEqualTo(4);
  }

  @Test
  void rebuiltClusterJoinsOnlyOnceAnotherOneLeads() {
    home.getController().update(0, transaction -> Following.join(transaction, "east"));

    assertThat(Leadership.isJoining(observeEast("earlier", 1, "home"))).isTrue();

    ClusterInfo cluster = observeEast("earlier", 2, "east");
    assertThat(cluster.getLeader()).isEqualTo("east");
    assertThat(cluster.getCatalog().getLineage()).isEqualTo("earlier");
    assertThat(cluster.getCatalog().getJoinedEpoch()).isEqualTo(2);
  }

  @Test
  void rebuiltFirstMemberOfAGroupFollowsTheElectedLeader() {
    home.execute(
        Command.newBuilder().setSetFailoverGroup(FailoverGroup.newBuilder().addAllClusters(GROUP)));

    assertThat(Leadership.isLeader(observeEast("earlier", 3, "home"))).isFalse();

    ClusterInfo cluster = observeEast("earlier", 4, "west");
    assertThat(cluster.getLeader()).isEqualTo("west");
    assertThat(cluster.getEpoch()).isEqualTo(4);
  }

  /**
   * A leader begins no epoch for a follower with a restricted certificate, and does not list it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unlistedJoinerTakesALowerEpochUnlessItHasAnIndex(boolean hasIndex) {
    if (hasIndex) {
      home.execute(Command.newBuilder().setAutoCreate("orders"));
    }
    FailoverMessage response =
        FailoverMessage.newBuilder()
            .setCluster("east")
            .setLeader("east")
            .setLineage("other")
            .setEpoch(Epochs.FIRST)
            .setReceiverIsUnlisted(true)
            .build();

    home.getController()
        .update(
            0,
            transaction -> {
              Leadership.promote(transaction, Epochs.pack(2, 1), Leadership.Handover.NONE);
              Following.join(transaction, "east");
              LeaderDiscovery.joinLineage(transaction, response);
            });

    assertThat(Leadership.isJoining(home.getState().cluster())).isEqualTo(hasIndex);
    assertThat(home.getState().cluster().getCatalog().getIsJoinBlocked()).isEqualTo(hasIndex);
  }

  @Test
  void localIndexGetsANewTermWhenItsClusterJoinsALaterEpoch() {
    home.execute(Command.newBuilder().setAutoCreate("orders"));
    long term = home.getState().shards().firstEntry().getValue().getTerm();
    home.getController().update(0, transaction -> Following.join(transaction, "east"));

    observeEast("earlier", 2, "east");

    assertThat(home.getState().shards().firstEntry().getValue().getTerm()).isGreaterThan(term);
  }

  /** Returns home's view after a message with east's. */
  private ClusterInfo observeEast(String lineage, long epoch, String leader) {
    FailoverMessage status =
        Peers.createMessage(home.getState().cluster(), "home", FailoverMessage.Kind.STATUS)
            .setCluster("east")
            .setLineage(lineage)
            .setEpoch(epoch)
            .setLeader(leader)
            .build();
    home.getController()
        .update(
            0,
            transaction -> {
              LeaderDiscovery.joinLineage(transaction, status);
              LeaderDiscovery.observeMessage(transaction, status, true);
            });
    return home.getState().cluster();
  }
}
