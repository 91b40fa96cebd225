package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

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
