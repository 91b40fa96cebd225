package dev.convoy.system.reconcile;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.emulator.LinkConditions;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class FailoverRetryTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);
  private LocalCluster control;
  private Documents home;
  private Documents east;

  @BeforeEach
  void createClients() {
    control = cluster.getControl();
    home = new Documents(cluster.getClient("home"), "events");
    east = new Documents(cluster.getClient("east"), "events");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriedCreateIsStoredOnceWhenFailbackPrecedesTailRecovery(boolean acceptsLoss) {
    home.createStream();
    promoteEastWithout("retried=retried", "unretried=unretried");
    east.writeAll("create", "retried=retried");
    if (acceptsLoss) {
      east.client().post("/_failover/accept_loss", null);
    }

    // The switchover stops east's writes in fewer round trips than tail recovery takes.
    control.setLink("home", "east", LinkConditions.DEFAULT.withRoundTrip(Duration.ofMillis(300)));
    control.heal();
    waitUntilAsserted(
        () ->
            assertThat(home.client().get("/_failover").required("leader").asString())
                .isEqualTo("east"));
    home.client().post("/_failover/promote", null);

    home.waitUntilContains("*", "retried", "unretried");
    east.waitUntilContains("*", "retried", "unretried");
  }

  @Test
  void recoveryOfManyShardsDoesNotEndTheRetryWindow() {
    home.client()
        .put(
            "/_index_template/events",
            """
            {"index_patterns": ["events"], "data_stream": {},
             "template": {"settings": {"number_of_shards": 12}}}
            """);
    home.client().put("/_data_stream/events", null);
    String[] ids = IntStream.range(0, 200).mapToObj(Integer::toString).toArray(String[]::new);
    List<String> documents = Stream.of(ids).map(id -> id + "=" + id).toList();
    promoteEastWithout(documents.toArray(String[]::new));
    control.heal();
    east.waitUntilContains("*", ids);

    assertThat(east.sendBulk("create", documents)).containsOnly(409);
  }

  /** Generations outside the retry window change their role after the promotion has returned. */
  @Test
  void oldestGenerationTakesWritesRightAfterAPromotionAndRecoversItsTail() {
    String oldestIndex = "/.ds-events-000001/_doc/";
    home.createStream();
    home.writeAll("create", "a=a", "b=b", "c=c", "d=d");
    IntStream.range(0, 15).forEach(_ -> home.rollOver());
    east.waitUntilContains("*", "a", "b", "c", "d");
    control.partition("home", "east");
    home.client().delete(oldestIndex + "a");

    east.client().post("/_failover/promote", null);
    east.client().delete(oldestIndex + "b");
    control.heal();
    east.waitUntilContains("*", "c", "d");
    cluster.waitUntilConverged("events");
    home.client().post("/_failover/promote", null);
    home.client().delete(oldestIndex + "c");

    home.waitUntilContains("*", "d");
    east.waitUntilContains("*", "d");
  }

  @Test
  void deleteThatFindsNothingAffectsNoOtherGeneration() {
    home.createStream();
    promoteEastWithout("retried=retried", "kept=kept", "deleted=deleted");
    east.writeAll("create", "retried=retried");
    List<String> indices =
        east.client().get("/_data_stream/events").findValuesAsString("index_name");

    assertThat(
            new Documents(east.client(), indices.getFirst())
                .sendBulk("delete", List.of("retried", "deleted")))
        .containsOnly(404);
    assertThat(new Documents(east.client(), indices.getLast()).sendBulk("delete", List.of("kept")))
        .containsOnly(404);
    control.heal();

    east.waitUntilContains("*", "retried", "kept");
  }

  private void promoteEastWithout(String... tail) {
    east.waitUntilContains("*");
    control.partition("home", "east");
    home.writeAll("create", tail);
    east.client().post("/_failover/promote", null);
  }
}
