package dev.convoy.index.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Checks the contract of {@link LongArray}. */
public final class ArrayAssertions {
  private ArrayAssertions() {}

  /** Mixes all kinds of reads on one scanner, mostly ascending, so that its state matters. */
  public static void assertScannerReturns(LongArray array, long[] expected) {
    var random = new SplittableRandom(expected.length);
    LongArray scanner = array.openScanner();
    int next = 0;
    for (int step = 0; step < 200 && expected.length > 0; step++) {
      int from = random.nextInt(8) == 0 ? random.nextInt(expected.length) : next % expected.length;
      int count = Math.min(expected.length - from, random.nextInt(2 << random.nextInt(12)));
      long[] range = Arrays.copyOfRange(expected, from, from + count);
      switch (random.nextInt(4)) {
        case 0 ->
            assertThat(IntStream.range(from, from + count).mapToLong(scanner::get).toArray())
                .isEqualTo(range);
        case 1 -> {
          int offset = random.nextInt(2);
          long[] actual = new long[offset + count];
          scanner.copyRange(from, count, actual, offset);
          assertThat(Arrays.copyOfRange(actual, offset, actual.length)).isEqualTo(range);
        }
        case 2 -> {
          int[] actual = new int[count];
          scanner.copyRange(from, count, actual);
          assertThat(actual).isEqualTo(Arrays.stream(range).mapToInt(v -> (int) v).toArray());
        }
        default -> {
          int stride = 1 << random.nextInt(4);
          int[] indexes =
              random.nextInt(4) == 0
                  ? random.ints(count, from, from + Math.max(1, count)).toArray()
                  : IntStream.range(from, from + count)
                      .filter(_ -> random.nextInt(stride) == 0)
                      .toArray();
          long[] actual = new long[indexes.length];
          scanner.gather(indexes, indexes.length, actual);
          assertThat(actual)
              .isEqualTo(Arrays.stream(indexes).mapToLong(i -> expected[i]).toArray());
        }
      }
      next = from + count;
    }
  }
}
