package dev.convoy.protocol.controller;

import static dev.convoy.model.proto.Resource.Kind.COMPONENT_TEMPLATE;
import static dev.convoy.model.proto.Resource.Kind.CREDENTIAL;
import static dev.convoy.model.proto.Resource.Kind.INDEX_TEMPLATE;
import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.FollowScope;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.catalog.CatalogPoll;
import dev.convoy.protocol.catalog.FollowerCatalogs;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.CatalogAdoption;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Catalog changes that a new or restored leader lacks. */
class CatalogMergeTest {
  private static final String WINDOW = "index.max_result_window";

  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 6, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");

  @BeforeEach
  void followHome() {
    home.putResource(
        INDEX_TEMPLATE,
        "events",
        "{'index_patterns':'events-*','data_stream':{},'template':{'aliases':{'all':{}}}}");
    home.putResource(CREDENTIAL, "key", "1");
    home.createStreams(1);
    home.create("orders");
    east.follow(home, "*");
  }

  @Test
  void changesOfBothLeadersAreUnitedAndTheLaterOneWins() {
    home.putResource(CREDENTIAL, "key", "2");
    home.putResource(CREDENTIAL, "added", "3");
    home.putIndexSetting("orders", WINDOW, "5");
    home.putIndexSetting("orders", IndexSettings.FIELD_LIMIT, "50");
    addAlias(home, "all", "orders");
    east.promote(2);
    deleteResource(east, CREDENTIAL, "key");
    east.putIndexSetting("orders", WINDOW, "6");
    east.create("events-east");

    exchangeCatalogs(east, home);

    for (ControllerFixture cluster : List.of(home, east)) {
      assertThat(cluster.getState().listResources(CREDENTIAL))
          .map(Resource::getName)
          .containsExactly("added");
      assertThat(cluster.getIndex("orders").getSettingsMap())
          .isEqualTo(Map.of(WINDOW, "6", IndexSettings.FIELD_LIMIT, "50"));
      assertThat(listTargets(cluster)).containsExactly("events-0", "events-east", "orders");
    }
  }

  @Test
  void restoredLeaderMergesItsFollowersChangesEvenAfterMakingItsOwn() {
    ClusterState backup = home.getState();
    deleteResource(home, CREDENTIAL, "key");
    String lostIndex = home.rollOver("events-0").getNewIndex();
    exchangeCatalogs(home, east);
    home.restoreState(backup);
    String newIndex = home.rollOver("events-0").getNewIndex();
    IntStream.range(0, 5).forEach(number -> home.create("plain-" + number));

    exchangeCatalogs(home, east);

    for (ControllerFixture cluster : List.of(home, east)) {
      assertThat(cluster.getState().listResources(CREDENTIAL)).isEmpty();
      assertThat(cluster.listBackingIndices("events-0"))
          .containsExactly(".ds-events-0-000001", lostIndex, newIndex);
    }
  }

  @Test
  void restoredLeaderRollsOverPastTheGenerationsThatItAdopts() {
    ClusterState backup = home.getState();
    String lostIndex = home.rollOver("events-0").getNewIndex();
    exchangeCatalogs(home, east);
    home.restoreState(backup);

    exchangeCatalogs(home, east);

    assertThat(home.listBackingIndices("events-0"))
        .startsWith(".ds-events-0-000001", lostIndex)
        .map(name -> RunningTime.isRolledOver(home.getIndex(name)))
        .containsExactly(true, true, false);
  }

  @Test
  void streamThatTheNewLeaderDeletedDoesNotReturn() {
    home.rollOver("events-0");
    home.deleteIndex("orders");
    home.create("orders");
    east.promote(2);
    east.execute(Command.newBuilder().setDeleteStream("events-0"));
    east.deleteIndex("orders");

    exchangeCatalogs(east, home);

    assertThat(east.getState().indices()).isEmpty();
    assertThat(home.getState().indices()).isEmpty();
  }

  @Test
  void deletionInATailCoversTheGenerationsOfLaterPromotions() {
    west.follow(home, "*");
    home.execute(Command.newBuilder().setDeleteStream("events-0"));
    east.promote(2);
    west.promote(3);

    exchangeCatalogs(west, home);
    checkDeletions(west, _ -> false);
    exchangeCatalogs(west, home, east);
    west.rollOver("events-0");
    recoverTails(west);
    checkDeletions(west, _ -> false);
    exchangeCatalogs(west, home, east);

    for (ControllerFixture cluster : List.of(home, east, west)) {
      assertThat(cluster.getState().streams()).isEmpty();
      assertThat(listTargets(cluster)).isEmpty();
      assertThat(cluster.getState().cluster().getCatalog().getPendingIndexCount()).isZero();
    }
  }

  @Test
  void deletionInATailSparesWhatALaterBranchWrote() {
    home.execute(Command.newBuilder().setDeleteStream("events-0"));
    east.promote(2);
    String writeIndex = east.listBackingIndices("events-0").getLast();
    long term = east.getShard(writeIndex).getTerm();

    exchangeCatalogs(east, home);
    assertThat(east.getShard(writeIndex).getTerm()).isGreaterThan(term);
    checkDeletions(east, index -> index.getName().equals(writeIndex));
    exchangeCatalogs(east, home);

    assertThat(home.listBackingIndices("events-0")).containsExactly(writeIndex);
    assertThat(east.getIndex(writeIndex).hasPendingDeletion()).isFalse();

    east.execute(Command.newBuilder().setDeleteStream("events-0"));
    home.promote(3);
    exchangeCatalogs(home, east);
    checkDeletions(home, _ -> false);
    exchangeCatalogs(home, east);
    assertThat(home.getState().streams()).isEmpty();
  }

  @Test
  void deletedIndexReturnsIfAnotherMemberWroteToItLater() {
    home.deleteIndex("orders");
    west.follow(home, "*");
    east.promote(2);
    west.promote(3);
    west.update(
        transaction ->
            transaction.updateCluster(
                cluster -> cluster.getLeadershipBuilder().addExcludedMembers("east")));

    exchangeCatalogs(west, east);
    checkDeletions(west, _ -> false);
    exchangeCatalogs(west, east);
    recoverTails(west);
    checkDeletions(west, _ -> true);
    exchangeCatalogs(west, home, east);

    assertThat(home.getIndex("orders").hasPendingDeletion()).isFalse();
  }

  @Test
  void sparedIndexUnderANewNameSurvivesTheReturnOfTheLeaderThatDeletedIt() {
    long sparedUuid = home.getIndex("orders").getUuid();
    home.deleteIndex("orders");
    home.create("orders");
    west.follow(home, "*");
    east.promote(2);
    west.promote(3);
    exchangeCatalogs(west, east);
    recoverTails(west);
    checkDeletions(west, _ -> true);
    exchangeCatalogs(west, east);

    home.promote(4);
    exchangeCatalogs(home, east, west);

    assertThat(home.getState().indices().get(sparedUuid).getName()).startsWith("orders-recovered-");
  }

  @Test
  void renamedIndexThatAnotherLeaderSparedSurvivesAnOutdatedCheck() {
    long sparedUuid = home.getIndex("orders").getUuid();
    home.deleteIndex("orders");
    home.create("orders");
    east.promote(2);
    home.promote(3);
    exchangeCatalogs(home, east);
    east.promote(4);
    checkDeletions(east, _ -> true);
    home.promote(5);
    checkDeletions(home, _ -> false);
    exchangeCatalogs(home);
    assertThat(home.getState().indices()).doesNotContainKey(sparedUuid);

    exchangeCatalogs(home, east);

    assertThat(home.getState().indices()).containsKey(sparedUuid);
  }

  @Test
  void deletionCoversTheNameUnderWhichAnotherLeaderAdoptedTheIndex() {
    home.deleteIndex("orders");
    home.create("orders");
    long deletedUuid = home.getIndex("orders").getUuid();
    east.promote(2);
    mergeChanges(east, home);
    checkDeletions(east, _ -> true);
    home.enterEpochOf(east);
    east.adopt(home);
    assertThat(east.getState().indices().get(deletedUuid).getName()).contains("-recovered-");
    home.promote(3);
    home.deleteIndex("orders");

    exchangeCatalogs(home, east);

    assertThat(home.getState().indices()).doesNotContainKey(deletedUuid);
    assertThat(east.getState().indices()).doesNotContainKey(deletedUuid);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionFindsAnIndexThatHasSwappedNamesWithItsSuccessor(boolean deleterLeads) {
    long deletedUuid = home.getIndex("orders").getUuid();
    home.deleteIndex("orders");
    home.create("orders");
    east.promote(2);
    ClusterState backup = east.getState();
    home.promote(3);
    home.adopt(east);
    checkDeletions(home, _ -> true);
    east.restoreState(backup);
    east.promote(4);
    mergeChanges(east, home);
    checkDeletions(east, _ -> true);
    east.adopt(home);
    String recoveredName = home.getState().indices().get(deletedUuid).getName();
    assertThat(east.getIndex(recoveredName).getUuid()).isEqualTo(home.getIndex("orders").getUuid());
    east.deleteIndex("orders");

    if (deleterLeads) {
      east.promote(5);
      exchangeCatalogs(east, home);
    } else {
      home.promote(5);
      exchangeCatalogs(home, east);
      checkDeletions(home, _ -> false);
      exchangeCatalogs(home, east);
    }

    assertThat(home.getState().indices()).doesNotContainKey(deletedUuid);
  }

  @Test
  void reusedNameKeepsABoundedNumberOfTombstones() {
    for (int round = 0; round < 2 * CatalogChanges.MAX_DELETED_UUIDS_PER_NAME; round++) {
      home.deleteIndex("orders");
      home.create("orders");
    }

    assertThat(CatalogChanges.listKeys(home.getState(), ChangeKeys.forDeletion("orders")))
        .hasSize(1 + CatalogChanges.MAX_DELETED_UUIDS_PER_NAME);
  }

  @Test
  void tombstoneOfAUuidStaysUntilEveryMemberHasMirroredIt() {
    home.update(Completeness::trackLineage);
    home.update(transaction -> Members.updateMember(transaction, "east", member -> member));
    String key = ChangeKeys.forDeletion(home.getIndex("orders"));
    exchangeCatalogs(home, east);

    for (int round = 0; round <= CatalogChanges.MAX_DELETED_UUIDS_PER_NAME; round++) {
      home.deleteIndex("orders");
      home.create("orders");
    }
    assertThat(home.getState().changes()).containsKey(key);

    exchangeCatalogs(home, east);
    home.deleteIndex("orders");
    assertThat(home.getState().changes()).doesNotContainKey(key);
  }

  @Test
  void promotedMemberChecksAPendingDeletionAgain() {
    home.deleteIndex("orders");
    west.follow(home, "*");
    east.promote(2);
    west.promote(3);
    exchangeCatalogs(west, east);
    checkDeletions(west, _ -> false);
    exchangeCatalogs(west, east);

    east.promote(4);
    exchangeCatalogs(east);
    checkDeletions(east, _ -> true);

    assertThat(east.getIndex("orders").hasPendingDeletion()).isFalse();
  }

  @Test
  void deletionWaitsForTheTailOfAMemberThatHasReported() {
    west.follow(home, "*");
    home.deleteIndex("orders");
    east.promote(2);
    west.promote(3);

    exchangeCatalogs(west, home, east);
    checkDeletions(west, _ -> false);
    exchangeCatalogs(west, home, east);
    recoverTails(west);
    checkDeletions(west, _ -> true);
    exchangeCatalogs(west, home, east);

    assertThat(east.getIndex("orders").hasPendingDeletion()).isFalse();
  }

  @Test
  void deletionProceedsWithoutAnUnreachableHolderWhoseLaterWritesStillSurvive() {
    long uuid = home.getIndex("orders").getUuid();
    west.follow(home, "*");
    home.deleteIndex("orders");
    east.promote(2);
    west.promote(3);
    exchangeCatalogs(west, home, east);
    checkDeletions(west, _ -> false);

    exchangeCatalogs(west, home);
    assertThat(west.getIndex("orders").hasPendingDeletion()).isTrue();
    exchangeCatalogs(12, west, home);
    assertThat(west.getState().findIndex(uuid)).isNull();
    west.create("orders");

    exchangeCatalogs(west, home, east);
    recoverTails(west);
    checkDeletions(west, _ -> true);
    exchangeCatalogs(west, home, east);

    assertThat(east.getState().indices()).containsKey(uuid);
    assertThat(home.getState().indices().get(uuid).getName()).startsWith("orders-recovered-");
    assertThat(east.getIndex("orders").getUuid()).isEqualTo(west.getIndex("orders").getUuid());
  }

  @Test
  void recreatedIndexTakesTheNameOnceTheDeletedOneIsGone() {
    home.deleteIndex("orders");
    home.create("orders");
    long recreatedUuid = home.getIndex("orders").getUuid();
    east.promote(2);

    exchangeCatalogs(east, home);
    checkDeletions(east, _ -> false);
    exchangeCatalogs(east, home);

    assertThat(east.getIndex("orders").getUuid()).isEqualTo(recreatedUuid);
  }

  @Test
  void adoptedStreamJoinsItsAliasAndAGenerationEndsAtThePromotion() {
    home.create("events-late");
    String adopted = home.rollOver("events-0").getNewIndex();
    east.advance(Duration.ofMinutes(5));
    east.promote(2);
    IndexInfo first = east.getIndex(east.listBackingIndices("events-0").getLast());
    east.advance(Duration.ofMinutes(60));
    home.advance(Duration.ofMinutes(65));

    exchangeCatalogs(east, home);

    assertThat(listTargets(east)).containsExactly("events-0", "events-late");
    assertThat(east.listBackingIndices("events-0")).endsWith(adopted, first.getName());
    assertThat(RunningTime.getRolledOverMillis(east.getIndex(adopted)))
        .isEqualTo(RunningTime.getCreatedMillis(first));
  }

  @Test
  void plainIndicesOfOneNameAreMergedAndDeletedTogether() {
    long hiddenUuid = mergeHourlyIndices();

    recoverTails(east);
    assertThat(east.getShard("hourly").getTailSourcesList())
        .map(RemoteShard::getIndexUuid)
        .contains(hiddenUuid);
    assertThat(east.getState().cluster().getCatalog().getPendingIndexCount()).isOne();
    recoverTails(east);
    exchangeCatalogs(east, home);

    assertThat(east.getState().cluster().getCatalog().getPendingIndexCount()).isZero();
    assertThat(home.getIndex("hourly").getMergedUuidsList()).containsExactly(hiddenUuid);
    assertThat(home.getState().indices()).containsKey(hiddenUuid);
    assertThat(home.getState().indicesByName().values())
        .map(IndexInfo::getUuid)
        .doesNotContain(hiddenUuid);

    west.create("hourly");
    west.follow(east, "*");
    assertThat(west.getState().indices()).doesNotContainKey(hiddenUuid);

    east.deleteIndex("hourly");
    exchangeCatalogs(east, home);
    assertThat(home.getState().indices()).doesNotContainKey(hiddenUuid);
  }

  @Test
  void hiddenIndexSharesThePendingDeletionOfItsTarget() {
    long hiddenUuid = mergeHourlyIndices();
    east.deleteIndex("hourly");
    home.promote(3);
    mergeChanges(home, east);
    east.promote(4);

    exchangeCatalogs(east, home);

    assertThat(east.getIndex("hourly").hasPendingDeletion()).isTrue();
    assertThat(east.getIndex("hourly").getMergedUuidsList()).containsExactly(hiddenUuid);
  }

  @Test
  void hiddenIndexOfASparedTargetIsNotAdoptedAsASecondIndex() {
    long hiddenUuid = mergeHourlyIndices();
    east.deleteIndex("hourly");
    home.promote(3);
    mergeChanges(home, east);
    checkDeletions(home, _ -> true);
    east.promote(4);

    exchangeCatalogs(east, home);

    assertThat(east.getIndex("hourly").getMergedUuidsList()).containsExactly(hiddenUuid);
  }

  @Test
  void deletionSparesAnIndexIntoWhichALaterOneIsMerged() {
    ClusterState backup = home.getState();
    home.create("hourly");
    exchangeCatalogs(home, east);
    home.deleteIndex("hourly");
    west.follow(home, "*");
    home.restoreState(backup);
    home.promote(2);
    home.create("hourly");
    east.promote(3);
    exchangeCatalogs(east, home);

    exchangeCatalogs(east, west);

    assertThat(east.getIndex("hourly").getMergedUuidsCount()).isOne();
    assertThat(east.getIndex("hourly").hasPendingDeletion()).isFalse();
  }

  @Test
  void memberWhoseIndexWasDeclinedIsATailSourceOnceAnotherOffersIt() {
    long uuid = home.getIndex("orders").getUuid();
    west.follow(home, "*");
    home.deleteIndex("orders");
    east.promote(2);
    setGroup(home);
    home.promote(3);
    west.enterEpochOf(home);
    home.adopt(west);
    assertThat(home.getState().indices()).doesNotContainKey(uuid);

    exchangeCatalogs(home, east);

    assertThat(home.getShard("orders").getTailSourcesList())
        .map(RemoteShard::getCluster)
        .contains("east", "west");
  }

  @Test
  void aliasChangeOfAPartialFollowerWaitsForItsTarget() {
    ClusterState backup = home.getState();
    home.create("invoices");
    exchangeCatalogs(home, east);
    addAlias(home, "all", "invoices");
    west.follow(home, "events-*");
    home.restoreState(backup);

    exchangeCatalogs(home, west);
    exchangeCatalogs(home, east);

    assertThat(listTargets(home)).contains("invoices");
  }

  @Test
  void adoptedStreamStaysOutOfAnAliasFromWhichItWasRemoved() {
    home.create("events-1");
    Command.Builder removal = Command.newBuilder();
    removal
        .getUpdateAliasesBuilder()
        .addChangesBuilder()
        .setAlias("all")
        .setTarget("events-1")
        .setRemove(true);
    home.execute(removal);
    west.follow(home, "events-0");
    setGroup(west);
    west.promote(2);

    west.adopt(home);

    assertThat(west.getState().streams()).containsKey("events-1");
    assertThat(listTargets(west)).containsExactly("events-0");
  }

  @Test
  void mappingsAreUnitedAndTheLeaderKeepsItsType() {
    putMapping(home, "{'properties':{'weight':{'type':'float'},'depot':{'type':'keyword'}}}");
    east.promote(2);
    putMapping(east, "{'properties':{'weight':{'type':'long'}}}");

    exchangeCatalogs(east, home);

    assertThat(home.getIndex("orders").getMappingJson())
        .contains("long", "depot")
        .doesNotContain("float");
    assertThat(home.getIndex("orders").getMappingVersion()).isEqualTo(3);
  }

  @Test
  void componentThatOnlyOneLeaderStillUsesIsKept() {
    home.putResource(COMPONENT_TEMPLATE, "base", "{'template':{}}");
    exchangeCatalogs(home, east);
    deleteResource(home, COMPONENT_TEMPLATE, "base");
    east.promote(2);
    east.putResource(
        INDEX_TEMPLATE,
        "events",
        "{'index_patterns':'events-*','data_stream':{},'composed_of':['base']}");

    exchangeCatalogs(east, home);

    assertThat(east.rollOver("events-0").getNewIndex()).isNotEmpty();
    assertThat(home.getState().findResource(COMPONENT_TEMPLATE, "base")).isNotNull();
  }

  @Test
  void leaderAdoptsAJoinersIndicesButNotItsChanges() {
    home.deleteIndex("orders");
    west.advance(Duration.ofMinutes(1));
    west.restoreState(west.getState());
    west.putStreamTemplate("{}");
    west.putResource(CREDENTIAL, "key", "2");
    west.create("events-0");
    west.execute(Command.newBuilder().setDeleteStream("events-0"));
    west.create("events-0");
    west.create("orders");
    Set<Long> expectedUuids = new HashSet<>(west.getState().indices().keySet());
    expectedUuids.addAll(home.getState().indices().keySet());
    west.follow(home, "*");
    west.update(
        transaction ->
            transaction.updateCluster(
                cluster ->
                    cluster
                        .getFailoverBuilder()
                        .addAllGroup(List.of("home", "east", "west"))
                        .setGroupConfirmed(true)));

    exchangeCatalogs(home, west);

    assertThat(home.getState().indices().keySet()).containsAll(expectedUuids);
    assertThat(home.getState().indices().values()).noneMatch(IndexInfo::hasPendingDeletion);
    assertThat(home.getShard("orders").getTailSourcesList()).anyMatch(RemoteShard::getJoined);
    assertThat(west.getState().streams()).isEqualTo(home.getState().streams());
    assertThat(west.getState().cluster().getCatalog().getPartial()).isFalse();
    assertThat(west.getState().findResource(CREDENTIAL, "key").getJson()).isEqualTo("1");
  }

  @Test
  void skippedStreamIsFollowedOnceTheLocalOneIsDeleted() {
    west.putStreamTemplate("{}");
    west.create("events-0");
    west.follow(home, "*");
    assertThat(west.getState().streams()).isNotEqualTo(home.getState().streams());

    west.execute(Command.newBuilder().setDeleteStream("events-0"));
    assertThat(Following.awaitsSkippedNames(west.getState().cluster())).isTrue();
    west.mirror(home);
    assertThat(Following.awaitsSkippedNames(west.getState().cluster())).isFalse();

    assertThat(west.getState().streams()).isEqualTo(home.getState().streams());
  }

  @Test
  void promotedFollowerAdoptsTheStreamThatItHadSkipped() {
    long skippedUuid = home.getIndex(".ds-events-0-000001").getUuid();
    west.putStreamTemplate("{}");
    west.create("events-0");
    west.follow(home, "*");
    west.promote(2);

    exchangeCatalogs(west, home);

    assertThat(west.getState().streams().get("events-0").getIndexUuidsList())
        .hasSize(3)
        .startsWith(skippedUuid);
    assertThat(home.getState().streams()).isEqualTo(west.getState().streams());
  }

  @Test
  void groupLeaderStaysPartialUntilAMemberHasAllThatItSkipped() {
    home.create("invoices");
    west.follow(home, "events-*");
    setGroup(west);
    west.promote(2);

    west.adopt(east);
    assertThat(west.getState().cluster().getCatalog().getPartial()).isTrue();
    west.adopt(home);

    assertThat(west.getIndex("invoices")).isNotNull();
    assertThat(west.getState().cluster().getCatalog().getPartial()).isFalse();
  }

  @Test
  void partialFollowerNeitherBlocksNorHidesAnAdoption() {
    home.create("invoices");
    home.putIndexSetting("invoices", WINDOW, "5");
    west.follow(home, "events-*");
    assertThat(west.getState().changes())
        .doesNotContainKey(ChangeKeys.forSetting(home.getIndex("invoices").getUuid(), WINDOW));
    east.promote(2);

    exchangeCatalogs(east, west);
    assertThat(west.getState().streams()).isEqualTo(east.getState().streams());
    exchangeCatalogs(east, home);

    assertThat(east.getIndex("invoices")).isNotNull();
  }

  @Test
  void overridesStayLocalAcrossASwitchoverAndBack() {
    home.putIndexSetting("orders", IndexSettings.REPLICA_COUNT, "2");
    exchangeCatalogs(home, east);
    east.putIndexSetting("orders", IndexSettings.REPLICA_COUNT, "0");
    east.putIndexSetting(".ds-events-0-000001", IndexSettings.SEARCH_REPLICA_COUNT, "3");

    east.promote(2);
    exchangeCatalogs(east, home);
    home.promote(3);
    exchangeCatalogs(home, east);

    assertThat(home.getIndex("orders").getSettingsMap())
        .containsEntry(IndexSettings.REPLICA_COUNT, "2");
    assertThat(east.getIndex("orders").getSettingsMap())
        .containsEntry(IndexSettings.REPLICA_COUNT, "0");
    assertThat(listSearchReplicaCounts(home)).containsExactly(0, 0, 0);
    assertThat(listSearchReplicaCounts(east)).containsExactly(3, 3, 3);

    Command.Builder reset = Command.newBuilder();
    reset
        .getUpdateIndexSettingsBuilder()
        .addIndexUuids(east.getIndex("orders").getUuid())
        .getChangeBuilder()
        .addRemoved(IndexSettings.REPLICA_COUNT);
    east.execute(reset);
    assertThat(east.getIndex("orders").getSettingsMap())
        .containsEntry(IndexSettings.REPLICA_COUNT, "2");
  }

  @Test
  void followerStoresResourcesOfItsOwnOnlyOutsideAGroup() {
    east.putResource(CREDENTIAL, "local", "1");
    setGroup(east);

    CatalogTest.assertFails(
        "status_exception",
        "leader cluster [home]",
        () -> east.putResource(CREDENTIAL, "other", "1"));
    deleteResource(east, CREDENTIAL, "local");
    assertThat(east.getState().listResources(CREDENTIAL))
        .map(Resource::getName)
        .containsExactly("key");
  }

  @Test
  void formerLeaderRefusesAResourceThatArrivesAfterTheSwitchover() {
    east.promote(2);
    home.enterEpochOf(east);

    CatalogTest.assertFails(
        "status_exception",
        "leader cluster [east]",
        () -> home.putResource(CREDENTIAL, "late", "1"));
  }

  @Test
  void groupAcknowledgesADeletionOnlyOnceAMajorityHoldsIt() {
    assertThat(home.rollOver("events-0").hasCatalogOrigin()).isFalse();
    assertThat(home.execute(Command.newBuilder().setAutoCreate("events-1")).hasCatalogOrigin())
        .isFalse();
    CommandResult held = home.execute(Command.newBuilder().setDeleteStream("events-0"));
    east.mirror(home);
    CommandResult unheld = home.execute(Command.newBuilder().setDeleteStream("events-1"));
    setGroup(home);
    var followers = new FollowerCatalogs();
    List<Object> outcomes = new ArrayList<>();
    for (CommandResult result : List.of(held, unheld)) {
      followers.waitForMajority(
          home.getState().cluster(),
          result,
          0,
          () -> outcomes.add(result),
          failure -> outcomes.add(failure.getStatus()));
    }

    followers.recordPoll(createPoll("outsider", home));
    home.update(transaction -> followers.tick(transaction, 0));
    assertThat(outcomes).isEmpty();
    followers.recordPoll(createPoll("east", east));
    home.update(transaction -> followers.tick(transaction, 0));
    assertThat(outcomes).containsExactly(held);
    home.update(transaction -> followers.tick(transaction, TimeUnit.MINUTES.toNanos(1)));
    assertThat(outcomes).containsExactly(held, 503);
  }

  @Test
  void memberCountsAsAHolderOnlyWithAPollFromAfterItHasTheGroupAndItsSnapshot() {
    CommandResult result = home.execute(Command.newBuilder().setDeleteStream("events-0"));
    east.mirror(home);
    setGroup(home);
    home.update(transaction -> transaction.getGroupPeers().remove("east"));
    var followers = new FollowerCatalogs();
    List<Object> outcomes = new ArrayList<>();
    followers.waitForMajority(
        home.getState().cluster(), result, 0, () -> outcomes.add(result), outcomes::add);
    CatalogPoll poll = createPoll("east", east);
    CatalogRequest snapshotRequest = poll.request().toBuilder().clearKnownVersion().build();

    followers.recordPoll(poll);
    home.update(transaction -> followers.tick(transaction, 0));
    home.update(transaction -> transaction.getGroupPeers().add("east"));
    home.update(transaction -> followers.tick(transaction, 0));
    followers.recordPoll(new CatalogPoll("east", FollowScope.UNLIMITED, snapshotRequest, 0));
    home.update(transaction -> followers.tick(transaction, 0));
    assertThat(outcomes).isEmpty();

    followers.recordPoll(poll);
    home.update(transaction -> followers.tick(transaction, 0));
    assertThat(outcomes).containsExactly(result);
  }

  @Test
  void pollFromBeforeTheGroupDoesNotCountAlthoughItArrivesLater() {
    CommandResult result = home.execute(Command.newBuilder().setDeleteStream("events-0"));
    east.mirror(home);
    setGroup(home);
    var followers = new FollowerCatalogs();
    List<Object> outcomes = new ArrayList<>();
    followers.waitForMajority(
        home.getState().cluster(), result, 0, () -> outcomes.add(result), outcomes::add);
    home.update(transaction -> followers.tick(transaction, 0));
    CatalogRequest delayed =
        createPoll("east", east).request().toBuilder().setLacksGroup(true).build();

    followers.recordPoll(new CatalogPoll("east", FollowScope.UNLIMITED, delayed, 0));
    home.update(transaction -> followers.tick(transaction, 0));

    assertThat(outcomes).isEmpty();
  }

  @Test
  void leaderVouchesOnlyForChangesThatAMajorityHoldsWithTheReader() {
    setGroup(home);
    var followers = new FollowerCatalogs();
    CatalogPoll outsider = createPoll("outsider", home);
    CatalogPoll member = createPoll("east", east);
    followers.recordPoll(outsider);
    followers.recordPoll(member);
    home.deleteIndex("orders");
    ClusterInfo leader = home.getState().cluster();
    assertThat(followers.limitFreshness(leader, outsider, OptionalLong.of(1))).isEmpty();
    assertThat(followers.limitFreshness(leader, member, OptionalLong.of(2))).hasValue(2);

    followers.recordPoll(createPoll("east", home));
    home.rollOver("events-0");
    leader = home.getState().cluster();
    assertThat(followers.limitFreshness(leader, outsider, OptionalLong.of(3))).hasValue(1);

    followers.recordPoll(createPoll("east", home));
    assertThat(followers.limitFreshness(leader, outsider, OptionalLong.of(4))).hasValue(4);
  }

  @Test
  void deposedLeaderDoesNotAcknowledgeADeletionThatItsSuccessorVoided() {
    CommandResult deletion = home.execute(Command.newBuilder().setDeleteStream("events-0"));
    east.promote(2);
    exchangeCatalogs(east, home);
    checkDeletions(east, _ -> true);
    setGroup(home);
    var followers = new FollowerCatalogs();
    List<Integer> statuses = new ArrayList<>();
    followers.waitForMajority(
        home.getState().cluster(),
        deletion,
        0,
        () -> statuses.add(200),
        failure -> statuses.add(failure.getStatus()));
    CatalogPoll poll = createPoll("east", east);
    assertThat(
            CatalogMarks.covers(poll.request().getSeenVersionsMap(), deletion.getCatalogOrigin()))
        .isTrue();

    followers.recordPoll(poll);
    home.update(transaction -> followers.tick(transaction, TimeUnit.MINUTES.toNanos(1)));

    assertThat(statuses).containsExactly(503);
  }

  /** Lets east lead, with an index of home merged into its own. Returns the hidden one's UUID. */
  private long mergeHourlyIndices() {
    home.create("hourly");
    east.promote(2);
    east.create("hourly");
    exchangeCatalogs(east, home);
    return east.getIndex("hourly").getMergedUuids(0);
  }

  private static void mergeChanges(ControllerFixture leader, ControllerFixture member) {
    leader.update(
        transaction ->
            CatalogAdoption.applyChanges(
                transaction, CatalogExport.exportChanges(member.getState(), Map.of())));
  }

  private static void setGroup(ControllerFixture cluster) {
    cluster.update(transaction -> transaction.getGroupPeers().addAll(List.of("east", "west")));
    cluster.execute(
        Command.newBuilder()
            .setSetFailoverGroup(
                FailoverGroup.newBuilder().addAllClusters(List.of("home", "east", "west"))));
  }

  private static CatalogPoll createPoll(String reader, ControllerFixture holder) {
    ClusterInfo cluster = holder.getState().cluster();
    return new CatalogPoll(
        reader,
        FollowScope.UNLIMITED,
        CatalogRequest.newBuilder()
            .setEpoch(cluster.getEpoch())
            .setKnownVersion(CatalogMirror.getAppliedVersion(cluster))
            .putAllSeenVersions(cluster.getCatalog().getSeenVersionsMap())
            .build(),
        0);
  }

  private static void checkDeletions(ControllerFixture leader, Predicate<IndexInfo> isWritten) {
    ClusterState state = leader.getState();

    for (ShardPlacement shard : state.shards().values()) {
      IndexInfo index = state.indices().get(shard.getKey().getIndexUuid());
      leader.report(shard, ShardReport.newBuilder().setWrittenAfterDeletion(isWritten.test(index)));
    }
  }

  /** Reports every tail source that has an address or is a hidden index as recovered. */
  private static void recoverTails(ControllerFixture leader) {
    for (ShardPlacement shard : leader.getState().shards().values()) {
      for (RemoteShard source : shard.getTailSourcesList()) {
        if (!source.getTransportAddress().isEmpty() || source.getIndexUuid() != 0) {
          leader.report(
              leader.getState().shards().get(ShardId.fromKey(shard.getKey())),
              ShardReport.newBuilder().setTailRecovered(source.getCluster()));
        }
      }
    }
  }

  private static List<String> listTargets(ControllerFixture cluster) {
    return CatalogChanges.listAliasTargets(cluster.getState(), "all");
  }

  private static List<Integer> listSearchReplicaCounts(ControllerFixture cluster) {
    return cluster.listBackingIndices("events-0").stream()
        .map(name -> IndexSettings.getSearchReplicaCount(cluster.getIndex(name)))
        .toList();
  }

  private static void deleteResource(ControllerFixture cluster, Resource.Kind kind, String name) {
    cluster.execute(
        Command.newBuilder().setDeleteResource(Resource.newBuilder().setKind(kind).setName(name)));
  }

  private static void addAlias(ControllerFixture cluster, String alias, String target) {
    Command.Builder command = Command.newBuilder();
    command.getUpdateAliasesBuilder().addChangesBuilder().setAlias(alias).setTarget(target);
    cluster.execute(command);
  }

  private static void putMapping(ControllerFixture cluster, String json) {
    Command.Builder command = Command.newBuilder();
    command
        .getPutMappingBuilder()
        .addIndexUuids(cluster.getIndex("orders").getUuid())
        .setMappingJson(json.replace('\'', '"'));
    cluster.execute(command);
  }
}
