package dev.convoy.system.reconcile;

import static dev.convoy.cli.local.Polling.waitUntil;
import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Sealing, compaction and erasure in two regions of two nodes. */
class CompactionTest {
  private static final String DELETED_VALUE = "qzxvkwjdeletedpbfh";
  private static final int LIVE_COUNT = 4_000;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(2, 2);

  private final RestClient home = CLUSTER.getClient("home");
  private final RestClient east = CLUSTER.getClient("east");
  private final Random random = new Random(1);

  @Test
  void overwrittenIndexStaysNearItsLiveSize() {
    var orders = new Documents(home, "overwritten");
    overwriteAll(orders);
    home.post("/overwritten/_flush", null);
    long liveBytes = readSizeBytes(home, "overwritten");

    for (int round = 0; round < 20; round++) {
      overwriteAll(orders);
    }

    CLUSTER.waitUntilConverged("overwritten");
    for (RestClient client : List.of(home, east)) {
      client.post("/overwritten/_flush", null);
      waitUntilAsserted(
          () -> assertThat(readSizeBytes(client, "overwritten")).isLessThan(3 * liveBytes));
    }
    forceMerge("overwritten");
    assertThat(readSizeBytes(home, "overwritten")).isLessThan(3 * liveBytes / 2);
    assertThat(east.get("/overwritten/_count").required("count").asInt()).isEqualTo(LIVE_COUNT);
  }

  @Test
  void deletedDocumentLeavesEveryFileAfterTheErasureDelay() {
    var people = new Documents(home, "people");
    people.writeAll("index", "deleted=" + DELETED_VALUE, "kept=kept");
    CLUSTER.waitUntilConverged("people");
    for (String region : CLUSTER.listRegions()) {
      CLUSTER.getClient(region).post("/people/_flush", null);
      waitUntilAsserted(
          () -> assertThat(listDirectories(region)).allMatch(CompactionTest::containsDeletedValue));
    }
    home.delete("/people/_doc/deleted?refresh=true");
    JsonNode pending = home.get("/people/_erasure").at("/shards/0");
    assertThat(pending.required("documents").asInt()).isOne();
    assertThat(pending.required("nodes")).hasSize(2);
    assertThat(pending.required("object_store").asBoolean()).isTrue();
    CLUSTER.waitUntilConverged("people");

    home.put("/people/_settings", Map.of("index.compaction.erasure_delay", "1s"));

    for (String region : CLUSTER.listRegions()) {
      RestClient client = CLUSTER.getClient(region);
      waitUntilAsserted(
          () -> assertThat(client.get("/people/_erasure").required("shards")).isEmpty());
      assertThat(listDirectories(region)).noneMatch(CompactionTest::containsDeletedValue);
      new Documents(client, "people").waitUntilContains("*", "kept");
    }
  }

  @Test
  void generationGivesTheSameAnswerBeforeDuringAndAfterItsSealing() {
    var events = new Documents(home, "events");
    events.createStream();
    overwriteAll(events);
    events.rollOver();
    CLUSTER.waitUntilConverged("events");
    JsonNode expected = searchEvents(home);

    home.put(
        "/events/_settings",
        Map.of("index.compaction.seal_delay", "0s", "index.sort.field", "value.keyword"));

    String index = expected.at("/hits/hits/0/_index").asString();
    waitUntil(
        "every copy is sealed",
        TestCluster.LIVENESS_TIMEOUT,
        () -> {
          boolean isSealed =
              CLUSTER.listRunningNodes().stream().allMatch(node -> hasSealedFile(node, index));
          CLUSTER
              .listRunningNodes()
              .forEach(
                  node -> assertThat(searchEvents(CLUSTER.getClient(node))).isEqualTo(expected));
          return isSealed;
        });
    home.delete("/" + index + "/_doc/" + expected.at("/hits/hits/0/_id").asString());
    CLUSTER.waitUntilConverged("events");
    assertThat(searchEvents(east)).isEqualTo(searchEvents(home));
    assertThat(searchEvents(east).at("/hits/hits/0")).isEqualTo(expected.at("/hits/hits/1"));
  }

  /** A follower relies on that to skip the verification of its rows. */
  @Test
  void regionsSealALargeGenerationIntoEqualFilesWhateverTheirSegments() {
    var events = new Documents(home, "large-events");
    events.createStream();
    for (int bulk = 0; bulk < 4; bulk++) {
      events.writeAll(
          "create",
          IntStream.range(bulk * LIVE_COUNT, (bulk + 1) * LIVE_COUNT)
              .mapToObj(id -> "id-" + id + "=parcel " + random.nextInt(1_000))
              .toArray(String[]::new));
      CLUSTER.waitUntilConverged("large-events");
      (bulk == 0 ? east : home).post("/large-events/_flush", null);
    }
    String index = home.get("/large-events/_search").at("/hits/hits/0/_index").asString();
    events.rollOver();

    home.put("/large-events/_settings", Map.of("index.compaction.seal_delay", "0s"));

    waitUntilAsserted(
        () -> assertThat(CLUSTER.listRunningNodes()).allMatch(node -> hasSealedFile(node, index)));
    assertThat(
            CLUSTER.listRunningNodes().stream()
                .flatMap(node -> listSealedFiles(node, index))
                .map(File::getName)
                .distinct())
        .hasSize(1);
    assertThat(east.get("/" + index + "/_count").required("count").asInt())
        .isEqualTo(4 * LIVE_COUNT);
  }

  @Test
  void leaseHoldsCompactionBackAndItsExpiryMakesTheFollowerRebuild() {
    var leased = new Documents(home, "leased");
    leased.writeAll("index", "a=first");
    CLUSTER.waitUntilConverged("leased");
    waitUntilAsserted(
        () ->
            assertThat(home.get("/leased/_checkpoints").at("/copies/0/retention_leases").asInt())
                .isOne());
    east.post("/leased/_ccr/pause_follow", null);
    // The pause has reached the follower's primary once a write stays absent there.
    waitUntilAsserted(
        () ->
            assertThat(east.send("GET", "/leased/_count?max_staleness=500ms", null).status())
                .isEqualTo(503));
    leased.writeAll("index", "a=second");
    home.put("/leased/_settings", Map.of("index.compaction.erasure_delay", "0s"));
    waitUntilAsserted(
        () ->
            assertThat(home.get("/leased/_erasure").at("/shards/0/blocked_by").asString())
                .isEqualTo("retention_lease"));

    home.put("/leased/_settings", Map.of("index.retention_lease.period", "1s"));
    waitUntilAsserted(() -> assertThat(home.get("/leased/_erasure").required("shards")).isEmpty());
    CLUSTER.getControl().pause("home-store");
    try {
      east.post("/leased/_ccr/resume_follow", null);
      waitUntilAsserted(
          () ->
              assertThat(east.get("/leased/_checkpoints").at("/copies/0/state").asString())
                  .isEqualTo("stale"));
    } finally {
      CLUSTER.getControl().resume("home-store");
    }

    new Documents(east, "leased").waitUntilContains("*", "second");
    CLUSTER.waitUntilConverged("leased");
  }

  private void overwriteAll(Documents documents) {
    documents.writeAll(
        documents.target().equals("events") ? "create" : "index",
        IntStream.range(0, LIVE_COUNT)
            .mapToObj(id -> "id-" + id + "=parcel " + Long.toHexString(random.nextLong()))
            .toArray(String[]::new));
  }

  private void forceMerge(String target) {
    assertThat(home.post("/" + target + "/_forcemerge", null).at("/_shards/failures")).isEmpty();
  }

  private static long readSizeBytes(RestClient client, String target) {
    return client.get("/" + target + "/_stats").at("/_all/total/store/size_in_bytes").asLong();
  }

  private static JsonNode searchEvents(RestClient client) {
    String query =
        """
        {"size": 50, "seq_no_primary_term": true, "version": true, "sort": "@timestamp",
         "query": {"match": {"value": "parcel"}},
         "aggs": {"values": {"terms": {"field": "value.keyword"}}}}
        """;
    return ((ObjectNode) client.post("/events/_search", query)).retain("hits", "aggregations");
  }

  private static boolean hasSealedFile(String node, String index) {
    return listSealedFiles(node, index).findAny().isPresent();
  }

  private static Stream<File> listSealedFiles(String node, String index) {
    String uuid = CLUSTER.getClient(node).get("/" + index + "/_stats").findValue("uuid").asString();
    return listFiles(CLUSTER.getDataDirectory(node).resolve("shards").toFile())
        .filter(file -> file.getPath().matches(".*" + uuid + ".*/0-\\d+-\\w+-\\d+\\.segment"));
  }

  private static List<Path> listDirectories(String region) {
    return Stream.concat(
            CLUSTER.listNodes(region).stream().map(CLUSTER::getDataDirectory),
            Stream.of(CLUSTER.getStoreDirectory(region)))
        .toList();
  }

  /** Unlike {@link Files#walk}, it skips a directory that is deleted meanwhile. */
  private static Stream<File> listFiles(File file) {
    File[] children = file.listFiles();
    return children == null
        ? Stream.of(file)
        : Stream.of(children).flatMap(CompactionTest::listFiles);
  }

  private static boolean containsDeletedValue(Path directory) {
    return listFiles(directory.toFile())
        .anyMatch(
            file -> {
              try {
                return Files.readString(file.toPath(), StandardCharsets.ISO_8859_1)
                    .contains(DELETED_VALUE);
              } catch (NoSuchFileException deleted) {
                return false;
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });
  }
}
