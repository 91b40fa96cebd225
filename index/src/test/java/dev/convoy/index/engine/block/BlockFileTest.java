package dev.convoy.index.engine.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.engine.column.ArrayAssertions;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlockFileTest {
  private static final SectionType KNOWN = new SectionType(1, 1, true);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 255, 257, 1023, 1024, 1025, 5000})
  void arraysReturnTheirValues(int count) throws IOException {
    var random = new SplittableRandom(count);
    List<IntToLongFunction> generators =
        List.of(
            index -> index,
            _ -> Long.MIN_VALUE,
            _ -> random.nextLong(),
            _ -> random.nextLong() >> random.nextInt(64),
            index -> index / 9 * 7919L % 1000,
            index -> 1000L * index + random.nextInt(50));
    for (IntToLongFunction generator : generators) {
      assertRoundTrip(IntStream.range(0, count).mapToLong(generator).toArray(), 0);
    }
    for (int limit : new int[] {1, 2, 1000, Integer.MAX_VALUE}) {
      long[] lists = random.longs(count, 0, limit).toArray();
      Arrays.sort(lists, 0, count / 2);
      assertRoundTrip(lists, limit);
    }
  }

  @Test
  void unknownOptionalSectionsAreIgnored() throws IOException {
    Path path = writeSections(new SectionType(99, 1, false), KNOWN, new SectionType(1, 2, false));
    try (var file = new BlockFile(path, List.of(KNOWN))) {
      file.readAllBytes(_ -> {});
      assertThat(file.readHeader(KNOWN, "name").readString()).isEqualTo(KNOWN.toString());
    }
  }

  @Test
  void unknownRequiredSectionIsRefused() throws IOException {
    Path path = writeSections(KNOWN, new SectionType(1, 2, true));
    assertThatThrownBy(() -> new BlockFile(path, List.of(KNOWN)))
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("section kind 1 in version 2");
  }

  @Test
  void interruptedReaderDoesNotCloseTheFile() throws IOException {
    try (var file = new BlockFile(writeSections(KNOWN), List.of(KNOWN))) {
      Thread.currentThread().interrupt();
      try {
        assertThat(file.readHeader(KNOWN, "name").readString()).isEqualTo(KNOWN.toString());
      } finally {
        assertThat(Thread.interrupted()).isTrue();
      }
      file.readAllBytes(_ -> {});
    }
  }

  @Test
  void truncationAfterOpeningIsReported() throws IOException {
    Path path = writeSections(KNOWN);
    try (var file = new BlockFile(path, List.of(KNOWN))) {
      Files.write(path, new byte[3]);
      assertThatThrownBy(() -> file.readHeader(KNOWN, "name"))
          .isInstanceOf(CorruptDataException.class)
          .hasMessageContaining("truncated");
    }
  }

  @Test
  void searchOfALongListReadsTheIndexAndOneBlock() throws IOException {
    var random = new SplittableRandom(1);
    long[] lists = random.longs(60_000, 0, 40_000).toArray();
    int[] ends = {0, 10, 2048, 5000, lists.length};
    IntStream.range(1, ends.length).forEach(list -> Arrays.sort(lists, ends[list - 1], ends[list]));
    Path path = directory.resolve("lists");
    try (var output = new BlockFileWriter(path, BlockFileWriter.LATEST_VERSION)) {
      var arrays = new BlockArrayWriter(output, new ByteWriter(16));
      arrays.writeIndexedLists(lists, lists.length, 40_000);
      output.finishSection(KNOWN, "", arrays.header(), true);
      output.finishFile();
    }
    try (var file = new BlockFile(path, List.of(KNOWN))) {
      LongArray scanner = BlockArray.read(file, file.readHeader(KNOWN, "")).openScanner();
      long openReadCount = file.getReadCount();
      var _ = scanner.findLowerBound(5000, lists.length, 30_000);
      assertThat(file.getReadCount() - openReadCount).isEqualTo(2);
      for (int round = 0; round < 3_000; round++) {
        int list = random.nextInt(1, ends.length);
        int from = random.nextInt(ends[list - 1], ends[list] + 1);
        int to = random.nextInt(from, ends[list] + 1);
        long target = random.nextInt(-10, 40_010);
        assertThat(scanner.findLowerBound(from, to, target))
            .isEqualTo(from + Arrays.stream(lists, from, to).filter(doc -> doc < target).count());
      }
    }
  }

  @Test
  void scanReadsManyBlocksAtOnce() throws IOException {
    long[] values = new SplittableRandom(1).longs(200_000, 0, 1000).toArray();
    assertRoundTrip(values, 0);
    try (var file = new BlockFile(directory.resolve("array"), List.of(KNOWN))) {
      BlockArray.read(file, file.readHeader(KNOWN, "")).copyTo(values, 0, values.length);
      assertThat(file.getReadCount()).isLessThan(20);
    }
  }

  @Test
  void scanReportsDamageInEveryBlock() throws IOException {
    long[] values = new SplittableRandom(1).longs(20 * BlockArray.BLOCK_SIZE, 0, 256).toArray();
    assertRoundTrip(values, 0);
    Path path = directory.resolve("array");
    byte[] intact = Files.readAllBytes(path);
    for (int offset = 0; offset < values.length; offset += 499) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= 1;
      Files.write(path, damaged);
      try (var file = new BlockFile(path, List.of(KNOWN))) {
        BlockArray array = BlockArray.read(file, file.readHeader(KNOWN, ""));
        assertThatThrownBy(() -> array.copyTo(new long[values.length], 0, values.length))
            .isInstanceOf(CorruptDataException.class);
      }
    }
  }

  private Path writeSections(SectionType... types) throws IOException {
    Path path = directory.resolve("sections");
    try (var output = new BlockFileWriter(path, BlockFileWriter.LATEST_VERSION)) {
      for (SectionType type : types) {
        var header = new ByteWriter(16);
        header.writeString(type.toString());
        output.finishSection(type, "name", header, false);
      }
      output.finishFile();
    }
    return path;
  }

  /** A positive {@code limit} selects the encoding of ascending lists. */
  private void assertRoundTrip(long[] expected, int limit) throws IOException {
    Path path = directory.resolve("array");
    int count = expected.length;
    try (var output = new BlockFileWriter(path, BlockFileWriter.LATEST_VERSION)) {
      var arrays = new BlockArrayWriter(output, new ByteWriter(16));
      if (limit > 0) {
        arrays.writeAscendingLists(expected, count, limit);
      } else {
        arrays.writeValues(expected, count);
      }
      output.finishSection(KNOWN, "", arrays.header(), count % 2 == 0);
      output.finishFile();
    }
    try (var file = new BlockFile(path, List.of(KNOWN))) {
      BlockArray array = BlockArray.read(file, file.readHeader(KNOWN, ""));
      ArrayAssertions.assertScannerReturns(array, expected);
      long[] actual = new long[count];
      array.copyTo(actual, 0, count);
      assertThat(actual).isEqualTo(expected);
      assertThat(IntStream.range(0, count).mapToLong(array::get).toArray()).isEqualTo(expected);
      for (int stride : new int[] {1, 2, 37}) {
        int[] indexes =
            IntStream.range(0, count).map(index -> (5 + index * stride) % count).toArray();
        array.gather(indexes, count, actual);
        assertThat(actual)
            .isEqualTo(Arrays.stream(indexes).mapToLong(index -> expected[index]).toArray());
      }
      int[] range = new int[count - count / 3];
      array.copyRange(count / 3, range.length, range);
      assertThat(range)
          .isEqualTo(
              Arrays.stream(expected, count / 3, count).mapToInt(value -> (int) value).toArray());
    }
  }
}
