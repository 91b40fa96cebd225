package dev.convoy.protocol.controller.restore;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.StartRestore;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.ConflictStreamName;
import dev.convoy.protocol.controller.catalog.SplitNames;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Upgrades;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.RestoredConflicts;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.store.GarbageRules;
import dev.convoy.protocol.store.ObjectKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undelete and restores on the controller. The tests play the primaries and the copying nodes. */
class RestoresTest extends TwoClusterTestCase {
  private static final String HASH = "0".repeat(64);
  private static final long END = 10;
  private static final StoredCommit LOG = StoredCommit.newBuilder().setEnd(END).build();

  private long lastRestoreId;

  @BeforeEach
  void configureStores() {
    for (ControllerFixture cluster : List.of(home, east)) {
      cluster.update(
          transaction ->
              transaction
                  .getState()
                  .nodes()
                  .values()
                  .forEach(
                      node ->
                          transaction.putNode(node.toBuilder().setHasObjectStore(true).build())));
    }
    home.putStreamTemplate("{}");
  }

  @Test
  void copiesStayUntilAPrimaryOfANewTermHasStoredItsLog() {
    home.create("orders");
    ShardPlacement before = home.getShard("orders");
    ShardId shardId = ShardId.fromKey(before.getKey());
    home.deleteIndex("orders");
    ShardPlacement retained = home.getState().shards().get(shardId);

    execute(home, DeletedSnapshot.createFinalReport(before, StoredCommit.getDefaultInstance()));
    execute(home, DeletedSnapshot.createFinalReport(retained, LOG));
    home.advance(Duration.ofHours(13));
    assertThat(getSnapshotState(home, "orders")).isEqualTo(DeletedSnapshot.State.IN_PROGRESS);
    assertThatThrownBy(() -> startRestore(home, "orders", "orders"))
        .hasMessageContaining("not stored yet");

    storeFinalCommits(home);
    assertThat(getSnapshotState(home, "orders")).isEqualTo(DeletedSnapshot.State.SUCCESS);
    assertThat(home.getState().shards()).isEmpty();
    assertThat(GarbageRules.isDirectoryInUse(home.getState(), shardId)).isTrue();

    home.restartController();
    home.advance(Duration.ZERO);
    home.advance(Duration.ofHours(10));
    assertThat(GarbageRules.isDirectoryInUse(home.getState(), shardId)).isTrue();
    home.advance(Duration.ofHours(2));
    assertThat(GarbageRules.isDirectoryInUse(home.getState(), shardId)).isFalse();
  }

  @Test
  void purgeDisabledPeriodAndMissingCapabilityKeepNothing() {
    home.create("orders");
    home.execute(
        Command.newBuilder().setDeleteIndex(home.getIndex("orders").getUuid()).setPurge(true));
    home.putSetting("cluster.undelete.period", "0s");
    home.create("orders");
    home.deleteIndex("orders");
    east.update(transaction -> transaction.updateCluster(cluster -> cluster.setFeatureLevel(3)));
    east.create("orders");
    east.deleteIndex("orders");

    assertThat(home.getState().detachedIndices()).isEmpty();
    assertThat(east.getState().detachedIndices()).isEmpty();
  }

  @Test
  void streamIsPublishedWholeUnderNewUuidsAndFollowed() {
    east.follow(home, "*");
    home.create("events-0");
    home.rollOver("events-0");
    addAlias(home, "all", "events-0");
    List<String> names = home.listBackingIndices("events-0");
    List<Long> uuids = home.getState().streams().get("events-0").getIndexUuidsList();
    long incarnation = home.getState().cluster().getIncarnation();
    deleteStream(home, "events-0");
    east.mirror(home);
    assertThat(east.getState().detachedIndices()).isEmpty();

    startRestore(home, "events-0", "events-0");
    copyCommit(home, listTasks(home).getFirst());
    home.restartController();
    home.advance(Duration.ZERO);
    home.advance(Duration.ofHours(25));
    assertThat(home.getState().streams()).isEmpty();
    finishRestores(home);
    east.mirror(home);

    assertThat(home.getState().cluster().getIncarnation()).isGreaterThan(incarnation);
    for (ControllerFixture cluster : List.of(home, east)) {
      assertThat(cluster.listBackingIndices("events-0"))
          .hasSize(3)
          .startsWith(names.toArray(String[]::new));
      assertThat(names.stream().map(name -> cluster.getIndex(name).getSourceUuid()))
          .isEqualTo(uuids);
      assertThat(cluster.getState().streams().get("events-0").getIndexUuidsList())
          .doesNotContainAnyElementsOf(uuids);
      assertThat(CatalogChanges.listAliasTargets(cluster.getState(), "all"))
          .containsExactly("events-0");
    }
    assertThat(home.getShard(names.getFirst()).getCommit().getEnd()).isEqualTo(END);
  }

  @Test
  void restoredIndexListsItsUuidBeforeEachRestore() {
    east.follow(home, "*");
    home.create("orders");
    long originalUuid = home.getIndex("orders").getUuid();
    home.deleteIndex("orders");
    storeFinalCommits(home);
    startRestore(home, "orders", "first");
    finishRestores(home);
    long firstUuid = home.getIndex("first").getUuid();
    home.deleteIndex("first");
    storeFinalCommits(home);
    startRestore(home, "first", "second");
    finishRestores(home);
    east.mirror(home);

    for (ControllerFixture cluster : List.of(home, east)) {
      assertThat(cluster.getIndex("second").getFormerUuidsList())
          .containsExactly(originalUuid, firstUuid);
    }
  }

  @Test
  void restoredConflictEntriesAwaitTheirIndexUntilItIsDeletedAgain() {
    String conflicts = ConflictStreamName.NAME;
    home.execute(Command.newBuilder().setPutResource(ConflictStreamName.DEFAULT_TEMPLATE));
    home.create(conflicts);
    home.create("orders");
    long uuid = home.getIndex("orders").getUuid();
    BooleanSupplier awaitsIndex =
        () ->
            RestoredConflicts.awaitsIndex(
                home.getState(),
                home.getIndex(home.listBackingIndices(conflicts).getFirst()),
                uuid);
    assertThat(awaitsIndex.getAsBoolean()).isFalse();
    home.deleteIndex("orders");

    for (int round = 0; round < 2; round++) {
      home.execute(Command.newBuilder().setDeleteStream(conflicts).setPurge(round > 0));
      storeFinalCommits(home);
      startRestore(home, conflicts, conflicts);
      finishRestores(home);
      assertThat(awaitsIndex.getAsBoolean()).isTrue();

      startRestore(home, "orders", "copy");
      finishRestores(home);
      home.deleteIndex("copy");
      assertThat(awaitsIndex.getAsBoolean()).isFalse();
      home.advance(Duration.ofSeconds(1));
    }
  }

  @Test
  void restoredIndexKeepsWhatItsConflictEntriesDependOn() {
    east.follow(home, "*");
    home.create("orders");
    long hiddenUuid = home.getIndex("orders").getUuid();
    east.promote(2);
    east.create("orders");
    exchangeCatalogs(east, home);
    var separateUntil = IndexOrigin.newBuilder().setEpoch(2).build();
    east.update(
        transaction ->
            transaction.putIndex(
                east.getIndex("orders").toBuilder().setSeparateUntil(separateUntil).build()));
    assertThat(east.getIndex("orders").getMergedUuidsList()).containsExactly(hiddenUuid);
    east.deleteIndex("orders");
    storeFinalCommits(east);
    execute(
        east,
        SnapshotCommand.newBuilder()
            .setStartRestore(
                StartRestore.newBuilder()
                    .setId(1)
                    .setSnapshot("orders")
                    .setTarget("orders")
                    .setAllowsPartial(true)));
    finishRestores(east);

    assertThat(east.getIndex("orders").getFormerUuidsList()).contains(hiddenUuid);
    assertThat(east.getIndex("orders").getSeparateUntil()).isEqualTo(separateUntil);
  }

  @Test
  void retentionLeavesASnapshotAndStartsAgainAfterARestore() {
    putPolicy(home, "short", 2);
    createIndex(home, "orders", IndexSettings.LIFECYCLE_NAME, "short");
    home.advance(Duration.ofHours(3));
    assertThat(home.getIndex("orders")).isNull();
    storeFinalCommits(home);
    startRestore(home, "orders", "orders");
    finishRestores(home);

    home.advance(Duration.ofHours(1));
    assertThat(home.getIndex("orders")).isNotNull();
    home.advance(Duration.ofHours(2));
    assertThat(home.getIndex("orders")).isNull();
    assertThatThrownBy(() -> startRestore(home, "orders", "orders"))
        .hasMessageContaining("was deleted 2 times");
  }

  @Test
  void usedNameRefusesOrFailsARestoreWithoutAChange() {
    deleteNewIndex(home, "orders");
    home.create("taken");
    ClusterState before = home.getState();
    assertThatThrownBy(() -> startRestore(home, "orders", "taken")).hasMessageContaining("exists");
    assertThat(home.getState()).isEqualTo(before);

    startRestore(home, "orders", "orders");
    assertThatThrownBy(() -> startRestore(home, "orders", "orders"))
        .hasMessageContaining("already being restored");
    ShardId reserved = listTasks(home).getFirst().shardId();
    assertThat(GarbageRules.isDirectoryInUse(home.getState(), reserved)).isTrue();
    home.create("orders");
    finishRestores(home);

    assertThat(getFailure(home)).contains("exists");
    assertThat(home.getIndex("orders").getSourceUuid()).isZero();
    assertThat(GarbageRules.isDirectoryInUse(home.getState(), reserved)).isFalse();
    home.advance(Restores.FAILURE_RETENTION.plusSeconds(1));
    assertThat(Restore.listRestores(home.getState())).isEmpty();
  }

  @Test
  void purgeEndsARestoreThatHasCopiedEverything() {
    deleteNewIndex(home, "orders");
    startRestore(home, "orders", "orders");
    listTasks(home).forEach(task -> copyCommit(home, task));
    execute(home, SnapshotCommand.newBuilder().setPurgeSnapshot("orders"));
    home.advance(Duration.ofSeconds(1));

    assertThat(getFailure(home)).contains("purged");
    assertThat(home.getIndex("orders")).isNull();
  }

  @Test
  void failoverEndsARestoreButOnlyTheLossOfItsCopiesLeavesASnapshotPartial() {
    east.follow(home, "*");
    deleteNewIndex(home, "orders");
    startRestore(home, "orders", "orders");
    home.create("late");
    home.deleteIndex("late");
    east.mirror(home);
    promoteEastAndMerge();
    finishRestores(home);

    assertThat(getFailure(home)).contains("follower cluster");
    assertThat(getSnapshotState(home, "late")).isEqualTo(DeletedSnapshot.State.IN_PROGRESS);
    home.update(RetainedDeletions::releaseAll);
    assertThat(getSnapshotState(home, "late")).isEqualTo(DeletedSnapshot.State.PARTIAL);
    home.promote(3);
    assertThatThrownBy(() -> startRestore(home, "late", "late"))
        .hasMessageContaining("set [partial]");
  }

  @Test
  void restoredIndexIsNeverMergedByName() {
    east.follow(home, "*");
    deleteNewIndex(home, "orders");
    east.mirror(home);
    startRestore(home, "orders", "archive");
    finishRestores(home);
    long restoredUuid = home.getIndex("archive").getUuid();
    east.promote(2);
    east.create("archive");
    exchangeCatalogs(east, home);

    assertThat(east.getState().indices().get(restoredUuid).getName())
        .startsWith("archive-recovered-");
    assertThat(east.getIndex("archive").getMergedUuidsList()).isEmpty();
  }

  @Test
  void streamAdoptsNoSecondCopyOfAGeneration() {
    east.follow(home, "*");
    home.create("events-0");
    addAlias(home, "all", "events-0");
    east.mirror(home);
    deleteStream(home, "events-0");
    startRestore(home, "events-0", "events-0");
    finishRestores(home);
    long restoredUuid = home.getState().streams().get("events-0").getIndexUuids(0);

    promoteEastAndMerge();
    reportDeletionChecks(/* isWritten= */ true);

    assertThat(east.getState().indices().get(restoredUuid).getStream())
        .startsWith("events-0-recovered-");
    assertThat(CatalogChanges.listAliasTargets(east.getState(), "all")).containsExactly("events-0");
  }

  @ParameterizedTest
  @CsvSource({
    "orders,true,orders",
    "archive,true,orders",
    "orders,false,orders",
    "archive,false,archive"
  })
  void mergeLeavesOneCopyInAnAlias(String restoredName, boolean isWritten, String expectedMember) {
    east.follow(home, "*");
    home.create("orders");
    addMember("current", "orders", true);
    east.mirror(home);
    home.deleteIndex("orders");
    storeFinalCommits(home);
    startRestore(home, "orders", restoredName);
    finishRestores(home);

    promoteEastAndMerge();
    reportDeletionChecks(isWritten);
    exchangeCatalogs(east, home);

    assertThat(readMembers(east, "current")).isEqualTo(Map.of(expectedMember, true));
  }

  @ParameterizedTest
  @CsvSource({"orders, false, true", "archive, true, true", "archive, false, false"})
  void renamedRestoreSplitsANameOnlyIfItHoldsWritesToThatName(
      String name, boolean isWritten, boolean isSplit) {
    east.follow(home, "*");
    home.create("orders");
    home.deleteIndex("orders");
    storeFinalCommits(home);
    east.mirror(home);
    startRestore(home, "orders", name);
    finishRestores(home);
    long uuid = home.getIndex(name).getUuid();
    east.promote(2);
    east.create(name);
    exchangeCatalogs(east, home);

    east.report(
        east.getShard(east.getState().indices().get(uuid).getName()),
        ShardReport.newBuilder()
            .setTailRecovered("home")
            .setReportRound(MemberReports.getRound(east.getState().cluster(), "home"))
            .setWrittenAfterRestore(isWritten));

    assertThat(new SplitNames(east.getState()).findProblem() != null).isEqualTo(isSplit);
  }

  @Test
  void restoreKeepsTheWriteFlagUnlessAnotherMemberHasTakenIt() {
    home.create("orders");
    home.create("successor");
    addMember("kept", "orders", true);
    addMember("taken", "orders", true);
    addMember("read-only", "orders", false);
    home.deleteIndex("orders");
    storeFinalCommits(home);
    addMember("taken", "successor", true);
    startRestore(home, "orders", "orders");
    finishRestores(home);

    assertThat(readMembers(home, "kept")).isEqualTo(Map.of("orders", true));
    assertThat(readMembers(home, "taken")).isEqualTo(Map.of("orders", false, "successor", true));
    assertThat(readMembers(home, "read-only")).isEqualTo(Map.of("orders", false));
  }

  @Test
  void secondRestoreStaysOutOfTheAliasesOfTheFirst() {
    home.create("orders");
    addAlias(home, "all", "orders");
    home.deleteIndex("orders");
    storeFinalCommits(home);
    for (String name : List.of("first", "second")) {
      startRestore(home, "orders", name);
      finishRestores(home);
    }

    assertThat(home.getIndex("second")).isNotNull();
    assertThat(CatalogChanges.listAliasTargets(home.getState(), "all")).containsExactly("first");
  }

  @Test
  void snapshotOfAnIndexThatHasReturnedIsARootOfItsDirectory() {
    deleteNewIndex(home, "orders");
    DetachedIndex deleted =
        DeletedSnapshot.resolveName(home.getState(), "orders").indices().getFirst();
    ObjectKey kept = ObjectKey.parse(deleted.getShards(0).getCommit().getManifestKey());
    var unused = new ObjectKey(kept.directory(), kept.generation() + 1, HASH);
    var current = new ObjectKey(kept.directory(), kept.generation() + 2, HASH);
    ShardPlacement placement =
        ShardPlacement.newBuilder()
            .setKey(new ShardId(deleted.getIndex().getUuid(), 0).toKey())
            .setCommit(StoredCommit.newBuilder().setManifestKey(current.toString()))
            .build();

    assertThat(
            GarbageRules.listGarbage(
                home.getState(),
                placement,
                List.of(kept, unused, current),
                _ -> List.<ObjectKey>of()))
        .containsExactly(unused);
  }

  @Test
  void restoredGenerationLeavesTheWritesOfAnAliasWithItsOnlyMember() {
    home.create("events-0");
    addAlias(home, "all", "events-0");
    home.rollOver("events-0");
    restoreFirstGeneration("events-0", "events-old");

    assertThat(readMembers(home, "all")).containsOnlyKeys("events-0", "events-old");
    assertThat(Aliases.findWriteTarget(home.getState(), "all")).isEqualTo("events-0");
  }

  @Test
  void restoreIsRefusedIfItsAliasHasOnlySomeOfItsGenerations() {
    home.create("events-0");
    addAlias(home, "all", "events-0");
    home.rollOver("events-0");
    deleteStream(home, "events-0");
    startRestore(home, "events-0", "events-1");
    finishRestores(home);
    restoreFirstGeneration("events-1", "events-old");
    deleteStream(home, "events-1");

    assertThatThrownBy(() -> startRestore(home, "events-0", "events-0"))
        .hasMessageContaining("[events-old] have 1 of its 2 generations");
  }

  @Test
  void copyWithTheSourcesNameMayLackTheGenerationsThatWereDeletedFromIt() {
    home.create("events-0");
    addAlias(home, "all", "events-0");
    home.rollOver("events-0");
    deleteStream(home, "events-0");
    String snapshot = DeletedSnapshot.resolveName(home.getState(), "events-0").getName();
    startRestore(home, snapshot, "events-0");
    finishRestores(home);
    home.deleteIndex(home.listBackingIndices("events-0").getFirst());

    startRestore(home, snapshot, "events-1");
    finishRestores(home);

    assertThat(home.getState().streams()).containsKey("events-1");
    assertThat(readMembers(home, "all")).containsOnlyKeys("events-0");
  }

  @Test
  void renamedStreamLocksNoTemplate() {
    home.create("events-0");
    deleteStream(home, "events-0");
    startRestore(home, "events-0", "restored");
    finishRestores(home);
    Resource template = home.getState().listResources(Resource.Kind.INDEX_TEMPLATE).getFirst();

    home.execute(Command.newBuilder().setPutResource(template));
    home.execute(Command.newBuilder().setDeleteResource(template));

    assertThat(home.getState().listResources(Resource.Kind.INDEX_TEMPLATE)).isEmpty();
  }

  @Test
  void overlappingTemplatesAreRefusedOnlyFromAUser() {
    Resource.Builder template =
        Resource.newBuilder()
            .setKind(Resource.Kind.INDEX_TEMPLATE)
            .setJson("{\"index_patterns\": [\"c*\"], \"priority\": 1000000}");
    home.execute(Command.newBuilder().setPutResource(template.setName("first")));
    Command.Builder overlapping = Command.newBuilder().setPutResource(template.setName("second"));
    assertThatThrownBy(() -> home.execute(overlapping)).hasMessageContaining("same priority");

    home.execute(overlapping.setIsRestored(true));
    home.execute(Command.newBuilder().setPutResource(ConflictStreamName.DEFAULT_TEMPLATE));

    assertThat(home.getState().listResources(Resource.Kind.INDEX_TEMPLATE))
        .map(Resource::getName)
        .contains("second", ConflictStreamName.NAME);
  }

  @Test
  void undeleteOfAnUnmarkedCommitWaitsForTheEpochOfItsIndex() {
    deleteNewIndex(home, "orders");
    DetachedIndex.Builder deleted =
        DeletedSnapshot.resolveName(home.getState(), "orders").indices().getFirst().toBuilder();
    deleted.getIndexBuilder().setRoleEpoch(4);
    home.update(transaction -> transaction.putDetachedIndex(deleted.build()));
    startRestore(home, "orders", "orders");
    finishRestores(home);

    assertThat(home.getIndex("orders")).isNull();
    assertThat(home.getState().cluster().getFailover().getVotedEpoch()).isEqualTo(4);
    home.promote(5);
    finishRestores(home);
    assertThat(home.getIndex("orders")).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"a b c,a b c", "c a b,a b c", "c b a,b a c", "c a,a c"})
  void undeletedMembersGiveTheirAliasItsFormerFlags(String deletedNames, String restoredNames) {
    List.of("a", "b", "c").forEach(home::create);
    List.of("a", "b", "c").forEach(name -> addAlias(home, "read", name));
    List.of("a", "b").forEach(name -> addAlias(home, "write", name));
    addMember("write", "c", true);
    List<Map<String, Boolean>> before =
        List.of(readMembers(home, "read"), readMembers(home, "write"));
    List.of(deletedNames.split(" ", -1)).forEach(home::deleteIndex);
    storeFinalCommits(home);
    for (String name : restoredNames.split(" ", -1)) {
      startRestore(home, name, name);
      finishRestores(home);
    }

    assertThat(List.of(readMembers(home, "read"), readMembers(home, "write"))).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undeleteLeavesTheWritesWithTheMemberThatHasReplacedIt(boolean wasFlagged) {
    home.create("old");
    addAlias(home, "current", "old");
    if (wasFlagged) {
      addMember("current", "old", true);
    }
    home.deleteIndex("old");
    storeFinalCommits(home);
    home.create("new");
    addAlias(home, "current", "new");
    startRestore(home, "old", "old");
    finishRestores(home);

    assertThat(Aliases.findWriteTarget(home.getState(), "current")).isEqualTo("new");
  }

  @Test
  void undeleteLeavesTheWritesWithTheMemberThatHasReplacedSeveral() {
    List.of("a", "b", "new").forEach(home::create);
    List.of("a", "b").forEach(name -> addAlias(home, "current", name));
    List.of("a", "b").forEach(home::deleteIndex);
    storeFinalCommits(home);
    addAlias(home, "current", "new");
    startRestore(home, "a", "a");
    finishRestores(home);

    assertThat(Aliases.findWriteTarget(home.getState(), "current")).isEqualTo("new");
  }

  @Test
  void leaderMovesAboveTheEpochOfAnIndexThatIsAlreadyRestored() {
    deleteNewIndex(home, "orders");
    startRestore(home, "orders", "orders");
    finishRestores(home);
    home.advance(Duration.ofMinutes(1));
    assertThat(home.getState().cluster().getFailover().getVotedEpoch()).isZero();

    ShardPlacement.Builder shard = home.getShard("orders").toBuilder();
    var marks = HighWaterMarks.EMPTY.raise(new Branch(4, 1), END);
    shard.getCommitBuilder().setMarks(ByteString.copyFrom(marks.toBytes()));
    home.update(transaction -> transaction.putShard(shard));
    home.advance(Duration.ofMinutes(1));

    assertThat(home.getState().cluster().getFailover().getVotedEpoch()).isEqualTo(4);
  }

  @Test
  void restoredIndexOfAnEarlyReleaseStaysListedAsSuch() {
    List.of("early", "late").forEach(home::create);
    IndexInfo early = home.getIndex("early").toBuilder().clearUsesLocalIncarnations().build();
    home.update(transaction -> transaction.putIndex(early));
    List.of("early", "late").forEach(home::deleteIndex);
    storeFinalCommits(home);
    List.of("early", "late").forEach(name -> startRestore(home, name, name));
    finishRestores(home);

    assertThat(Upgrades.listLegacyIndices(home.getState())).containsExactly("early");
  }

  private void restoreFirstGeneration(String stream, String target) {
    String generation = home.listBackingIndices(stream).getFirst();
    home.deleteIndex(generation);
    storeFinalCommits(home);
    startRestore(home, generation, target);
    finishRestores(home);
  }

  /** A write on east voids the deletion, so the original index stays. */
  private void reportDeletionChecks(boolean isWritten) {
    east.getState()
        .shards()
        .values()
        .forEach(
            shard ->
                east.report(shard, ShardReport.newBuilder().setWrittenAfterDeletion(isWritten)));
    east.advance(Duration.ofSeconds(1));
    exchangeCatalogs(east, home);
  }

  private void addMember(String alias, String target, boolean isWriteIndex) {
    Command.Builder command = Command.newBuilder();
    command
        .getUpdateAliasesBuilder()
        .addChangesBuilder()
        .setAlias(alias)
        .setTarget(target)
        .setIsWriteIndex(isWriteIndex);
    home.execute(command);
  }

  private static Map<String, Boolean> readMembers(ControllerFixture cluster, String alias) {
    return Aliases.readMembers(cluster.getState().findResource(Resource.Kind.ALIAS, alias));
  }

  private static void deleteNewIndex(ControllerFixture cluster, String name) {
    cluster.create(name);
    cluster.deleteIndex(name);
    storeFinalCommits(cluster);
  }

  private static void deleteStream(ControllerFixture cluster, String name) {
    cluster.execute(Command.newBuilder().setDeleteStream(name));
    storeFinalCommits(cluster);
  }

  private static void storeFinalCommits(ControllerFixture cluster) {
    ClusterState state = cluster.getState();
    for (String node : state.nodes().keySet()) {
      for (ShardPlacement shard : DeletedSnapshot.listDueUploads(state, node)) {
        var key =
            new ObjectKey(
                ObjectKey.formatShardDirectory(state.cluster(), ShardId.fromKey(shard.getKey())),
                state.version(),
                HASH);
        cluster.report(
            shard,
            ShardReport.newBuilder()
                .setCommit(StoredCommit.newBuilder().setManifestKey(key.toString()).setEnd(END)));
        execute(cluster, DeletedSnapshot.createFinalReport(shard, LOG));
      }
    }
    cluster.advance(Duration.ofSeconds(1));
  }

  private void startRestore(ControllerFixture cluster, String snapshot, String target) {
    execute(
        cluster,
        SnapshotCommand.newBuilder()
            .setStartRestore(
                StartRestore.newBuilder()
                    .setId(++lastRestoreId)
                    .setSnapshot(snapshot)
                    .setTarget(target)
                    .setIncludesAliases(true)));
  }

  private static List<Restore.CopyTask> listTasks(ControllerFixture cluster) {
    ClusterState state = cluster.getState();
    return state.nodes().keySet().stream()
        .flatMap(node -> Restore.listTasks(state, node).stream())
        .toList();
  }

  private static void copyCommit(ControllerFixture cluster, Restore.CopyTask task) {
    execute(cluster, task.createReport(task.createKey(HASH)));
  }

  private static void finishRestores(ControllerFixture cluster) {
    listTasks(cluster).forEach(task -> copyCommit(cluster, task));
    cluster.advance(Duration.ofSeconds(1));
    cluster.getState();
  }

  private static String getFailure(ControllerFixture cluster) {
    return Restore.listRestores(cluster.getState()).values().iterator().next().getFailure();
  }

  private static DeletedSnapshot.State getSnapshotState(ControllerFixture cluster, String name) {
    return DeletedSnapshot.resolveName(cluster.getState(), name).getState(cluster.getState());
  }

  private static void execute(ControllerFixture cluster, SnapshotCommand.Builder command) {
    cluster.getState();
    cluster.execute(Command.newBuilder().setSnapshot(command));
  }
}
