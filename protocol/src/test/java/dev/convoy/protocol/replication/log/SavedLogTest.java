package dev.convoy.protocol.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.LogReplay;
import dev.convoy.protocol.replication.LogWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SavedLogTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  @ParameterizedTest
  @CsvSource({
    // The log holds [10, 20) and is committed up to 15: baseEnd, undecodableSeqNo, expectedEnd
    "10, -1, 20",
    "15, -1, 20",
    "9, -1, 9",
    "16, -1, 16",
    "10, 13, 13"
  })
  void continuesOnlyAPrefixThatItIsKnownToFollow(
      long baseEnd, long undecodableSeqNo, long expectedEnd) {
    SavedLog log = SavedLog.decode(encodeLogWithMissingFiles());
    var base = new RecoveredCopy(SHARD_ID, 2, baseEnd, 0);
    log.replayInto(base, record -> record.firstSeqNo() != undecodableSeqNo);
    assertThat(base.getEnd()).isEqualTo(expectedEnd);
    assertThat(log.getBound()).isEqualTo(new LostLog(3, 20, 15));
    assertThat(log.getBound().isCoveredBy(base.summarizeLog())).isEqualTo(expectedEnd == 20);
  }

  @Test
  void everyFlippedByteIsCorruption() {
    byte[] bytes = encodeLogWithMissingFiles();
    for (int offset = 0; offset < bytes.length; offset++) {
      bytes[offset] ^= 1;
      assertThatThrownBy(() -> SavedLog.decode(bytes)).isInstanceOf(CorruptDataException.class);
      bytes[offset] ^= 1;
    }
  }

  @Test
  void scanSurvivesALostTruncationAndClaimsNoCommit() {
    var copy = new RecoveredCopy(SHARD_ID, 1, 4, 0);
    copy.replayAppend(RecordBatch.ofRecord(4, 3, 1, 1, new RequestId(1, 1), new ByteWriter(0)), 4);
    // The lost frame truncated that record and appended one that ends at 6.
    copy.replayReset(6, TermHistory.EMPTY.startTerm(2, 4));
    assertThat(copy.hasLostOperations()).isTrue();
    assertThat(copy.describeLostLog(true)).isEqualTo(new LostLog(2, 6, 4));
  }

  @Test
  void endAndTermOfADamagedLogAreExactOnlyAfterAReset() {
    var copy = new RecoveredCopy(SHARD_ID, 1, 4, 0);
    copy.replayReset(4, TermHistory.EMPTY.startTerm(2, 0));
    copy.recordGap();
    assertThat(copy.describeLostLog(false).isEstimate()).isTrue();

    copy.replayAppend(RecordBatch.ofRecord(4, 3, 1, 1, new RequestId(1, 1), new ByteWriter(0)), 4);
    assertThat(copy.describeLostLog(false).isEstimate()).isFalse();
    assertThat(copy.describeLostLog(true).isEstimate()).isTrue();

    copy.replayReset(7, TermHistory.EMPTY.startTerm(3, 4));
    assertThat(copy.describeLostLog(true)).isEqualTo(new LostLog(3, 7, 4));
  }

  /** The log repeats, truncates and skips records, as checkpoints, elections and trimming do. */
  @Test
  void evictionDuringTheReplayChangesNoByteOfTheSavedLog() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      List<byte[]> frames = createRandomFrames(random);
      long flushedEnd = random.nextInt(8);
      var expected = new RecoveredCopy(SHARD_ID, 1, flushedEnd, 0);
      frames.forEach(new LogReplay(List.of(expected))::replay);

      var copy = new RecoveredCopy(SHARD_ID, 1, flushedEnd, 0);
      var replay = new LogReplay(List.of(copy));
      List<RecordBatch> evicted = new ArrayList<>();
      replay.limitLoadedBytes(
          random.nextInt(60),
          (_, batches) -> {
            if (!evicted.isEmpty() && evicted.getLast().end() != batches.getFirst().firstSeqNo()) {
              evicted.clear();
            }
            evicted.addAll(batches);
          });
      frames.forEach(replay::replay);
      var output = new ByteArrayOutputStream();
      SavedLog.write(copy, SavedLog.Content.of(RecordBatch.concatenate(evicted).bytes()), output);

      assertThat(output.toByteArray()).as("seed %d", seed).isEqualTo(SavedLog.encode(expected));
    }
  }

  @Test
  void replayFlushesOnlyCommittedRecordsAndKeepsTheDigest() {
    SavedLog log = SavedLog.decode(encodeLogWithMissingFiles());
    var expected = new RecoveredCopy(SHARD_ID, 2, 10, 7);
    log.replayInto(expected, _ -> true);
    var base = new RecoveredCopy(SHARD_ID, 2, 10, 7);

    log.replayInto(base, _ -> true, () -> true);

    assertThat(base.getFlushedEnd()).isEqualTo(15);
    assertThat(base.window.getStart()).isEqualTo(15);
    assertThat(base.window.findDigest(20)).isEqualTo(expected.window.findDigest(20));
  }

  private static List<byte[]> createRandomFrames(SplittableRandom random) {
    List<byte[]> frames = new ArrayList<>();
    List<RecordBatch> records = new ArrayList<>();
    int committedEnd = 0;
    int deliveredEnd = 0;
    int firstRetainedFrame = 0;
    for (int step = 0; step < 200; step++) {
      var frame = new ByteWriter(64);
      frame.writeByte(LogWriter.FORMAT_VERSION);
      int start = records.size();
      int choice = random.nextInt(10);
      if (choice < 2 || step == 0) {
        boolean isCheckpoint = choice == 0;
        deliveredEnd = random.nextInt(deliveredEnd, committedEnd + 1);
        start = isCheckpoint ? deliveredEnd : random.nextInt(committedEnd, start + 1);
        if (!isCheckpoint) {
          records.subList(start, records.size()).clear();
        } else if (step < 50 && random.nextBoolean()) {
          firstRetainedFrame = step;
        }
        frame.writeByte(LogWriter.RESET);
        frame.writeVarLong(1);
        frame.writeShardId(SHARD_ID);
        frame.writeVarLong(start);
        TermHistory.EMPTY.startTerm(step + 1, 0).write(frame);
      } else {
        records.add(
            RecordBatch.ofRecord(start, 1, 1, 1, new RequestId(1, step), new ByteWriter(0)));
        committedEnd = random.nextInt(committedEnd, records.size() + 1);
      }
      if (start < records.size()) {
        RecordBatch batch = RecordBatch.concatenate(records.subList(start, records.size()));
        frame.writeByte(LogWriter.APPEND);
        frame.writeVarLong(1);
        frame.writeVarLong(start);
        frame.writeVarLong(batch.operationCount());
        frame.writeByteArray(batch.bytes());
        frame.writeVarLong(batch.end() - committedEnd);
      }
      frames.add(frame.toByteArray());
    }
    return frames.subList(firstRetainedFrame, frames.size());
  }

  private static byte[] encodeLogWithMissingFiles() {
    var copy = new RecoveredCopy(SHARD_ID, 1, 4, 0);
    copy.replayReset(10, TermHistory.EMPTY.startTerm(3, 0));
    for (int seqNo = 10; seqNo < 20; seqNo++) {
      copy.replayAppend(
          RecordBatch.ofRecord(seqNo, 1, 1, 3, new RequestId(1, seqNo), new ByteWriter(0)),
          Math.min(seqNo, 15));
    }
    assertThat(copy.hasLostOperations()).isTrue();
    return SavedLog.encode(copy);
  }
}
