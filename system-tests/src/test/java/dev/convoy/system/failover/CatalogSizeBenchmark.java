package dev.convoy.system.failover;

import static dev.convoy.system.failover.Events.waitUntilCounted;
import static dev.convoy.system.failover.Events.writeEvents;
import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/**
 * Restarts, extends and fails over a group with a week of hourly generations and a 45 KB mapping.
 * Each region holds one copy of every shard. Runs only when named with {@code -Dtest}.
 */
class CatalogSizeBenchmark {
  private static final int STREAM_COUNT = 400;
  private static final int GENERATION_COUNT = Integer.getInteger("generations", 168);
  private static final int FIELD_COUNT = 980;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          3,
          Integer.getInteger("nodes", 3),
          "-Xmx4g",
          "-XX:ActiveProcessorCount=2",
          "-XX:-UseSerialGC",
          "-XX:+UseG1GC");

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void measureRestartNewFollowerAndFailover() throws IOException {
    LocalCluster control = cluster.getControl();
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    RestClient west = cluster.getClient("west");
    JsonNode westSettings =
        west.get("/_cluster/settings?flat_settings=true").required("persistent");
    control.kill("west");
    for (String node : cluster.listNodes("west")) {
      Path dataDirectory = cluster.getDataDirectory(node);
      Files.move(dataDirectory, dataDirectory.resolveSibling(node + "-old"));
    }

    measureStep("creation of all generations", () -> createGenerations(home));
    measureStep(
        "new follower has the catalog",
        () -> {
          control.start("west");
          waitUntilAsserted(
              () -> west.put("/_cluster/settings", Map.of("persistent", westSettings)));
          west.put("/_failover/group", Map.of("clusters", cluster.listRegions()));
          waitUntilAsserted(
              () ->
                  assertThat(Events.listBackingIndices(west, "events-0"))
                      .hasSize(GENERATION_COUNT));
        });
    measureStep("complete read on the new follower", () -> waitUntilCounted(west, "events-0", 10));
    control.kill("home");
    measureStep(
        "first write after the leader's restart",
        () -> {
          control.start("home");
          writeToLeader(cluster.listRegions());
        });
    measureStep("complete read after the restart", () -> waitUntilCounted(east, "events-0", 20));
    String leader = east.get("/_failover").required("leader").asString();
    List<String> survivors =
        cluster.listRegions().stream().filter(region -> !region.equals(leader)).toList();
    control.kill(leader);
    measureStep("first write after the loss of " + leader, () -> writeToLeader(survivors));
    measureStep(
        "complete read on the returned former leader",
        () -> {
          control.start(leader);
          waitUntilCounted(cluster.getClient(leader), "events-0", 30);
        });
  }

  private static void createGenerations(RestClient client) {
    String fields =
        IntStream.range(0, FIELD_COUNT)
            .mapToObj("\"shipment_attribute_%05d\":{\"type\":\"keyword\"}"::formatted)
            .collect(Collectors.joining(","));
    client.put(
        "/_index_template/events",
        """
        {"index_patterns": "events-*", "data_stream": {},
         "template": {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {%s}}}}
        """
            .formatted(fields));
    runOnAllStreams(stream -> client.put("/_data_stream/" + stream, null));
    writeEvents(client, "events-0", 10);
    for (int generation = 1; generation < GENERATION_COUNT; generation++) {
      runOnAllStreams(stream -> client.post("/" + stream + "/_rollover", null));
    }
  }

  private static void runOnAllStreams(Consumer<String> request) {
    try (var executor = Executors.newFixedThreadPool(64)) {
      IntStream.range(0, STREAM_COUNT)
          .mapToObj(
              number ->
                  CompletableFuture.runAsync(() -> request.accept("events-" + number), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void writeToLeader(List<String> regions) {
    List<RestClient> leaders = new ArrayList<>();
    waitUntilAsserted(
        () -> {
          regions.stream()
              .map(cluster::getClient)
              .filter(client -> client.send("GET", "/_failover/writable", null).isSuccessful())
              .forEach(leaders::add);
          assertThat(leaders).isNotEmpty();
        });
    writeEvents(leaders.getLast(), "events-0", 10);
  }

  private static void measureStep(String description, Runnable step) {
    long startNanos = System.nanoTime();
    step.run();
    System.out.printf("MEASURED %s: %.1f s%n", description, (System.nanoTime() - startNanos) / 1e9);
  }
}
