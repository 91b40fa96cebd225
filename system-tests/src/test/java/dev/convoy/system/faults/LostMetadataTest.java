package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.TestCluster;
import java.nio.file.Path;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

class LostMetadataTest {
  private static final String NODE = "home-0";

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 1);

  /** The old Raft files know the node's session, and lack only an index of that session. */
  @Test
  void nodeWaitsForTheOperatorAndThenKeepsTheForgottenIndex() throws Exception {
    LocalCluster control = cluster.getControl();
    RestClient client = cluster.getClient(NODE);
    Path disk = cluster.getDataDirectory(NODE);
    Path oldRaftFiles = disk.resolveSibling("old-raft");
    client.put("/known/_doc/1", "{\"weight\":1}");
    control.pause(NODE);
    DiskFaults.copyDirectory(disk.resolve("raft"), oldRaftFiles);
    control.resume(NODE);
    client.put("/forgotten/_doc/1", "{\"weight\":1}");
    client.post("/forgotten/_flush", null);
    String uuid = client.get("/_cat/indices/forgotten?format=json").at("/0/uuid").asString();
    String filePattern = "glob:**/" + uuid + "-0*/*";
    waitUntilAsserted(
        () ->
            assertThat(cluster.getStoreDirectory("home"))
                .isDirectoryRecursivelyContaining(filePattern));
    control.stop(NODE);
    DiskFaults.restoreSnapshot(oldRaftFiles, disk.resolve("raft"));

    for (int count = 0; count < 2; count++) {
      control.kill(NODE);
      control.start(NODE);
      waitUntilAsserted(
          () ->
              assertThat(client.send("GET", "/forgotten/_count", null).toString())
                  .contains("have lost metadata"));
      assertThat(disk.resolve("shards")).isDirectoryRecursivelyContaining(filePattern);
    }
    client.post("/_cluster/controllers/_trust_local_log?accept_data_loss=true", null);

    waitUntilAsserted(() -> client.put("/known/_doc/2", "{\"weight\":2}"));
    client.get("/known/_doc/1");
    waitUntilAsserted(
        () -> {
          JsonNode health = client.get("/_cluster/health");
          assertThat(health.required("status").asString()).isEqualTo("yellow");
          assertThat(health.required("problems").toString()).contains("orphaned_copies");
        });
    assertThat(disk.resolve("orphaned"))
        .isDirectoryRecursivelyContaining(filePattern)
        .isDirectoryRecursivelyContaining("glob:**/*.wal");
    waitUntilAsserted(
        () ->
            assertThat(disk.resolveSibling("output.log"))
                .content()
                .containsPattern("keeping the objects .*" + uuid));
    assertThat(cluster.getStoreDirectory("home")).isDirectoryRecursivelyContaining(filePattern);

    IOUtils.rm(disk.resolve("orphaned"));
    cluster.waitUntilGreen("home");
  }
}
