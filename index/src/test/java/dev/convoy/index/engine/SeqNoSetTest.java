package dev.convoy.index.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeqNoSetTest {
  private static final int SEQ_NO_BOUND = 200_000;

  @Test
  void everyVersionMatchesASortedSet() {
    var random = new SplittableRandom(1);
    var versions = new HashMap<SeqNoSet, TreeSet<Long>>();
    var model = new TreeSet<Long>();
    SeqNoSet set = SeqNoSet.EMPTY;
    for (int version = 0; version < 50; version++) {
      long[] added =
          random.longs(random.nextInt(200), 0, random.nextInt(1, SEQ_NO_BOUND)).toArray();
      set = set.withAll(added, 0, added.length);
      Arrays.stream(added).forEach(model::add);
      versions.put(set, new TreeSet<>(model));
    }
    versions.forEach(
        (actual, expected) -> {
          assertThat(LongStream.range(0, SEQ_NO_BOUND).filter(actual::contains).boxed().toList())
              .isEqualTo(List.copyOf(expected));
          long from = random.nextInt(SEQ_NO_BOUND);
          long to = from + random.nextInt(SEQ_NO_BOUND);
          assertThat(actual.countRange(from, to)).isEqualTo(expected.subSet(from, to).size());
        });
  }
}
