package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.following.OmittedIndices;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.lifecycle.Retention;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.settings.Names;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The epochs to which the tombstones of a leader with a partial catalog apply. */
class TombstoneScopeTest extends TwoClusterTestCase {
  private static final String STREAM = "events-0";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfAFollowedNameCoversTheFormerLeadersStream(boolean isUnfollowed) {
    home.putStreamTemplate("{}");
    home.create("orders");
    east.follow(home, isUnfollowed ? "*" : "events-*");
    if (isUnfollowed) {
      unfollowOrders();
    }
    home.create("other");
    east.mirror(home);
    long uuid = createStream(home).getUuid();
    east.promote(2);
    createStream(east);

    deleteStream(east);
    exchangeCatalogs(east, home);

    assertThat(east.getState().indices()).doesNotContainKey(uuid);
    assertThat(home.getState().indices()).doesNotContainKey(uuid);
  }

  @ParameterizedTest
  @ValueSource(strings = {"newPattern", "unfollowed", "local", "partialLeader"})
  void deletionSparesASkippedIndexThatThePatternsSelect(String history) {
    home.create("orders");
    long uuid = home.getIndex("orders").getUuid();
    east.follow(home, history.equals("unfollowed") ? "*" : "events-*");
    switch (history) {
      case "unfollowed" -> {
        unfollowOrders();
        east.deleteIndex("orders");
      }
      case "local" -> {
        east.create("orders");
        east.follow(home, "*");
        east.deleteIndex("orders");
      }
      case "partialLeader" -> {
        var west = new ControllerFixture("west", 3, "home", "east");
        west.follow(home, "events-*");
        west.promote(2);
        selectAllNames();
        east.enterEpochOf(west);
        east.mirror(west);
      }
      default -> selectAllNames();
    }
    east.promote(3);
    east.create("orders");

    east.deleteIndex("orders");
    exchangeCatalogs(east, home);

    assertThat(east.getIndex("orders").getUuid()).isEqualTo(uuid);
    assertThat(east.getIndex("orders").hasPendingDeletion()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"mirrored", "mergedByEast", "mergedByHome"})
  void secondDeletionKeepsTheTombstoneOfAnEarlierEpoch(String history) {
    var west = new ControllerFixture("west", 3, "home", "east");
    home.putStreamTemplate("{}");
    home.create("orders");
    IndexInfo deleted = createStream(home);
    west.follow(home, "*");
    east.follow(home, "other-*");
    deleteStream(home);
    if (history.equals("mirrored")) {
      east.mirror(home);
    }
    east.promote(2);
    createStream(east);
    deleteStream(east);

    ControllerFixture leader = history.equals("mergedByHome") ? home : east;
    if (leader == home) {
      home.promote(3);
      exchangeCatalogs(home, east);
    } else if (history.equals("mergedByEast")) {
      mergeChangesOfHome();
    }
    leader.update(transaction -> MemberReports.requestReport(transaction, "west"));
    leader.adopt(west);

    assertThat(leader.getState().indices()).doesNotContainKey(deleted.getUuid());
    assertThat(PendingDeletions.findTombstone(leader.getState(), deleted)).isPresent();
  }

  @Test
  void repeatedMergeDoesNotRestartAVoidedDeletionOfAnEarlierEpoch() {
    var west = new ControllerFixture("west", 3, "home", "east");
    home.create("other");
    home.create("orders");
    west.follow(home, "*");
    east.follow(home, "events-*");
    home.deleteIndex("orders");
    west.promote(2);
    east.promote(3);
    east.create("orders");
    east.deleteIndex("orders");
    mergeChangesOfHome();
    east.update(transaction -> MemberReports.requestReport(transaction, "west"));
    east.adopt(west);
    assertThat(east.getIndex("orders").hasPendingDeletion()).isTrue();
    east.report(east.getShard("orders"), ShardReport.newBuilder().setWrittenAfterDeletion(true));

    mergeChangesOfHome();

    assertThat(east.getIndex("orders").hasPendingDeletion()).isFalse();
  }

  /** East has deleted an unfollowed copy of the index, and has since adopted the shared one. */
  @Test
  void repeatedMergeDoesNotRestartAVoidedDeletionOfAUuid() {
    home.create("orders");
    east.follow(home, "*");
    home.deleteIndex("orders");
    east.promote(2);
    for (String key :
        List.of(
            ChangeKeys.forDeletion("orders"), ChangeKeys.forDeletion(east.getIndex("orders")))) {
      east.update(
          transaction ->
              transaction.putChange(
                  CatalogChange.newBuilder()
                      .setKey(key)
                      .setOrigin(transaction.createOrigin())
                      .setMinEpoch(2)
                      .build()));
    }
    mergeChangesOfHome();
    assertThat(east.getIndex("orders").hasPendingDeletion()).isTrue();
    east.update(
        transaction ->
            PendingDeletions.applyReport(
                transaction, east.getShard("orders"), /* isWritten= */ true));

    mergeChangesOfHome();

    assertThat(east.getIndex("orders").hasPendingDeletion()).isFalse();
  }

  @Test
  void tombstoneOfARenamedStreamSparesTheSameEpochs() {
    home.putStreamTemplate("{}");
    IndexInfo spared = createStream(home);
    east.follow(home, "other-*");
    east.promote(2);
    IndexInfo deleted = createStream(east);
    deleteStream(east);
    String name = Names.formatRecoveredName(STREAM, spared.getOrigin());

    east.update(transaction -> PendingDeletions.copyTombstone(transaction, deleted, name));

    assertThat(hasTombstone(deleted.toBuilder().setStream(name).build())).isTrue();
    assertThat(hasTombstone(spared.toBuilder().setStream(name).build())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfALocalStreamAfterARolloverSparesTheFormerLeadersStream(
      boolean deletesLocalGenerationFirst) {
    home.putStreamTemplate("{}");
    home.create("orders");
    east.follow(home, "other-*");
    IndexInfo localGeneration = createStream(east);
    east.follow(home, "events-*");
    long uuid = createStream(home).getUuid();
    east.promote(2);
    east.rollOver(STREAM);
    if (deletesLocalGenerationFirst) {
      east.deleteIndex(localGeneration.getName());
    }

    deleteStream(east);
    exchangeCatalogs(east, home);

    assertThat(east.getState().indices()).containsKey(uuid);
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "events-*", "events-0", "*0", "e*s*0*"})
  void followerOfAPartialLeaderDeletesANameThatBothFollowed(String pattern) {
    var west = new ControllerFixture("west", 3, "home", "east");
    home.putStreamTemplate("{}");
    home.create("orders");
    west.follow(home, "events-*");
    east.follow(home, pattern.equals("*") ? "other-*" : pattern);
    if (pattern.equals("*")) {
      selectAllNames();
    }
    long uuid = createStream(home).getUuid();
    west.promote(2);
    east.enterEpochOf(west);
    east.mirror(west);
    east.promote(3);
    createStream(east);

    deleteStream(east);
    exchangeCatalogs(east, home);

    assertThat(east.getState().indices()).doesNotContainKey(uuid);
  }

  @Test
  void tombstoneOfARenamedExpiredIndexRemainsAnExpiry() {
    home.create("orders");
    home.create("other");
    east.follow(home, "orders");
    east.promote(2);
    IndexInfo expired = east.getIndex("orders");
    east.update(transaction -> Retention.removeExpiredIndex(transaction, expired));
    String name = Names.formatRecoveredName("orders", expired.getOrigin());

    east.update(transaction -> PendingDeletions.copyTombstone(transaction, expired, name));

    assertThat(east.getState().changes().get(ChangeKeys.forDeletion(name)).getIsExpiry()).isTrue();
  }

  @Test
  void deletionCoversAFollowedNameAmongManyUnfollowedOnes() {
    home.putStreamTemplate("{}");
    Unfollow.Builder unfollow = Unfollow.newBuilder();
    for (int number = 0; number < 100; number++) {
      home.create("orders-" + number);
      unfollow.addIndexUuids(home.getIndex("orders-" + number).getUuid());
    }
    east.follow(home, "*");
    east.execute(Command.newBuilder().setUnfollow(unfollow));
    IndexInfo generation = createStream(home);
    east.promote(2);
    createStream(east);

    deleteStream(east);
    east.deleteIndex("orders-99");

    assertThat(hasTombstone(generation)).isTrue();
    assertThat(hasTombstone(home.getIndex("orders-99"))).isFalse();
  }

  @Test
  void partialFollowerRequestsOneSnapshotWhenItBeginsToRecordSkippedNames() {
    long versionTag = 7;
    home.create("orders");
    east.follow(home, "events-*");
    assertThat(mirrorNewIndex("first", versionTag)).isEqualTo(versionTag);
    east.update(
        transaction ->
            transaction.updateCluster(
                cluster -> cluster.setFeatureLevel(FeatureLevel.BRANCHES.getNumber())));
    east.getState();
    east.restartController();
    east.advance(Duration.ZERO);

    assertThat(east.getState().cluster().getCatalog().getAppliedVersionTag())
        .isNotEqualTo(versionTag);
    assertThat(mirrorNewIndex("second", versionTag)).isEqualTo(versionTag);
  }

  /** Returns the version tag of east's next poll. */
  private long mirrorNewIndex(String name, long versionTag) {
    home.create(name);
    var update =
        home.exportCatalog(
            (int) CatalogMirror.getAppliedVersion(east.getState().cluster()), "east");
    east.update(
        transaction ->
            CatalogMirror.applyWithTag(transaction, update, OmittedIndices.NONE, versionTag));
    return east.getState().cluster().getCatalog().getAppliedVersionTag();
  }

  private boolean hasTombstone(IndexInfo index) {
    return PendingDeletions.findTombstone(east.getState(), index).isPresent();
  }

  private void selectAllNames() {
    east.putResource(
        Resource.Kind.AUTO_FOLLOW_PATTERN,
        "pattern",
        "{'remote_cluster':'home','leader_index_patterns':['*']}");
  }

  private void unfollowOrders() {
    east.execute(
        Command.newBuilder()
            .setUnfollow(Unfollow.newBuilder().addIndexUuids(east.getIndex("orders").getUuid())));
  }

  private static IndexInfo createStream(ControllerFixture cluster) {
    cluster.create(STREAM);
    return cluster.getIndex(cluster.listBackingIndices(STREAM).getFirst());
  }

  private static void deleteStream(ControllerFixture cluster) {
    cluster.execute(Command.newBuilder().setDeleteStream(STREAM));
  }
}
