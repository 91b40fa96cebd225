package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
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
