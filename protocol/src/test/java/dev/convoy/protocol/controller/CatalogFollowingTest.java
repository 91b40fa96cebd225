package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.FollowScope;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.SetFollowPaused;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.catalog.CatalogPoll;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogFollowingTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 6, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");

  @BeforeEach
  void followHome() {
    home.putStreamTemplate("{}");
    home.createStreams(2);
    home.create("orders");
    east.follow(home, "*");
  }

  @Test
  void mirrorsRolloversDeletionsAndPrimaries() {
    home.rollOver("events-0");
    home.rollOver("events-0");
    home.deleteIndex(".ds-events-0-000001");
    home.execute(Command.newBuilder().setDeleteStream("events-1"));
    home.create("events-1");
    home.deleteIndex("orders");
    home.create("orders");
    east.mirror(home);
    home.setAlive(home.getShard("orders").getPrimary(), false);
    east.mirror(home);

    assertSameCatalog(home, east);
    assertThat(east.getShard("orders").getUpstream().getTransportAddress())
        .isEqualTo(home.getShard("orders").getPrimary().replace('-', ':'));
  }

  @Test
  void followedIndexStartsAboveAnyTermThatItHadBeforeADeletion() {
    long version = east.getState().version();
    home.create("returns");
    east.mirror(home);
    assertThat(east.getShard("returns").getTerm()).isGreaterThan(version);
  }

  @Test
  void updateSizeTracksTheChange() {
    home.rollOver("events-0");
    home.advance(Duration.ofHours(1));
    east.mirror(home);
    home.rollOver("events-0");
    int smallCatalogBytes = east.mirror(home).getSerializedSize();
    home.createStreams(2_000);
    IntStream.range(0, 100).forEach(_ -> home.rollOver("events-1"));
    home.advance(Duration.ofHours(1));
    east.mirror(home);
    home.rollOver("events-1");
    assertThat(east.mirror(home).getSerializedSize()).isLessThan(smallCatalogBytes + 20);

    home.report(
        home.getShard("orders"),
        ShardReport.newBuilder().setCommit(StoredCommit.newBuilder().setEnd(5)));
    assertThat(east.mirror(home).hasCluster()).isFalse();
  }

  @Test
  void bytesOfFourHundredRolloversDoNotGrowWithTheCatalog() {
    home.createStreams(400);
    mirrorRolloverOfEveryStream();
    int smallCatalogBytes = mirrorRolloverOfEveryStream();
    IntStream.range(0, 23).forEach(_ -> mirrorRolloverOfEveryStream());
    assertThat(home.getState().indices()).hasSizeGreaterThan(10_000);

    assertThat(mirrorRolloverOfEveryStream()).isLessThan(smallCatalogBytes * 21 / 20);
  }

  @Test
  void streamOrderDependsOnNeitherNamesNorClocks() {
    for (String name : List.of("zzz", "aaa")) {
      IndexInfo created = home.getIndex(home.rollOver("events-0").getNewIndex());
      home.update(transaction -> transaction.putIndex(created.toBuilder().setName(name).build()));
      east.mirror(home);
      home.advance(Duration.ofDays(-1));
    }
    String writeIndex = home.rollOver("events-0").getNewIndex();

    east.mirror(home);
    west.follow(home, "*");

    for (ControllerFixture follower : List.of(east, west)) {
      assertThat(follower.listBackingIndices("events-0"))
          .containsExactly(".ds-events-0-000001", "zzz", "aaa", writeIndex);
    }
  }

  @Test
  void followerRefusesChangesButKeepsItsOwnCopyCountsAndPause() {
    CatalogTest.assertFails(
        "status_exception", "leader cluster [home]", () -> east.rollOver("events-0"));
    CatalogTest.assertFails(
        "status_exception", "leader cluster [home]", () -> east.create("events-new"));
    CatalogTest.assertFails(
        "status_exception", "leader cluster [home]", () -> east.putStreamTemplate("{}"));
    east.putIndexSetting(".ds-events-0-000001", IndexSettings.SEARCH_REPLICA_COUNT, "2");
    east.execute(
        Command.newBuilder()
            .setSetFollowPaused(
                SetFollowPaused.newBuilder()
                    .addIndexUuids(east.getIndex(".ds-events-0-000001").getUuid())
                    .setPaused(true)));

    String writeIndex = home.rollOver("events-0").getNewIndex();
    east.mirror(home);

    assertThat(east.getIndex(writeIndex).getFollow().getPaused()).isTrue();
    assertThat(east.getShard(writeIndex).getSearchReplicasList()).hasSize(2);
  }

  @Test
  void leaderOfAGroupChangesItsCatalogOnlyWithTheLease() {
    home.execute(
        Command.newBuilder()
            .setSetFailoverGroup(
                FailoverGroup.newBuilder().addAllClusters(List.of("home", "east", "west"))));
    home.getController().setLeaseHeld(false);
    CatalogTest.assertFails(
        "cluster_block_exception", "no write lease", () -> home.deleteIndex("orders"));

    home.getController().setLeaseHeld(true);
    home.deleteIndex("orders");
    assertThat(home.getIndex("orders")).isNull();
  }

  @Test
  void pauseOfAStreamCoversAGenerationThatTheCallerHasNotSeen() {
    var pause =
        SetFollowPaused.newBuilder()
            .setPaused(true)
            .addStreams("events-0")
            .addIndexUuids(east.getIndex(".ds-events-0-000001").getUuid());
    String writeIndex = home.rollOver("events-0").getNewIndex();
    east.mirror(home);

    east.execute(Command.newBuilder().setSetFollowPaused(pause));

    assertThat(east.getIndex(writeIndex).getFollow().getPaused()).isTrue();
  }

  /** An adopted index is inserted before the write index. */
  @Test
  void pauseOfAStreamCoversAnUnlistedEarlierGeneration() {
    String writeIndex = home.rollOver("events-0").getNewIndex();
    east.mirror(home);
    var pause =
        SetFollowPaused.newBuilder()
            .setPaused(true)
            .addStreams("events-0")
            .addIndexUuids(east.getIndex(writeIndex).getUuid());

    east.execute(Command.newBuilder().setSetFollowPaused(pause));

    assertThat(east.getIndex(".ds-events-0-000001").getFollow().getPaused()).isTrue();
  }

  @Test
  void unfollowedIndexIgnoresTheLeader() {
    east.execute(
        Command.newBuilder()
            .setUnfollow(Unfollow.newBuilder().addIndexUuids(east.getIndex("orders").getUuid())));
    home.deleteIndex("orders");
    east.mirror(home);

    assertThat(east.getIndex("orders").hasFollow()).isFalse();
    assertThat(east.getShard("orders").hasUpstream()).isFalse();
  }

  @Test
  void newLeaderAdoptsWhatOnlyTheOldLeaderKnew() {
    home.rollOver("events-0");
    home.create("events-late");
    home.create("invoices");
    long homeInvoices = home.getIndex("invoices").getUuid();
    east.promote(2);
    east.execute(
        Command.newBuilder()
            .setCreateIndex(
                CreateIndex.newBuilder()
                    .setName("invoices")
                    .putSettings(IndexSettings.SHARD_COUNT, "2")));
    east.deleteIndex("orders");
    String writeIndex = east.listBackingIndices("events-0").getLast();

    east.adopt(home);
    home.mirror(east);

    assertSameCatalog(east, home);
    assertThat(east.listBackingIndices("events-0"))
        .containsExactly(".ds-events-0-000001", ".ds-events-0-000002", writeIndex);
    assertThat(east.listBackingIndices("events-late"))
        .containsExactly(".ds-events-late-000001", writeIndex.replace("events-0", "events-late"));
    assertThat(writeIndex).startsWith(".ds-events-0-000002-e2-");
    assertThat(home.getState().indices().get(homeInvoices).getName())
        .startsWith("invoices-recovered-");
    assertThat(home.getIndex("orders")).isNull();
  }

  @Test
  void oldLeaderGetsNoUpstreamUntilItsTailIsRecovered() {
    east.promote(2);
    east.adopt(home);
    home.mirror(east);
    assertThat(home.getIndex("orders").getIncomplete()).isTrue();
    assertThat(home.getShard("orders").hasUpstream()).isFalse();
    assertThat(home.getShard(east.listBackingIndices("events-0").getLast()).hasUpstream()).isTrue();
    assertThat(east.getShard("orders").getTailSources(0).getTransportAddress()).startsWith("home:");

    east.report(east.getShard("orders"), ShardReport.newBuilder().setTailRecovered("home"));
    home.mirror(east);

    assertThat(home.getIndex("orders").getIncomplete()).isFalse();
    assertThat(home.getShard("orders").getUpstream().getCluster()).isEqualTo("east");
  }

  @Test
  void secondPromotionRemembersTheFirstLeaderUntilItsLossIsAccepted() {
    west.follow(home, "*");
    east.promote(2);
    east.adopt(west);
    west.mirror(east);
    west.promote(3);
    assertThat(west.getIndex("orders").getIncompleteClustersList())
        .containsExactly("home", "east", "west");
    assertThat(
            west.getIndex(east.listBackingIndices("events-0").getLast())
                .getIncompleteClustersList())
        .containsExactly("east");

    west.execute(Command.newBuilder().setAcceptLoss(true));

    assertThat(west.getState().indices().values()).noneMatch(IndexInfo::getIncomplete);
    assertThat(west.getShard("orders").getTailSourcesList()).hasSize(3);
  }

  @Test
  void acceptingTheLossOfAPartlyImportedTailSchedulesDuplicateRemoval() {
    String index = ".ds-events-0-000001";
    east.promote(2);
    east.report(
        east.getShard(index),
        ShardReport.newBuilder()
            .setTailRecoveryStarted(RemoteShard.newBuilder().setCluster("home")));

    east.execute(Command.newBuilder().setAcceptLoss(true));

    assertThat(east.getShard(index).getTailSourcesList())
        .map(RemoteShard::getCluster)
        .containsExactly("home", "west", "east");
    for (String source : List.of("east", "home", "west", "east")) {
      assertThat(east.getIndex(index).getMayHaveDuplicates()).isTrue();
      east.reportTailRecovered(index, source);
    }
    assertThat(east.getIndex(index).getMayHaveDuplicates()).isFalse();
  }

  @Test
  void indexIsIncompleteAgainWhileATailArrivesAfterItsLossWasAccepted() {
    String index = ".ds-events-0-000001";
    east.promote(2);
    east.execute(Command.newBuilder().setAcceptLoss(true));

    east.report(
        east.getShard(index),
        ShardReport.newBuilder()
            .setTailRecoveryStarted(RemoteShard.newBuilder().setCluster("home")));
    assertThat(east.getIndex(index).getIncomplete()).isTrue();

    east.report(east.getShard(index), ShardReport.newBuilder().setTailRecovered("home"));
    east.reportTailRecovered(index, "east");
    assertThat(east.getIndex(index).getIncomplete()).isFalse();
  }

  @Test
  void oldGenerationsChangeTheirRoleAfterThePromotion() {
    IntStream.range(0, 1_200).forEach(_ -> home.rollOver("events-0"));
    east.mirror(home);
    long version = east.getState().version();

    east.promote(2);

    assertThat(east.getState().version()).isEqualTo(version + 1);
    assertThat(east.getState().indices().values())
        .filteredOn(index -> !index.hasFollow())
        .hasSize(14);
    assertThat(east.getState().indices().values())
        .noneMatch(index -> Following.isReadOnly(east.getState().cluster(), index));
    String lineage = east.getState().cluster().getCatalog().getLineage();
    var poll =
        new CatalogPoll(
            "north",
            FollowScope.UNLIMITED,
            CatalogRequest.newBuilder().setLineage(lineage).setEpoch(2).build(),
            0);
    int batchCount = 0;
    for (; RoleChanges.isPending(east.getState().cluster()); batchCount++) {
      assertThat(poll.isAnswerable(east.getState().cluster())).isFalse();
      east.update(RoleChanges::applyBatch);
      east.getState();
      east.restartController();
    }
    assertThat(batchCount).isEqualTo(3);
    assertThat(east.getState().indices().values())
        .noneMatch(IndexInfo::hasFollow)
        .allMatch(index -> index.getIncomplete() == (index.getOrigin().getEpoch() == 1));
  }

  @Test
  void formerLeaderIsFencedUntilEveryIndexFollows() {
    IntStream.range(0, 20).forEach(_ -> home.rollOver("events-0"));

    home.update(transaction -> Leadership.followLeader(transaction, 2, "east"));
    assertThat(Leadership.isFenced(home.getState().cluster())).isTrue();
    home.update(transaction -> Leadership.followLeader(transaction, 3, "west"));

    assertThat(Leadership.isFenced(home.getState().cluster())).isFalse();
    assertThat(home.getState().indices().values()).allMatch(IndexInfo::hasFollow);
  }

  @Test
  void promotingAPartialFollowerDeletesNothingOnTheOldLeader() {
    west.follow(home, "events-*");
    west.promote(2);
    west.adopt(home);
    home.mirror(west);

    assertThat(west.getIndex("orders").getUuid()).isEqualTo(home.getIndex("orders").getUuid());
  }

  /** Returns the size of the follower's update. */
  private int mirrorRolloverOfEveryStream() {
    home.advance(Duration.ofHours(1));
    east.mirror(home);
    home.getState().streams().keySet().forEach(home::rollOver);
    return east.mirror(home).getSerializedSize();
  }

  private static void assertSameCatalog(ControllerFixture leader, ControllerFixture follower) {
    assertThat(follower.getState().streams()).isEqualTo(leader.getState().streams());
    assertThat(follower.getState().indicesByName().values())
        .allMatch(IndexInfo::hasFollow)
        .map(index -> index.toBuilder().clearFollow().build())
        .containsExactlyElementsOf(leader.getState().indicesByName().values());
    assertThat(follower.getState().shards().keySet())
        .isEqualTo(leader.getState().shards().keySet());
  }
}
