package dev.convoy.server.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.CorruptDataException;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftRecoveryTest {
  @TempDir Path group;

  @BeforeEach
  void writeTermFile() throws IOException {
    Files.createDirectories(group.resolve("current"));
    Files.writeString(group.resolve("current/raft-meta"), "term=1\nvotedFor=a\n");
  }

  @Test
  void entryThatIsTornAtAnyByteIsCutOff() throws IOException {
    byte[] intact = Files.readAllBytes(writeSegment("log_inprogress_0", 0, 1));
    Path segment = writeSegment("log_inprogress_0", 0, 2);
    byte[] complete = Files.readAllBytes(segment);
    for (LogEntryId synced : Arrays.asList(createEntryId(1), null)) {
      for (int length = intact.length; length < complete.length - 1; length++) {
        Files.write(segment, Arrays.copyOf(Arrays.copyOf(complete, length), 4096));

        var recovery = new RaftRecovery(group, synced);
        recovery.repairFiles();

        assertThat(recovery.getLastEntry()).isEqualTo(createEntryId(1));
        assertThat(segment).hasBinaryContent(intact);
      }
    }
  }

  @Test
  void damageToAnyByteOfASyncedEntryIsCorruption() throws IOException {
    Path segment = writeSegment("log_inprogress_0", 0, 2);
    byte[] complete = Files.readAllBytes(segment);
    for (int offset = 0; offset < complete.length; offset++) {
      byte[] damaged = Arrays.copyOf(complete, 4096);
      damaged[offset] ^= 0x40;
      Files.write(segment, damaged);

      assertCorrupt(createEntryId(2));
      assertThat(segment).hasBinaryContent(damaged);
    }
  }

  @Test
  void damagedLastEntryIsCorruptionWithoutAMarker() throws IOException {
    Path segment = writeSegment("log_inprogress_0", 0, 2);
    byte[] content = Files.readAllBytes(segment);
    content[content.length - 20] ^= 0x40;
    Files.write(segment, Arrays.copyOf(content, 4096));

    assertCorrupt(null);
  }

  @Test
  void validEntryAfterAnInvalidOneIsCutOffOnlyBeyondTheMarker() throws IOException {
    int offset = (int) Files.size(writeSegment("log_inprogress_0", 0, 0));
    Path segment = writeSegment("log_inprogress_0", 0, 2);
    byte[] content = Files.readAllBytes(segment);
    Arrays.fill(content, offset, offset + 20, (byte) 0);
    Files.write(segment, content);

    assertCorrupt(null);
    assertThat(new RaftRecovery(group, createEntryId(0)).getLastEntry())
        .isEqualTo(createEntryId(0));
  }

  @Test
  void gapIsCorruptionUnlessASnapshotCoversIt() throws IOException {
    Path obsolete = writeSegment("log_0-1", 0, 1);
    writeSegment("log_inprogress_5", 5, 6);
    assertCorrupt(createEntryId(6));

    writeSnapshot("sm", 4);
    new RaftRecovery(group, createEntryId(6)).repairFiles();

    assertThat(obsolete).doesNotExist();
  }

  @Test
  void logBeforeAnInstalledSnapshotIsDeletedUnlessItHasLostEntries() throws IOException {
    Path segment = writeSegment("log_inprogress_0", 0, 2);
    writeSnapshot("sm", 9);
    assertCorrupt(createEntryId(9));

    var recovery = new RaftRecovery(group, createEntryId(2));
    recovery.repairFiles();

    assertThat(recovery.getLastEntry()).isEqualTo(createEntryId(9));
    assertThat(segment).doesNotExist();
  }

  @Test
  void installationThatEndedBetweenItsRenamesIsUndone() throws IOException {
    writeSegment("log_inprogress_5", 5, 6);
    writeSnapshot("sm.tmp20270110_160000_000", 4);
    writeSnapshot("tmp/snapshot-request", 9);

    new RaftRecovery(group, createEntryId(6)).repairFiles();

    assertThat(group.resolve("sm/snapshot.1_4")).exists();
    assertThat(group.toFile().list()).containsOnly("current", "sm");
  }

  @Test
  void segmentThatWasTruncatedButNotRenamedGetsItsName() throws IOException {
    writeSegment("log_0-5", 0, 2);

    var recovery = new RaftRecovery(group, createEntryId(5));
    recovery.repairFiles();

    assertThat(recovery.findLostEntry()).isEqualTo(createEntryId(5));
    assertThat(group.resolve("current/log_0-2")).exists();
  }

  @Test
  void logWithoutAValidTermFileIsCorruption() throws IOException {
    writeSegment("log_inprogress_0", 0, 0);
    Files.write(group.resolve("current/raft-meta"), new byte[40]);
    assertCorrupt(createEntryId(0));
    Files.delete(group.resolve("current/raft-meta"));
    assertCorrupt(createEntryId(0));
  }

  private void assertCorrupt(LogEntryId syncedEntry) {
    assertThatThrownBy(() -> new RaftRecovery(group, syncedEntry))
        .isInstanceOf(CorruptDataException.class);
  }

  private static LogEntryId createEntryId(long index) {
    return new LogEntryId(1, index);
  }

  private void writeSnapshot(String directory, long index) throws IOException {
    Files.writeString(
        Files.createDirectories(group.resolve(directory)).resolve("snapshot.1_" + index), "state");
  }

  private Path writeSegment(String name, long firstIndex, long lastIndex) throws IOException {
    Path path = group.resolve("current").resolve(name);
    try (var output =
        new SegmentedRaftLogOutputStream(
            path.toFile(), false, 4096, 4096, ByteBuffer.allocateDirect(4096))) {
      for (long index = firstIndex; index <= lastIndex; index++) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(1).setIndex(index);
        entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFromUtf8("x".repeat(130)));
        output.write(entry.build());
      }
    }
    return path;
  }
}
