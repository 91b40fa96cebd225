package dev.convoy.protocol.controller.lifecycle;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static dev.convoy.protocol.controller.settings.IndexSettings.LIFECYCLE_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The life of a hold. {@link RetentionGuardTest} has the merges that cause one. */
class RetentionHoldsTest extends TwoClusterTestCase {
  private static final String STREAM = "events-0";

  @BeforeEach
  void createIndicesAndFollow() {
    putPolicy(home, "plain", 100);
    putPolicy(home, "other", 100);
    putStreamPolicy(home, "hourly", 100);
    putStreamTemplate(home, "events", "events-*", "hourly");
    createIndex(home, "orders", LIFECYCLE_NAME, "plain");
    createIndex(home, "scans", LIFECYCLE_NAME, "other");
    home.create(STREAM);
    east.follow(home, "*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"policy", "setting"})
  void heldIndexExpiresOnlyAfterItsRelease(String release) {
    putPolicy(home, "plain", 1);
    promoteEastAndMerge();
    putPolicy(east, "other", 100);
    east.restartController();
    east.advance(Duration.ofHours(2));
    assertThat(listProblems(east))
        .singleElement()
        .asString()
        .contains("[orders] is held", "[plain]");

    if (release.equals("policy")) {
      putPolicy(east, "plain", 1);
    } else {
      east.putIndexSetting("orders", LIFECYCLE_NAME, "plain");
    }
    assertThat(listProblems(east)).isEmpty();
    east.advance(Duration.ofHours(1));

    assertThat(east.getIndex("orders")).isNull();
    assertThat(east.getIndex("scans")).isNotNull();
  }

  @Test
  void holdAndReleaseOutlastAFailover() {
    putPolicy(home, "plain", 1);
    promoteEastAndMerge();
    home.promote(3);
    exchangeCatalogs(home, east);
    assertThat(listProblems(home)).hasSize(1);

    putPolicy(home, "plain", 50);
    east.mirror(home);
    east.promote(4);
    exchangeCatalogs(east, home);

    assertThat(listProblems(east)).isEmpty();
  }

  @Test
  void missingPolicyThatAMergeBringsDeletesNothing() {
    home.putIndexSetting("orders", LIFECYCLE_NAME, "missing");
    east.mirror(home);
    putPolicy(home, "missing", 1);

    promoteEastAndMerge();
    east.advance(Duration.ofHours(2));

    assertThat(east.getIndex("orders")).isNotNull();
  }

  @Test
  void heldWriteIndexRollsOverToAGenerationWithoutAHold() {
    putStreamPolicy(home, "hourly", 50);
    promoteEastAndMerge();
    String held = east.listBackingIndices(STREAM).getLast();
    assertThat(east.getIndex(held).getSettingsMap()).containsEntry(LIFECYCLE_NAME, "_held:hourly");

    east.recordSample(held, 1);
    east.advance(Duration.ofHours(1));

    assertThat(east.getIndex(east.listBackingIndices(STREAM).getLast()).getSettingsMap())
        .containsEntry(LIFECYCLE_NAME, "hourly");
  }

  @Test
  void mergeHoldsNothingForLongerPoliciesOrUnrelatedChanges() {
    home.rollOver(STREAM);
    putPolicy(home, "plain", 200);
    putStreamTemplate(home, "audit", "audit", "hourly");
    home.putStreamTemplate("{'lifecycle.name':'hourly','max_result_window':5}");
    east.promote(2);
    putStreamPolicy(east, "hourly", 200);
    putPolicy(east, "other", 50);

    exchangeCatalogs(east, home);

    assertThat(listProblems(east)).isEmpty();
  }

  @Test
  void policyOfAHeldIndexCannotBeDeletedOrImitated() {
    putPolicy(home, "plain", 1);
    promoteEastAndMerge();

    assertThatThrownBy(() -> deleteResource(east, Resource.Kind.LIFECYCLE_POLICY, "plain"))
        .hasMessageContaining("orders");
    assertThatThrownBy(() -> putPolicy(east, "_held:plain", 1))
        .hasMessageContaining("invalid name");
  }

  private static List<String> listProblems(ControllerFixture cluster) {
    var policies = new LifecyclePolicies(cluster.getState());
    return cluster.getState().indicesByName().values().stream()
        .map(policies::findProblem)
        .filter(problem -> problem != null)
        .toList();
  }
}
