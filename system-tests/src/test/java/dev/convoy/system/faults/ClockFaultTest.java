package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.convoy.cli.Main;
import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.Installation;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Moves the wall clocks of real nodes with libfaketime. Their monotonic clocks are unchanged. */
class ClockFaultTest {
  private static final Duration YEAR = Duration.ofDays(365);

  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);

  @BeforeAll
  static void requireLibrary() throws IOException {
    assumeTrue(findLibrary().isPresent(), "libfaketime is not installed");
  }

  @Test
  void wrongClocksNeitherHastenNorStopTheLifecycleAndAreReported() throws Exception {
    restartWithFakeClock("home-0");
    restartWithFakeClock("east-0");
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    createStream(home, "kept", "1h", "60h");
    createStream(home, "expiring", "1s", "1s");

    setClockOffset("home-0", YEAR.negated());
    waitUntilOffsetIsReported(east, "home", YEAR.negated());
    writeEvent(home, "kept");
    home.post("/kept/_rollover", null);
    checkLifecycle(home);

    setClockOffset("home-0", YEAR);
    waitUntilOffsetIsReported(east, "home", YEAR);
    checkLifecycle(home);

    setClockOffset("home-0", Duration.ZERO);
    setClockOffset("east-0", YEAR.multipliedBy(2));
    waitUntilOffsetIsReported(home, "east", YEAR.multipliedBy(2));
    east.post("/_failover/promote", null);
    checkLifecycle(east);
  }

  private void checkLifecycle(RestClient leader) {
    String expiringIndex = writeEvent(leader, "expiring");
    for (String region : cluster.listRegions()) {
      Path log = cluster.getDataDirectory(region + "-0").resolveSibling("output.log");
      waitUntilAsserted(
          () ->
              assertThat(Files.readString(log)).contains("deleted index [" + expiringIndex + "]"));
      RestClient client = cluster.getClient(region);
      waitUntilAsserted(() -> assertThat(client.get("/kept/_count").path("count").asInt()).isOne());
    }
  }

  private static void waitUntilOffsetIsReported(
      RestClient client, String remoteCluster, Duration offset) {
    waitUntilAsserted(
        () ->
            assertThat(
                    client
                        .send("GET", "/metrics", null)
                        .body()
                        .lines()
                        .filter(line -> line.startsWith("convoy_remote_clock_offset_seconds"))
                        .filter(line -> line.contains("remote_cluster=\"" + remoteCluster + "\""))
                        .map(
                            line ->
                                Math.round(
                                    Double.parseDouble(line.substring(line.lastIndexOf(' ')))
                                        / 60)))
                .containsExactly(offset.toMinutes()));
  }

  private static void createStream(RestClient client, String name, String maxAge, String minAge) {
    client.put(
        "/_ilm/policy/" + name,
        """
        {"policy": {"phases": {"hot": {"actions": {"rollover": {"max_age": "%s"}}},
          "delete": {"min_age": "%s", "actions": {"delete": {}}}}}}
        """
            .formatted(maxAge, minAge));
    client.put(
        "/_index_template/" + name,
        Map.of(
            "index_patterns",
            name,
            "data_stream",
            Map.of(),
            "template",
            Map.of("settings", Map.of("lifecycle.name", name))));
    client.put("/_data_stream/" + name, null);
  }

  /** Returns the name of the backing index that took the event. */
  private static String writeEvent(RestClient client, String stream) {
    return client
        .post("/" + stream + "/_doc", Map.of("@timestamp", "2026-01-01"))
        .path("_index")
        .asString();
  }

  private void setClockOffset(String node, Duration offset) throws IOException {
    Path file = getOffsetFile(node);
    Path temporaryFile =
        Files.writeString(file.resolveSibling("faketime.tmp"), "%+d".formatted(offset.toSeconds()));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getOffsetFile(String node) {
    return cluster.getDataDirectory(node).resolveSibling("faketime.rc").toAbsolutePath();
  }

  /** The node inherits the preloaded library from the launcher. */
  private void restartWithFakeClock(String node) throws Exception {
    cluster.getControl().kill(node);
    setClockOffset(node, Duration.ZERO);
    var launcher =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-cp",
            Installation.getConvoyClassPath(),
            Main.class.getName(),
            "local",
            "start",
            node,
            "--dir",
            cluster.getControl().getDirectory().toString());
    launcher
        .environment()
        .putAll(
            Map.of(
                "LD_PRELOAD",
                findLibrary().orElseThrow().toString(),
                "FAKETIME_TIMESTAMP_FILE",
                getOffsetFile(node).toString(),
                "FAKETIME_CACHE_DURATION",
                "1",
                "FAKETIME_DONT_FAKE_MONOTONIC",
                "1",
                "FAKETIME_FORCE_MONOTONIC_FIX",
                "0",
                "FAKETIME_DISABLE_SHM",
                "1",
                "NO_FAKE_STAT",
                "1"));
    Process process = launcher.redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as("%s", output).isZero();
    cluster.waitUntilGreen(node);
  }

  private static Optional<Path> findLibrary() throws IOException {
    try (Stream<Path> directories = Files.list(Path.of("/usr/lib"))) {
      return directories
          .map(directory -> directory.resolve("faketime/libfaketimeMT.so.1"))
          .filter(Files::exists)
          .findFirst();
    }
  }
}
