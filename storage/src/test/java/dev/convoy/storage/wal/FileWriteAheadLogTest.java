package dev.convoy.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class FileWriteAheadLogTest implements WriteAheadLog.Listener {
  private static final int SECTOR_BYTES = 512;

  @TempDir Path directory;
  private final List<String> replayed = new ArrayList<>();
  private final BlockingQueue<Long> durableTickets = new LinkedBlockingQueue<>();
  private final CompletableFuture<IOException> reportedFailure = new CompletableFuture<>();

  @Override
  public void onDurable(long ticket) {
    durableTickets.add(ticket);
  }

  @Override
  public void onFailure(IOException failure) {
    reportedFailure.complete(failure);
  }

  @Test
  void replaysFramesInOrderAcrossSegmentsAndRestarts() throws IOException {
    Random random = new Random(3);
    List<String> expected = new ArrayList<>();
    for (int restart = 0; restart < 5; restart++) {
      try (WriteAheadLog log = openLog(directory)) {
        assertThat(replayed).isEqualTo(expected);
        for (int ticket = 1; ticket <= 300; ticket++) {
          if (random.nextInt(100) == 0) {
            log.startSegment();
          }
          String frame =
              String.valueOf(ticket).repeat(random.nextInt(ticket == 150 ? 900_000 : 40));
          expected.add(log.getCurrentSegment() + ":" + frame);
          log.append(frame.getBytes(UTF_8), ticket);
        }
      }
      assertThat(List.copyOf(durableTickets)).isSorted().endsWith(300L);
      durableTickets.clear();
    }
  }

  @Test
  void deletesOldSegmentsButNeverTheCurrentOne() throws Exception {
    try (WriteAheadLog log = openLog(directory)) {
      appendDurably(log, "old");
      log.startSegment();
      appendDurably(log, "new");
      log.deleteSegmentsBefore(Long.MAX_VALUE);
    }
    openLog(directory).close();
    assertThat(replayed).containsExactly("2:new");
  }

  @Test
  void dropsALastBatchOfWhichAnySectorsWereLost() throws Exception {
    String unsynced = "u".repeat(3 * SECTOR_BYTES);
    Path segment = SegmentFormat.resolvePath(directory, 1);
    byte[] before;
    byte[] after;
    try (WriteAheadLog log = openLog(directory)) {
      appendDurably(log, "synced");
      before = Files.readAllBytes(segment);
      appendDurably(log, unsynced);
      after = Files.readAllBytes(segment);
    }
    // The sync marker is written only after the sync, which the simulated power loss precedes.
    int batchEnd = 64 + SegmentFormat.BATCH_HEADER_BYTES + Integer.BYTES + unsynced.length();
    Arrays.fill(after, batchEnd, after.length, (byte) 0);
    for (int persistedSectors = 0; persistedSectors < 16; persistedSectors++) {
      byte[] content = before.clone();
      for (int sector = 0; sector < 4; sector++) {
        if ((persistedSectors & (1 << sector)) != 0) {
          int offset = sector * SECTOR_BYTES;
          System.arraycopy(after, offset, content, offset, SECTOR_BYTES);
        }
      }
      Path copy = createLogDirectory(content);
      try (WriteAheadLog log = openLog(copy)) {
        appendDurably(log, "later");
      }
      openLog(copy).close();
      assertThat(replayed)
          .isEqualTo(
              persistedSectors == 15
                  ? List.of("1:synced", "1:" + unsynced, "2:later")
                  : List.of("1:synced", "2:later"));
    }
  }

  @Test
  void detectsACorruptByteOrTruncationAnywhereInSyncedData() throws Exception {
    try (WriteAheadLog log = openLog(directory)) {
      // Frames of 4 bytes need no padding, so a checksum covers every byte.
      appendDurably(log, "abcd");
      appendDurably(log, "efgh");
    }
    byte[] original = Files.readAllBytes(SegmentFormat.resolvePath(directory, 1));
    int syncedBytes =
        SegmentFormat.SEGMENT_HEADER_BYTES + 2 * (SegmentFormat.BATCH_HEADER_BYTES + 8);
    for (int offset = 0; offset < syncedBytes; offset++) {
      byte[] corrupt = original.clone();
      corrupt[offset] ^= 0x10;
      assertCorrupt(createLogDirectory(corrupt));
      assertCorrupt(createLogDirectory(Arrays.copyOf(original, offset)));
    }
  }

  @Test
  void detectsTheLossOfTheLastBatchesTogetherWithTheirMarker() throws Exception {
    try (WriteAheadLog log = openLog(directory)) {
      appendDurably(log, "abcd");
      appendDurably(log, "efgh");
    }
    Path segment = SegmentFormat.resolvePath(directory, 1);
    byte[] content = Files.readAllBytes(segment);
    int start = SegmentFormat.SEGMENT_HEADER_BYTES;
    for (int offset = start + 2 * (SegmentFormat.BATCH_HEADER_BYTES + 8) - 1;
        offset >= start;
        offset--) {
      Arrays.fill(content, offset, content.length, (byte) 0);
      Files.write(segment, content);
      assertCorrupt(directory);
    }
  }

  @Test
  void detectsAMissingSegmentAndALostSegmentEnd() throws Exception {
    try (WriteAheadLog log = openLog(directory)) {
      appendDurably(log, "first");
      log.startSegment();
      log.startSegment();
      appendDurably(log, "third");
    }
    for (int segment = 1; segment <= 3; segment++) {
      Path path = SegmentFormat.resolvePath(directory, segment);
      byte[] original = Files.readAllBytes(path);
      if (segment == 1) {
        byte[] header = Arrays.copyOf(original, SegmentFormat.SEGMENT_HEADER_BYTES);
        Files.write(path, Arrays.copyOf(header, original.length));
      } else {
        Files.delete(path);
      }
      assertCorrupt(directory);
      Files.write(path, original);
    }
  }

  @Test
  void recoversFromACrashBetweenCreatingAndSealingSegments() throws Exception {
    try (WriteAheadLog log = openLog(directory)) {
      appendDurably(log, "first");
    }
    SegmentWriter.create(directory, 2, null).close();
    try (WriteAheadLog log = openLog(directory)) {
      appendDurably(log, "second");
    }
    openLog(directory).close();
    assertThat(replayed).containsExactly("1:first", "3:second");
  }

  @Test
  void busyLogStartsItsNextSegmentInAPreparedFile() throws Exception {
    String large = "x".repeat((int) SpareSegment.MIN_USED_BYTES);
    Path spare = directory.resolve(SpareSegment.FILE_NAME);
    try (WriteAheadLog log = openLog(directory)) {
      appendDurably(log, large);
      // This task follows the preparation on the same thread.
      log.replaySealedSegments((_, _) -> {}).join();
      log.startSegment();
      appendDurably(log, "second");
      assertThat(SegmentFormat.resolvePath(directory, 2)).hasSize(SpareSegment.FILE_BYTES);
      log.startSegment();
      appendDurably(log, "third");
      assertThat(Files.size(SegmentFormat.resolvePath(directory, 3))).isLessThan(1 << 20);
    }
    Files.writeString(spare, "from an interrupted preparation");

    openLog(directory).close();

    assertThat(replayed).containsExactly("1:" + large, "2:second", "3:third");
    assertThat(spare).doesNotExist();
  }

  @Test
  void reportsNothingDurableAfterAFailure() throws Exception {
    WriteAheadLog log = openLog(directory);
    Files.createDirectory(directory.resolve("next.tmp"));
    log.startSegment();
    log.append(new byte[1], 1);
    assertThatThrownBy(log::close).hasCause(reportedFailure.get());
    assertThat(durableTickets).isEmpty();
  }

  @Test
  void intactHeaderOfALaterVersionIsRefusedAndKept() throws IOException {
    byte[] segment = Arrays.copyOf(SegmentFormat.encodeSegmentHeader(2, 1, 42).array(), 4096);
    Path logDirectory = createLogDirectory(segment);
    assertThatThrownBy(() -> openLog(logDirectory)).isInstanceOf(UnsupportedFormatException.class);
    assertThat(logDirectory.toFile().listFiles())
        .singleElement()
        .satisfies(file -> assertThat(file).hasBinaryContent(segment));
  }

  @Test
  void replaysSealedSegmentsWhileItIsOpen() throws IOException {
    try (WriteAheadLog log = openLog(directory)) {
      log.append("sealed".getBytes(UTF_8), 1);
      log.startSegment();
      log.append("current".getBytes(UTF_8), 2);
      log.replaySealedSegments((_, frame) -> replayed.add(new String(frame, UTF_8))).join();
    }
    assertThat(replayed).containsExactly("sealed");
  }

  @Test
  void scanReportsAGapWhereverAFlippedBitHidesFrames() throws Exception {
    List<String> frames = List.of("a", "b", "c", "d");
    try (WriteAheadLog log = openLog(directory)) {
      for (String frame : frames) {
        appendDurably(log, frame);
      }
    }
    byte[] original = Files.readAllBytes(SegmentFormat.resolvePath(directory, 1));
    Set<String> results = new HashSet<>();
    for (int offset = 0; offset < 160; offset++) {
      byte[] damaged = Arrays.copyOf(original, 4096);
      damaged[offset] ^= 1;
      var result = new StringBuilder();
      FileWriteAheadLog.scanDamagedLog(
          createLogDirectory(damaged),
          (_, frame) -> result.append(new String(frame, UTF_8)),
          () -> result.append(".*"));
      assertThat(String.join("", frames)).as("offset %d", offset).matches(result);
      results.add(result.toString());
    }
    assertThat(results).contains("abcd", ".*bcd", "a.*cd", "ab.*d", "abc.*");
  }

  private WriteAheadLog openLog(Path logDirectory) throws IOException {
    replayed.clear();
    return FileWriteAheadLog.open(
        logDirectory,
        (segment, frame) -> replayed.add(segment + ":" + new String(frame, UTF_8)),
        this);
  }

  private void appendDurably(WriteAheadLog log, String frame) throws InterruptedException {
    log.append(frame.getBytes(UTF_8), 1);
    durableTickets.take();
  }

  private Path createLogDirectory(byte[] firstSegment) throws IOException {
    Path copy = Files.createTempDirectory(directory, "copy");
    Files.write(SegmentFormat.resolvePath(copy, 1), firstSegment);
    return copy;
  }

  private void assertCorrupt(Path logDirectory) {
    assertThatThrownBy(() -> openLog(logDirectory)).isInstanceOf(CorruptDataException.class);
  }
}
