package dev.convoy.index.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.document.BitReader;
import dev.convoy.index.document.BitWriter;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IntegerColumnTest {
  private final Random random = new Random(1);

  @Test
  void anyValuesRoundTrip() {
    for (int round = 0; round < 3000; round++) {
      int count = 1 + random.nextInt(round % 50 == 0 ? 3000 : 130);
      measureRoundTrip(Stream.generate(() -> generateValues(count)).limit(4).toList());
    }
  }

  @Test
  void outliersAndTrendsDoNotWidenTheOtherValues() {
    long[] outliers =
        createValues(index -> index % 50 == 7 ? random.nextLong() : random.nextInt(16));
    long[] ascending = createValues(index -> 1_000_000L * index + random.nextInt(8));
    assertThat(measureRoundTrip(List.of(outliers))).isLessThan(120);
    assertThat(measureRoundTrip(List.of(ascending))).isLessThan(100);
  }

  @Test
  void columnsShareTheRunsOfAKey() {
    long[] keys = random.longs(32, 0, 1L << 32).toArray();
    long[] key = createValues(index -> keys[index / 4]);
    long[] position = createValues(index -> keys[31 - index / 4] + random.nextInt(8));
    // Two columns of 32 first values, one bitmap, 96 differences of 4 bits, and the headers.
    assertThat(measureRoundTrip(List.of(position, key))).isLessThan(2 * 128 + 16 + 48 + 16);
  }

  private static long[] createValues(IntToLongFunction generator) {
    return IntStream.range(0, 128).mapToLong(generator).toArray();
  }

  private long[] generateValues(int count) {
    long base = random.nextLong() >> random.nextInt(64);
    long slope = random.nextBoolean() ? 0 : random.nextLong() >> random.nextInt(64);
    int noiseShift = random.nextInt(64);
    int runLength = 1 + random.nextInt(5);
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      if (random.nextInt(80) == 0) {
        values[index] = random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
      } else if (index > 0 && random.nextInt(runLength) > 0) {
        values[index] = values[index - 1];
      } else {
        values[index] = base + slope * index + (random.nextLong() >> noiseShift);
      }
    }
    return values;
  }

  private static int measureRoundTrip(List<long[]> columns) {
    var writer = new IntegerColumnWriter();
    var output = new BitWriter();
    for (var prepared : columns.stream().map(writer::prepareColumn).toList()) {
      writer.writeColumn(prepared, output);
    }
    var bytes = new ByteWriter(0);
    output.copyTo(bytes);
    var input = new BitReader();
    input.reset(bytes.toByteArray(), 0);
    var reader = new IntegerColumnReader(input);
    for (long[] expected : columns) {
      IntegerColumn column = reader.readColumn(expected.length);
      for (int count : List.of(expected.length, expected.length / 2)) {
        long[] copied = new long[count];
        column.copyTo(copied, count);
        assertThat(copied).isEqualTo(Arrays.copyOf(expected, count));
      }
      assertThat(IntStream.range(0, expected.length).mapToLong(column::getValue).toArray())
          .isEqualTo(expected);
    }
    return bytes.length();
  }
}
