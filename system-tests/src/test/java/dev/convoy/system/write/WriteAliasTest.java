package dev.convoy.system.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Writes through an alias on a follower, in a stream and across a failover. */
class WriteAliasTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);

  @Test
  void followerWritesToTheLeadersWriteIndexAndTheLaterSwapWinsAMerge() {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    home.put("/first", "{\"aliases\":{\"state\":{\"is_write_index\":true}}}");
    home.put("/second", null);
    home.put("/third", null);
    home.put("/fourth", null);
    assertThat(writeDocument(east, "a")).isEqualTo("first");
    moveFlag(home, "first", "second");
    assertThat(writeDocument(east, "b")).isEqualTo("second");
    TestCluster.waitUntilAsserted(
        () -> assertThat(east.get("/_alias/state")).isEqualTo(home.get("/_alias/state")));
    assertThat(east.send("PUT", "/second/_alias/state", Map.of("is_write_index", false)).status())
        .isEqualTo(403);

    cluster.getControl().partition("home", "east");
    moveFlag(home, "second", "third");
    assertThat(writeDocument(home, "c")).isEqualTo("third");
    east.post("/_failover/promote?force=true", null);
    assertThat(writeDocument(east, "d")).isEqualTo("second");
    moveFlag(east, "second", "fourth");
    cluster.getControl().heal();

    for (RestClient client : new RestClient[] {east, home}) {
      TestCluster.waitUntilAsserted(
          () -> assertThat(client.get("/state/_count").required("count").asInt()).isEqualTo(4));
    }
    assertThat(east.get("/_alias/state").at("/third/aliases/state/is_write_index").asBoolean())
        .isTrue();
    assertThat(writeDocument(east, "e")).isEqualTo("fourth");
    assertThat(writeDocument(home, "f")).isEqualTo("fourth");
  }

  @Test
  void replayThroughAnAliasFindsTheEventInAnEarlierGeneration() {
    RestClient home = cluster.getClient("home");
    home.put("/_index_template/scans", "{\"index_patterns\":[\"scans\"],\"data_stream\":{}}");
    home.put("/_data_stream/scans", null);
    home.put("/scans/_alias/current", null);
    Map<String, String> event = Map.of("@timestamp", "2026-03-14T08:15:00Z");
    home.put("/current/_create/1", event);
    home.post("/scans/_rollover", null);
    assertThat(cluster.getClient("east").send("PUT", "/current/_create/1", event).status())
        .isEqualTo(409);
  }

  private static String writeDocument(RestClient client, String id) {
    return client.put("/state/_doc/" + id, Map.of()).required("_index").asString();
  }

  private static void moveFlag(RestClient client, String from, String to) {
    client.post(
        "/_aliases",
        """
        {"actions": [{"add": {"index": "%s", "alias": "state", "is_write_index": true}},
                     {"add": {"index": "%s", "alias": "state", "is_write_index": false}}]}
        """
            .formatted(to, from));
  }
}
