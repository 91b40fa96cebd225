package dev.convoy.protocol.controller.lifecycle;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static dev.convoy.protocol.controller.settings.IndexSettings.LIFECYCLE_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.merge.CatalogAdoption;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No mirroring shortens the retention of local data, and no merge that of any index. */
class RetentionGuardTest extends TwoClusterTestCase {
  private static final int SHORT = 1;
  private static final int LONG = 100;
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final int HELD = -1;
  private static final String WINDOW = "index.max_result_window";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterGenerationsOfALocalStreamKeepItsPolicy(boolean existsAtTheJoin) {
    putStreamPolicy(home, "policy", SHORT);
    putStreamPolicy(east, "policy", LONG);
    putStreamTemplate(east, "local", "audit", "policy");
    if (existsAtTheJoin) {
      east.create("audit");
    }
    east.follow(home, "events-*");
    east.create("audit");
    east.rollOver("audit");

    assertThat(listHours(east, "audit")).containsExactly(LONG, LONG);
  }

  @Test
  void localComponentTemplateKeepsItsPolicyAndStaysInEffect() {
    putStreamPolicy(home, "policy", SHORT);
    putStreamPolicy(east, "policy", LONG);
    putStreamPolicy(east, "longer", 2 * LONG);
    putComponent(east, "component", "policy");
    putComposedTemplate(east, "['component']");
    east.follow(home, "other-*");
    east.create("events-0");
    putComponent(east, "component", "longer");
    east.rollOver("events-0");

    assertThat(listHours(east, "events-0")).containsExactly(LONG, 2 * LONG);
  }

  @Test
  void localStreamKeepsItsPolicyWhenTheLeadersTemplateReplacesItsOwn() {
    putStreamPolicy(home, "short", SHORT);
    putStreamTemplate(home, "template", "audit*", "short");
    putStreamPolicy(east, "long", LONG);
    putStreamTemplate(east, "template", "audit*", "long");
    east.create("audit");
    east.follow(home, "events-*");
    east.rollOver("audit");
    promoteEastAndMerge();

    assertThat(listHours(east, "audit")).containsExactly(LONG, LONG, LONG);
  }

  @Test
  void leaderShortensItsPolicyOnlyForItsOwnIndices() {
    putPolicy(home, "policy", LONG);
    createIndex(home, "shared", LIFECYCLE_NAME, "policy");
    east.follow(home, "shared");
    createIndex(east, "local", LIFECYCLE_NAME, "policy");
    putPolicy(home, "policy", SHORT);
    east.mirror(home);

    assertThat(getHours(east, "local")).isEqualTo(LONG);
    assertThat(getHours(east, "shared")).isEqualTo(SHORT);
  }

  @Test
  void localIndexWithAMissingPolicyIsKeptWhenTheLeaderHasOneOfThatName() {
    putPolicy(home, "policy", SHORT);
    createIndex(east, "local", LIFECYCLE_NAME, "policy");
    east.follow(home, "events-*");

    assertThat(getHours(east, "local")).isEqualTo(UNLIMITED);
  }

  @Test
  void leaderOfAGroupDoesNotApplyItsShorterPolicyToAJoinersIndex() {
    putPolicy(home, "policy", SHORT);
    putPolicy(east, "policy", LONG);
    createIndex(east, "local", LIFECYCLE_NAME, "policy");
    joinEastToGroup();
    exchangeCatalogs(home, east);

    assertThat(getHours(home, "local")).isGreaterThanOrEqualTo(LONG);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergedPolicyDoesNotShortenWhatWasLocal(boolean isHomePromotedAgain) {
    east.follow(home, "events-*");
    putPolicy(east, "policy", LONG);
    putPlainTemplate(east, "audit-*", "policy");
    east.create("audit-1");
    putPolicy(home, "policy", SHORT);
    createIndex(home, "scratch", LIFECYCLE_NAME, "policy");
    east.promote(2);
    if (isHomePromotedAgain) {
      home.promote(3);
      exchangeCatalogs(home, east);
    } else {
      exchangeCatalogs(east, home);
    }
    ControllerFixture leader = isHomePromotedAgain ? home : east;
    leader.create("audit-2");

    assertThat(getHours(leader, "audit-1")).isEqualTo(HELD);
    assertThat(getHours(leader, "audit-2")).isEqualTo(LONG);
    assertThat(getHours(leader, "scratch")).isEqualTo(isHomePromotedAgain ? HELD : SHORT);
  }

  @Test
  void adoptedStreamIsHeldWhenTheLeaderCreatedAShorterPolicyOfThatName() {
    east.follow(home, "*");
    putStreamPolicy(home, "policy", LONG);
    putStreamTemplate(home, "audit", "audit", "policy");
    home.create("audit");
    east.promote(2);
    putStreamPolicy(east, "policy", SHORT);
    exchangeCatalogs(east, home);
    east.rollOver("audit");

    assertThat(listHours(east, "audit")).containsExactly(HELD, HELD, LONG);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shortenedSharedPolicyHoldsTheOtherLeadersGenerationsUntilItIsPutAgain(
      boolean isChangedOnEast) {
    putStreamPolicy(home, "policy", LONG);
    putStreamTemplate(home, "events", "events-*", "policy");
    home.createStreams(1);
    east.follow(home, "*");
    home.rollOver("events-0");
    east.promote(2);
    putStreamPolicy(isChangedOnEast ? east : home, "policy", SHORT);
    exchangeCatalogs(east, home);

    assertThat(listHours(east, "events-0"))
        .isEqualTo(isChangedOnEast ? List.of(SHORT, HELD, SHORT) : List.of(HELD, SHORT, HELD));
    putStreamPolicy(east, "policy", SHORT);
    assertThat(listHours(east, "events-0")).containsExactly(SHORT, SHORT, SHORT);
  }

  @Test
  void adoptedStreamIsHeldWhenTheLeaderCreatedAnotherTemplateOfThatName() {
    createStreamAndFollow("short");
    putStreamTemplate(home, "logs", "audit", "long");
    home.create("audit");
    east.promote(2);
    putStreamTemplate(east, "logs", "a*", "short");
    exchangeCatalogs(east, home);
    east.rollOver("audit");

    assertThat(listHours(east, "audit")).containsExactly(HELD, HELD, LONG);
  }

  @Test
  void adoptedStreamWithAMissingPolicyIsKeptAndRollsOverUnderTheLeadersOfThatName() {
    east.follow(home, "*");
    putStreamTemplate(home, "audit", "audit", "policy");
    home.create("audit");
    east.promote(2);
    putStreamPolicy(east, "policy", SHORT);
    exchangeCatalogs(east, home);
    east.recordSample(east.listBackingIndices("audit").getLast(), 1);
    east.advance(Duration.ofHours(1));

    assertThat(listHours(east, "audit")).containsExactly(HELD, UNLIMITED, UNLIMITED);
  }

  @Test
  void promotionDoesNotApplyALocalTemplateOrPolicyToFollowedData() {
    createStreamAndFollow("long");
    createIndex(home, "orders", LIFECYCLE_NAME, "missing");
    east.mirror(home);
    putPolicy(east, "missing", SHORT);
    east.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "local",
        "{'index_patterns':'e*','priority':1,'data_stream':{},"
            + "'template':{'settings':{'lifecycle.name':'short'}}}");
    east.promote(2);

    assertThat(listHours(east, "events-0")).containsExactly(LONG, LONG);
    assertThat(getHours(east, "orders")).isEqualTo(UNLIMITED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharedIndexIsHeldIfItsPolicyLosesTheMerge(boolean isHomePromotedAgain) {
    home.create("orders");
    east.follow(home, "*");
    putPolicy(home, "policy", LONG);
    home.putIndexSetting("orders", LIFECYCLE_NAME, "policy");
    east.promote(2);
    putPolicy(east, "policy", SHORT);
    if (isHomePromotedAgain) {
      home.promote(3);
      exchangeCatalogs(home, east);
    } else {
      exchangeCatalogs(east, home);
    }

    assertThat(getHours(home, "orders")).isEqualTo(HELD);
  }

  @Test
  void adoptedIndexIsHeldIfTheLeaderNeverSawItsVersionOfAPolicy() {
    putPolicy(home, "policy", SHORT);
    east.follow(home, "*");
    putPolicy(home, "policy", LONG);
    createIndex(home, "audit", LIFECYCLE_NAME, "policy");
    east.promote(2);
    putPolicy(east, "policy", SHORT);
    exchangeCatalogs(east, home);

    assertThat(getHours(east, "audit")).isEqualTo(HELD);
  }

  @Test
  void adoptedIndexIsHeldIfTheLeaderDeletedItsPolicyAndCreatedItAgain() {
    putPolicy(home, "policy", LONG);
    east.follow(home, "*");
    createIndex(home, "audit", LIFECYCLE_NAME, "policy");
    east.promote(2);
    deleteResource(east, Resource.Kind.LIFECYCLE_POLICY, "policy");
    putPolicy(east, "policy", SHORT);
    exchangeCatalogs(east, home);

    assertThat(getHours(east, "audit")).isEqualTo(HELD);
  }

  @Test
  void mergedTombstoneSparesALocalPolicyOfThatName() {
    east.follow(home, "events-*");
    putPolicy(east, "policy", LONG);
    createIndex(east, "audit", LIFECYCLE_NAME, "policy");
    putPolicy(home, "policy", SHORT);
    deleteResource(home, Resource.Kind.LIFECYCLE_POLICY, "policy");
    promoteEastAndMerge();

    assertThat(getHours(home, "audit")).isEqualTo(LONG);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void generationOfAReplacedTemplateIsHeld(boolean isNewPolicyLonger) {
    createStreamAndFollow(isNewPolicyLonger ? "short" : "long");
    putStreamTemplate(home, "events", "events-*", isNewPolicyLonger ? "long" : "short");
    promoteEastAndMerge();

    assertThat(listHours(east, "events-0"))
        .isEqualTo(isNewPolicyLonger ? List.of(SHORT, HELD, LONG) : List.of(LONG, HELD, SHORT));
  }

  @Test
  void adoptedGenerationOfAReplacedTemplateIsHeld() {
    createStreamAndFollow("short");
    putStreamTemplate(home, "events", "events-*", "long");
    east.promote(2);
    home.promote(3);
    exchangeCatalogs(home, east);

    assertThat(listHours(home, "events-0")).containsExactly(SHORT, HELD, LONG);
  }

  @Test
  void generationOfAReplacedTemplateIsHeldAlthoughALaterChangeWins() {
    createStreamAndFollow("short");
    putStreamTemplate(home, "events", "events-*", "long");
    east.promote(2);
    putStreamTemplate(east, "events", "events-*", "long");
    exchangeCatalogs(east, home);

    assertThat(listHours(east, "events-0")).containsExactly(SHORT, HELD);
  }

  @Test
  void plainIndexOfAReplacedTemplateIsHeldUnlessItNamesItsOwn() {
    putPlainPolicies();
    putPolicy(home, "own", 2 * SHORT);
    putPlainTemplate(home, "daily-*", "short");
    east.follow(home, "*");
    putPlainTemplate(home, "daily-*", "long");
    east.promote(2);
    east.create("daily-1");
    createIndex(east, "daily-2", LIFECYCLE_NAME, "own");
    exchangeCatalogs(east, home);

    assertThat(getHours(east, "daily-1")).isEqualTo(HELD);
    assertThat(getHours(east, "daily-2")).isEqualTo(2 * SHORT);
  }

  @Test
  void policyThatAFormerLeaderNamedDoesNotReleaseAHold() {
    createStreamAndFollow("short");
    putStreamPolicy(home, "longest", 2 * LONG);
    east.mirror(home);
    putStreamTemplate(home, "events", "events-*", "long");
    east.promote(2);
    var west = new ControllerFixture("west", 3, "home", "east");
    east.putSetting("cluster.remote.west.seeds", "west:9300");
    west.follow(east, "*");
    exchangeCatalogs(east, west);
    String stale = east.listBackingIndices("events-0").getLast();
    east.putIndexSetting(stale, LIFECYCLE_NAME, "longest");
    west.promote(3);
    exchangeCatalogs(west, home);
    assertThat(getHours(west, stale)).isEqualTo(HELD);

    exchangeCatalogs(west, home, east);
    assertThat(getHours(west, stale)).isEqualTo(HELD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeOfTwoIndicesKeepsTheLongerPolicyAndTheSettingsOfBoth(boolean isLongerOnHome) {
    putPlainPolicies();
    east.follow(home, "*");
    home.create("orders");
    home.putIndexSetting("orders", LIFECYCLE_NAME, isLongerOnHome ? "long" : "short");
    home.putIndexSetting("orders", WINDOW, "5");
    home.putIndexSetting("orders", IndexSettings.FIELD_LIMIT, "50");
    east.promote(2);
    createIndex(east, "orders", LIFECYCLE_NAME, isLongerOnHome ? "short" : "long");
    east.putIndexSetting("orders", IndexSettings.FIELD_LIMIT, "60");
    exchangeCatalogs(east, home);

    assertThat(east.getIndex("orders").getMergedUuidsList()).hasSize(1);
    assertThat(getHours(east, "orders")).isEqualTo(LONG);
    assertThat(east.getIndex("orders").getSettingsMap())
        .containsEntry(WINDOW, "5")
        .containsEntry(IndexSettings.FIELD_LIMIT, "60");
  }

  @Test
  void mergeWithAnIndexWithoutAPolicyEndsTheRetentionUntilAUserSetsOne() {
    putPlainPolicies();
    east.follow(home, "*");
    home.create("orders");
    east.promote(2);
    createIndex(east, "orders", LIFECYCLE_NAME, "short");
    exchangeCatalogs(east, home);
    assertThat(getHours(east, "orders")).isEqualTo(HELD);

    east.putIndexSetting("orders", LIFECYCLE_NAME, "short");
    assertThat(getHours(east, "orders")).isEqualTo(SHORT);
    home.promote(3);
    exchangeCatalogs(home, east);
    assertThat(getHours(home, "orders")).isEqualTo(HELD);
  }

  @Test
  void templatesOfEqualPriorityFromTwoLeadersLeaveEachStreamItsOwnAndNewOnesTheLongerPolicy() {
    putStreamPolicy(home, "short", SHORT);
    putStreamPolicy(home, "long", LONG);
    east.follow(home, "*");
    putStreamTemplate(home, "a", "events-*", "short");
    home.create("events-home");
    east.promote(2);
    putStreamTemplate(east, "b", "events-*", "long");
    exchangeCatalogs(east, home);
    east.create("events-new");

    assertThat(listHours(east, "events-home")).containsExactly(HELD, SHORT);
    assertThat(listHours(east, "events-new")).containsExactly(LONG);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradeRestoresThePolicyOfLocalGenerations(boolean isPromoted) {
    putStreamPolicy(home, "policy", SHORT);
    putStreamTemplate(home, "events", "events-*", "policy");
    home.createStreams(1);
    east.follow(home, "events-*");
    // The last release moved only the existing indices to the copy, and left the template.
    putStreamPolicy(east, "policy-local-7", LONG);
    putStreamTemplate(east, "local", "audit", "policy");
    east.create("audit");
    east.rollOver("audit");
    if (isPromoted) {
      east.promote(2);
    }
    east.update(
        transaction ->
            transaction.updateCluster(
                cluster -> cluster.setFeatureLevel(FeatureLevel.BRANCHES.getNumber())));
    east.getState();

    east.restartController();
    east.advance(Duration.ZERO);
    east.rollOver("audit");

    assertThat(listHours(east, "audit")).containsOnly(LONG);
    assertThat(listHours(east, "events-0")).containsOnly(SHORT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"template", "setting"})
  void policyDoesNotResumeForAGenerationOfAnUnverifiedTemplate(String confirmation) {
    home.update(Completeness::trackLineage);
    createStreamAndFollow("short");
    east.promote(2);
    String stale = east.rollOver("events-0").getOldIndex();
    // It is empty, so home lacks none of its writes.
    east.recordSample(stale, 0);

    putStreamPolicy(east, "short", SHORT);
    east.advance(Duration.ofHours(2 * SHORT));
    assertThat(east.getIndex(stale)).isNotNull();

    if (confirmation.equals("template")) {
      putStreamTemplate(east, "events", "events-*", "short");
    } else {
      east.putIndexSetting(stale, LIFECYCLE_NAME, "short");
    }
    east.advance(Duration.ZERO);
    assertThat(east.getIndex(stale)).isNull();
  }

  @Test
  void restoredPolicyHoldsWhatItShortensAndReleasesNothing() {
    putPolicy(home, "plain", SHORT);
    Resource shorter = home.getState().findResource(Resource.Kind.LIFECYCLE_POLICY, "plain");
    putPolicy(home, "plain", LONG);
    createIndex(home, "orders", LIFECYCLE_NAME, "plain");

    for (int count = 0; count < 2; count++) {
      home.execute(Command.newBuilder().setPutResource(shorter).setIsRestored(true));
      assertThat(home.getIndex("orders").getSettingsMap())
          .containsEntry(LIFECYCLE_NAME, "_held:plain");
    }
  }

  @Test
  void restoredPolicyEndsNoPause() {
    home.update(Completeness::trackLineage);
    putPolicy(home, "plain", SHORT);
    createIndex(home, "orders", LIFECYCLE_NAME, "plain");
    Resource policy = home.getState().findResource(Resource.Kind.LIFECYCLE_POLICY, "plain");
    east.follow(home, "*");
    east.promote(2);

    east.execute(Command.newBuilder().setPutResource(policy).setIsRestored(true));
    east.advance(Duration.ofHours(2 * SHORT));

    assertThat(east.getIndex("orders")).isNotNull();
  }

  @Test
  void templateCopyOfAPromotionAwaitsTheConfirmationOfItsOriginal() {
    home.update(Completeness::trackLineage);
    putStreamPolicy(home, "long", LONG);
    putStreamTemplate(home, "events", "events-*", "long");
    home.create("events-0");
    east.follow(home, "*");
    putStreamPolicy(east, "scratch", SHORT);
    east.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "scratch",
        "{'index_patterns':'events-*','priority':9,'data_stream':{},"
            + "'template':{'settings':{'index.lifecycle.name':'scratch'}}}");
    east.promote(2);
    String generation = east.rollOver("events-0").getOldIndex();

    putStreamPolicy(east, "long", LONG);
    east.advance(Duration.ofHours(2 * LONG));
    assertThat(east.getIndex(generation)).isNotNull();

    putStreamTemplate(east, "events", "events-*", "long");
    east.advance(Duration.ZERO);
    assertThat(east.getIndex(generation)).isNull();
  }

  @Test
  void generationOfAReplacedTemplateGetsItsPolicyUnderAThirdLeader() {
    createStreamAndFollow("short");
    east.promote(2);
    String stale = east.listBackingIndices("events-0").getLast();
    putStreamTemplate(home, "events", "events-*", "long");
    putStreamTemplate(east, "events", "events*", "short");

    home.promote(3);
    exchangeCatalogs(home, east);

    assertThat(getHours(home, stale)).isEqualTo(LONG);
  }

  @Test
  void generationOfAReplacedTemplateStaysHeldWhileFurtherVersionsArrive() {
    var west = new ControllerFixture("west", 3, "home", "east");
    createStreamAndFollow("long");
    putStreamTemplate(home, "events", "events-*", "short");
    west.follow(home, "*");
    home.putStreamTemplate("{'%s':'short','%s':5}".formatted(LIFECYCLE_NAME, WINDOW));
    east.promote(2);
    String stale = east.listBackingIndices("events-0").getLast();
    mergeReport(east, west);
    assertThat(getHours(east, stale)).isEqualTo(HELD);
    putStreamPolicy(east, "short", 2 * LONG);

    mergeReport(east, home);
    assertThat(getHours(east, stale)).isEqualTo(HELD);
    east.putIndexSetting(stale, LIFECYCLE_NAME, "short");
    assertThat(getHours(east, stale)).isEqualTo(2 * LONG);
  }

  @Test
  void recreatedPolicySparesAnIndexThatOutlivedItsDeletedPolicy() {
    putPolicy(home, "policy", LONG);
    createIndex(home, "orders", LIFECYCLE_NAME, "policy");
    east.follow(home, "*");
    home.advance(Duration.ofHours(LONG + 1));
    deleteResource(home, Resource.Kind.LIFECYCLE_POLICY, "policy");
    east.promote(2);
    mergeChangesOfHome();
    assertThat(getHours(east, "orders")).isEqualTo(UNLIMITED);

    putPolicy(home, "policy", SHORT);
    mergeChangesOfHome();

    assertThat(getHours(east, "orders")).isEqualTo(HELD);
  }

  @Test
  void missingPolicyIsNotReplacedByThatOfALeaderThatLackedTheIndex() {
    var west = new ControllerFixture("west", 3, "home", "east");
    west.follow(home, "*");
    createIndex(home, "orders", LIFECYCLE_NAME, "policy");
    east.follow(home, "*");
    putPolicy(home, "policy", LONG);
    home.advance(Duration.ofHours(LONG + 1));
    west.promote(2);
    putPolicy(west, "policy", SHORT);
    west.adopt(home);

    east.promote(3);
    mergeReport(east, west);

    assertThat(getHours(east, "orders")).isEqualTo(HELD);
  }

  @Test
  void policyThatIsNamedForOneGenerationSparesAnAdoptedOne() {
    createStreamAndFollow("missing");
    String unseen = home.rollOver("events-0").getNewIndex();
    east.promote(2);
    for (String generation : east.listBackingIndices("events-0")) {
      east.putIndexSetting(generation, LIFECYCLE_NAME, "long");
    }
    putStreamPolicy(east, "missing", SHORT);
    east.putIndexSetting(east.listBackingIndices("events-0").getFirst(), LIFECYCLE_NAME, "missing");

    east.adopt(home);

    assertThat(getHours(east, unseen)).isEqualTo(HELD);
  }

  @Test
  void displacedTemplateKeepsItsOwnVersionOfItsPolicy() {
    var west = new ControllerFixture("west", 3, "home", "east");
    createStreamAndFollow("short");
    west.follow(home, "*");
    east.promote(2);
    putStreamPolicy(east, "policy", LONG);
    putStreamTemplate(east, "events", "events-*", "policy");
    west.promote(3);
    putStreamPolicy(west, "policy", 2 * SHORT);
    putStreamTemplate(west, "events", "events*", "short");
    String stale = home.rollOver("events-0").getNewIndex();

    east.promote(4);
    mergeReport(east, west);
    mergeReport(east, home);

    assertThat(getHours(east, stale)).isEqualTo(LONG);
  }

  @Test
  void adoptedGenerationIsHeldIfItMissedATemplateThatWasDeletedSince() {
    createStreamAndFollow("short");
    east.promote(2);
    putStreamTemplate(east, "events", "events-*", "long");
    east.rollOver("events-0");
    String stale = home.rollOver("events-0").getNewIndex();
    east.update(
        transaction ->
            transaction.removeResource(
                Resource.newBuilder()
                    .setKind(Resource.Kind.INDEX_TEMPLATE)
                    .setName("events")
                    .build()));

    east.adopt(home);

    assertThat(getHours(east, stale)).isEqualTo(HELD);
  }

  @Test
  void followersLocalPolicyDoesNotReplaceTheDeletionThatItReports() {
    var west = new ControllerFixture("west", 3, "home", "east");
    putPolicy(home, "policy", LONG);
    east.follow(home, "*");
    deleteResource(home, Resource.Kind.LIFECYCLE_POLICY, "policy");
    west.follow(home, "*");
    putPolicy(west, "policy", SHORT);
    east.promote(2);

    mergeReport(east, west);

    assertThat(east.getState().findResource(Resource.Kind.LIFECYCLE_POLICY, "policy")).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"policy", "setting"})
  void changeOnAnUnfollowedCopySparesTheLeadersCopy(String change) {
    putPlainPolicies();
    createIndex(home, "orders", LIFECYCLE_NAME, "long");
    east.follow(home, "*");
    east.execute(
        Command.newBuilder()
            .setUnfollow(Unfollow.newBuilder().addIndexUuids(east.getIndex("orders").getUuid())));
    east.promote(2);
    if (change.equals("policy")) {
      putPolicy(east, "long", SHORT);
    } else {
      east.putIndexSetting("orders", LIFECYCLE_NAME, "short");
    }

    home.promote(3);
    mergeReport(home, east);

    assertThat(getHours(home, "orders")).isEqualTo(change.equals("policy") ? HELD : LONG);
  }

  @Test
  void generationIsHeldIfBothLeadersChangedThePolicyOfAnUnseenTemplate() {
    createStreamAndFollow("long");
    putStreamTemplate(home, "events", "events-*", "short");
    putStreamPolicy(home, "short", 2 * LONG);
    east.promote(2);
    east.create("events-new");
    putStreamPolicy(east, "short", 2 * SHORT);

    mergeReport(east, home);
    east.rollOver("events-new");

    assertThat(listHours(east, "events-new")).startsWith(HELD).endsWith(2 * LONG);
  }

  @Test
  void overrideOfAnotherMergeDoesNotUndoALongerPolicy() {
    createStreamAndFollow("long");
    putStreamPolicy(home, "long-local-7", LONG);
    home.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "events-0-local-7",
        "{'index_patterns':'events-0','priority':%d,'data_stream':{},".formatted(Long.MAX_VALUE)
            + "'template':{'settings':{'lifecycle.name':'long-local-7'}}}");
    east.promote(2);
    putStreamPolicy(east, "long", 2 * LONG);

    mergeReport(east, home);
    east.rollOver("events-0");

    assertThat(listHours(east, "events-0")).endsWith(2 * LONG);
  }

  @Test
  void streamKeepsItsPolicyAgainstOneOfThatNameWhoseAuthorGotTheStreamOnlyLater() {
    east.follow(home, "*");
    putStreamPolicy(home, "policy", LONG);
    putStreamTemplate(home, "events", "events-*", "policy");
    home.createStreams(1);
    east.promote(2);
    putStreamPolicy(east, "policy", SHORT);
    putStreamTemplate(east, "events", "events*", "policy");
    // This template has no policy, so the merge on east needs no override.
    east.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "preferred",
        "{'index_patterns':'events-*','priority':1,'data_stream':{}}");
    mergeReport(east, home);
    home.promote(3);
    putStreamTemplate(home, "preferred", "other-*", "policy");

    mergeReport(home, east);
    home.rollOver("events-0");

    assertThat(listHours(home, "events-0")).endsWith(LONG);
  }

  /** Runs both steps of a report of {@code member}. */
  private static void mergeReport(ControllerFixture leader, ControllerFixture member) {
    var marks = leader.getState().cluster().getCatalog().getSeenVersionsMap();
    leader.update(
        transaction -> {
          MemberReports.requestReport(transaction, member.getState().cluster().getName());
          CatalogAdoption.applyChanges(
              transaction, CatalogExport.exportChanges(member.getState(), marks));
        });
    leader.adopt(member);
  }

  private void putPlainPolicies() {
    putPolicy(home, "short", SHORT);
    putPolicy(home, "long", LONG);
  }

  private void createStreamAndFollow(String policy) {
    putStreamPolicy(home, "short", SHORT);
    putStreamPolicy(home, "long", LONG);
    putStreamTemplate(home, "events", "events-*", policy);
    home.createStreams(1);
    east.follow(home, "*");
  }

  private static List<Integer> listHours(ControllerFixture cluster, String stream) {
    return cluster.listBackingIndices(stream).stream()
        .map(index -> getHours(cluster, index))
        .toList();
  }

  private static int getHours(ControllerFixture cluster, String index) {
    if (RetentionHolds.isHeld(cluster.getIndex(index).getSettingsOrDefault(LIFECYCLE_NAME, ""))) {
      return HELD;
    }
    LifecyclePolicy policy =
        new LifecyclePolicies(cluster.getState()).getPolicy(cluster.getIndex(index));
    return Math.clamp(TimeUnit.MILLISECONDS.toHours(policy.retentionMillis()), 0, UNLIMITED);
  }
}
