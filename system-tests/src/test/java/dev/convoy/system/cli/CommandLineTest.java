package dev.convoy.system.cli;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import dev.convoy.cli.Main;
import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.Installation;
import dev.convoy.cli.local.TemporaryCluster;
import dev.convoy.model.Json;
import dev.convoy.system.fixture.MemberJvmOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import tools.jackson.databind.JsonNode;

/** Runs each command in its own process, as a script would. */
@Execution(CONCURRENT)
class CommandLineTest {
  @TempDir Path temporaryDirectory;
  private Path clusterDirectory;

  @Test
  void localCommandsControlAClusterThroughItsDirectory() throws Exception {
    try (var cluster = new TemporaryCluster(temporaryDirectory, 2, 1, List.of())) {
      clusterDirectory = cluster.getCluster().getDirectory();
      runLocal(0, "up");
      var home = new RestClient(readManifest().at("/regions/0/nodes/0/url").asString());
      var east = new RestClient(readManifest().at("/regions/1/nodes/0/url").asString());
      runLocal(0, "link", "home", "east", "--round-trip", "10ms", "--bandwidth", "100mbit");
      runLocal(0, "partition", "home", "east");
      home.put("/parcels/_doc/1", "{}");
      runLocal(0, "kill", "east");
      assertThat(readManifest().at("/regions/1").findValues("pid"))
          .hasSize(2)
          .allMatch(JsonNode::isNull);
      runLocal(0, "start", "east");
      waitUntilAsserted(
          () -> assertThat(east.send("GET", "/parcels/_doc/1", null).status()).isEqualTo(404));
      runLocal(0, "heal");
      waitUntilAsserted(() -> east.get("/parcels/_doc/1"));
      assertThat(
              Json.MAPPER.readTree(runLocal(0, "traffic")).required("cross_region_bytes").asLong())
          .isPositive();
      runLocal(0, "pause", "east-0");
      assertThatThrownBy(() -> east.withTimeout(Duration.ofSeconds(1)).get("/"))
          .isInstanceOf(UncheckedIOException.class);
      runLocal(0, "resume", "east-0");
      runLocal(0, "partition", "home", "east", "--one-way");
      home.put("/parcels/_doc/2", "{}");
      waitUntilAsserted(
          () -> assertThat(east.send("GET", "/parcels/_doc/2", null).status()).isEqualTo(404));
      runLocal(0, "heal");
      waitUntilAsserted(() -> east.get("/parcels/_doc/2"));
      assertThat(runLocal(1, "pause", "north"))
          .contains("no node, store, zone or region is named [north]");
      assertThat(runLocal(1, "up", "--nodes", "2")).contains("--nodes 1");

      runLocal(0, "down");
      assertThat(runLocal(1, "traffic")).contains("is not running");
      runLocal(0, "up");
      waitUntilAsserted(() -> home.get("/parcels/_doc/1"));
    }
  }

  @Test
  void demoFindsItsEventsInEveryRegionAndRemovesItsFiles() throws Exception {
    assertThat(readOutput(0, startCommand("demo", "--seconds", "3", "--rate", "200")))
        .containsPattern(
            "(?s)acknowledged ([1-9][\\d,]*) events.*east holds \\1\\..*west holds \\1\\.");
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @Test
  void killedDemoLeavesNoProcess() throws Exception {
    Process demo = startCommand("demo");
    List<ProcessHandle> children;
    try {
      assertThat(demo.inputReader(UTF_8).lines().anyMatch(line -> line.startsWith("Console:")))
          .isTrue();
      children = demo.descendants().toList();
    } finally {
      demo.destroyForcibly();
    }
    assertThat(children).hasSizeGreaterThanOrEqualTo(13);
    // A zombie counts as alive but has no command.
    waitUntilAsserted(
        () -> assertThat(children).allMatch(child -> child.info().command().isEmpty()));
  }

  private JsonNode readManifest() {
    return Json.MAPPER.readTree(clusterDirectory.resolve("cluster.json"));
  }

  private String runLocal(int expectedStatus, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("local");
    command.add("--dir=" + clusterDirectory);
    return readOutput(expectedStatus, startCommand(command.toArray(String[]::new)));
  }

  private Process startCommand(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(Installation.getJavaCommand());
    MemberJvmOptions.setDefault();
    command.add("-XX:TieredStopAtLevel=1");
    command.add(
        "-D%s=%s"
            .formatted(
                Installation.OPTIONS_PROPERTY, System.getProperty(Installation.OPTIONS_PROPERTY)));
    command.add("-Djava.io.tmpdir=" + temporaryDirectory);
    command.addAll(List.of("-cp", Installation.getConvoyClassPath(), Main.class.getName()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  private static String readOutput(int expectedStatus, Process process) throws Exception {
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s", output).isEqualTo(expectedStatus);
    return output;
  }
}
