package dev.convoy.system.failover;

import static dev.convoy.system.failover.Events.listBackingIndices;
import static dev.convoy.system.failover.Events.waitUntilCounted;
import static dev.convoy.system.failover.Events.writeEvents;
import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LifecycleTest {
  private static final Map<String, String> CONDITIONS_BY_STREAM =
      Map.of(
          "events-age", "\"max_age\": \"2s\"",
          "events-size", "\"max_size\": \"10kb\"",
          "events-count", "\"max_docs\": 1000");
  private static final int EVENT_COUNT = 1_000;

  /** A token has over 15 random bytes. */
  private static final long MIN_GENERATION_BYTES = 15L * EVENT_COUNT;

  @RegisterExtension final TestCluster cluster = new TestCluster(3, 1);

  @Test
  void rolloversAndDeletionsAreMirroredBeforeAndAfterAPromotion() {
    RestClient home = cluster.getClient("home");
    putPolicies(home, "1h");
    for (String stream : CONDITIONS_BY_STREAM.keySet()) {
      home.put(
          "/_index_template/" + stream,
          """
          {"index_patterns": ["%s"], "data_stream": {},
           "template": {"settings": {"index.lifecycle.name": "%s"}}}
          """
              .formatted(stream, stream));
    }
    checkRolloverAndDeletion("home", "-000001", "-000002");

    putPolicies(home, "1h");
    cluster.getClient("east").post("/_failover/promote", null);
    checkRolloverAndDeletion("east", "-000002", "-000003-e2", "-000004-e2");
  }

  private void checkRolloverAndDeletion(String leader, String... expectedSuffixes) {
    RestClient client = cluster.getClient(leader);
    client.put("/_cluster/settings", "{\"persistent\": {\"cluster.undelete.period\": \"2s\"}}");
    CONDITIONS_BY_STREAM.keySet().forEach(stream -> writeEvents(client, stream, EVENT_COUNT));
    int streamCount = CONDITIONS_BY_STREAM.size();
    for (String region : cluster.listRegions()) {
      waitUntilMirrored(region, List.of(expectedSuffixes), streamCount * EVENT_COUNT);
      cluster.getClient(region).post("/events-*/_flush", null);
      waitUntilAsserted(
          () ->
              assertThat(measureStoredBytes(region))
                  .allMatch(bytes -> bytes > streamCount * MIN_GENERATION_BYTES));
    }

    putPolicies(client, "1s");
    for (String region : cluster.listRegions()) {
      waitUntilMirrored(region, List.of(expectedSuffixes[expectedSuffixes.length - 1]), 0);
      waitUntilAsserted(
          () ->
              assertThat(measureStoredBytes(region))
                  .allMatch(bytes -> bytes < MIN_GENERATION_BYTES));
    }
  }

  private void waitUntilMirrored(String region, List<String> suffixes, int expectedCount) {
    RestClient client = cluster.getClient(region);
    for (String stream : CONDITIONS_BY_STREAM.keySet()) {
      List<String> expected = suffixes.stream().map(suffix -> ".ds-" + stream + suffix).toList();
      waitUntilAsserted(
          () ->
              assertThat(listBackingIndices(client, stream))
                  .map(name -> name.replaceFirst("(-e\\d+)-\\w+$", "$1"))
                  .isEqualTo(expected));
    }
    waitUntilCounted(client, "events-*", expectedCount);
  }

  /** Returns the sizes of the region's object store and of its node's shard files. */
  private List<Long> measureStoredBytes(String region) throws IOException {
    return List.of(
        sumFileSizes(cluster.getStoreDirectory(region)),
        sumFileSizes(cluster.getDataDirectory(region + "-0").resolve("shards")));
  }

  private static long sumFileSizes(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
    }
  }

  private static void putPolicies(RestClient client, String retention) {
    CONDITIONS_BY_STREAM.forEach(
        (stream, condition) ->
            client.put(
                "/_ilm/policy/" + stream,
                """
                {"policy": {"phases": {"hot": {"actions": {"rollover": {%s}}},
                  "delete": {"min_age": "%s", "actions": {"delete": {}}}}}}
                """
                    .formatted(condition, retention)));
  }
}
