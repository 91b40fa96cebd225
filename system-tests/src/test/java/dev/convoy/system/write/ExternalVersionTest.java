package dev.convoy.system.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A sink that delivers records again to a promoted follower, which lacks their successors. */
class ExternalVersionTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);

  @Test
  void higherVersionWinsAMergeAndTombstonesOutlastCompaction() {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    home.put("/state", null);
    assertThat(putVersion(east, "forwarded", 3)).isEqualTo(201);
    assertThat(putVersion(east, "forwarded", 3)).isEqualTo(409);
    TestCluster.waitUntilAsserted(() -> assertThat(readVersions(east)).hasSize(1));

    cluster.getControl().partition("home", "east");
    putVersion(home, "replaced", 7);
    deleteVersion(home, "deleted", 9);
    putVersion(home, "kept", 12);
    putVersion(home, "advanced", 13);
    putVersion(home, "erased", 15);
    east.post("/_failover/promote?force=true", null);
    assertThat(putVersion(east, "replaced", 6)).isEqualTo(201);
    assertThat(putVersion(east, "deleted", 8)).isEqualTo(201);
    assertThat(deleteVersion(east, "kept", 11)).isEqualTo(404);
    assertThat(putVersion(east, "advanced", 14)).isEqualTo(201);
    assertThat(east.send("DELETE", "/state/_doc/erased", null).status()).isEqualTo(404);
    cluster.getControl().heal();

    var expected = Map.of("forwarded", 3L, "replaced", 7L, "kept", 12L, "advanced", 14L);
    for (RestClient client : new RestClient[] {east, home}) {
      TestCluster.waitUntilAsserted(() -> assertThat(readVersions(client)).isEqualTo(expected));
    }
    assertThat(east.send("GET", "/convoy-conflicts/_count", null).status()).isEqualTo(404);
    for (int round = 0; round < 2; round++) {
      assertThat(putVersion(east, "deleted", 9)).isEqualTo(409);
      assertThat(putVersion(east, "erased", 15)).isEqualTo(409);
      assertThat(putVersion(east, "replaced", 7)).isEqualTo(409);
      east.post("/state/_forcemerge", null);
    }
    assertThat(putVersion(east, "replaced", 8)).isEqualTo(200);
    assertThat(putVersion(east, "deleted", 10)).isEqualTo(201);
  }

  private static int putVersion(RestClient client, String id, long version) {
    return client.send("PUT", formatPath(id, version), Map.of("offset", version)).status();
  }

  private static int deleteVersion(RestClient client, String id, long version) {
    return client.send("DELETE", formatPath(id, version), null).status();
  }

  private static String formatPath(String id, long version) {
    return "/state/_doc/%s?version_type=external&version=%d".formatted(id, version);
  }

  private static Map<String, Long> readVersions(RestClient client) {
    Map<String, Long> versions = new TreeMap<>();
    for (var hit : client.get("/state/_search?version=true&max_staleness=0").at("/hits/hits")) {
      assertThat(hit.at("/_source/offset").asLong()).isEqualTo(hit.get("_version").asLong());
      versions.put(hit.get("_id").asString(), hit.get("_version").asLong());
    }
    return versions;
  }
}
