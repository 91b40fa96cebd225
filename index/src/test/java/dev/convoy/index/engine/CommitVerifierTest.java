package dev.convoy.index.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.engine.segment.CommitVerifier;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.engine.segment.encoding.PagePool;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitVerifierTest {
  @TempDir Path directory;
  private List<Path> files;

  @BeforeEach
  void flushThreeSegments() throws IOException {
    try (var log = new RandomLog(directory, 3)) {
      for (int segment = 0; segment < 3; segment++) {
        log.appendOperations(1000);
        log.getPrimary().flush();
      }
      try (CommitFiles commit = log.getPrimary().acquireCommit()) {
        files = commit.listFiles();
      }
    }
  }

  @Test
  void anyFlippedBitEndsTheIntactPrefix() throws IOException {
    var random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 200; iteration++) {
      int fileIndex = random.nextInt(files.size());
      Path file = files.get(fileIndex);
      byte[] original = Files.readAllBytes(file);
      byte[] damaged = original.clone();
      damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(file, damaged);
      assertThatThrownBy(() -> CommitVerifier.verifyFile(file))
          .isInstanceOf(CorruptDataException.class);
      assertThat(CommitVerifier.listIntactPrefix(directory, RandomLog.SHARD_ID))
          .isEqualTo(files.subList(0, fileIndex));
      Files.write(file, original);
    }
    assertThat(CommitVerifier.listIntactPrefix(directory, RandomLog.SHARD_ID)).isEqualTo(files);
  }

  @AfterEach
  void restorePool() {
    PagePool.configurePool(64 << 20);
  }

  /** A pooled page keeps its verified bytes until it is evicted. The scrub must not trust it. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20})
  void bitThatFlipsAfterItsFirstReadFailsMergesHistoryReadsAndTheScrub(long poolBytes)
      throws IOException {
    PagePool.configurePool(poolBytes);
    Path file = files.getFirst();
    byte[] original = Files.readAllBytes(file);
    List<ThrowingConsumer<ShardEngine>> readers =
        List.of(
            engine -> {
              PagePool.configurePool(poolBytes);
              engine.forceMerge(1);
            },
            engine -> {
              PagePool.configurePool(poolBytes);
              engine.readHistory(0, 1000);
            },
            engine -> engine.verifyFiles(_ -> {}));
    for (ThrowingConsumer<ShardEngine> reader : readers) {
      try (var engine = ShardEngine.open(file.getParent(), RandomLog.SHARD_ID)) {
        engine.readHistory(0, 1000);
        engine.verifyFiles(_ -> {});
        byte[] damaged = original.clone();
        damaged[200] ^= 1;
        Files.write(file, damaged, StandardOpenOption.WRITE);

        assertThatThrownBy(() -> reader.accept(engine)).isInstanceOf(CorruptDataException.class);
      }
      Files.write(file, original, StandardOpenOption.WRITE);
      assertThat(CommitVerifier.listIntactPrefix(directory, RandomLog.SHARD_ID)).isEqualTo(files);
    }
  }

  /** Reading past the end of a mapped file raises SIGBUS, as a bad sector does. */
  @Test
  void unreadablePageFailsTheReadAndNotTheProcess() throws IOException {
    Path file = files.getFirst();
    Segment segment =
        Segment.open(
            directory, SegmentName.parse(file.getFileName().toString()), RandomLog.SHARD_ID);
    Files.write(file, new byte[0]);
    assertThatThrownBy(
            () ->
                ShardReadException.attributeFailure(
                    RandomLog.SHARD_ID,
                    () -> {
                      segment.preloadColumns();
                      return segment.readContent();
                    }))
        .isInstanceOf(ShardReadException.class)
        .hasCauseInstanceOf(CorruptDataException.class);
    segment.release();
  }

  /** A directory can be opened as a file, and every read of it fails, as that of a bad sector. */
  @Test
  void unreadableEndOfAFileIsDamage() throws IOException {
    Files.delete(files.getFirst());
    Files.createDirectory(files.getFirst());
    assertThatThrownBy(() -> CommitVerifier.verifyFile(files.getFirst()))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void scrubContinuesAfterAFileThatCannotBeOpened() throws IOException {
    try (var engine = ShardEngine.open(directory, RandomLog.SHARD_ID)) {
      Files.delete(files.getFirst());
      Files.createSymbolicLink(files.getFirst(), files.getFirst());
      assertThatThrownBy(() -> engine.verifyFiles(_ -> {})).isInstanceOf(IOException.class);
      byte[] damaged = Files.readAllBytes(files.getLast());
      damaged[200] ^= 1;
      Files.write(files.getLast(), damaged, StandardOpenOption.WRITE);

      assertThatThrownBy(() -> engine.verifyFiles(_ -> {}))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void directoryThatCannotBeListedHasNoIntactFile() throws IOException {
    assertThat(CommitVerifier.listIntactPrefix(files.getFirst(), RandomLog.SHARD_ID)).isEmpty();
  }
}
