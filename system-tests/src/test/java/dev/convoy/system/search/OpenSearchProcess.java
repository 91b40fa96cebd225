package dev.convoy.system.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.bench.deployment.OpenSearchLauncher;
import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One OpenSearch node on ephemeral loopback ports. */
final class OpenSearchProcess implements AutoCloseable {
  /** Names the directory that holds {@code bin/opensearch}. */
  static final String HOME_VARIABLE = "CONVOY_OPENSEARCH_HOME";

  private final Process process;
  private final Path directory;

  OpenSearchProcess(Path directory) throws IOException {
    this.directory = directory;
    var launcher =
        new OpenSearchLauncher(Path.of(System.getenv(HOME_VARIABLE)), List.of("-Xms1g", "-Xmx1g"));
    process =
        launcher.launchNode(
            directory,
            """
        network.host: 127.0.0.1
        http.port: 0
        transport.port: 0
        node.portsfile: true
        discovery.type: single-node
        cluster.routing.allocation.disk.threshold_enabled: false
        """);
  }

  RestClient waitUntilStarted() throws IOException {
    Path portsFile = directory.resolve("logs/http.ports");
    TestCluster.waitUntilAsserted(
        () -> assertThat(Files.exists(portsFile) || !process.isAlive()).isTrue());
    assertThat(process.isAlive()).as(Files.readString(directory.resolve("output.log"))).isTrue();
    var client = new RestClient("http://" + Files.readAllLines(portsFile).getFirst());
    client.get("/_cluster/health?wait_for_status=green");
    return client;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
