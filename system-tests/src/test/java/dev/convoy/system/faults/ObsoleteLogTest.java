package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.storage.wal.FileWriteAheadLog;
import dev.convoy.storage.wal.WriteAheadLog;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Comparator;
import java.util.Map;
import java.util.Random;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObsoleteLogTest {
  private static final int HEAP_MEBIBYTES = 256;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(1, 1, "-Xmx" + HEAP_MEBIBYTES + "m");

  @Test
  void nodeStartsWithMoreRecordsOfADeletedIndexThanItsHeapHolds() throws IOException {
    cluster.getClient("home").put("/parcels/_doc/1", Map.of());
    cluster.getControl().kill("home-0");
    appendRecords(new ShardId(1, 0), 1);

    assertNodeStarts();
  }

  @Test
  void logReplacesAMissingFileBesideManyRecordsOfAnotherIndex() throws IOException {
    cluster.getControl().kill("home-store");
    cluster.getClient("home").put("/parcels/_doc/1?refresh=true", Map.of());
    cluster.getClient("home").post("/parcels/_flush", null);
    Path file =
        DiskFaults.listFiles(cluster.getDataDirectory("home-0").resolve("shards")).getFirst();
    cluster.getClient("home").put("/parcels/_doc/1?refresh=true", Map.of());
    cluster.getClient("home").post("/parcels/_flush", null);
    cluster.getControl().kill("home-0");
    Files.delete(file);
    appendRecords(new ShardId(1, 0), 1);

    assertNodeStarts();
  }

  /** The store is down, so only the log can replace the files. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logThatExceedsTheHeapReplacesLostFiles(boolean losesDirectory) throws IOException {
    cluster.getControl().kill("home-store");
    Path dataDirectory = cluster.getDataDirectory("home-0");
    Path archive = Files.createDirectory(dataDirectory.resolveSibling("log-archive"));
    RestClient client = cluster.getClient("home");
    client.put("/large", Map.of("mappings", Map.of("dynamic", false)));
    var random = new Random(1);
    byte[] filler = new byte[256 << 10];
    int documentCount = (HEAP_MEBIBYTES << 20) / filler.length;
    for (int id = 0; id < documentCount; id++) {
      random.nextBytes(filler);
      String path = "/large/_doc/" + id;
      Map<String, String> document = Map.of("value", Base64.getEncoder().encodeToString(filler));
      waitUntilAsserted(() -> client.put(path, document));
      linkLogSegments(dataDirectory.resolve("wal"), archive);
    }
    cluster.getControl().kill("home-0");
    linkLogSegments(archive, dataDirectory.resolve("wal"));
    Path firstFile =
        DiskFaults.listFiles(dataDirectory.resolve("shards")).stream()
            .filter(file -> file.getFileName().toString().matches("0-.*segment"))
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    IOUtils.rm(losesDirectory ? firstFile.getParent() : firstFile);

    cluster.getControl().start("home-0");

    waitUntilAsserted(
        () ->
            assertThat(client.get("/large/_count").path("count").asInt()).isEqualTo(documentCount));
  }

  /** Keeps the segments that a node with a larger heap would not have deleted yet. */
  private static void linkLogSegments(Path source, Path target) throws IOException {
    try (var files = Files.newDirectoryStream(source, "*.wal")) {
      for (Path file : files) {
        if (Files.notExists(target.resolve(file.getFileName()))) {
          Files.createLink(target.resolve(file.getFileName()), file);
        }
      }
    }
  }

  private void assertNodeStarts() {
    cluster.getControl().start("home-0");
    waitUntilAsserted(
        () ->
            assertThat(cluster.getClient("home").get("/parcels/_count").path("count").asInt())
                .isEqualTo(1));
  }

  /** Writes the frames of docs/formats-node.md, because a node needs 1 GiB to leave such a log. */
  private void appendRecords(ShardId shardId, long copyId) throws IOException {
    Path directory = cluster.getDataDirectory("home-0").resolve("wal");
    var listener =
        new WriteAheadLog.Listener() {
          @Override
          public void onDurable(long ticket) {}

          @Override
          public void onFailure(IOException failure) {
            throw new UncheckedIOException(failure);
          }
        };
    var body = new ByteWriter(1 << 20);
    body.writeBytes(new byte[1 << 20], 0, 1 << 20);
    try (var log = FileWriteAheadLog.open(directory, (_, _) -> {}, listener)) {
      ByteWriter reset = startFrame(/* entryType= */ 1, copyId);
      reset.writeShardId(shardId);
      reset.writeVarLong(0);
      reset.writeVarLong(0);
      log.append(reset.toByteArray(), 0);
      for (int seqNo = 0; seqNo < HEAP_MEBIBYTES; seqNo++) {
        ByteWriter append = startFrame(/* entryType= */ 0, copyId);
        append.writeVarLong(seqNo);
        append.writeVarLong(1);
        append.writeByteArray(
            RecordBatch.ofRecord(seqNo, 1, 1, 1, RequestId.INTERNAL, body).bytes());
        append.writeVarLong(0);
        log.append(append.toByteArray(), 0);
      }
    }
  }

  private static ByteWriter startFrame(int entryType, long copyId) {
    var frame = new ByteWriter(64);
    frame.writeByte(1);
    frame.writeByte(entryType);
    frame.writeVarLong(copyId);
    return frame;
  }
}
