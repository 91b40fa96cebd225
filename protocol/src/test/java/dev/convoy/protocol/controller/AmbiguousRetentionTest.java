package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.Json;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.Settings;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Policies and settings that could be misread as a shorter retention. */
class AmbiguousRetentionTest {
  private static final String FIRST = ".ds-events-0-000001";
  private static final String HOURLY = "'rollover':{'max_age':'1h'}";
  private static final String WEEKLY = "'min_age':'7d','actions':{'delete':{}}";

  private final ControllerFixture home = new ControllerFixture("home", 3, "east");

  static Stream<Arguments> listInvalidDeletePhases() {
    return Stream.of(
        Arguments.of("'min_age':'1M','actions':{'delete':{}}", "[1M]"),
        Arguments.of("'min_age':null,'actions':{'delete':{}}", "[min_age]"),
        Arguments.of("'actions':{'delete':{'min_age':'30d'}}", "[min_age]"),
        Arguments.of("'actions':{'delete':false}", "[delete]"),
        Arguments.of("'actions':{'delete':null}", "[delete]"),
        Arguments.of("'actions':{'delete':{'delete_searchable_snapshot':'30d'}}", "[30d]"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidDeletePhases")
  void refusesAnInvalidDeletePhase(String phase, String expectedReason) {
    assertThatThrownBy(() -> putPolicy(HOURLY, phase)).hasMessageContaining(expectedReason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'rollover':{'max_age':'1M'}",
        "'rollover':{'max_age':null}",
        "'rollover':null",
        "'set_priority':{'max_age':'1h'}"
      })
  void refusesAnInvalidHotAction(String action) {
    assertThatThrownBy(() -> putPolicy(action, WEEKLY))
        .hasMessageMatching(".*\\[(max_age|rollover)].*");
  }

  @Test
  void acceptsAnExportedPolicy() {
    putPolicy(
        HOURLY + ",'set_priority':{'priority':100}",
        "'min_age':'1d','actions':{'delete':{'delete_searchable_snapshot':true}}");
    createRolledOverStream();
    home.advance(Duration.ofDays(1));
    assertThat(home.getIndex(FIRST)).isNull();
  }

  @ParameterizedTest
  @MethodSource("listInvalidDeletePhases")
  void storedInvalidPolicyRollsOverAndDeletesNothing(String phase, String expectedReason) {
    storeUnchecked(Resource.Kind.LIFECYCLE_POLICY, "policy", formatPolicy(HOURLY, phase));
    createRolledOverStream();
    home.restartController();
    home.advance(Duration.ZERO);
    home.recordSample(".ds-events-0-000002", 1);
    home.advance(Duration.ofDays(40));

    assertThat(home.listBackingIndices("events-0")).hasSize(3);
    assertThat(new LifecyclePolicies(home.getState()).findProblem(home.getIndex(FIRST)))
        .contains("[policy]", "deletes nothing", expectedReason);

    putPolicy(HOURLY, WEEKLY);
    home.advance(Duration.ofSeconds(1));
    assertThat(home.getIndex(FIRST)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'retention_lease.period':'1M'}",
        "{'retention_lease.period':'1h','index':{'retention_lease':{'period':'1m'}}}"
      })
  void ambiguousSettingIsRefusedInANewTemplateAndReadInAStoredOne(String settings) {
    assertThatThrownBy(() -> home.putStreamTemplate(settings))
        .hasMessageContaining(IndexSettings.LEASE_PERIOD);

    storeUnchecked(
        Resource.Kind.INDEX_TEMPLATE,
        "events",
        "{'index_patterns':'events-*','data_stream':{},'template':{'settings':%s}}"
            .formatted(settings));
    home.createStreams(1);
    home.rollOver("events-0");
    home.advance(Duration.ofHours(1));
    assertThat(home.getIndex(FIRST).getSettingsOrThrow(IndexSettings.LEASE_PERIOD))
        .isEqualToIgnoringCase("1m");
  }

  @Test
  void storedClusterSettingWithUppercaseUnitStaysReadable() {
    String key = "cluster.search.default_max_staleness";
    home.update(transaction -> transaction.updateCluster(info -> info.putSettings(key, "2M")));
    assertThat(ClusterSettings.findDefaultMaxStaleness(home.getState().cluster())).hasMinutes(2);
  }

  @Test
  void refusesToResetAnUnknownClusterSetting() {
    SettingsChange change =
        Settings.flatten(Json.MAPPER.readTree("{\"action.destructive_requires_names\":null}"));
    assertThatThrownBy(() -> home.execute(Command.newBuilder().setUpdateClusterSettings(change)))
        .hasMessageContaining("[action.destructive_requires_names]");
  }

  @Test
  void acceptsTheUsualRemovalOfARemoteCluster() {
    String removal = "{'cluster.remote.east':{'seeds':null,'skip_unavailable':null,'mode':null}}";
    SettingsChange change = Settings.flatten(Json.MAPPER.readTree(removal.replace('\'', '"')));
    home.execute(Command.newBuilder().setUpdateClusterSettings(change));
    assertThat(home.getState().cluster().getSettingsMap())
        .doesNotContainKey("cluster.remote.east.seeds");
  }

  @ParameterizedTest
  @ValueSource(strings = {"index.lifecycle", "index.lifecycle.nam", "index.lifecycle.*"})
  void refusesANullForAnUnknownIndexSetting(String key) {
    assertThatThrownBy(() -> home.putStreamTemplate("{'%s':null}".formatted(key)))
        .hasMessage("unknown setting [%s]", key);
    var creation = CreateIndex.newBuilder().setName("plain").addResetSettings(key);
    assertThatThrownBy(() -> home.execute(Command.newBuilder().setCreateIndex(creation)))
        .hasMessage("unknown setting [%s]", key);
  }

  @Test
  void nullSettingUndoesThePolicyOfAnEarlierTemplate() {
    home.putResource(
        Resource.Kind.LIFECYCLE_POLICY,
        "policy",
        "{'policy':{'phases':{'delete':{" + WEEKLY + "}}}}");
    home.putResource(
        Resource.Kind.COMPONENT_TEMPLATE,
        "base",
        "{'template':{'settings':{'lifecycle.name':'policy'}}}");
    home.putResource(
        Resource.Kind.INDEX_TEMPLATE, "logs", "{'index_patterns':'logs-*','composed_of':'base'}");
    home.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "audit",
        "{'index_patterns':'audit','composed_of':'base','template':{'settings':{'lifecycle.name':null}}}");
    home.create("logs-expiring");
    home.create("audit");
    home.execute(
        Command.newBuilder()
            .setCreateIndex(
                CreateIndex.newBuilder()
                    .setName("logs-kept")
                    .addResetSettings(IndexSettings.LIFECYCLE_NAME)));

    home.advance(Duration.ofDays(8));
    assertThat(home.getState().indicesByName()).containsOnlyKeys("audit", "logs-kept");
  }

  private void createRolledOverStream() {
    home.putStreamTemplate("{'lifecycle.name':'policy'}");
    home.createStreams(1);
    home.rollOver("events-0");
  }

  private void putPolicy(String hotActions, String deletePhase) {
    home.putResource(
        Resource.Kind.LIFECYCLE_POLICY, "policy", formatPolicy(hotActions, deletePhase));
  }

  private void storeUnchecked(Resource.Kind kind, String name, String json) {
    Resource resource =
        Resource.newBuilder().setKind(kind).setName(name).setJson(json.replace('\'', '"')).build();
    home.update(transaction -> transaction.putResource(resource));
  }

  private static String formatPolicy(String hotActions, String deletePhase) {
    return "{'policy':{'phases':{'hot':{'actions':{%s}},'delete':{%s}}}}"
        .formatted(hotActions, deletePhase);
  }
}
