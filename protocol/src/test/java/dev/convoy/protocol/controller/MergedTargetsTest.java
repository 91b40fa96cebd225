package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.RetryWindow;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merged change applies to the stream or index that its cluster meant. */
class MergedTargetsTest extends TwoClusterTestCase {
  private static final String STREAM = "events-0";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerLeadersDeletionSparesALocalStreamOfThatName(boolean isMergedDuringTheRoleChange) {
    createLocalStream();
    home.createStreams(1);
    home.execute(Command.newBuilder().setDeleteStream(STREAM));
    east.promote(2);
    if (!isMergedDuringTheRoleChange) {
      east.update(RoleChanges::finishChange);
    }
    mergeChangesOfHome();

    assertThat(east.getState().indices().values()).noneMatch(IndexInfo::hasPendingDeletion);
  }

  @Test
  void generationsOfALocalStreamKeepTheirOrderWhenAnotherLeaderAdoptsThem() {
    createLocalStream();
    east.promote(2);
    east.update(RoleChanges::finishChange);
    List<String> expected = east.listBackingIndices(STREAM);
    home.promote(3);
    exchangeCatalogs(home, east);

    assertThat(home.listBackingIndices(STREAM)).startsWith(expected.toArray(String[]::new));
  }

  @Test
  void mergedTemplateTakesEffectBeforeTheNextWrite() {
    home.putStreamTemplate("{}");
    home.createStreams(1);
    east.follow(home, "*");
    home.putStreamTemplate("{'number_of_shards':2}");
    east.promote(2);
    mergeChangesOfHome();
    exchangeCatalogs(east, home);

    assertThat(east.listBackingIndices(STREAM))
        .map(name -> east.getIndex(name).getShardCount())
        .containsExactly(1, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aliasFollowsItsIndexIntoAMergeOrToANewName(int shardCount) {
    east.follow(home, "*");
    createIndex(home, "orders", IndexSettings.SHARD_COUNT, Integer.toString(shardCount));
    long uuid = home.getIndex("orders").getUuid();
    addAlias(home, "view", "orders");
    east.promote(2);
    east.create("orders");
    mergeChangesOfHome();
    exchangeCatalogs(east, home);

    assertThat(CatalogChanges.listAliasTargets(home.getState(), "view"))
        .containsExactly(east.getState().indices().get(uuid).getName());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void mirroredAliasDoesNotPassToALocalIndexAtThePromotion(int shardCount) {
    east.follow(home, "events-*");
    east.create("stock");
    createIndex(home, "stock", IndexSettings.SHARD_COUNT, Integer.toString(shardCount));
    long uuid = home.getIndex("stock").getUuid();
    addAlias(home, "view", "stock");
    east.mirror(home);
    east.promote(2);
    assertThat(CatalogChanges.listAliasTargets(east.getState(), "view")).isEmpty();

    exchangeCatalogs(east, home);
    assertThat(CatalogChanges.listAliasTargets(east.getState(), "view"))
        .containsExactly(east.getState().indices().get(uuid).getName());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mirroredAliasDoesNotPassToAJoinersIndex(boolean isJoinerPromoted) {
    createIndex(home, "stock", IndexSettings.SHARD_COUNT, "2");
    long uuid = home.getIndex("stock").getUuid();
    addAlias(home, "view", "stock");
    east.create("stock");
    joinEastToGroup();
    if (isJoinerPromoted) {
      promoteEastAndMerge();
    } else {
      exchangeCatalogs(home, east);
    }

    assertThat(home.getState().indicesByName()).hasSize(2);
    assertThat(CatalogChanges.listAliasTargets(home.getState(), "view"))
        .containsExactly(home.getState().indices().get(uuid).getName());
  }

  @Test
  void aliasThatReplacedAnIndexSurvivesTheMerge() {
    home.create("orders");
    home.create("orders-v2");
    east.follow(home, "*");
    home.deleteIndex("orders");
    addAlias(home, "orders", "orders-v2");
    promoteEastAndMerge();

    assertThat(CatalogChanges.listAliasTargets(east.getState(), "orders"))
        .containsExactly("orders-v2");
  }

  @Test
  void generationThatTheFormerLeaderRemovedFromARetryWindowLeavesIt() {
    home.putStreamTemplate("{}");
    home.createStreams(1);
    String second = home.rollOver(STREAM).getNewIndex();
    east.follow(home, "*");
    home.advance(RetryWindow.DURATION.plus(Duration.ofSeconds(1)));
    assertThat(listWindow(home, second)).isEmpty();
    promoteEastAndMerge();

    assertThat(listWindow(east, second)).isEmpty();
  }

  @Test
  void adoptedGenerationStaysInARetryWindowThatAMemberHoldsWithoutIt() {
    home.putStreamTemplate("{}");
    home.createStreams(1);
    east.follow(home, "*");
    String adopted = home.rollOver(STREAM).getNewIndex();
    east.promote(2);
    IndexInfo original = east.getIndex(east.listBackingIndices(STREAM).getLast());
    exchangeCatalogs(east, home);
    home.update(
        transaction ->
            transaction.putIndex(
                transaction.getIndex(original.getUuid()).toBuilder()
                    .setRetryWindow(original.getRetryWindow())
                    .build()));
    east.update(transaction -> MemberReports.requestReport(transaction, "home"));
    exchangeCatalogs(east, home);

    assertThat(listWindow(east, original.getName())).contains(adopted);
  }

  /** Gives east more generations than a retry window holds. */
  private void createLocalStream() {
    home.putStreamTemplate("{}");
    east.follow(home, "other-*");
    east.createStreams(1);
    IntStream.range(0, 2 * RetryWindow.MAX_ROLLOVER_COUNT).forEach(_ -> east.rollOver(STREAM));
  }

  private static List<String> listWindow(ControllerFixture cluster, String index) {
    return RetryWindow.listWindow(cluster.getState(), cluster.getIndex(index)).stream()
        .map(IndexInfo::getName)
        .toList();
  }
}
