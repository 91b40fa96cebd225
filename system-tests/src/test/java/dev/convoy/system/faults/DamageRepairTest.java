package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.model.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Damage that no peer repairs by itself, and the runbook for it. */
class DamageRepairTest extends FaultScenario {
  private static final String SEGMENTS = "shards/**.segment";

  private final Random random = new Random(1);

  DamageRepairTest() {
    super(1, 3);
  }

  @Test
  void corruptSegmentIsNotUploadedAndStopsNoBootstrap() throws IOException {
    createIndex(2);
    String primary = findHolder(0);
    String backup = findHolder(1);
    control.kill("home-store");
    writeDocuments(20_000);
    getHome().post("/parcels/_flush", null);
    DiskFaults.corruptFiles(cluster.getDataDirectory(primary), SEGMENTS, length -> length / 4 * 3);
    control.start("home-store");
    waitForRepair(primary);
    getHome().post("/parcels/_flush", null);
    replaceDisk(backup);

    waitForCountOnEveryCopy(20_000);
    assertThat(cluster.listRunningNodes()).hasSize(3);
  }

  @Test
  void runningNodeReplacesACopyWhosePageChangedAfterItsFirstRead() throws IOException {
    createIndex(2);
    String backup = findHolder(1);
    writeDocuments(1000);
    cluster.waitUntilConverged("parcels");
    getHome().post("/parcels/_flush", null);
    getHome().get("/parcels/_search?preference=_only_nodes:" + backup);
    DiskFaults.corruptFiles(cluster.getDataDirectory(backup), SEGMENTS);
    waitForRepair(backup);
    waitForCountOnEveryCopy(1000);
  }

  @Test
  void onlyCopyIsRebuiltFromTheStoreAndItsSavedLog() throws IOException {
    String node = writeOnlyCopy();
    control.kill(node);
    corruptTrailers(cluster.getDataDirectory(node), SEGMENTS);
    control.start(node);

    waitForCountOnEveryCopy(2500);
  }

  @Test
  void quarantineReleasesTheSharedLogAndKeepsItsRecords() throws IOException {
    String node = writeOnlyCopy();
    Path dataDirectory = cluster.getDataDirectory(node);
    control.kill(node);
    List<Path> logSegments =
        DiskFaults.listFiles(dataDirectory.resolve("wal")).stream()
            .filter(file -> file.toString().endsWith(".wal"))
            .toList();
    corruptTrailers(dataDirectory, SEGMENTS);
    DiskFaults.corruptFiles(cluster.getStoreDirectory("home"), "**");
    control.start(node);

    waitForQuarantine();
    waitUntilAsserted(() -> assertThat(logSegments).noneMatch(Files::exists));
    control.kill(node);
    control.start(node);
    waitForQuarantine();
    // Inverting the byte again restores the file.
    corruptTrailers(dataDirectory, "damaged/**.segment");
    getHome().post("/parcels/_repair", null);

    waitForCountOnEveryCopy(2500);
  }

  @Test
  void corruptLogOnEveryVoterWaitsUntilTheLossIsAccepted() throws IOException {
    createIndex(2);
    writeDocuments(2000);
    cluster.waitUntilConverged("parcels");
    getHome().post("/parcels/_flush", null);
    writeDocuments(4000);
    control.kill("home");
    for (String node : cluster.listNodes("home")) {
      DiskFaults.corruptFiles(cluster.getDataDirectory(node), "wal/*.wal");
    }
    control.start("home");

    waitForQuarantine();
    assertThat(cluster.getDataDirectory("home-0").resolve("damaged"))
        .isDirectoryRecursivelyContaining("glob:**.wal");
    getHome().post("/parcels/_repair?shard=0&accept_data_loss=true", null);

    waitForCountOnEveryCopy(2000);
    writeDocuments(1);
    waitForCountOnEveryCopy(2001);
  }

  @ParameterizedTest
  @ValueSource(strings = {SEGMENTS, "wal/*.wal"})
  void oneIntactBackupRepairsBothOtherCopies(String glob) throws IOException {
    createIndex(2);
    writeDocuments(100);
    getHome().post("/parcels/_flush", null);
    for (int bulk = 0; bulk < 10; bulk++) {
      writeDocuments(100);
    }
    List<String> damagedNodes = List.of(findHolder(0), findHolder(1));
    control.kill("home");
    DiskFaults.corruptFiles(cluster.getStoreDirectory("home"), "**");
    for (String node : damagedNodes) {
      DiskFaults.corruptFiles(cluster.getDataDirectory(node), glob);
    }
    control.start("home");

    waitForCountOnEveryCopy(1100);
  }

  @Test
  void onlyCopyKeepsItsRecordsAfterDamageToAnotherShardsFrame() throws IOException {
    String node = writeOnlyCopy();
    getHome().put("/other", Map.of());
    writeLargeDocument("other");
    writeDocuments(10);
    control.kill(node);
    DiskFaults.corruptFiles(cluster.getDataDirectory(node), "wal/*.wal");
    control.start(node);

    waitForCountOnEveryCopy(2510);
  }

  @Test
  void lastWriteThatIsDamagedOnBothItsVotersQuarantinesItsShard() throws IOException {

    createIndex(2);
    writeDocuments(100);
    cluster.waitUntilConverged("parcels");
    List<String> damagedNodes = List.of(findHolder(0), findHolder(1));
    control.kill(findHolder(2));
    writeLargeDocument("parcels");
    waitUntilAsserted(() -> getHome().put("/other/_doc/1", Map.of()));
    getHome().delete("/other");
    control.kill("home");
    for (String node : damagedNodes) {
      DiskFaults.corruptFiles(cluster.getDataDirectory(node), "wal/*.wal");
    }
    control.start("home");
    waitForQuarantine();

    getHome().post("/parcels/_repair?accept_data_loss=true", null);
    waitForCountOnEveryCopy(100);
  }

  @Test
  void shardWhoseOnlyNodeIsRemovedRestartsFromTheStore() {
    String node = writeOnlyCopy();
    control.kill(node);
    waitUntilAsserted(() -> getHome().post("/_nodes/" + node + "/_remove", null));
    assertThat(getHome().send("POST", "/parcels/_repair", null).body())
        .contains(node, "accept_data_loss");

    getHome().post("/parcels/_repair?accept_data_loss=true", null);

    waitUntilAsserted(
        () ->
            assertThat(getHome().get("/parcels/_count").required("count").asInt()).isEqualTo(2000));
    writeDocuments(1);
  }

  @Test
  void repairCombinesTheIntactFilesOfAllVoters() throws IOException {
    createIndex(2);
    control.kill("home-store");
    for (int segment = 0; segment < 3; segment++) {
      writeDocuments(200);
      getHome().post("/parcels/_flush", null);
    }
    writeDocuments(50);
    List<String> nodes = cluster.listNodes("home");
    nodes.forEach(control::kill);
    for (int segment = 0; segment < 3; segment++) {
      corruptTrailers(
          cluster.getDataDirectory("home-" + segment), "shards/*/" + 200 * segment + "-*.segment");
    }
    nodes.parallelStream().forEach(control::start);
    waitForQuarantine();

    getHome().post("/parcels/_repair", null);

    waitUntilAsserted(
        () ->
            assertThat(getHome().get("/parcels/_count").required("count").asInt()).isEqualTo(650));
    control.start("home-store");
    waitForCountOnEveryCopy(650);
  }

  @Test
  void acceptedLossKeepsWhatASearchReplicaHolds() throws IOException {
    String node = writeOnlyCopy();
    getHome().put("/parcels/_settings", Map.of("index.number_of_search_replicas", 1));
    waitForStartedCopies("parcels", 2);
    writeDocuments(100);
    replaceDisk(node);
    waitUntilAsserted(
        () ->
            assertThat(getHome().send("GET", "/_cluster/health", null).body())
                .contains("quarantined_copies"));

    getHome().post("/parcels/_repair?accept_data_loss=true", null);

    waitForCountOnEveryCopy(2600);
  }

  @Test
  void shardWithoutACopyKeepsTheStoredFilesBeforeACorruptOne() throws IOException {
    String node = writeOnlyCopy();
    getHome().post("/parcels/_flush", null);
    control.kill(node);
    Path lastFile =
        DiskFaults.listFiles(cluster.getDataDirectory(node).resolve("shards")).stream()
            .filter(file -> file.getFileName().toString().startsWith("2000-"))
            .findFirst()
            .orElseThrow();
    DiskFaults.corruptFiles(
        cluster.getStoreDirectory("home"), "**-" + Sha256.computeHex(Files.readAllBytes(lastFile)));
    waitUntilAsserted(() -> getHome().post("/_nodes/" + node + "/_remove", null));

    getHome().post("/parcels/_repair?accept_data_loss=true", null);

    waitUntilAsserted(
        () ->
            assertThat(getHome().get("/parcels/_count").required("count").asInt()).isEqualTo(2000));
    writeDocuments(1);
  }

  private static void corruptTrailers(Path directory, String glob) throws IOException {
    DiskFaults.corruptFiles(directory, glob, length -> length - 2);
  }

  private RestClient getHome() {
    return cluster.getClient("home");
  }

  private String findHolder(int rank) {
    return cluster.listCopyNodes("home", "parcels").get(rank);
  }

  private String fetchMetrics(String node) {
    return cluster.getClient(node).send("GET", "/metrics", null).body();
  }

  private void createIndex(int replicaCount) {
    getHome()
        .put(
            "/parcels",
            Map.of("settings", Map.of("number_of_shards", 1, "number_of_replicas", replicaCount)));
    cluster.waitUntilConverged("parcels");
  }

  /** Leaves 2,000 documents in a segment and the store, and 500 in the log. Returns the node. */
  private String writeOnlyCopy() {
    createIndex(0);
    writeDocuments(2000);
    getHome().post("/parcels/_flush", null);
    writeDocuments(500);
    return findHolder(0);
  }

  private void writeDocuments(int count) {
    String body =
        random
            .longs(count)
            .mapToObj("{\"index\":{}}\n{\"token\":%d}\n"::formatted)
            .collect(Collectors.joining());
    assertThat(getHome().post("/parcels/_bulk?refresh=true", body).required("errors").asBoolean())
        .isFalse();
  }

  /** Its frame makes up most of the log, so it holds the byte that is inverted by default. */
  private void writeLargeDocument(String index) {
    byte[] filler = new byte[200_000];
    random.nextBytes(filler);
    getHome().put("/" + index + "/_mapping", Map.of("dynamic", false));
    getHome()
        .post(
            "/" + index + "/_doc?refresh=true", Map.of("value", HexFormat.of().formatHex(filler)));
  }

  private void waitForRepair(String node) {
    waitUntilAsserted(
        () ->
            assertThat(fetchMetrics(node))
                .containsPattern("convoy_replication_events_total.*type=.repair.*} 1"));
  }

  private void waitForQuarantine() {
    waitUntilAsserted(
        () -> {
          JsonNode health = getHome().send("GET", "/_cluster/health", null).parseJson();
          assertThat(health.toString()).contains("quarantined_copies", "[parcels][0]");
          assertThat(health.required("status").asString()).isEqualTo("red");
        });
    assertThat(getHome().send("GET", "/parcels/_count", null).status()).isEqualTo(503);
  }

  private void waitForCountOnEveryCopy(int expectedCount) {
    cluster.waitUntilGreen("home");
    waitUntilAsserted(
        () -> {
          for (String node : cluster.listCopyNodes("home", "parcels")) {
            assertThat(
                    getHome()
                        .get("/parcels/_count?preference=_only_nodes:" + node)
                        .required("count")
                        .asInt())
                .isEqualTo(expectedCount);
            assertThat(cluster.getDataDirectory(node).resolve("damaged")).isEmptyDirectory();
          }
        });
  }
}
