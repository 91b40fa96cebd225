package dev.convoy.index.engine.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
    verifyArray(
        values,
        array -> {
          long[] copy = new long[count];
          array.copyTo(copy, 0, count);
          assertThat(copy).isEqualTo(values);
          assertThat(IntStream.range(0, count).mapToLong(array::get).toArray()).isEqualTo(values);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 128, 5000})
  void searchesAndCopiesAscendingValues(int count) throws IOException {
    var random = new SplittableRandom(count);
    int[] values = random.ints(count, 0, 30).sorted().toArray();
    verifyArray(
        Arrays.stream(values).asLongStream().toArray(),
        array ->
            IntStream.range(-1, 32)
                .forEach(
                    key -> {
                      long belowCount = Arrays.stream(values).filter(value -> value < key).count();
                      assertThat(array.findLastBelow(key, count))
                          .isEqualTo(Math.max(0, belowCount - 1));
                      int from = random.nextInt(count);
                      int[] range = new int[random.nextInt(count - from + 1)];
                      array.copyRange(from, range.length, range);
                      assertThat(range)
                          .isEqualTo(Arrays.copyOfRange(values, from, from + range.length));
                    }));
  }

  private void verifyArray(long[] values, Consumer<PackedArray> assertions) throws IOException {
    Path file = directory.resolve("array");
    try (var output = new SegmentOutput(file)) {
      var metadata = new ByteWriter(16);
      PackedArray.write(values, values.length, output, metadata);
      output.finishFile(metadata);
    }
    try (var input = new SegmentInput(file)) {
      PackedArray array = PackedArray.read(input, input.readMetadata());
      input.verifyRange(0, array.headersOffset());
      assertions.accept(array);
    }
  }
}
