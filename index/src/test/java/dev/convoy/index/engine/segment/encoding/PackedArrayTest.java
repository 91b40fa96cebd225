package dev.convoy.index.engine.segment.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.engine.column.ArrayAssertions;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedArrayTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 127, 128, 129, 100_000})
  void roundTripsEveryBitWidth(int count) throws IOException {
    var random = new SplittableRandom(count);
    long[] values =
        IntStream.range(0, count)
            .mapToLong(index -> random.nextLong() >> (index / 128 % 64))
            .toArray();
    verifyRoundTrip(values);
  }

  @Test
  void roundTripsAscendingBlocksOfEveryMagnitude() throws IOException {
    var random = new SplittableRandom(1);
    long[] values = new long[1000 * 128];
    for (int from = 0; from < values.length; from += 128) {
      long maxStep = 1L << random.nextInt(random.nextBoolean() ? 16 : 57);
      values[from] = random.nextLong() >> random.nextInt(64);
      for (int index = from + 1; index < from + 128; index++) {
        values[index] = values[index - 1] + random.nextLong(maxStep + 1);
      }
    }
    verifyRoundTrip(values);
  }

  @Test
  void evenlyAscendingValuesTakeOnlyHeaders() throws IOException {
    assertThat(verifyRoundTrip(LongStream.range(0, 1280).toArray())).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 6})
  void decimalsTakeTheBitsOfTheirDigits(int scale) throws IOException {
    var random = new SplittableRandom(scale);
    for (FieldType type : List.of(FieldType.FLOAT, FieldType.DOUBLE)) {
      long[] values =
          random
              .longs(1280, -30_000, 30_000)
              .map(digits -> type.encodeDouble(BigDecimal.valueOf(digits, scale).doubleValue()))
              .toArray();
      values[5] = type.encodeDouble(-0.0);
      assertThat(verifyRoundTrip(values)).isEqualTo(2 * values.length);

      values[1000] = type.encodeDouble(random.nextDouble() * 1e-5);
      verifyRoundTrip(values);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 128, 5000})
  void searchesAndCopiesAscendingValues(int count) throws IOException {
    var random = new SplittableRandom(count);
    int[] values = random.ints(count, 0, 300).sorted().toArray();
    verifyArray(
        Arrays.stream(values).asLongStream().toArray(),
        array ->
            IntStream.range(-1, 302)
                .forEach(
                    key -> {
                      long belowCount = Arrays.stream(values).filter(value -> value < key).count();
                      assertThat(array.findLastBelow(key, count))
                          .isEqualTo(Math.max(0, belowCount - 1));
                      int from = random.nextInt(count);
                      int to = random.nextInt(from, count + 1);
                      assertThat(array.openScanner().findLowerBound(from, to, key))
                          .isEqualTo(Math.clamp(belowCount, from, to));
                      int[] range = new int[random.nextInt(count - from + 1)];
                      array.copyRange(from, range.length, range);
                      assertThat(range)
                          .isEqualTo(Arrays.copyOfRange(values, from, from + range.length));
                    }));
  }

  /** Returns the size of the blocks in bytes. */
  private int verifyRoundTrip(long[] values) throws IOException {
    int count = values.length;
    return verifyArray(
        values,
        array -> {
          ArrayAssertions.assertScannerReturns(array, values);
          long[] copy = new long[count];
          array.copyTo(copy, 0, count);
          assertThat(copy).isEqualTo(values);
          assertThat(IntStream.range(0, count).mapToLong(array::get).toArray()).isEqualTo(values);
          Arrays.fill(copy, 0);
          array.gather(IntStream.range(0, count).toArray(), count, copy);
          assertThat(copy).isEqualTo(values);
        });
  }

  private int verifyArray(long[] values, Consumer<PackedArray> assertions) throws IOException {
    Path file = directory.resolve("array");
    try (var output = new SegmentOutput(file, true)) {
      var metadata = new ByteWriter(16);
      PackedArray.writeNumbers(values, values.length, new long[values.length], output, metadata);
      output.finishFile(metadata);
    }
    try (var input = new SegmentInput(file)) {
      PackedArray array = PackedArray.readNumbers(input, input.readMetadata());
      assertions.accept(array);
      return array.headersOffset();
    }
  }
}
