package dev.convoy.index.engine;

import static dev.convoy.index.engine.LuceneOracle.assertMatchesModel;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.model.RecordBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OmittedColumnsTest {
  private final EngineResources resources = new EngineResources(Long.MAX_VALUE, Long.MAX_VALUE);
  @TempDir Path directory;
  private RandomLog log;
  private ShardEngine backup;
  private int appliedRecordCount;

  @BeforeEach
  void openCopies() throws IOException {
    log = new RandomLog(directory.resolve("primary"), 1);
    log.setHasExplicitIds(false);
    backup = openBackup();
  }

  @AfterEach
  void closeCopies() {
    log.close();
    backup.close();
    assertThat(resources.omittedColumnCost).hasValue(0);
  }

  @Test
  void firstSearchAfterARestartBuildsTheColumns() throws IOException {
    flushOperations();
    log.appendReset();
    flushOperations();
    backup.close();
    backup = openBackup();
    log.appendOperations(300);
    backup.applyAndIndex(takeNewRecords());
    RandomLog.ExpectedDocument document = log.getLiveDocuments().get(log.getUsedIds().get(5));
    assertThat(backup.findDocument(document.stored().id()).source())
        .isEqualTo(document.stored().source());
    assertThat(backup.getStatistics().documentCount()).isEqualTo(log.getLiveDocuments().size());
    assertThat(backup.lacksColumns()).isTrue();

    assertMatchesModel(backup, log);
    flushOperations();
    assertThat(backup.lacksColumns()).isFalse();
    try (CommitFiles commit = backup.acquireCommit();
        Stream<Path> files = Files.list(directory.resolve("backup"))) {
      assertThat(files).containsExactlyInAnyOrderElementsOf(commit.listFiles());
    }
  }

  @Test
  void useOfAnEmptyShardRequiresNoColumns() throws IOException {
    backup.acquireSnapshot().close();
    backup.forceMerge(1);
    flushOperations();

    assertThat(backup.lacksColumns()).isTrue();
  }

  @Test
  void explicitIdsBringBackColumnsAndMerges() throws IOException {
    for (int count = 0; count < MergeSelector.MIN_SOURCE_COUNT; count++) {
      flushOperations();
    }
    backup.mergeLazily();
    assertThat(backup.lacksColumns()).isTrue();

    log.appendDocument("explicit");
    flushOperations();
    assertThat(backup.findDocument("explicit")).isNotNull();
    backup.mergeLazily();
    assertThat(backup.lacksColumns()).isFalse();
    assertThat(backup.getStatistics().segmentCount()).isLessThanOrEqualTo(2);
    assertMatchesModel(backup, log);
  }

  @Test
  void sealedFilesReplaceSegmentsWithoutColumns() throws IOException {
    log.appendOperations(1100);
    long end = log.appendReset();
    backup.apply(takeNewRecords());
    backup.flushHistory();
    assertThat(resources.omittedColumnCost).hasPositiveValue();
    log.getPrimary().compact(new CompactionSpec(end, null));
    try (CommitFiles commit = log.getPrimary().acquireCommit()) {
      backup.installCompacted(commit.listFiles());
    }

    assertThat(resources.omittedColumnCost).hasValue(0);
    assertMatchesModel(backup, log);
  }

  @Test
  void promotedCopyCompactsItsOwnHistory() throws IOException {
    flushOperations();
    long end = log.appendReset();
    backup.apply(takeNewRecords());
    backup.compact(new CompactionSpec(end, null));

    assertMatchesModel(backup, log);
  }

  @Test
  void flushWritesColumnsOnceTheNodeHasPutOffEnough() throws IOException {
    resources.omittedColumnCost.set(8_000_000);
    flushOperations();
    resources.omittedColumnCost.addAndGet(-8_000_000);

    assertThat(backup.lacksColumns()).isFalse();
  }

  @Test
  void searchDuringAFlushSeesEveryDocument() throws IOException {
    log.appendOperations(1100);
    RecordBatch records = takeNewRecords();
    for (int round = 0; round < 20; round++) {
      try (var copy = ShardEngine.open(directory.resolve("copy" + round), RandomLog.SHARD_ID)) {
        copy.apply(records);
        CompletableFuture<?> flush = CompletableFuture.runAsync(() -> flushHistory(copy));
        for (int spin = 0; spin < round * 2000; spin++) {
          Thread.onSpinWait();
        }
        try (ShardSnapshot snapshot = copy.acquireSnapshot()) {
          flush.join();
          assertThat(snapshot.getReader().getDocCount("tag")).isEqualTo(records.operationCount());
        }
      }
    }
  }

  private static void flushHistory(ShardEngine engine) {
    try {
      engine.flushHistory();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private ShardEngine openBackup() throws IOException {
    return ShardEngine.open(directory.resolve("backup"), RandomLog.SHARD_ID, resources);
  }

  private void flushOperations() throws IOException {
    log.appendOperations(1100);
    backup.apply(takeNewRecords());
    backup.flushHistory();
  }

  private RecordBatch takeNewRecords() {
    List<RecordBatch> records =
        log.getRecords().subList(appliedRecordCount, log.getRecords().size());
    appliedRecordCount = log.getRecords().size();
    return RecordBatch.concatenate(records);
  }
}
