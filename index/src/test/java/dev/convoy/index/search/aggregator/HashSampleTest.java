package dev.convoy.index.search.aggregator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Every node must give a value the same hash, by whichever path. */
final class HashSampleTest {
  @Test
  void hashOfALongEqualsThatOfItsEncoding() {
    var random = new Random(1);
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long key :
          new long[] {1L << shift, (1L << shift) - 1, -1L << shift, random.nextLong() >> shift}) {
        assertThat(HashSample.computeHash(key))
            .as("%d", key)
            .isEqualTo(HashSample.computeHash(key, new ByteWriter(1)));
      }
    }
  }
}
