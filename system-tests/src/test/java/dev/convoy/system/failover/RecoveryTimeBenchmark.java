package dev.convoy.system.failover;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.ShardCopy;
import dev.convoy.system.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Times from a fault until one bulk to 400 streams is acknowledged, with no other load. Runs only
 * when named with {@code -Dtest}.
 */
class RecoveryTimeBenchmark {
  private static final int STREAM_COUNT = 400;
  private static final String BULK =
      IntStream.range(0, STREAM_COUNT)
          .mapToObj("{\"create\":{\"_index\":\"events-%d\"}}\n{\"@timestamp\":1}\n"::formatted)
          .collect(Collectors.joining());

  @RegisterExtension final TestCluster cluster = new TestCluster(3, 3, "-Xms1g", "-Xmx1g");
  private int eventCount;

  @BeforeEach
  void createStreams() {
    Events.putTemplate(cluster.getClient("home"));
    reportIdleTraffic(0);
    writeToAllStreams(cluster.getClient("home"));
  }

  @Test
  void failNodes() {
    LocalCluster control = cluster.getControl();
    for (int run = 0; run < 6; run++) {
      failNode("killed", run % 2 == 0, control::kill, control::start);
      failNode("paused", run % 2 == 0, control::pause, control::resume);
    }
    Events.waitUntilCounted(cluster.getClient("west"), "events-*", eventCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void switchRegions(int generationCount) {
    RestClient home = cluster.getClient("home");
    for (int generation = 1; generation < generationCount; generation++) {
      IntStream.range(0, STREAM_COUNT)
          .parallel()
          .forEach(i -> home.post("/events-" + i + "/_rollover", null));
      writeToAllStreams(home);
    }
    cluster.waitUntilConverged("events-*");
    reportIdleTraffic(generationCount * STREAM_COUNT);
    for (String region : List.of("east", "west", "home")) {
      RestClient client = cluster.getClient(region);
      Events.waitUntilCounted(client, "events-*", eventCount);
      measureRecovery(
          "switchover to " + region, client, () -> client.post("/_failover/promote", null));
    }
    Events.waitUntilCounted(cluster.getClient("east"), "events-*", eventCount);
  }

  private void failNode(
      String description, boolean raftLeader, Consumer<String> fault, Consumer<String> repair) {
    String controller =
        cluster.getClient("home").get("/_failover").required("controller").asString();
    List<String> others =
        cluster.listNodes("home").stream().filter(node -> !node.equals(controller)).toList();
    String victim = raftLeader ? controller : others.getFirst();
    RestClient client = cluster.getClient(others.getLast());
    waitUntilAsserted(
        () ->
            assertThat(ShardCopy.fetchCopies(client, "events-*"))
                .allMatch(ShardCopy::isStarted)
                .filteredOn(copy -> copy.isPrimary() && copy.node().equals(victim))
                .hasSizeGreaterThan(STREAM_COUNT / 4));
    writeToAllStreams(client);
    measureRecovery(
        description + (raftLeader ? " the Raft leader" : " another node"),
        client,
        () -> fault.accept(victim));
    repair.accept(victim);
    cluster.waitUntilGreen(others.getLast());
  }

  private void measureRecovery(String description, RestClient client, Runnable fault) {
    long startNanos = System.nanoTime();
    fault.run();
    writeToAllStreams(client);
    System.out.printf(
        "MEASURED %s: %d ms%n",
        description, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  private void writeToAllStreams(RestClient client) {
    assertThat(client.post("/_bulk", BULK).findValues("error")).isEmpty();
    eventCount += STREAM_COUNT;
  }

  private void reportIdleTraffic(int shardCount) {
    String anyNode = ".*-\\d+";
    long before = cluster.sumBytesSent(anyNode, anyNode);
    long after =
        await()
            .pollDelay(Duration.ofSeconds(5))
            .until(() -> cluster.sumBytesSent(anyNode, anyNode), bytes -> bytes > before);
    System.out.printf(
        "MEASURED %d idle shards: %d B/s between nodes%n", shardCount, (after - before) / 5);
  }
}
