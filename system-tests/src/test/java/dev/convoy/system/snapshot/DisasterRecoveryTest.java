package dev.convoy.system.snapshot;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.snapshot.Hits.createDocuments;
import static dev.convoy.system.snapshot.Hits.readHits;
import static dev.convoy.system.snapshot.Hits.readTokensById;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.cli.local.TemporaryCluster;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig.ObjectStoreConfig;
import dev.convoy.storage.object.S3Credentials;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three regions and their buckets are lost. The repository is in the bucket of their successor. */
class DisasterRecoveryTest {
  private static final String MAPPINGS =
      "{\"mappings\": {\"properties\": {\"token\": {\"type\": \"keyword\"}}}}";
  private static final int MAX_LOAD_COUNT = 5_000;

  @RegisterExtension final TestCluster lost = new TestCluster(3, 1);

  @Test
  void emptyClusterIsRestoredFromAFollowersSnapshot(@TempDir Path directory) throws Exception {
    try (var successor =
        new TemporaryCluster(
            directory,
            2,
            1,
            List.of("-ea:dev.convoy...", "-Xmx512m", "-XX:ActiveProcessorCount=2"))) {
      LocalCluster control = successor.getCluster();
      control.up();
      Path config = control.getDirectory().resolve("home-0/node.yaml");
      ObjectStoreConfig store =
          ConfigParser.parse(Files.readString(config), config.getParent()).objectStore();
      addSnapshotClient("west-0", control.readManifest().getRegion("home").store().url(), store);
      RestClient east = lost.getClient("east");
      RestClient west = lost.getClient("west");
      // The successor starts in an epoch below that of the last writes.
      waitUntilAsserted(() -> east.post("/_failover/promote", null));
      east.put(
          "/_ilm/policy/daily",
          "{\"policy\": {\"phases\": {\"hot\": {\"actions\": {\"rollover\": {\"max_age\": \"1d\"}}}}}}");
      Hits.putStreamTemplate(
          east, "{\"index.number_of_shards\": 2, \"index.lifecycle.name\": \"daily\"}");
      east.put("/orders", MAPPINGS);
      Map<String, String> orders = createDocuments(east, "orders", 100);
      Map<String, String> events = new ConcurrentHashMap<>(createDocuments(east, "events", 300));
      east.post("/events/_rollover", null);
      east.post("/events/_forcemerge", null);
      east.post(
          "/_aliases", "{\"actions\": [{\"add\": {\"index\": \"events\", \"alias\": \"all\"}}]}");
      String repository =
          "{\"type\": \"s3\", \"settings\": {\"bucket\": \"%s\", \"base_path\": \"backups\", \"client\": \"%s\", \"readonly\": %b}}";
      west.put("/_snapshot/backups", repository.formatted(store.bucket(), "other", false));

      var isWriting = new AtomicBoolean(true);
      Thread writer =
          Thread.startVirtualThread(
              () -> {
                while (isWriting.get() && events.size() < MAX_LOAD_COUNT) {
                  events.putAll(createDocuments(east, "events", 5));
                }
              });
      waitUntilAsserted(() -> assertThat(events).hasSizeGreaterThan(400));
      Map<String, String> eventsBefore = Map.copyOf(events);
      JsonNode snapshot = west.put("/_snapshot/backups/nightly?wait_for_completion=true", null);
      isWriting.set(false);
      writer.join();
      assertThat(snapshot.requiredAt("/snapshot/state").asString()).isEqualTo("SUCCESS");
      List<JsonNode> orderHits = readHits(east, "orders");
      lost.getControl().killAll();

      RestClient home =
          control
              .readManifest()
              .getRegion("home")
              .createClient()
              .withTimeout(TestCluster.LIVENESS_TIMEOUT);
      control.kill("east");
      home.put("/_snapshot/backups", repository.formatted(store.bucket(), "default", true));
      home.post(
          "/_snapshot/backups/nightly/_restore?wait_for_completion=true",
          "{\"include_global_state\": true}");
      control.start("east");

      waitUntilAsserted(() -> assertThat(readHits(home, "orders")).isEqualTo(orderHits));
      Map<String, String> restoredEvents = new HashMap<>(readTokensById(home, "all"));
      assertThat(restoredEvents).containsAllEntriesOf(eventsBefore);
      assertThat(events).containsAllEntriesOf(restoredEvents);
      assertThat(
              home.get("/_data_stream/events").requiredAt("/data_streams/0/ilm_policy").asString())
          .isEqualTo("daily");
      assertThat(home.get("/_failover").required("epoch").asInt()).isGreaterThan(2);
      restoredEvents.putAll(createDocuments(home, "events", 10));
      String id = orders.keySet().iterator().next();
      home.put("/orders/_doc/" + id + "?refresh=true", "{\"token\": \"replaced\"}");
      orders.put(id, "replaced");
      RestClient follower = control.readManifest().getRegion("east").createClient();
      waitUntilAsserted(
          () -> {
            assertThat(readTokensById(follower, "all")).isEqualTo(restoredEvents);
            assertThat(readTokensById(follower, "orders")).isEqualTo(orders);
          });
      assertThat(home.send("DELETE", "/_snapshot/backups/nightly", null).body())
          .contains("only the cluster that took");
    }
  }

  private void addSnapshotClient(String node, String endpoint, ObjectStoreConfig store)
      throws IOException {
    var keys = (S3Credentials.Keys) store.credentials();
    Files.writeString(
        lost.getControl().getDirectory().resolve(node + "/node.yaml"),
        "\nsnapshot_clients: {other: {endpoint: '%s', region: %s, access_key: '%s', secret_key: '%s'}}\n"
            .formatted(endpoint, store.region(), keys.accessKey(), keys.secretKey()),
        StandardOpenOption.APPEND);
    lost.getControl().kill(node);
    lost.getControl().start(node);
  }
}
