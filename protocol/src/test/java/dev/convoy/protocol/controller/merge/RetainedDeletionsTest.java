package dev.convoy.protocol.controller.merge;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.lifecycle.Retention;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader keeps the copies of a deleted index until no successor can need their tail. */
class RetainedDeletionsTest extends TwoClusterTestCase {
  private static final String STREAM = "events-0";

  private long uuid;

  @BeforeEach
  void createSharedIndex() {
    home.update(Completeness::trackLineage);
    home.create("orders");
    uuid = home.getIndex("orders").getUuid();
    east.follow(home, "*");
    home.update(transaction -> Members.updateMember(transaction, "east", member -> member));
  }

  @Test
  void retainedIndexIsDeletedForClients() {
    addAlias(home, "all", "orders");
    home.deleteIndex("orders");

    assertRetained();
    assertThat(home.getState().indicesByName()).isEmpty();
    assertThat(CatalogChanges.listAliasTargets(home.getState(), "all")).isEmpty();
    assertThatThrownBy(() -> home.execute(Command.newBuilder().setDeleteIndex(uuid)))
        .hasMessageContaining("no such index");
  }

  @Test
  void followerMirrorsTheDeletionWhichReleasesTheCopies() {
    int knownVersion = home.listStates().size() - 1;
    home.deleteIndex("orders");
    assertThat(home.exportCatalog(knownVersion, "east").getRemovedIndicesList())
        .containsExactly(uuid);
    assertThat(home.exportCatalog(knownVersion, "east").getIndicesList()).isEmpty();

    exchangeCatalogs(home, east);
    home.advance(Duration.ofSeconds(1));

    assertThat(east.getState().shards()).isEmpty();
    assertThat(home.getState().shards()).isEmpty();
  }

  @Test
  void successorThatVoidsTheDeletionRecoversTheTail() {
    addFieldOnHome();
    home.deleteIndex("orders");

    promoteEastAndMerge();

    assertThat(east.getIndex("orders").getMappingJson()).contains("added");
    assertAwaitsTailOfHome("orders");
    east.report(east.getShard("orders"), ShardReport.newBuilder().setWrittenAfterDeletion(true));
    exchangeCatalogs(east, home);
    assertThat(home.getIndex("orders").getUuid()).isEqualTo(uuid);
    assertThat(home.getIndex("orders").hasPendingDeletion()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void authorThatLeadsAgainKeepsItsCopiesUntilTheDeletionIsChecked(
      boolean hasFollowed, boolean isWritten) {
    ShardPlacement original = home.getShard("orders");
    addFieldOnHome();
    home.deleteIndex("orders");
    east.promote(2);
    if (hasFollowed) {
      home.enterEpochOf(east);
    }
    home.promote(3);
    home.advance(Duration.ofSeconds(1));
    assertRetained();

    exchangeCatalogs(home, east);

    assertThat(home.getIndex("orders").hasPendingDeletion()).isTrue();
    assertThat(home.getIndex("orders").getMappingJson()).contains("added");
    assertThat(home.getShard("orders").getCreatedVersion()).isEqualTo(original.getCreatedVersion());
    assertThat(home.getShard("orders").getImportedEpoch()).isEqualTo(original.getImportedEpoch());

    long round = MemberReports.getRound(home.getState().cluster(), "east");
    home.report(
        home.getShard("orders"),
        ShardReport.newBuilder().setTailRecovered("east").setReportRound(round));
    home.report(
        home.getShard("orders"), ShardReport.newBuilder().setWrittenAfterDeletion(isWritten));
    home.update(PendingDeletions::deleteChecked);
    exchangeCatalogs(home, east);

    assertThat(home.getState().indices().containsKey(uuid)).isEqualTo(isWritten);
  }

  @Test
  void authorThatLeadsAgainRevivesAGenerationInItsStream() {
    home.putStreamTemplate("{}");
    home.create(STREAM);
    east.mirror(home);
    String generation = home.listBackingIndices(STREAM).getFirst();
    long createdVersion = home.getShard(generation).getCreatedVersion();
    home.execute(Command.newBuilder().setDeleteStream(STREAM));
    east.promote(2);
    home.promote(3);

    exchangeCatalogs(home, east);

    assertThat(home.listBackingIndices(STREAM)).startsWith(generation);
    assertThat(home.getShard(generation).getCreatedVersion()).isEqualTo(createdVersion);
  }

  @Test
  void mergedDeletionDoesNotAwaitTheTailOfItsAuthor() {
    home.deleteIndex("orders");
    promoteEastAndMerge();

    east.report(east.getShard("orders"), ShardReport.newBuilder().setWrittenAfterDeletion(false));
    east.update(PendingDeletions::deleteChecked);

    assertThat(east.getState().findIndex(uuid)).isNull();
    exchangeCatalogs(east, home);
    assertThat(east.getState().indices()).doesNotContainKey(uuid);
  }

  @Test
  void successorRecoversTheTailOfAnExpiredIndex() {
    home.update(transaction -> Retention.removeExpiredIndex(transaction, home.getIndex("orders")));

    promoteEastAndMerge();

    assertAwaitsTailOfHome("orders");
    assertThat(home.getIndex("orders").getUuid()).isEqualTo(uuid);
  }

  @Test
  void successorDoesNotAdoptARetainedIndex() {
    home.create("unseen");
    long unseenUuid = home.getIndex("unseen").getUuid();
    home.deleteIndex("unseen");

    promoteEastAndMerge();

    assertThat(east.getState().indices()).doesNotContainKey(unseenUuid);
    assertThat(home.getState().indices()).doesNotContainKey(unseenUuid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorThatVoidsTheDeletionRecoversTheTailOfAGeneration(boolean deletesStream) {
    home.putStreamTemplate("{}");
    home.create(STREAM);
    east.mirror(home);
    String generation = home.listBackingIndices(STREAM).getFirst();
    if (deletesStream) {
      home.execute(Command.newBuilder().setDeleteStream(STREAM));
    } else {
      home.rollOver(STREAM);
      home.deleteIndex(generation);
    }
    assertThat(home.getState().indicesByName()).doesNotContainKey(generation);

    promoteEastAndMerge();

    assertAwaitsTailOfHome(generation);
    east.report(east.getShard(generation), ShardReport.newBuilder().setWrittenAfterDeletion(true));
    exchangeCatalogs(east, home);
    assertThat(home.getIndex(generation).getStream()).isEqualTo(STREAM);
    assertThat(home.listBackingIndices(STREAM)).isEqualTo(east.listBackingIndices(STREAM));
  }

  @Test
  void deletedTargetIsRetainedWithItsHiddenIndex() {
    home.create("twice");
    east.promote(2);
    east.create("twice");
    exchangeCatalogs(east, home);
    IndexInfo target = east.getIndex("twice");

    east.deleteIndex("twice");

    assertThat(east.getState().listDeletedIndices())
        .extracting(IndexInfo::getUuid)
        .containsExactlyInAnyOrder(target.getUuid(), target.getMergedUuids(0));
    home.promote(3);
    exchangeCatalogs(home, east);
    assertThat(home.getShard("twice").getTailSourcesList())
        .anyMatch(source -> !source.getTransportAddress().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tailOfAnUnfollowedIndexGoesOnlyToACopyThatTheDeletionAppliesTo(boolean isMirrored) {
    long createdVersionInEast = east.getShard("orders").getCreatedVersion();
    east.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(uuid)));
    east.promote(2);
    if (isMirrored) {
      exchangeCatalogs(east, home);
      recoverTailOfHome();
    }
    east.deleteIndex("orders");
    assertThat(east.getState().listDeletedIndices()).hasSize(1);

    home.promote(3);
    exchangeCatalogs(home, east);

    assertThat(home.getIndex("orders").hasPendingDeletion()).isEqualTo(isMirrored);
    assertThat(TailSources.findSource(home.getShard("orders"), "east") >= 0).isEqualTo(isMirrored);
    // The spared copy replaces the deleted one in a new placement.
    assertThat(east.getShard("orders").getCreatedVersion() > createdVersionInEast)
        .isEqualTo(!isMirrored);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportOfAnotherMemberKeepsTheCopies(boolean hasMirroredDeletion) {
    ControllerFixture west = new ControllerFixture("west", 3, "home");
    west.follow(home, "*");
    home.deleteIndex("orders");
    if (hasMirroredDeletion) {
      west.mirror(home);
    }
    home.update(transaction -> MemberReports.requestReport(transaction, "west"));

    home.update(
        transaction ->
            CatalogAdoption.applyChanges(
                transaction, CatalogExport.exportChanges(west.getState(), Map.of())));
    home.update(transaction -> CatalogAdoption.apply(transaction, west.exportCatalog(0, "home")));

    assertRetained();
    assertThat(home.getState().shards().values())
        .allMatch(shard -> shard.getTailSourcesCount() == 0);
  }

  @Test
  void unfollowedIndexIsNotDeletedWhileAnotherCopyIsBeingMergedIntoIt() {
    east.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(uuid)));
    east.update(transaction -> Members.updateMember(transaction, "home", member -> member));
    promoteEastAndMerge();

    assertThatThrownBy(() -> east.deleteIndex("orders"))
        .hasMessageContaining("until the copy of cluster [home] is merged");

    recoverTailOfHome();
    east.deleteIndex("orders");
    assertThat(east.getState().findIndex(uuid)).isNull();
  }

  @Test
  void unfollowedIndexDoesNotExpireWhileAnotherCopyIsBeingMergedIntoIt() {
    east.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(uuid)));
    east.update(transaction -> Members.updateMember(transaction, "home", member -> member));
    promoteEastAndMerge();
    putPolicy(east, "hour", 1);
    east.putIndexSetting("orders", "index.lifecycle.name", "hour");

    east.advance(Duration.ofDays(2));
    assertThat(east.getState().findIndex(uuid)).isNotNull();

    recoverTailOfHome();
    east.advance(Duration.ofHours(1));
    assertThat(east.getState().findIndex(uuid)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerLeaderRemovesAnIndexThatAPartialLeaderHasMergedAndDeleted(boolean isExpiry) {
    east.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(uuid)));
    east.update(transaction -> Members.updateMember(transaction, "home", member -> member));
    home.update(
        transaction ->
            transaction.updateCluster(cluster -> cluster.getCatalogBuilder().setPartial(true)));
    east.promote(2);
    east.adopt(home);
    recoverTailOfHome();
    if (isExpiry) {
      east.update(
          transaction -> Retention.removeExpiredIndex(transaction, east.getIndex("orders")));
    } else {
      east.deleteIndex("orders");
    }

    exchangeCatalogs(east, home);

    assertThat(home.getState().indices()).isEmpty();
  }

  @Test
  void hiddenIndexIsNotRevivedWithoutItsTarget() {
    home.create("merged");
    long hiddenUuid = home.getIndex("merged").getUuid();
    east.update(transaction -> Members.updateMember(transaction, "home", member -> member));
    east.promote(2);
    east.create("merged");
    exchangeCatalogs(east, home);
    east.deleteIndex("merged");
    assertThat(east.getState().listDeletedIndices()).hasSize(2);
    home.promote(3);
    east.enterEpochOf(home);
    east.update(
        transaction ->
            transaction
                .getState()
                .listResources(Resource.Kind.AUTO_FOLLOW_PATTERN)
                .forEach(transaction::removeResource));
    east.create("merged");

    east.update(transaction -> CatalogMirror.apply(transaction, home.exportCatalog(0, "east")));

    assertThat(east.getIndex("merged").hasFollow()).isFalse();
    assertThat(east.getState().indices()).doesNotContainKey(hiddenUuid);
  }

  @Test
  void leaderThatHasLostTheMarkOfItsDeletionReleasesTheCopies() {
    home.deleteIndex("orders");
    home.update(
        transaction ->
            transaction.updateCluster(
                cluster ->
                    cluster
                        .getCatalogBuilder()
                        .putAllSeenVersions(
                            east.getState().cluster().getCatalog().getSeenVersionsMap())));
    home.promote(2);
    home.create("other");
    home.advance(Duration.ofSeconds(1));
    assertRetained();

    exchangeCatalogs(home, east);
    home.advance(Duration.ofSeconds(1));

    assertThat(home.getState().listDeletedIndices()).isEmpty();
  }

  @Test
  void unfollowedCopyThatIsPromotedAfterTheDeletionReplacesTheRetainedOne() {
    long createdVersion = home.getShard("orders").getCreatedVersion();
    east.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(uuid)));
    home.deleteIndex("orders");
    assertRetained();

    promoteEastAndMerge();

    assertThat(TailSources.findSource(east.getShard("orders"), "home")).isNegative();
    assertThat(home.getShard("orders").getCreatedVersion()).isGreaterThan(createdVersion);
  }

  @Test
  void leasePeriodReleasesTheCopies() {
    home.putIndexSetting("orders", IndexSettings.LEASE_PERIOD, "1h");
    home.deleteIndex("orders");
    home.restartController();
    home.advance(Duration.ZERO);

    home.advance(Duration.ofMinutes(59));
    assertRetained();
    home.advance(Duration.ofMinutes(2));
    assertThat(home.getState().shards()).isEmpty();
  }

  @Test
  void acceptedLossReleasesTheCopies() {
    home.deleteIndex("orders");
    assertRetained();

    home.update(TailSources::acceptLoss);
    home.advance(Duration.ofSeconds(1));

    assertThat(home.getState().shards()).isEmpty();
  }

  @Test
  void fullDiskReleasesTheCopies() {
    String node = home.getShard("orders").getPrimary();
    home.deleteIndex("orders");
    assertRetained();

    Command.Builder command = Command.newBuilder();
    command.getSetDiskLevelBuilder().setNode(node).setLevel(NodeInfo.DiskLevel.FULL);
    home.execute(command);
    home.advance(Duration.ofSeconds(1));

    assertThat(home.getState().shards()).isEmpty();
  }

  @Test
  void majorityReleasesTheCopiesOnlyOnALowDisk() {
    String node = home.getShard("orders").getPrimary();
    home.putSetting("cluster.remote.west.seeds", "west:9300");
    home.update(
        transaction -> {
          Leadership.setGroup(transaction, List.of("home", "east", "west"));
          transaction.setMirrorPredicate((member, _) -> member.equals("east"));
          transaction.setMajorityPredicate(_ -> true);
        });
    home.deleteIndex("orders");
    home.advance(Duration.ofSeconds(1));
    assertRetained();

    Command.Builder command = Command.newBuilder();
    command.getSetDiskLevelBuilder().setNode(node).setLevel(NodeInfo.DiskLevel.LOW);
    home.update(transaction -> transaction.setMajorityPredicate(_ -> false));
    home.execute(command);
    home.advance(Duration.ofSeconds(1));
    assertRetained();

    home.update(transaction -> transaction.setMajorityPredicate(_ -> true));
    home.advance(Duration.ofSeconds(1));
    assertThat(home.getState().shards()).isEmpty();
  }

  @Test
  void fullCatalogRefusesANewIndexAndKeepsTheCopies() {
    home.deleteIndex("orders");
    home.getController().setCatalogLimit(home.getState().catalogSize().getTotalBytes());

    assertThatThrownBy(() -> home.create("other")).hasMessageContaining("[catalog] budget");
    assertRetained();
  }

  @Test
  void copiesAtTheShardLimitDelayNoRollover() {
    home.putStreamTemplate("{}");
    home.create(STREAM);
    home.putSetting("cluster.max_shards", "2");
    home.deleteIndex("orders");

    home.rollOver(STREAM);

    assertRetained();
  }

  @Test
  void copiesForASuccessorEndNoSnapshotAtARollover() {
    home.update(
        transaction ->
            transaction
                .getState()
                .nodes()
                .values()
                .forEach(
                    node ->
                        transaction.putNode(node.toBuilder().setRestoresFromCopies(true).build())));
    home.putStreamTemplate("{}");
    home.create(STREAM);
    home.create("undeletable");
    long snapshotUuid = home.getIndex("undeletable").getUuid();
    home.deleteIndex("undeletable");
    exchangeCatalogs(home, east);
    home.advance(Duration.ofSeconds(1));
    home.putSetting("cluster.max_shards", "3");
    home.deleteIndex("orders");

    home.rollOver(STREAM);

    assertRetained();
    assertThat(home.getState().shards()).containsKey(new ShardId(snapshotUuid, 0));
  }

  @Test
  void shardLimitRefusesANewIndexUntilTheDeletionIsMirrored() {
    home.putSetting("cluster.max_shards", "1");
    home.deleteIndex("orders");
    assertThatThrownBy(() -> home.create("orders")).hasMessageContaining("copies of deleted");
    assertRetained();

    home.update(transaction -> transaction.setMirrorPredicate((_, _) -> true));
    home.create("orders");

    IndexInfo successor = home.getIndex("orders");
    assertThat(home.getState().indices()).containsOnlyKeys(successor.getUuid());
    assertThat(PendingDeletions.findTombstone(home.getState(), successor)).isEmpty();
  }

  private void addFieldOnHome() {
    Command.Builder mapping = Command.newBuilder();
    mapping
        .getPutMappingBuilder()
        .addIndexUuids(uuid)
        .setMappingJson("{\"properties\":{\"added\":{\"type\":\"long\"}}}");
    home.execute(mapping);
  }

  private void recoverTailOfHome() {
    long round = MemberReports.getRound(east.getState().cluster(), "home");
    east.report(
        east.getShard("orders"),
        ShardReport.newBuilder().setTailRecovered("home").setReportRound(round));
  }

  private void assertRetained() {
    ClusterState state = home.getState();
    assertThat(state.findIndex(uuid)).isNull();
    assertThat(state.shards()).containsKey(new ShardId(uuid, 0));
  }

  private void assertAwaitsTailOfHome(String indexName) {
    assertThat(east.getShard(indexName).getTailSourcesList())
        .filteredOn(source -> !source.getTransportAddress().isEmpty())
        .extracting(RemoteShard::getCluster)
        .containsExactly("home");
  }
}
