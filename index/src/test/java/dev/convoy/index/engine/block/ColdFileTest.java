package dev.convoy.index.engine.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdFileTest {
  private final Random random = new Random(1);
  private final byte[] content = new byte[1 << 20];
  private Path path;

  @BeforeEach
  void writeUncachedFile(@TempDir Path directory) throws IOException {
    random.nextBytes(content);
    path =
        Files.write(
            directory.resolve("file"), content, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    int descriptor = SystemCalls.openFile(path);
    SystemCalls.adviseRange(descriptor, 0, 0, SystemCalls.ADVICE_DONT_NEED);
    SystemCalls.closeFile(descriptor);
  }

  @Test
  void readsCachedUncachedAndReleasedRanges() throws IOException {
    try (var file = new ColdFile(path, new ColdRanges(4))) {
      for (int count = 0; count < 300; count++) {
        int start = random.nextInt(content.length - 20_000);
        int end = start + random.nextInt(20_000);
        assertThat(file.readRange(start, end)).isEqualTo(Arrays.copyOfRange(content, start, end));
      }
      assertThat(file.readRange(0, content.length)).isEqualTo(content);
    }
  }

  @Test
  void staysReadableAfterAnInterruptAndADeletionUntilItIsClosed() throws IOException {
    var file = new ColdFile(path);
    Files.delete(path);
    Thread.currentThread().interrupt();
    byte[] first = file.readRange(0, 1);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(first).containsExactly(content[0]);
    assertThatThrownBy(() -> file.readRange(10, content.length + 1L))
        .isInstanceOf(CorruptDataException.class);

    file.close();
    file.close();
    assertThatThrownBy(() -> file.readRange(0, 1)).isInstanceOf(ClosedChannelException.class);
    assertThatThrownBy(() -> new ColdFile(path)).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void readsAheadOfInterleavedScansButNotOfAFewAdjacentBlocks() {
    var detector = new ScanDetector();
    long[] requestedEnds = new long[3];
    for (int block = 0; block < 2000; block++) {
      for (int column = 0; column < requestedEnds.length; column++) {
        long start = column * 100_000_000L + block * 2000L;
        int readAheadBytes = detector.recordRead(start, start + 2000);
        if (block < 8) {
          assertThat(readAheadBytes).isEqualTo(ScanDetector.NO_SCAN);
        } else if (block > 10) {
          assertThat(requestedEnds[column]).isGreaterThan(start + 2000);
        }
        requestedEnds[column] = Math.max(requestedEnds[column], start + 2000 + readAheadBytes);
      }
    }
  }

  @Test
  void randomReadsOfASmallFileAreNoScan() {
    var detector = new ScanDetector();
    assertThat(
            random.longs(5000, 0, 1 << 20).map(start -> detector.recordRead(start, start + 2000)))
        .containsOnly((long) ScanDetector.NO_SCAN);
  }

  @Test
  void releasesARangeAfterItsFirstMissAndKeepsItAfterItsSecond() throws IOException {
    try (var file = new ColdFile(path)) {
      var ranges = new ColdRanges(1);
      var first = new ColdRanges.Range(file, 0, 4096);
      var second = new ColdRanges.Range(file, 4096, 8192);
      assertThat(ranges.recordMiss(first)).isNull();
      assertThat(ranges.recordMiss(second)).isEqualTo(first);
      assertThat(ranges.recordMiss(second)).isNull();
    }
  }
}
