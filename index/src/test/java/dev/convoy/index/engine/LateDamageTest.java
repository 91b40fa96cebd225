package dev.convoy.index.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.segment.encoding.PagePool;
import dev.convoy.index.engine.segment.encoding.VerifiedCache;
import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file changes under its mapping, as when the kernel reads a page again from a faulty disk. */
class LateDamageTest {
  @TempDir Path directory;
  private RandomLog log;
  private ShardEngine engine;
  private Path file;

  @BeforeEach
  void flushSegment() throws IOException {
    log = new RandomLog(directory, 3);
    engine = log.getPrimary();
    log.appendOperations(1500);
    engine.flush();
    try (CommitFiles commit = engine.acquireCommit()) {
      file = commit.listFiles().getFirst();
    }
  }

  @AfterEach
  void closeEngine() {
    log.close();
  }

  @Test
  void searchesReturnStoredValuesOrFail() throws IOException {
    assertCorrectOrCorrupt(() -> LuceneOracle.assertMatchesModel(engine, log));
  }

  @Test
  void lookupsOfUpdatesReturnStoredSourcesOrFail() throws IOException {
    assertCorrectOrCorrupt(
        () -> {
          for (RandomLog.ExpectedDocument expected : log.getLiveDocuments().values()) {
            ShardSnapshot.StoredDocument actual = engine.findDocument(expected.stored().id());
            assertThat(Objects.requireNonNull(actual).source())
                .isEqualTo(expected.stored().source());
          }
        });
  }

  @Test
  void scrubFindsDamageInAnUnloadedShard() throws IOException {
    engine.tryUnload();
    assertThat(engine.tryUnload()).isTrue();
    engine.verifyFiles(_ -> {});
    flipBits(Files.size(file) / 2, Long.MAX_VALUE / 2);

    assertThatThrownBy(() -> engine.verifyFiles(_ -> {})).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void scrubIgnoresFilesThatAMergeDeletesMeanwhile() throws IOException {
    log.appendOperations(100);
    engine.flush();

    engine.verifyFiles(
        _ -> {
          try {
            engine.forceMerge(1);
          } catch (IOException failure) {
            throw new AssertionError(failure);
          }
        });
    assertThat(file).doesNotExist();
  }

  /** Damages every part of the file after {@code reads} has used it. */
  private void assertCorrectOrCorrupt(ThrowingCallable reads) throws IOException {
    assertThat(catchThrowable(reads)).isNull();
    flipBits(100, 61);

    assertThat(catchThrowable(reads))
        .satisfiesAnyOf(
            failure -> assertThat(failure).isNull(),
            failure -> assertThat(failure).isInstanceOf(CorruptDataException.class));
    VerifiedCache.configureCaches(16 << 20);
    PagePool.configurePool(64 << 20);
    assertThat(catchThrowable(reads)).isInstanceOf(CorruptDataException.class);
  }

  private void flipBits(long firstOffset, long stride) throws IOException {
    try (var output = new RandomAccessFile(file.toFile(), "rw")) {
      for (long offset = firstOffset; offset < output.length(); offset += stride) {
        output.seek(offset);
        int value = output.read();
        output.seek(offset);
        output.write(value ^ 1);
      }
    }
  }
}
