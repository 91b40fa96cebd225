package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.Branch;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.catalog.Indices;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.lifecycle.Retention;
import dev.convoy.protocol.controller.merge.IndexMerges;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.failover.FailoverAgent;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Indices that a follower writes itself, or does not follow, and what a failover does to them. */
class LocalIndexTest extends TwoClusterTestCase {
  @Test
  void followersWriteInBranchesOfTheirOwnAboveTheLeaders() {
    var west = new ControllerFixture("west", 3, "home");
    home.update(transaction -> Incarnations.beginAbove(transaction, 0));
    east.follow(home, "*");
    west.follow(home, "*");
    Branch firstBranch = getBranch(east);
    assertThat(firstBranch).isGreaterThan(getBranch(home)).isNotEqualTo(getBranch(west));

    home.update(transaction -> Incarnations.beginAbove(transaction, 0));
    east.mirror(home);

    assertThat(getBranch(east)).isGreaterThan(getBranch(home)).isGreaterThan(firstBranch);
  }

  @Test
  void clusterThatStopsFollowingWritesInALaterBranchAtOnce() {
    home.update(transaction -> Incarnations.beginAbove(transaction, 0));
    east.follow(home, "*");
    Branch localBranch = getBranch(east);

    deleteResource(east, Resource.Kind.AUTO_FOLLOW_PATTERN, "pattern");

    assertThat(getBranch(east)).isGreaterThan(localBranch);
  }

  @ParameterizedTest
  @EnumSource(names = {"BRANCHES", "SAFETY_RULES"})
  void localIndexIsNotMergedWithTheFormerLeadersIndexOfItsName(FeatureLevel level) {
    for (ControllerFixture cluster : new ControllerFixture[] {home, east}) {
      cluster.update(
          transaction ->
              transaction.updateCluster(info -> info.setFeatureLevel(level.getNumber())));
    }
    home.create("orders");
    long skippedUuid = home.getIndex("orders").getUuid();
    east.follow(home, "events-*");
    east.create("orders");

    promoteEastAndMerge();

    assertKeptApart(skippedUuid);
  }

  @Test
  void unfollowedIndexIsNotMergedWithItsSuccessor() {
    home.create("orders");
    east.follow(home, "*");
    unfollowOrders(east);
    home.deleteIndex("orders");
    home.create("orders");
    long successorUuid = home.getIndex("orders").getUuid();

    promoteEastAndMerge();

    assertKeptApart(successorUuid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unfollowedIndexKeepsItsLongerPolicy(boolean isOfferedToGroup) {
    putPolicy(home, "short", 1);
    putPolicy(home, "long", 100);
    home.create("orders");
    home.putIndexSetting("orders", IndexSettings.LIFECYCLE_NAME, "short");
    east.follow(home, "*");
    unfollowOrders(east);
    east.putIndexSetting("orders", IndexSettings.LIFECYCLE_NAME, "long");
    east.mirror(home);
    east.update(Following::retrySkippedNames);
    east.mirror(home);

    if (isOfferedToGroup) {
      east.update(
          transaction ->
              transaction.updateCluster(
                  info ->
                      info.getFailoverBuilder()
                          .addAllGroup(List.of("home", "east", "west"))
                          .setGroupConfirmed(true)));
      exchangeCatalogs(home, east);
      assertThat(home.getShard("orders").getTailSources(0).getJoined())
          .as("east's deletes have no effect")
          .isTrue();
    } else {
      promoteEastAndMerge();
    }

    assertThat(List.of(home, east))
        .map(cluster -> cluster.getIndex("orders").getSettingsOrThrow(IndexSettings.LIFECYCLE_NAME))
        .containsOnly("long");
  }

  @Test
  void shortPolicyOfAnUnfollowedCopySparesTheFormerLeadersDocuments() {
    putPolicy(home, "short", 1);
    putPolicy(home, "long", 100);
    createIndex(home, "orders", IndexSettings.LIFECYCLE_NAME, "long");
    east.follow(home, "*");
    unfollowOrders(east);
    east.putIndexSetting("orders", IndexSettings.LIFECYCLE_NAME, "short");

    promoteEastAndMerge();

    assertThat(east.getIndex("orders").getSettingsMap())
        .containsEntry(IndexSettings.LIFECYCLE_NAME, "long");
  }

  @Test
  void promotionMakesAHiddenIndexWithoutItsTargetVisible() {
    var west = new ControllerFixture("west", 3, "home", "east");
    east.follow(home, "*");
    west.follow(home, "*");
    home.create("orders");
    long hiddenUuid = home.getIndex("orders").getUuid();
    east.promote(2);
    east.create("orders");
    west.enterEpochOf(east);
    west.mirror(east);
    exchangeCatalogs(east, home);
    west.promote(3);
    west.update(transaction -> Indices.remove(transaction, west.getIndex("orders")));
    east.enterEpochOf(west);
    east.mirror(west);

    east.promote(4);

    assertThat(east.getState().indicesByName().values())
        .map(IndexInfo::getUuid)
        .containsExactly(hiddenUuid);
  }

  @Test
  void localIndexGetsANewTermWhenAnotherClusterIsPromoted() {
    east.follow(home, "events-*");
    east.create("orders");
    long term = east.getShard("orders").getTerm();

    east.update(transaction -> Leadership.followLeader(transaction, 2, "west"));

    assertThat(east.getShard("orders").getTerm()).isGreaterThan(term);
    assertThat(east.getIndex("orders").hasFollow()).isFalse();
  }

  @Test
  void skippedIndexIsMergedIntoOneThatThePromotedFollowerHasCreated() {
    home.create("orders");
    long skippedUuid = home.getIndex("orders").getUuid();
    east.follow(home, "events-*");
    east.promote(2);
    east.create("orders");

    exchangeCatalogs(east, home);

    assertThat(east.getIndex("orders").getMergedUuidsList()).containsExactly(skippedUuid);
  }

  @Test
  void leaderAdoptsWhatItSkippedAndIsWholeAfterwards() {
    home.create("orders");
    east.follow(home, "events-*");
    assertThat(east.getController().isBehind()).isTrue();

    promoteEastAndMerge();

    assertThat(east.getIndex("orders").getUuid()).isEqualTo(home.getIndex("orders").getUuid());
    assertThat(east.getState().cluster().getCatalog().getPartial()).isFalse();
    assertThat(home.getController().isBehind()).isFalse();
  }

  @Test
  void followerOfAPartialLeaderIsNotBehind() {
    var west = new ControllerFixture("west", 3, "home", "east");
    home.create("orders");
    east.follow(home, "events-*");
    west.follow(home, "events-*");
    east.promote(2);

    west.enterEpochOf(east);
    west.mirror(east);

    assertThat(west.getState().cluster().getCatalog().getPartial()).isTrue();
    assertThat(west.getController().isBehind()).isFalse();
  }

  @Test
  void promotionFindsThatTheLeaderHasDeletedTheSkippedIndex() {
    home.create("scratch");
    east.follow(home, "events-*");
    home.deleteIndex("scratch");
    east.mirror(home);

    east.update(
        transaction -> {
          var agent = new FailoverAgent(transaction, false, 0);
          agent.requestPromotion(false, 0);
          agent.tick(transaction, 0, () -> true);
        });
    east.mirror(home);

    assertThat(east.getController().isBehind()).isFalse();
  }

  @Test
  void unfollowWaitsForTheMergeOfAHiddenIndex() {
    east.follow(home, "*");
    home.create("orders");
    east.promote(2);
    east.create("orders");
    exchangeCatalogs(east, home);
    east.update(transaction -> IndexMerges.restartMerges(transaction, east.getIndex("orders")));
    exchangeCatalogs(east, home);

    assertThatThrownBy(() -> unfollowOrders(home)).hasMessageContaining("finished merging");
  }

  @Test
  void unfollowWaitsUntilTheLeaderHasTheTail() {
    home.create("orders");
    east.follow(home, "*");
    east.promote(2);
    home.enterEpochOf(east);
    assertThatThrownBy(() -> unfollowOrders(home)).hasMessageContaining("finished merging");
    exchangeCatalogs(east, home);
    assertThatThrownBy(() -> unfollowOrders(home)).hasMessageContaining("finished merging");

    east.reportTailRecovered("orders", "home");
    exchangeCatalogs(east, home);
    unfollowOrders(home);

    assertThat(home.getIndex("orders").hasFollow()).isFalse();
  }

  @Test
  void retainedTargetForgetsAHiddenIndexThatTheLeaderListsAsVisible() {
    var west = new ControllerFixture("west", 3, "home", "east");
    east.follow(home, "*");
    home.create("orders");
    west.follow(home, "*");
    east.promote(2);
    east.create("orders");
    long targetUuid = east.getIndex("orders").getUuid();
    exchangeCatalogs(east, home);
    west.promote(3);

    east.enterEpochOf(west);
    east.mirror(west);
    east.promote(4);

    assertThat(east.getState().indices().get(targetUuid).getMergedUuidsList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"local", "unfollowed", "created"})
  void deletionAfterAPromotionSparesTheFormerLeadersIndexOfThatName(String history) {
    home.create("orders");
    long uuid = home.getIndex("orders").getUuid();
    east.follow(home, history.equals("unfollowed") ? "*" : "events-*");
    if (history.equals("unfollowed")) {
      unfollowOrders(east);
    } else if (history.equals("local")) {
      east.create("orders");
    }
    east.promote(2);
    east.create("orders");

    east.deleteIndex("orders");
    exchangeCatalogs(east, home);

    assertThat(List.of(home, east))
        .allSatisfy(
            cluster -> {
              assertThat(cluster.getIndex("orders").getUuid()).isEqualTo(uuid);
              assertThat(cluster.getIndex("orders").hasPendingDeletion()).isFalse();
            });
  }

  @Test
  void deletionOfALocalGenerationSparesTheFormerLeadersGenerationOfThatName() {
    home.putStreamTemplate("{}");
    east.follow(home, "other-*");
    home.create("events-0");
    long uuid = home.getIndex(".ds-events-0-000001").getUuid();
    east.create("events-0");
    String localName = east.listBackingIndices("events-0").getFirst();
    east.promote(2);
    east.deleteIndex(localName);

    home.promote(3);
    exchangeCatalogs(home, east);

    assertThat(localName).isEqualTo(".ds-events-0-000001");
    assertThat(home.getState().indices().get(uuid).hasPendingDeletion()).isFalse();
  }

  @Test
  void expiryOfAnUnfollowedCopySparesTheFormerLeadersCopy() {
    home.create("orders");
    east.follow(home, "*");
    unfollowOrders(east);
    east.promote(2);

    east.update(transaction -> Retention.removeExpiredIndex(transaction, east.getIndex("orders")));
    exchangeCatalogs(east, home);

    assertThat(home.getIndex("orders")).isNotNull();
    assertThat(east.getIndex("orders")).isNotNull();
  }

  @Test
  void unfollowOfAFormerlyLocalIndexKeepsTheLongerPolicy() {
    putPolicy(home, "short", 1);
    putPolicy(home, "long", 100);
    east.follow(home, "events-*");
    createIndex(east, "orders", IndexSettings.LIFECYCLE_NAME, "long");
    promoteEastAndMerge();
    east.reportTailRecovered("orders", "home");
    exchangeCatalogs(east, home);
    unfollowOrders(home);
    home.putIndexSetting("orders", IndexSettings.LIFECYCLE_NAME, "short");

    home.promote(3);
    exchangeCatalogs(home, east);

    assertThat(home.getIndex("orders").getSettingsMap())
        .containsEntry(IndexSettings.LIFECYCLE_NAME, "long");
    assertThat(home.getIndex("orders").getSeparateUntil().getEpoch()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeKeepsTheSettingsOfAnUnfollowedCopy(boolean isHomePromotedAgain) {
    home.create("orders");
    east.follow(home, "*");
    unfollowOrders(east);
    home.putIndexSetting("orders", IndexSettings.FIELD_LIMIT, "50");
    home.putIndexSetting("orders", IndexSettings.DEPTH_LIMIT, "5");
    east.putIndexSetting("orders", IndexSettings.FIELD_LIMIT, "60");
    east.promote(2);
    if (isHomePromotedAgain) {
      home.promote(3);
    }

    exchangeCatalogs(isHomePromotedAgain ? home : east, isHomePromotedAgain ? east : home);

    assertThat(home.getIndex("orders").getSettingsMap())
        .containsEntry(IndexSettings.FIELD_LIMIT, "60")
        .containsEntry(IndexSettings.DEPTH_LIMIT, "5");
  }

  @Test
  void mergeKeepsTheSettingsOfBothCreatingRequests() {
    east.follow(home, "*");
    createIndex(home, "orders", IndexSettings.FIELD_LIMIT, "5000");
    east.promote(2);
    createIndex(east, "orders", IndexSettings.DEPTH_LIMIT, "30");

    exchangeCatalogs(east, home);

    assertThat(east.getIndex("orders").getSettingsMap())
        .containsEntry(IndexSettings.FIELD_LIMIT, "5000")
        .containsEntry(IndexSettings.DEPTH_LIMIT, "30");
  }

  @Test
  void offeredCopyStaysSeparateForEveryBranchOfItsCluster() {
    home.create("orders");
    east.follow(home, "*");
    unfollowOrders(east);
    Branch localBranch = getBranch(east);
    east.update(
        transaction ->
            transaction.updateCluster(
                info ->
                    info.getFailoverBuilder()
                        .addAllGroup(List.of("home", "east", "west"))
                        .setGroupConfirmed(true)));

    exchangeCatalogs(home, east);

    IndexOrigin end = east.getIndex("orders").getSeparateUntil();
    assertThat(new Branch(end.getEpoch(), end.getIncarnation()))
        .isGreaterThan(localBranch)
        .isLessThanOrEqualTo(getBranch(home));
  }

  @Test
  void followersWithOneOffsetWriteInDifferentBranches() {
    var west = new ControllerFixture("west", 3, "home");
    // These strings have one hash code.
    east.update(transaction -> transaction.updateCluster(info -> info.setUuid("Aa")));
    west.update(transaction -> transaction.updateCluster(info -> info.setUuid("BB")));
    home.update(Completeness::trackLineage);
    home.update(
        transaction ->
            Members.updateMember(transaction, "east", member -> member.setFirstUuid("Aa")));
    east.follow(home, "*");
    west.follow(home, "*");
    assertThat(getBranch(west)).isNotEqualTo(getBranch(east));

    home.update(
        transaction ->
            Members.updateMember(transaction, "west", member -> member.setFirstUuid("BB")));
    east.mirror(home);
    west.mirror(home);

    assertThat(getBranch(west)).isNotEqualTo(getBranch(east));
  }

  @Test
  void leaderDoesNotBeginTheIncarnationInWhichAFollowerWrites() {
    // The twin has the same random numbers. The id of this incarnation exceeds any next one's.
    var twin = new ControllerFixture("home", 3, "east");
    long incarnation = getBranch(home).incarnation() | 0xfffff;
    for (ControllerFixture leader : List.of(home, twin)) {
      leader.update(
          transaction -> transaction.updateCluster(info -> info.setIncarnation(incarnation)));
    }
    twin.update(transaction -> Incarnations.beginAbove(transaction, 0));
    long offset = getBranch(twin).incarnation() - incarnation;
    String uuid = "" + (char) ((offset - 1) / 31) + (char) ((offset - 1) % 31);
    assertThat(Branch.computeLocalOffset(uuid)).isEqualTo(offset);
    home.update(
        transaction ->
            Members.updateMember(transaction, "east", member -> member.setFirstUuid(uuid)));

    home.update(transaction -> Incarnations.beginAbove(transaction, 0));

    assertThat(getBranch(home).incarnation()).isNotEqualTo(incarnation + offset);
  }

  @Test
  void partialLeaderDoesNotAdoptAnExpiredGeneration() {
    var west = new ControllerFixture("west", 3, "home", "east");
    home.putStreamTemplate("{}");
    home.createStreams(1);
    home.create("orders");
    String expiredName = home.rollOver("events-0").getOldIndex();
    east.follow(home, "events-*");
    west.follow(home, "events-*");
    east.promote(2);
    east.update(RoleChanges::finishChange);
    east.update(
        transaction -> Retention.removeExpiredIndex(transaction, east.getIndex(expiredName)));

    east.update(transaction -> MemberReports.requestReport(transaction, "west"));
    east.adopt(west);
    west.update(RoleChanges::finishChange);
    west.mirror(east);

    assertThat(east.getIndex(expiredName)).isNull();
    assertThat(west.getIndex(expiredName)).isNull();
  }

  private void assertKeptApart(long adoptedUuid) {
    assertThat(east.getIndex("orders").getMergedUuidsList()).isEmpty();
    assertThat(east.getState().indices().get(adoptedUuid).getName())
        .startsWith("orders-recovered-");
  }

  private static void unfollowOrders(ControllerFixture cluster) {
    cluster.execute(
        Command.newBuilder()
            .setUnfollow(
                Unfollow.newBuilder().addIndexUuids(cluster.getIndex("orders").getUuid())));
  }

  private static Branch getBranch(ControllerFixture cluster) {
    return Branch.of(cluster.getState().cluster(), 1);
  }
}
