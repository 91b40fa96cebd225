package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.SplitNames;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SplitNamesTest extends TwoClusterTestCase {
  @Test
  void nameIsIncompleteWithoutItsRecoveredIndex() {
    String recoveredName = mergeIndicesWithOtherShardCounts();

    for (ControllerFixture cluster : List.of(east, home)) {
      assertThat(findOmission(cluster, "orders")).contains(recoveredName);
      assertThat(findOmission(cluster, "orders", recoveredName)).isNull();
      assertThat(findOmission(cluster, recoveredName)).isNull();
      assertThat(new SplitNames(cluster.getState()).findProblem()).contains(recoveredName);
    }
  }

  @Test
  void followerOfANameFollowsItsRecoveredIndex() {
    String recoveredName = mergeIndicesWithOtherShardCounts();
    var west = new ControllerFixture("west", 3, "east");

    west.follow(east, "*ders");

    assertThat(findOmission(west, "orders")).contains(recoveredName);
  }

  @Test
  void deletionOfTheRecoveredIndexEndsTheSplit() {
    east.deleteIndex(mergeIndicesWithOtherShardCounts());

    assertThat(new SplitNames(east.getState()).findProblem()).isNull();
  }

  @Test
  void nameThatWasDeletedAfterTheMergeLacksNothing() {
    mergeIndicesWithOtherShardCounts();

    east.deleteIndex("orders");
    east.create("orders");

    assertThat(new SplitNames(east.getState()).findProblem()).isNull();
  }

  @Test
  void indexThatHidesAnAliasIsIncompleteWithoutItsMembers() {
    home.create("orders");
    home.create("orders-2");
    home.update(transaction -> Aliases.forceTarget(transaction, "orders", "orders-2", true));

    assertThat(findOmission(home, "orders")).contains("hides the alias");
    assertThat(findOmission(home, "orders", "orders-2")).isNull();
  }

  @Test
  void localIndexThatHidesAMirroredAliasIsReportedButComplete() {
    east.follow(home, "orders-*");
    east.create("orders");
    home.create("orders-2");
    addAlias(home, "orders", "orders-2");
    east.mirror(home);

    assertThat(new SplitNames(east.getState()).findProblem()).contains("hides the alias");
    assertThat(findOmission(east, "orders")).isNull();
  }

  @Test
  void recoveredMemberOfAnAliasSplitsNoName() {
    east.follow(home, "*");
    home.create("orders-2");
    addAlias(home, "orders", "orders-2");
    east.promote(2);
    east.create("orders");
    exchangeCatalogs(east, home);

    var names = new SplitNames(east.getState());
    assertThat(names.findProblem()).isNull();
    assertThat(names.findRecoveredMember()).contains("orders-recovered-");
    assertThat(names.listOmittedTargets("orders-2", /* isAliasMember= */ true))
        .singleElement()
        .matches(target -> target.startsWith("orders-recovered-"));
    assertThat(names.listOmittedTargets("orders-2", /* isAliasMember= */ false)).isEmpty();
  }

  @Test
  void writeThroughAnAliasOfTheNameChecksTheRecoveredIndex() {
    String recoveredName = mergeIndicesWithOtherShardCounts();
    addAlias(east, "current", "orders");

    assertThat(listOmittedTargets("orders", /* isAliasMember= */ true))
        .containsExactly(recoveredName);
    assertThat(listOmittedTargets(recoveredName, /* isAliasMember= */ true)).isEmpty();
  }

  @Test
  void writeThroughAnAliasOfTheRecoveredIndexChecksThePartsAmongItsMembers() {
    String recoveredName = mergeIndicesWithOtherShardCounts();
    east.create("successor");
    List.of("orders", recoveredName, "successor")
        .forEach(member -> addAlias(east, "current", member));

    assertThat(listOmittedTargets("successor", /* isAliasMember= */ true))
        .containsExactly(recoveredName);
    assertThat(listOmittedTargets(recoveredName, /* isAliasMember= */ true))
        .containsExactly("orders");
    assertThat(listOmittedTargets("successor", /* isAliasMember= */ false)).isEmpty();
    assertThat(listOmittedTargets(recoveredName, /* isAliasMember= */ false)).isEmpty();

    east.deleteIndex("orders");

    assertThat(listOmittedTargets("successor", /* isAliasMember= */ true)).isEmpty();
  }

  @Test
  void lookupIsIncompleteEvenIfAnotherOneReadsTheRecoveredIndex() {
    String recoveredName = mergeIndicesWithOtherShardCounts();
    Set<String> bothParts = Set.of("orders", recoveredName);
    var names = new SplitNames(east.getState());

    assertThat(names.findOmissionInLookups(() -> List.of(bothParts, Set.of("orders"))))
        .contains(recoveredName);
    assertThat(names.findOmissionInLookups(() -> List.of(bothParts, Set.of(recoveredName))))
        .isNull();
  }

  private List<String> listOmittedTargets(String target, boolean isAliasMember) {
    return new SplitNames(east.getState()).listOmittedTargets(target, isAliasMember);
  }

  /** Returns the name that home's index gets. */
  private String mergeIndicesWithOtherShardCounts() {
    east.follow(home, "*");
    createIndex(home, "orders", IndexSettings.SHARD_COUNT, "2");
    long uuid = home.getIndex("orders").getUuid();
    east.promote(2);
    east.create("orders");
    exchangeCatalogs(east, home);
    return requireNonNull(east.getState().findIndex(uuid)).getName();
  }

  private static @Nullable String findOmission(ControllerFixture cluster, String... readNames) {
    return new SplitNames(cluster.getState()).findOmission(() -> Set.of(readNames));
  }
}
