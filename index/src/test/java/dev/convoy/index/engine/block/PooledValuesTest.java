package dev.convoy.index.engine.block;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.engine.column.ArrayAssertions;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.segment.encoding.PagePool;
import dev.convoy.index.engine.segment.encoding.PooledArray;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PooledValuesTest {
  private static final SectionType SECTION = new SectionType(1, 1, true);
  private static final long FRAME_BYTES = 64 << 10;

  @TempDir Path directory;
  private final List<BlockFile> files = new ArrayList<>();

  @BeforeEach
  void emptyPool() {
    PagePool.configurePool(64 << 20);
  }

  @AfterEach
  void closeFiles() throws IOException {
    for (BlockFile file : files) {
      file.close();
    }
    emptyPool();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 13, 22, 32, 57, 58, 64})
  void valuesAreEqualWhilePagesAreLoadedAndAfterwards(int width) throws IOException {
    long[] values =
        new SplittableRandom(width).longs(70_001).map(value -> value >> -width).toArray();
    values[3] = -1L << (width - 1);
    LongArray array = writeArray(values, 0);
    for (int round = 0; round < 4; round++) {
      ArrayAssertions.assertScannerReturns(array, values);
    }
    scanArray(array, values, 3);
    assertThat(IntStream.range(0, values.length))
        .allMatch(index -> PooledValues.isPooled(array, index));
    ArrayAssertions.assertScannerReturns(array, values);
  }

  @Test
  void searchOfAListCrossesPooledAndAbsentPages() throws IOException {
    var random = new SplittableRandom(1);
    long[] list = random.longs(300_000, 0, 1 << 24).sorted().toArray();
    LongArray array = writeArray(list, 1 << 24);
    for (int round = 0; round < 3_000; round++) {
      int from = random.nextInt(list.length);
      int to = random.nextInt(from, list.length + 1);
      long target = random.nextInt(1 << 24);
      assertThat(array.openScanner().findLowerBound(from, to, target))
          .isEqualTo(new LongArray.OfLongs(list).findLowerBound(from, to, target));
    }
    assertThat(PagePool.getUsedBytes()).isPositive();
  }

  @Test
  void oneScanLoadsNothingAndClosingFreesEveryFrame() throws IOException {
    long[] values = new SplittableRandom(1).longs(100_000, 0, 1 << 20).toArray();
    LongArray array = writeArray(values, 0);
    scanArray(array, values, 1);
    assertThat(PagePool.getUsedBytes()).isZero();

    scanArray(array, values, 1);
    BlockFile file = files.getLast();
    long readCount = file.getReadCount();
    System.gc();
    scanArray(BlockArray.readPooled(file, file.readHeader(SECTION, "")), values, 1);
    assertThat(file.getReadCount()).isEqualTo(readCount);

    file.close();
    assertThat(PagePool.getUsedBytes()).isZero();
  }

  @Test
  void fullPoolAdmitsNoPageForTwoScansAndNeverAnArrayAboveAQuarterOfIt() throws IOException {
    PagePool.configurePool(4 * FRAME_BYTES);
    long[] values = new SplittableRandom(1).longs(8192).toArray();
    for (int frame = 0; frame < 4; frame++) {
      scanArray(writeArray(values, 0), values, 2);
    }
    LongArray late = writeArray(values, 0);
    scanArray(late, values, 2);
    assertThat(PooledValues.isPooled(late, 0)).isFalse();
    scanArray(late, values, 2);
    assertThat(PooledValues.isPooled(late, 0)).isTrue();

    long[] moreValues = Arrays.copyOf(values, values.length + 1);
    LongArray large = writeArray(moreValues, 0);
    scanArray(large, moreValues, 8);
    assertThat(PooledValues.isPooled(large, 0)).isFalse();
  }

  @Test
  void derivedPageOutlastsStoredOnesButNotForever() throws IOException {
    PagePool.configurePool(4 * FRAME_BYTES);
    long[] values = new SplittableRandom(1).longs(8192).toArray();
    var derived = new PooledArray(values.length, 0, Long.SIZE);
    derived.loadPages(new LongArray.OfLongs(values));
    for (int loadCount = 1; loadCount <= 16; loadCount++) {
      scanArray(writeArray(values, 0), values, 4);
      assertThat(derived.contains(0)).isEqualTo(loadCount <= 12);
    }
  }

  @Test
  void readersSeeOnlyTheirOwnValuesWhileFramesAreReused() throws IOException {
    PagePool.configurePool(8 * FRAME_BYTES);
    List<long[]> values =
        IntStream.range(0, 12)
            .mapToObj(seed -> new SplittableRandom(seed).longs(16_384).toArray())
            .toList();
    List<LongArray> arrays = new ArrayList<>();
    for (long[] expected : values) {
      arrays.add(writeArray(expected, 0));
    }
    IntStream.range(0, 360)
        .parallel()
        .forEach(
            round ->
                ArrayAssertions.assertScannerReturns(
                    arrays.get(round % 12), values.get(round % 12)));
  }

  private static void scanArray(LongArray array, long[] expected, int scanCount) {
    for (int scan = 0; scan < scanCount; scan++) {
      long[] actual = new long[expected.length];
      array.copyTo(actual, 0, actual.length);
      assertThat(actual).isEqualTo(expected);
    }
  }

  /** A positive {@code limit} selects the encoding of ascending lists. */
  private LongArray writeArray(long[] values, int limit) throws IOException {
    Path path = directory.resolve("array-" + files.size());
    try (var output = new BlockFileWriter(path, BlockFileWriter.LATEST_VERSION)) {
      var arrays = new BlockArrayWriter(output, new ByteWriter(16));
      if (limit > 0) {
        arrays.writeIndexedLists(values, values.length, limit);
      } else {
        arrays.writeValues(values, values.length);
      }
      output.finishSection(SECTION, "", arrays.header(), true);
      output.finishFile();
    }
    files.add(new BlockFile(path, List.of(SECTION)));
    return BlockArray.readPooled(files.getLast(), files.getLast().readHeader(SECTION, ""));
  }
}
