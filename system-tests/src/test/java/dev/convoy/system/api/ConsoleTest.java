package dev.convoy.system.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ConsoleTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);

  @BeforeEach
  void writeEvents() {
    ApiAssertions.putStreamTemplate(cluster.getClient("home"), "events");
    List.of("events-first", "events-second").forEach(this::writeEvent);
    cluster.waitUntilConverged("events-*");
  }

  @Test
  void regionsEndpointReportsTheRemoteLeaderUntilItIsKilled() {
    RestClient east = cluster.getClient("east");
    TestCluster.waitUntilAsserted(
        () -> {
          writeEvent("events-first");
          JsonNode regions = east.get("/_regions").path("regions");
          assertThat(regions.findValuesAsString("name")).containsExactly("east", "home");
          assertThat(regions.findValuesAsString("writable")).containsExactly("false", "true");
          assertThat(regions)
              .allSatisfy(
                  region -> {
                    assertThat(region.at("/copies/started").asInt()).isEqualTo(2);
                    assertThat(region.path("operations_per_second").asInt(0)).isPositive();
                    assertThat(region.has("staleness_ms")).isTrue();
                  });
        });

    cluster.getControl().kill("home");
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(east.get("/_regions").findValuesAsString("reachable"))
                .containsExactly("true", "false"));
  }

  @Test
  void consoleWorksInABrowser(@TempDir Path directory) throws Exception {
    Optional<Path> browser =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(browser.isPresent(), "install chromium");
    assumeTrue(
        Files.exists(Path.of("node-clients/node_modules/playwright-core")),
        "run npm install in node-clients");
    Path output = directory.resolve("output.log");

    Process process =
        new ProcessBuilder(
                "node",
                "node-clients/exercise-console.js",
                browser.get().toString(),
                cluster.getClient("east").baseUrl())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    process.waitFor(Duration.ofMinutes(5));
    process.destroy();

    assertThat(process.waitFor()).as("%s", Files.readString(output)).isZero();
  }

  private void writeEvent(String stream) {
    cluster
        .getClient("home")
        .post(
            "/" + stream + "/_doc",
            Map.of(
                "@timestamp",
                "2027-01-04T00:00:00Z",
                "message",
                "<img src=x> pallet",
                "serial",
                9_007_199_254_740_993L));
  }
}
