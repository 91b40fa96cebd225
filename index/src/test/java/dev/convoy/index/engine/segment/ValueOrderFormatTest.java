package dev.convoy.index.engine.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.ValueOrder;
import dev.convoy.index.engine.segment.encoding.ArrayWriter;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ValueOrderFormatTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 63, 64, 65, 4096, 9001})
  void ranksAgreeWithAScan(int count) throws IOException {
    var random = new SplittableRandom(count);
    List<LongSupplier> generators =
        List.of(
            () -> 7,
            random::nextLong,
            () -> random.nextLong(-20, 20),
            () -> random.nextLong() >> random.nextInt(64),
            () -> random.nextInt(10) > 0 ? 200 : random.nextLong(190, 600),
            () -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE - random.nextInt(3));
    for (LongSupplier generator : generators) {
      long[] values = LongStream.generate(generator).limit(count).toArray();
      long[] sorted = Arrays.stream(values).sorted().toArray();
      for (boolean mayOmitRanks : new boolean[] {false, true}) {
        ValueOrder order = writeAndRead(values, mayOmitRanks);
        for (int round = 0; round < 60; round++) {
          long min = values[random.nextInt(count)] + random.nextInt(-1, 2);
          long max = random.nextInt(4) == 0 ? min : values[random.nextInt(count)];
          assertRange(order, values, round == 0 ? Long.MIN_VALUE : min, max);
          int rank = random.nextInt(count);
          assertThat(order.getValue(rank)).isEqualTo(sorted[rank]);
        }
      }
    }
  }

  @Test
  void onlyTheTailsOfFrequentValuesAreListed() throws IOException {
    ValueOrder order =
        writeAndRead(LongStream.range(0, 8_000).map(index -> index % 80).toArray(), true);
    assertThat(order.isListed(order.findRanks(0, 9))).isTrue();
    assertThat(order.isListed(order.findRanks(70, 99))).isTrue();
    assertThat(order.unlisted().distinctCount()).isEqualTo(60);
  }

  private static void assertRange(ValueOrder order, long[] values, long min, long max) {
    int[] expected =
        IntStream.range(0, values.length)
            .filter(index -> values[index] >= min && values[index] <= max)
            .toArray();
    ValueOrder.Ranks ranks = order.findRanks(min, max);
    assertThat(ranks.from()).isEqualTo(Arrays.stream(values).filter(value -> value < min).count());
    assertThat(ranks.getCount()).isEqualTo(expected.length);
    if (order.isListed(ranks)) {
      IntStream.Builder actual = IntStream.builder();
      order.visitIndexes(ranks, (batch, count) -> Arrays.stream(batch, 0, count).forEach(actual));
      assertThat(actual.build().sorted().toArray()).isEqualTo(expected);
    }
  }

  private static ValueOrder writeAndRead(long[] values, boolean mayOmitRanks) throws IOException {
    var buffer = new ValueBuffer();
    buffer.reset(values.length);
    buffer.values = values;
    buffer.count = values.length;
    var arrays = new ArrayDeque<LongArray>();
    ArrayWriter writer =
        (elements, count) -> arrays.add(new LongArray.OfLongs(Arrays.copyOf(elements, count)));
    var metadata = new ByteWriter(16);
    new ValueOrderFormat(buffer, values).writeOrder(metadata, writer, writer, mayOmitRanks);
    return ValueOrderFormat.readOrder(
        new LongArray.OfLongs(values),
        values.length,
        new ByteReader(metadata.toByteArray()),
        arrays::remove);
  }
}
