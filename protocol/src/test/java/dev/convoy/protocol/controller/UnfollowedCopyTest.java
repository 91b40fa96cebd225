package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.Command;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.settings.IndexSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of unfollows, deletions and promotions that the simulator has found. */
class UnfollowedCopyTest extends TwoClusterTestCase {
  private static final String STREAM = "events-0";

  @Test
  void unfollowWaitsForTheTailOfAHiddenIndex() {
    east.follow(home, "*");
    home.create("orders");
    east.promote(2);
    east.create("orders");
    exchangeCatalogs(east, home);

    assertThatThrownBy(() -> unfollow(home, "orders")).hasMessageContaining("finished merging");
  }

  @Test
  void unfollowWaitsForTheTailOfAnIndexThatTheLeaderHadUnfollowed() {
    home.create("orders");
    east.follow(home, "*");
    unfollow(east, "orders");
    promoteEastAndMerge();
    assertThatThrownBy(() -> unfollow(home, "orders")).hasMessageContaining("finished merging");

    east.reportTailRecovered("orders", "home");
    exchangeCatalogs(east, home);
    unfollow(home, "orders");

    assertThat(home.getIndex("orders").hasFollow()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders", STREAM})
  void secondUnfollowedCopyHasAnotherBranch(String name) {
    home.putStreamTemplate("{}");
    home.create(name);
    east.follow(home, "*");
    unfollow(east, name);
    Branch firstBranch = Branch.of(east.getState().cluster(), 1);

    if (name.equals(STREAM)) {
      east.execute(Command.newBuilder().setDeleteStream(name));
    } else {
      east.deleteIndex(name);
    }
    east.mirror(home);
    unfollow(east, name);

    assertThat(Branch.of(east.getState().cluster(), 1)).isGreaterThan(firstBranch);
  }

  @Test
  void localPolicyOfTheSameNameSparesTheFormerLeadersDocuments() {
    createIndex(home, "orders", IndexSettings.LIFECYCLE_NAME, "retain");
    east.follow(home, "*");
    unfollow(east, "orders");
    putPolicy(east, "retain", 1);

    promoteEastAndMerge();

    assertThat(getRetentionMillis(east, "orders")).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void localStreamIsHeldWithoutItsLocalGenerations() {
    putStreamPolicy(home, "retain", 100);
    home.putStreamTemplate("{'lifecycle.name':'retain'}");
    east.follow(home, "other-*");
    east.create(STREAM);
    east.promote(2);
    east.deleteIndex(east.listBackingIndices(STREAM).getFirst());
    String generation = east.listBackingIndices(STREAM).getFirst();
    putStreamPolicy(home, "retain", 1);

    exchangeCatalogs(east, home);

    assertThat(getRetentionMillis(east, generation)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void policyOfAClusterThatHasDeletedTheIndexDoesNotApplyToIt() {
    createIndex(home, "orders", IndexSettings.LIFECYCLE_NAME, "retain");
    east.follow(home, "*");
    home.deleteIndex("orders");
    putPolicy(home, "retain", 1);

    promoteEastAndMerge();

    assertThat(getRetentionMillis(east, "orders")).isEqualTo(Long.MAX_VALUE);
  }

  private static long getRetentionMillis(ControllerFixture cluster, String indexName) {
    return new LifecyclePolicies(cluster.getState())
        .getPolicy(cluster.getIndex(indexName))
        .retentionMillis();
  }

  private static void unfollow(ControllerFixture cluster, String name) {
    Command.Builder command = Command.newBuilder();
    cluster.getState().indicesByName().values().stream()
        .filter(index -> ClusterState.getAccessName(index).equals(name))
        .forEach(index -> command.getUnfollowBuilder().addIndexUuids(index.getUuid()));
    cluster.execute(command);
  }
}
