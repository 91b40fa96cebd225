package dev.convoy.system.reconcile;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.system.fixture.TestCluster;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Home fails while west holds a part of its tail and east, the next leader, holds none of it. */
class TailRecoveryTest {
  private static final int FILLER_COUNT = 8_000;
  private static final int FILLER_BYTES = 500;

  @RegisterExtension final TestCluster cluster = new TestCluster(3, 3);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyAcknowledgedWriteSurvivesAndOnlyTheDifferenceCrossesRegions(boolean awaitRollover) {
    writeSharedPrefix();
    writeTailAndKillHome(awaitRollover);
    writeOnEast();

    long bytesBefore = cluster.getControl().getTraffic().crossRegionBytes();
    cluster.getControl().start("home");
    cluster.listRegions().forEach(this::checkRegion);
    cluster.waitUntilConverged("events,orders");

    long movedBytes = cluster.getControl().getTraffic().crossRegionBytes() - bytesBefore;

    assertThat(movedBytes).isLessThan(FILLER_COUNT * FILLER_BYTES / 2);
  }

  private void writeSharedPrefix() {
    getEvents("home").createStream();
    getEvents("home").writeAll("create", "early=early");
    var random = new Random(1);
    byte[] filler = new byte[FILLER_BYTES];
    Stream<String> fillers =
        Stream.generate(
            () -> {
              random.nextBytes(filler);
              return "=" + HexFormat.of().formatHex(filler);
            });
    getOrders("home").writeAll("index", fillers.limit(FILLER_COUNT).toArray(String[]::new));
    getOrders("home").writeAll("index", "1=order 1", "2=order 2", "3=order 3");
    cluster.waitUntilConverged("events,orders");
  }

  private void writeTailAndKillHome(boolean awaitRollover) {
    cluster.getControl().partition("home", "east");
    getEvents("home").writeAll("create", "=seen by west");
    getEvents("west").waitUntilContains("*", "early", "seen by west");
    cluster.getClient("west").post("/events,orders/_ccr/pause_follow", null);
    getEvents("home").writeAll("create", "=generated", "retried=retried", "reused=first use");
    getEvents("home").rollOver();
    // West learns of the new index but gets none of its operations. Without the wait, it may
    // do so during resume_follow, or not at all.
    if (awaitRollover) {
      waitUntilAsserted(() -> cluster.getClient("west").get("/.ds-events-000002/_settings"));
    }
    getEvents("home").writeAll("create", "adopted=adopted", "adopted-retried=adopted and retried");
    getOrders("home").writeAll("index", "1=order 1 by home", "2=order 2 by home", "=order by home");
    getOrders("home").writeAll("delete", "3");
    cluster.getControl().kill("home");
    cluster.getControl().heal();
    cluster.getClient("west").post("/events,orders/_ccr/resume_follow", null);
  }

  private void writeOnEast() {
    waitUntilAsserted(() -> cluster.getClient("east").get("/_failover/writable"));
    assertThat(getEvents("east").sendBulk("create", List.of("early=early"))).containsExactly(409);
    getEvents("east")
        .writeAll(
            "create",
            "retried=retried",
            "reused=second use",
            "adopted-retried=adopted and retried");
    getOrders("east").writeAll("index", "2=order 2 by east", "=order by east");
    cluster.getClient("east").post("/orders/_flush", null);
    assertThat(
            cluster
                .getClient("east")
                .get("/orders/_count")
                .at("/_freshness/incomplete")
                .asBoolean())
        .isTrue();
  }

  private void checkRegion(String region) {
    getEvents(region)
        .waitUntilContains(
            "*",
            "early",
            "seen by west",
            "generated",
            "retried",
            "second use",
            "adopted",
            "adopted and retried");
    getOrders(region)
        .waitUntilContains(
            "value:order", "order 1 by home", "order 2 by east", "order by home", "order by east");
    new Documents(cluster.getClient(region), "convoy-conflicts")
        .waitUntilHits(
            "*",
            hit ->
                hit.at("/_source/id").asString()
                    + hit.at("/_source/source").asString().replaceFirst(".*value.:", " "),
            "2 \"order 2 by home\"}",
            "reused \"first use\"}");
  }

  private Documents getEvents(String region) {
    return new Documents(cluster.getClient(region), "events");
  }

  private Documents getOrders(String region) {
    return new Documents(cluster.getClient(region), "orders");
  }
}
