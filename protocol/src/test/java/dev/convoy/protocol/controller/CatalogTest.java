package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Rollover;
import dev.convoy.protocol.controller.lifecycle.Lifecycle;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.time.Duration;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogTest {
  private final ControllerFixture home = new ControllerFixture("home", 6);

  static void assertFails(String expectedType, String expectedText, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            ConvoyException.class, error -> assertThat(error.getType()).isEqualTo(expectedType));
  }

  @Test
  void usesTheTemplateWithTheHighestPriorityAndRefusesTies() {
    home.putStreamTemplate("{}");
    home.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "plain",
        "{'index_patterns':['*-plain'],'priority':1,'template':{'settings':{'number_of_shards':2}}}");
    home.create("events-plain");
    home.create("events-0");

    assertThat(home.getIndex("events-plain").getShardCount()).isEqualTo(2);
    assertThat(home.getIndex(".ds-events-0-000001").getMappingJson()).contains("@timestamp");
    assertFails(
        "illegal_argument_exception",
        "same priority",
        () -> home.putResource(Resource.Kind.INDEX_TEMPLATE, "tie", "{'index_patterns':['ev*s']}"));
    assertFails(
        "illegal_argument_exception",
        "[events-0]",
        () ->
            home.execute(
                Command.newBuilder().setDeleteResource(Resource.newBuilder().setName("events"))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "Upper", "a b", "a/b", "a*", "_a", "-a", "a:b", "a\n", ".ds-a"})
  void refusesInvalidNames(String name) {
    assertFails("invalid_index_name_exception", name, () -> home.create(name));
  }

  @Test
  void namesTheInvalidSetting() {
    home.create("orders");
    assertFails(
        "settings_exception", "[index.colour]", () -> home.putStreamTemplate("{'colour':1}"));
    assertFails(
        "illegal_argument_exception",
        "[index.max_result_window]",
        () -> home.putStreamTemplate("{'max_result_window':1000001}"));
    assertFails(
        "illegal_argument_exception",
        "must be >= 1",
        () -> home.putStreamTemplate("{'index':{'number_of_shards':0}}"));
    assertFails(
        "illegal_argument_exception",
        "non dynamic",
        () -> home.putIndexSetting("orders", IndexSettings.SHARD_COUNT, "2"));
    assertFails(
        "illegal_argument_exception",
        "[no-port]",
        () -> home.putSetting("cluster.remote.east.seeds", "a:1,no-port"));
    assertFails("x_content_parse_exception", "[frozen]", () -> putPolicy("'frozen':{}"));
  }

  @Test
  void failedCommandChangesNothing() {
    home.putSetting("cluster.max_shards", "3");
    home.putStreamTemplate("{'number_of_shards':2}");
    home.create("events-0");
    ClusterState before = home.getState();

    assertFails("validation_exception", "cluster.max_shards", () -> home.rollOver("events-0"));

    assertThat(home.getController().getState()).isEqualTo(before);
    assertThat(home.getController().takeDelta()).isNull();
  }

  @Test
  void repeatedRolloverNamesTheSameSuccessor() {
    home.putStreamTemplate("{}");
    home.create("events-0");
    var command =
        Command.newBuilder()
            .setRollover(
                Rollover.newBuilder()
                    .setStream("events-0")
                    .setExpectedWriteIndex(home.getIndex(".ds-events-0-000001").getUuid()));

    CommandResult first = home.execute(command);

    assertThat(home.execute(command)).isEqualTo(first);
    assertThat(home.listBackingIndices("events-0"))
        .containsExactly(first.getOldIndex(), ".ds-events-0-000002");
    assertFails(
        "illegal_argument_exception", "write index", () -> home.deleteIndex(first.getNewIndex()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'max_age':'1h'",
        "'max_docs':50",
        "'max_size':'4kb'",
        "'max_primary_shard_size':'4kb'"
      })
  void policyRollsOverAndDeletesAfterTheRetention(String condition) {
    putPolicy(
        "'hot':{'actions':{'rollover':{"
            + condition
            + "}}},'delete':{'min_age':'1d','actions':{'delete':{}}}");
    home.putStreamTemplate("{'lifecycle.name':'policy'}");
    home.create("events-0");
    home.recordSample(".ds-events-0-000001", 10);
    home.advance(Duration.ofMinutes(59));
    assertThat(home.listBackingIndices("events-0")).hasSize(1);

    home.recordSample(".ds-events-0-000001", 50);
    home.advance(Duration.ofMinutes(1));
    home.advance(Duration.ofHours(23));
    assertThat(home.listBackingIndices("events-0")).hasSize(2);

    home.advance(Duration.ofDays(7));
    assertThat(home.listBackingIndices("events-0")).containsExactly(".ds-events-0-000002");
    assertThat(home.getState().shards()).hasSize(1);
  }

  @Test
  void policyDividesManyRolloversAmongConsecutiveTicks() {
    putPolicy("'hot':{'actions':{'rollover':{'max_age':'1h'}}}");
    home.putStreamTemplate("{'lifecycle.name':'policy','number_of_shards':1}");
    int streamCount = Lifecycle.MAX_ROLLOVERS_PER_TICK + 5;
    for (int stream = 0; stream < streamCount; stream++) {
      home.create("events-" + stream);
      home.recordSample(".ds-events-" + stream + "-000001", 10);
    }
    home.advance(Duration.ofHours(1));
    assertThat(home.getState().indices()).hasSize(streamCount + Lifecycle.MAX_ROLLOVERS_PER_TICK);
    home.advance(Duration.ofMillis(100));
    assertThat(home.getState().indices()).hasSize(2 * streamCount);
  }

  @Test
  void rolloverTakesTheShardCountFromTheMeasuredRate() {
    home.putStreamTemplate("{}");
    home.create("events-0");
    home.recordSample(".ds-events-0-000001", 0);
    home.advance(Duration.ofSeconds(30));
    home.recordSample(".ds-events-0-000001", 30 * 135_000);

    assertThat(home.getIndex(home.rollOver("events-0").getNewIndex()).getShardCount()).isEqualTo(5);
  }

  private void putPolicy(String phases) {
    home.putResource(
        Resource.Kind.LIFECYCLE_POLICY, "policy", "{'policy':{'phases':{" + phases + "}}}");
  }
}
