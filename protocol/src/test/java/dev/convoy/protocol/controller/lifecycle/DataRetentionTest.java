package dev.convoy.protocol.controller.lifecycle;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.leadership.Completeness;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A template's {@code lifecycle.data_retention}. */
class DataRetentionTest extends TwoClusterTestCase {
  @Test
  void generationExpiresAfterItsRollover() {
    putTemplate(home, "'lifecycle':{'data_retention':'2d'}");
    String first = createRolledOverGeneration(home);

    home.advance(Duration.ofHours(47));
    assertThat(home.listBackingIndices("events")).contains(first);
    home.advance(Duration.ofHours(2));
    assertThat(home.listBackingIndices("events")).hasSize(1).doesNotContain(first);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'lifecycle':{'data_retention':'2d'} | 'aliases':{}                             | _retention:2d
          'lifecycle':{'data_retention':'2d'} | 'lifecycle':{}                           | _retention:unlimited
          'lifecycle':{'data_retention':'2d'} | 'lifecycle':{'enabled':false}            | ""
          'lifecycle':{'data_retention':'2d'} | 'lifecycle':null                         | ""
          'lifecycle':{'data_retention':'2d'} | 'settings':{'lifecycle.name':null}       | ""
          'settings':{'lifecycle.name':'own'} | 'lifecycle':{'data_retention':'2d'}      | own
          """)
  void laterLayerDecidesAndANamedPolicyPrevails(String component, String own, String expectedName) {
    home.putResource(
        Resource.Kind.COMPONENT_TEMPLATE, "base", "{'template':{%s}}".formatted(component));
    home.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "events",
        "{'index_patterns':'events','data_stream':{},'composed_of':['base'],'template':{%s}}"
            .formatted(own));

    assertThat(
            LifecyclePolicies.getPolicyName(
                home.getIndex(createRolledOverGeneration(home)).getSettingsMap()))
        .isEqualTo(expectedName);
  }

  @Test
  void mergeDoesNotShortenTheRetentionOfAFormerLeadersStream() {
    east.follow(home, "*");
    east.promote(2);
    putTemplate(home, "'lifecycle':{'data_retention':'9d'}");
    String first = createRolledOverGeneration(home);
    putTemplate(east, "'lifecycle':{'data_retention':'1d'}");
    exchangeCatalogs(east, home);

    String writeIndex = east.listBackingIndices("events").getLast();
    east.rollOver("events");
    east.advance(Duration.ofDays(8));
    assertThat(east.listBackingIndices("events")).contains(first, writeIndex);
  }

  @Test
  void promotionPausesAnIndexUntilItsPolicyIsNamedAgain() {
    home.update(Completeness::trackLineage);
    putTemplate(home, "'lifecycle':{'data_retention':'1d'}");
    String first = createRolledOverGeneration(home);
    east.follow(home, "*");
    east.promote(2);

    east.advance(Duration.ofDays(2));
    assertThat(east.getIndex(first)).isNotNull();
    assertThat(new LifecyclePolicies(east.getState()).countPausedPolicies()).isEqualTo(1);

    east.putIndexSetting(first, "index.lifecycle.name", "_retention:1d");
    east.advance(Duration.ZERO);
    assertThat(east.getIndex(first)).isNull();
  }

  @Test
  void invalidRetentionAndPlainIndicesAreRefused() {
    assertThatThrownBy(() -> putTemplate(home, "'lifecycle':{'data_retention':'soon'}"))
        .hasMessageContaining("data_retention");
    assertThatThrownBy(
            () ->
                home.putResource(
                    Resource.Kind.INDEX_TEMPLATE,
                    "plain",
                    "{'index_patterns':'plain','template':{'lifecycle':{'data_retention':'1d'}}}"))
        .hasMessageContaining("requires a data stream");
  }

  @Test
  void builtInPolicyIsRefusedByNameBelowItsFeatureLevel() {
    String settings = "'settings':{'lifecycle.name':'_retention:1d'}";
    putTemplate(home, settings);
    home.update(
        transaction ->
            transaction.updateCluster(
                cluster -> cluster.setFeatureLevel(FeatureLevel.BRANCHES.getNumber())));

    assertThatThrownBy(() -> putTemplate(home, settings)).hasMessageContaining("[_retention:1d]");
    String first = createRolledOverGeneration(home);
    assertThat(home.listBackingIndices("events")).hasSize(2).contains(first);
  }

  private static void putTemplate(ControllerFixture cluster, String content) {
    cluster.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "events",
        "{'index_patterns':'events','data_stream':{},'template':{%s}}".formatted(content));
  }

  private static String createRolledOverGeneration(ControllerFixture cluster) {
    cluster.create("events");
    cluster.rollOver("events");
    return cluster.listBackingIndices("events").getFirst();
  }
}
