package dev.convoy.protocol.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** East has unfollowed home's index {@code orders}. */
class UnfollowedIndexGuardTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home", "west");

  @BeforeEach
  void unfollowIndex() {
    home.create("orders");
    east.follow(home, "orders");
    east.execute(
        Command.newBuilder()
            .setUnfollow(Unfollow.newBuilder().addIndexUuids(east.getIndex("orders").getUuid())));
  }

  @Test
  void followerEntersTheGroupOnlyAfterDeletingTheIndex() {
    east.create("notes");
    assertGroupIsRefused();

    east.deleteIndex("orders");
    putGroup();

    assertThat(Leadership.hasGroup(east.getState().cluster())).isTrue();
  }

  @Test
  void detachedClusterDoesNotJoinThroughTheGroup() {
    TwoClusterTestCase.deleteResource(east, Resource.Kind.AUTO_FOLLOW_PATTERN, "pattern");
    assertThat(Leadership.isLeader(east.getState().cluster())).isTrue();

    assertGroupIsRefused();
  }

  @Test
  void promotionMakesTheIndexPartOfTheCatalog() {
    east.update(transaction -> Members.updateMember(transaction, "home", member -> member));
    east.promote(2);
    home.promote(3);
    east.enterEpochOf(home);

    putGroup();

    assertThat(Leadership.hasGroup(east.getState().cluster())).isTrue();
  }

  @Test
  void indexBlocksNoPromotionInAGroupThatAnEarlierReleaseFormed() {
    assertThat(UnfollowedIndexGuard.blocksPromotion(east.getState())).isTrue();

    east.update(
        transaction ->
            transaction.updateCluster(
                cluster ->
                    cluster.getFailoverBuilder().addAllGroup(List.of("home", "east", "west"))));

    assertThat(UnfollowedIndexGuard.blocksPromotion(east.getState())).isFalse();
  }

  private void assertGroupIsRefused() {
    ClusterState before = east.getState();
    assertThatThrownBy(this::putGroup)
        .hasMessageContaining("unfollowed indices or streams [orders]");
    assertThat(east.getState().cluster()).isEqualTo(before.cluster());
  }

  private void putGroup() {
    east.execute(
        Command.newBuilder()
            .setSetFailoverGroup(
                FailoverGroup.newBuilder().addAllClusters(List.of("home", "east", "west"))));
  }
}
