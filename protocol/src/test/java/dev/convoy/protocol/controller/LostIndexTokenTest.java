package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.MinCheckpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A current and complete catalog tells the token of a lost index from that of a deleted one. */
class LostIndexTokenTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home");

  @BeforeEach
  void startFollowing() {
    home.update(Completeness::trackLineage);
    east.follow(home, "shared-*");
  }

  @Test
  void restoredLeaderRefusesTheTokenOfAForgottenIndexAlsoAfterAcceptLoss() {
    MinCheckpoint deleted = createIndexAndToken(home, "shared-deleted");
    ClusterState backup = home.getState();
    MinCheckpoint lost = createIndexAndToken(home, "shared-lost");

    home.restoreState(backup);
    home.deleteIndex("shared-deleted");
    home.create("shared-lost");
    assertThat(isRefused(home, lost)).isTrue();
    home.update(TailSources::acceptLoss);
    east.mirror(home);

    assertThat(isRefused(home, lost)).isTrue();
    assertThat(isRefused(east, lost)).isTrue();
    assertThat(isRefused(home, deleted)).isFalse();
    assertThat(isRefused(east, deleted)).isFalse();
  }

  @Test
  void tokenOfAnIndexThatAFollowerReturnedIsAcceptedAfterItsDeletion() {
    ClusterState backup = home.getState();
    MinCheckpoint token = createIndexAndToken(home, "shared-returned");
    east.mirror(home);
    home.restoreState(backup);

    CatalogExchangeFixture.exchangeCatalogs(home, east);
    home.deleteIndex("shared-returned");

    assertThat(isRefused(home, token)).isFalse();
  }

  @Test
  void followerAcceptsTheTokenOfAnIndexThatItDoesNotFollow() {
    MinCheckpoint token = createIndexAndToken(home, "private");
    east.mirror(home);
    assertThat(isRefused(east, token)).isFalse();
  }

  @Test
  void restoredFollowerRefusesTheTokenOfAForgottenLocalIndex() {
    ClusterState backup = east.getState();
    MinCheckpoint token = createIndexAndToken(east, "local");
    east.deleteIndex("local");
    assertThat(isRefused(east, token)).isFalse();

    east.restoreState(backup);
    assertThat(isRefused(east, token)).isTrue();
  }

  private static MinCheckpoint createIndexAndToken(ControllerFixture cluster, String name) {
    cluster.create(name);
    IndexInfo index = cluster.getIndex(name);
    ClusterInfo info = cluster.getState().cluster();
    var token = new CheckpointToken.Builder(info.getEpoch());
    token.addShard(
        new ShardId(index.getUuid(), 0), new Branch(info.getEpoch(), info.getIncarnation()), 1);
    token.addIndexOrigin(index.getOrigin());
    return new MinCheckpoint(token.build());
  }

  private static boolean isRefused(ControllerFixture cluster, MinCheckpoint token) {
    return token.mayLackIndex(cluster.getState(), Freshness.CURRENT, 1);
  }
}
