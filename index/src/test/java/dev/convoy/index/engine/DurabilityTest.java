package dev.convoy.index.engine;

import static dev.convoy.index.engine.LuceneOracle.assertMatchesModel;
import static dev.convoy.index.engine.RandomLog.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.lucene.index.LeafReaderContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurabilityTest {
  @TempDir Path directory;
  @TempDir Path copyDirectory;
  private RandomLog log;
  private ShardEngine primary;

  @BeforeEach
  void flushThreeSegments() throws IOException {
    log = new RandomLog(directory, 3);
    primary = log.getPrimary();
    for (int segment = 0; segment < 3; segment++) {
      log.appendOperations(300);
      primary.flush();
    }
  }

  @AfterEach
  void closeLog() {
    log.close();
  }

  @Test
  void reopensAtTheLastFlushAndReplaysTheRest() throws IOException {
    long flushedEnd = primary.getAppliedEnd();
    log.appendOperations(300);
    primary.close();
    try (var reopened = ShardEngine.open(directory, SHARD_ID)) {
      assertThat(reopened.getAppliedEnd()).isEqualTo(flushedEnd);
      applyMissingRecords(reopened);
      assertMatchesModel(reopened, log);
    }
  }

  @Test
  void mergeKeepsDocumentsWhoseDeletionIsNotFlushed() throws IOException {
    while (primary.getStatistics().segmentCount() < MergeSelector.MIN_SOURCE_COUNT) {
      log.appendOperations(10);
      primary.flush();
    }
    var flushedDocuments = Map.copyOf(log.getLiveDocuments());
    log.appendOperations(500);
    primary.merge();
    assertThat(primary.getStatistics().segmentCount()).isOne();
    assertMatchesModel(primary, log);
    primary.close();
    try (var reopened = ShardEngine.open(directory, SHARD_ID);
        ShardSnapshot snapshot = reopened.acquireSnapshot()) {
      assertMatchesModel(snapshot, flushedDocuments, log.getUsedIds());
    }
  }

  @Test
  void pinnedCommitSurvivesAMergeAndBootstrapsAnEqualCopy() throws IOException {
    try (CommitFiles commit = primary.acquireCommit()) {
      assertThat(commit.getDigest())
          .isEqualTo(RecordBatch.concatenate(log.getRecords()).extendDigest(0));
      log.appendOperations(100);
      primary.forceMerge(1);
      copyFiles(commit.listFiles());
      try (var copy = ShardEngine.open(copyDirectory, SHARD_ID)) {
        assertThat(copy.getAppliedEnd()).isEqualTo(commit.getEnd());
        applyMissingRecords(copy);
        assertMatchesModel(copy, log);
      }
    }
    assertThat(directory.toFile().list()).hasSize(1);
  }

  @Test
  void crashLeftoversAreDeleted() throws IOException {
    copyFiles(listCommitFiles().subList(0, 2));
    primary.forceMerge(1);
    copyFiles(listCommitFiles());
    Files.writeString(copyDirectory.resolve("900-999" + SegmentName.TEMPORARY_SUFFIX), "truncated");
    try (var copy = ShardEngine.open(copyDirectory, SHARD_ID)) {
      assertThat(copyDirectory.toFile().list()).hasSize(1);
      assertMatchesModel(copy, log);
    }
  }

  @Test
  void failedFlushLosesNothingAndCanBeRetried() throws IOException {
    Path path = copyDirectory.resolve("shard");
    try (var copy = ShardEngine.open(path, SHARD_ID)) {
      applyMissingRecords(copy);
      Files.createFile(path);
      assertThatThrownBy(copy::flush).isInstanceOf(IOException.class);
      log.appendOperations(100);
      applyMissingRecords(copy);
      assertThat(copy.getFlushedEnd()).isZero();
      assertMatchesModel(copy, log);
      Files.delete(path);
      copy.flush();
    }
    try (var reopened = ShardEngine.open(path, SHARD_ID)) {
      assertMatchesModel(reopened, log);
    }
  }

  @Test
  void missingSegmentIsDetected() throws IOException {
    copyFiles(List.of(listCommitFiles().getFirst(), listCommitFiles().getLast()));
    assertThatThrownBy(() -> readEverything(SHARD_ID)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void missingDeletionsAreDetectedAfterASecondMerge() throws IOException {
    // The first merge drops the deleted documents of each file, so the second one drops none.
    primary.forceMerge(3);
    primary.forceMerge(2);
    copyFiles(List.of(listCommitFiles().getFirst()));

    assertThatThrownBy(() -> readEverything(SHARD_ID))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("are missing");
  }

  @Test
  void unknownRecordVersionIsNoCorruption() {
    // A delete with a mapping block of one byte: the version 99.
    byte[] operation = {11, (byte) 0x81, 1, 2, 0, 99};
    var body = new ByteWriter(operation.length);
    body.writeBytes(operation, 0, operation.length);
    RecordBatch record =
        RecordBatch.ofRecord(primary.getAppliedEnd(), 1, 1, 1, new RequestId(1, 1), body);

    assertThatThrownBy(() -> primary.apply(record))
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("99");
  }

  @Test
  void segmentOfAnotherShardIsDetected() throws IOException {
    copyFiles(listCommitFiles());
    assertThatThrownBy(() -> readEverything(new ShardId(1, 0)))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void flippedBitsAndTruncationAreDetected() throws IOException {
    primary.forceMerge(1);
    Path original = listCommitFiles().getFirst();
    byte[] intact = Files.readAllBytes(original);
    var random = new SplittableRandom(5);
    for (int attempt = 0; attempt < 200; attempt++) {
      int offset = attempt < 32 ? intact.length - 1 - attempt : random.nextInt(intact.length);
      byte[] corrupt = intact.clone();
      corrupt[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(
          copyDirectory.resolve(original.getFileName()),
          attempt < 180 ? corrupt : Arrays.copyOf(intact, offset));
      assertThatThrownBy(() -> readEverything(SHARD_ID), "offset %d", offset)
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void malformedRecordFailsTheCopy() {
    var body = new ByteWriter(1);
    body.writeByte(0xFF);
    RecordBatch record =
        RecordBatch.ofRecord(primary.getAppliedEnd(), 1, 1, 1, new RequestId(1, 1), body);
    assertThatThrownBy(() -> primary.apply(record)).isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(primary::acquireSnapshot).isInstanceOf(CorruptDataException.class);
  }

  private void readEverything(ShardId shardId) throws IOException {
    try (var copy = ShardEngine.open(copyDirectory, shardId);
        ShardSnapshot snapshot = copy.acquireSnapshot()) {
      assertThat(copy.readHistory(0, Integer.MAX_VALUE)).isNotNull();
      for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
        leaf.reader().checkIntegrity();
      }
    }
  }

  private void applyMissingRecords(ShardIndex engine) {
    long end = engine.getAppliedEnd();
    log.getRecords().stream().filter(record -> record.firstSeqNo() >= end).forEach(engine::apply);
  }

  private List<Path> listCommitFiles() throws IOException {
    try (CommitFiles commit = primary.acquireCommit()) {
      return commit.listFiles();
    }
  }

  private void copyFiles(List<Path> files) throws IOException {
    for (Path file : files) {
      Files.copy(file, copyDirectory.resolve(file.getFileName()));
    }
  }
}
