package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.UpdateAliases;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.PendingAliases;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Home changes the write alias {@code orders} in its tail, and east succeeds it. */
class AliasMergeTest extends TwoClusterTestCase {
  private static final String ALIAS = "orders";

  @BeforeEach
  void createIndices() {
    List.of("first", "second", "third").forEach(home::create);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void swapToANewIndexTakesEffectWithItsAdoption(boolean movesFlag) {
    updateAliases(home, setFlag("first", true));
    east.follow(home, "*");
    home.create("new");
    updateAliases(
        home, movesFlag ? setFlag("first", false) : remove("first"), setFlag("new", true));
    east.promote(2);

    mergeChangesOfHome();
    assertThat(findWriteTarget(east)).isEqualTo("first");
    assertThat(isPending(ALIAS)).isTrue();

    exchangeCatalogs(east, home);
    assertThat(findWriteTarget(east)).isEqualTo("new");
    assertThat(isPending(ALIAS)).isFalse();
  }

  @Test
  void aliasesOfOneRequestAwaitTheAdoptionTogether() {
    east.follow(home, "*");
    home.create("new");
    updateAliases(home, add("new"), add("first").setAlias("previous"));
    addAlias(home, "unrelated", "second");
    east.promote(2);

    mergeChangesOfHome();

    assertThat(CatalogChanges.listAliasTargets(east.getState(), "previous")).isEmpty();
    assertThat(isPending("previous")).isTrue();
    assertThat(CatalogChanges.listAliasTargets(east.getState(), "unrelated")).hasSize(1);
    assertThat(isPending("unrelated")).isFalse();
  }

  @Test
  void pendingAliasReservesItsNameUntilTheLossIsAccepted() {
    home.update(Completeness::trackLineage);
    east.follow(home, "*");
    home.create("new");
    updateAliases(home, add("new"));
    east.promote(2);
    mergeChangesOfHome();

    east.create(ALIAS);
    assertThat(east.getState().indicesByName()).doesNotContainKey(ALIAS);

    assertThatThrownBy(() -> updateAliases(east, add("first")))
        .hasMessageContaining("former leader");
    assertThatThrownBy(() -> createIndex(east, ALIAS, "index.number_of_shards", "1"))
        .hasMessageContaining("former leader");

    east.execute(Command.newBuilder().setAcceptLoss(true));
    assertThat(isPending(ALIAS)).isFalse();
  }

  @Test
  void laterOfTwoSwapsTakesTheWrites() {
    updateAliases(home, add("first"));
    east.follow(home, "*");
    updateAliases(home, remove("first"), add("second"));
    east.promote(2);
    updateAliases(east, remove("first"), add("third"));

    exchangeCatalogs(east, home);

    assertThat(listMembers(home)).containsExactly("second", "third");
    assertThat(findWriteTarget(home)).isEqualTo("third");
  }

  @Test
  void laterSwapWithoutAFlagOutranksAnEarlierFlag() {
    updateAliases(home, add("first"));
    east.follow(home, "*");
    updateAliases(home, remove("first"), setFlag("second", true));
    east.promote(2);
    updateAliases(east, remove("first"), add("third"));

    exchangeCatalogs(east, home);

    assertThat(findWriteTarget(east)).isEqualTo("third");
  }

  @Test
  void writesStayIfTheFlagMovedToAMemberThatTheSuccessorRemoved() {
    updateAliases(home, setFlag("first", true), add("second"));
    east.follow(home, "*");
    updateAliases(home, setFlag("first", false), setFlag("second", true));
    east.promote(2);
    updateAliases(east, remove("second"));

    exchangeCatalogs(east, home);

    assertThat(findWriteTarget(east)).isEqualTo("first");
  }

  @Test
  void writesStayIfTheFlagMovedToAMemberThatTheTailDeleted() {
    updateAliases(home, setFlag("first", true), add("second"));
    east.follow(home, "*");
    home.deleteIndex("second");
    east.promote(2);
    updateAliases(east, setFlag("first", false), setFlag("second", true));
    exchangeCatalogs(east, home);

    reportDeletionCheck("second", /* isWritten= */ false);

    assertThat(listMembers(east)).containsExactly("first");
    assertThat(findWriteTarget(east)).isEqualTo("first");
  }

  @Test
  void swapTakesEffectAlthoughTheSuccessorVoidedTheDeletionOfTheFormerMember() {
    updateAliases(home, add("first"));
    east.follow(home, "*");
    updateAliases(home, remove("first"), add("second"));
    home.deleteIndex("first");
    promoteEastAndMerge();

    reportDeletionCheck("first", /* isWritten= */ true);

    assertThat(findWriteTarget(east)).isEqualTo("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeGivesNoWriteIndexToAnAliasWhoseUserRemovedIt(boolean addsMember) {
    updateAliases(home, add("first"));
    east.follow(home, "*");
    updateAliases(home, addsMember ? add("second") : setFlag("first", false));

    promoteEastAndMerge();

    assertThat(findWriteTarget(east)).isNull();
  }

  @Test
  void flagThatLostInAMergeDoesNotRefuseTheNextMove() {
    updateAliases(home, setFlag("first", true));
    east.follow(home, "*");
    updateAliases(home, setFlag("first", false), setFlag("second", true));
    east.promote(2);
    updateAliases(east, setFlag("first", false), setFlag("third", true));
    exchangeCatalogs(east, home);

    updateAliases(east, setFlag("third", false), setFlag("first", true));

    assertThat(findWriteTarget(east)).isEqualTo("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexOfOneLeaderBecomesAMemberOfTheOthersAlias(boolean isAliasInTail) {
    east.follow(home, "*");
    east.promote(2);
    ControllerFixture creator = isAliasInTail ? east : home;
    updateAliases(isAliasInTail ? home : east, add("first"));
    creator.create(ALIAS);
    addAlias(creator, "view", ALIAS);
    long uuid = creator.getIndex(ALIAS).getUuid();

    exchangeCatalogs(east, home);

    for (ControllerFixture cluster : List.of(east, home)) {
      String name = getName(cluster, uuid);
      assertThat(name).startsWith("orders-recovered-");
      assertThat(listMembers(cluster)).containsExactly("first", name);
      assertThat(findWriteTarget(cluster)).isEqualTo("first");
      assertThat(CatalogChanges.listAliasTargets(cluster.getState(), "view")).containsExactly(name);
    }
  }

  @Test
  void renamedIndexKeepsTheWritesOfAnAliasWithoutAWriteIndex() {
    east.follow(home, "*");
    updateAliases(home, add("first"), add("second"));
    east.promote(2);
    east.create(ALIAS);
    long uuid = east.getIndex(ALIAS).getUuid();

    exchangeCatalogs(east, home);

    assertThat(findWriteTarget(east)).isEqualTo(getName(east, uuid));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamOfOneLeaderBecomesAMemberOfTheOthersAlias(boolean isAliasInTail) {
    home.putStreamTemplate("{}");
    ControllerFixture west = new ControllerFixture("west", 3, "home", "east");
    east.putSetting("cluster.remote.west.seeds", "west:9300");
    east.follow(home, "*");
    west.follow(home, "*");
    east.promote(2);
    ControllerFixture creator = isAliasInTail ? east : home;
    addAlias(isAliasInTail ? home : east, "events-0", "first");
    creator.createStreams(1);
    creator.rollOver("events-0");
    List<Long> uuids =
        Objects.requireNonNull(creator.getState().streams().get("events-0")).getIndexUuidsList();
    exchangeCatalogs(east, west);

    exchangeCatalogs(east, home, west);

    for (ControllerFixture cluster : List.of(east, home, west)) {
      ClusterState state = cluster.getState();
      String name = getName(cluster, uuids.getFirst());
      assertThat(state.streams()).containsOnlyKeys(name);
      assertThat(Objects.requireNonNull(state.streams().get(name)).getIndexUuidsList())
          .startsWith(uuids.toArray(Long[]::new));
      assertThat(CatalogChanges.listAliasTargets(state, "events-0")).containsExactly(name, "first");
    }
  }

  @Test
  void localStreamOfAMemberDoesNotAffectTheAliasOfItsName() {
    home.putStreamTemplate("{}");
    east.follow(home, "first");
    east.createStreams(1);
    addAlias(home, "events-0", "first");
    home.update(transaction -> MemberReports.requestReport(transaction, "east"));

    exchangeCatalogs(home, east);

    assertThat(home.getState().cluster().getFailover().getUnadoptedClustersList()).isEmpty();
    assertThat(CatalogChanges.listAliasTargets(home.getState(), "events-0"))
        .containsExactly("first");
  }

  @Test
  void laterChoiceWinsAlthoughTheMergeChangesNoMember() {
    updateAliases(home, add("first"));
    east.follow(home, "*");
    updateAliases(home, remove("first"), setFlag("second", true), add("third"));
    east.promote(2);
    updateAliases(east, remove("first"), add("third"));

    exchangeCatalogs(east, home);

    assertThat(findWriteTarget(east)).isEqualTo("third");
  }

  @Test
  void indexKeepsTheNameOfAPendingAliasThatItsLeaderRemoved() {
    updateAliases(home, add("first"));
    east.follow(home, "*");
    home.create("new");
    updateAliases(home, remove("first"), add("new"));
    updateAliases(home, remove("new"));
    home.create(ALIAS);

    promoteEastAndMerge();

    assertThat(east.getIndex(ALIAS).getUuid()).isEqualTo(home.getIndex(ALIAS).getUuid());
  }

  @Test
  void laterLeaderThatMissedTheRenameRepeatsIt() {
    ControllerFixture west = new ControllerFixture("west", 3, "home", "east");
    east.putSetting("cluster.remote.west.seeds", "west:9300");
    east.follow(home, "*");
    west.follow(home, "*");
    updateAliases(home, add("first"));
    east.promote(2);
    east.create(ALIAS);
    long uuid = east.getIndex(ALIAS).getUuid();
    exchangeCatalogs(east, west);
    exchangeCatalogs(east, home);
    String name = getName(east, uuid);

    west.promote(3);
    exchangeCatalogs(west, east);

    assertThat(getName(west, uuid)).isEqualTo(name);
    assertThat(listMembers(west)).containsExactly("first", name);
    assertThat(findWriteTarget(west)).isEqualTo("first");
  }

  @Test
  void indexThatOutlivedItsDeletionStaysOutOfTheAliasThatReplacedIt() {
    home.create(ALIAS);
    east.follow(home, "*");
    home.deleteIndex(ALIAS);
    updateAliases(home, add("first"));
    promoteEastAndMerge();

    reportDeletionCheck(ALIAS, /* isWritten= */ true);

    assertThat(east.getState().indicesByName()).containsKey(ALIAS);
    assertThat(listMembers(east)).containsExactly("first");
  }

  @Test
  void creationNeedsAMajorityOnlyIfItCreatesAnAlias() {
    assertThat(createMember("new").hasCatalogOrigin()).isTrue();
    assertThat(createMember("newer").hasCatalogOrigin()).isFalse();
  }

  private CommandResult createMember(String name) {
    Command.Builder command = Command.newBuilder();
    command.getCreateIndexBuilder().setName(name).addAliases(ALIAS);
    return home.execute(command);
  }

  private void reportDeletionCheck(String index, boolean isWritten) {
    east.reportTailRecovered(index, "home");
    east.report(east.getShard(index), ShardReport.newBuilder().setWrittenAfterDeletion(isWritten));
    exchangeCatalogs(east, home);
  }

  private boolean isPending(String alias) {
    return PendingAliases.isPending(east.getState().cluster(), alias);
  }

  private static String getName(ControllerFixture cluster, long uuid) {
    IndexInfo index = Objects.requireNonNull(cluster.getState().findIndex(uuid));
    return ClusterState.getAccessName(index);
  }

  private static List<String> listMembers(ControllerFixture cluster) {
    return CatalogChanges.listAliasTargets(cluster.getState(), ALIAS);
  }

  private static @Nullable String findWriteTarget(ControllerFixture cluster) {
    return Aliases.findWriteTarget(cluster.getState(), ALIAS);
  }

  private static UpdateAliases.Change.Builder add(String target) {
    return UpdateAliases.Change.newBuilder().setAlias(ALIAS).setTarget(target);
  }

  private static UpdateAliases.Change.Builder remove(String target) {
    return add(target).setRemove(true);
  }

  private static UpdateAliases.Change.Builder setFlag(String target, boolean isWriteIndex) {
    return add(target).setIsWriteIndex(isWriteIndex);
  }

  private static void updateAliases(
      ControllerFixture cluster, UpdateAliases.Change.Builder... changes) {
    Command.Builder command = Command.newBuilder();
    List.of(changes).forEach(command.getUpdateAliasesBuilder()::addChanges);
    cluster.execute(command);
  }
}
