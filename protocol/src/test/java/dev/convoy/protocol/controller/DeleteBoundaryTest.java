package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Incarnations;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The branch that separates a follower's deletes in its own index from those of the leaders. */
class DeleteBoundaryTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");

  @Test
  void adoptedGenerationGetsAnOriginAboveTheBranchOfItsFollower() {
    home.update(transaction -> Incarnations.beginAbove(transaction, 0));
    east.follow(home, "orders");
    east.putStreamTemplate("{}");
    east.createStreams(1);
    long uuid = east.getState().indices().values().iterator().next().getUuid();
    Branch localBranch = Branch.of(east.getState().cluster(), 1);
    east.update(
        transaction ->
            transaction.updateCluster(
                cluster ->
                    cluster
                        .getFailoverBuilder()
                        .addAllGroup(List.of("home", "east", "west"))
                        .setGroupConfirmed(true)));
    east.update(Following::offerLocalIndices);

    exchangeCatalogs(home, east);

    IndexOrigin origin = home.getState().indices().get(uuid).getOrigin();
    assertThat(new Branch(origin.getEpoch(), origin.getIncarnation())).isGreaterThan(localBranch);
  }

  @Test
  void renameOfAnUnfollowedIndexDoesNotExtendItsSeparation() {
    west.follow(home, "other");
    west.create("orders");
    home.create("orders");
    long uuid = home.getIndex("orders").getUuid();
    east.follow(home, "*");
    east.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(uuid)));
    east.promote(2);
    west.promote(3);

    exchangeCatalogs(west, east);
    exchangeCatalogs(west, east, home);

    assertThat(west.getState().indices().get(uuid).getName()).startsWith("orders-recovered-");
    assertThat(west.getState().indices().get(uuid).getSeparateUntil().getEpoch()).isEqualTo(2);
  }

  @Test
  void renameOfAnUnfollowedStreamDoesNotExtendItsSeparation() {
    west.follow(home, "other");
    west.create("events-0");
    home.putStreamTemplate("{}");
    home.create("events-0");
    long uuid = home.getState().streams().get("events-0").getIndexUuids(0);
    east.follow(home, "*");
    east.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(uuid)));
    east.promote(2);
    west.promote(3);

    exchangeCatalogs(west, east);
    exchangeCatalogs(west, east, home);

    assertThat(west.getState().indices().get(uuid).getStream()).startsWith("events-0-recovered-");
    assertThat(west.getState().indices().get(uuid).getSeparateUntil().getEpoch()).isEqualTo(2);
  }

  @Test
  void deletionOfAnUnfollowedCopySparesItsJoinWithAnotherCopy() {
    home.create("orders");
    long uuid = home.getIndex("orders").getUuid();
    east.follow(home, "*");
    west.follow(home, "other");
    east.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(uuid)));
    east.promote(2);
    west.enterEpochOf(east);
    west.follow(east, "*");
    west.promote(3);
    exchangeCatalogs(west, home);
    east.deleteIndex("orders");

    exchangeCatalogs(west, east, home);

    assertThat(west.getIndex("orders").hasPendingDeletion()).isFalse();
  }
}
