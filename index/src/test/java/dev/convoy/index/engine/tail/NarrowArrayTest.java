package dev.convoy.index.engine.tail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NarrowArrayTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1_800_000_000_000L, Long.MIN_VALUE, Long.MAX_VALUE})
  void viewsKeepTheirValuesWhileTheArrayWidens(long firstValue) {
    var random = new SplittableRandom(1);
    var array = new NarrowArray(firstValue != 0);
    var values = new ArrayList<Long>();
    var views = new ArrayList<NarrowArray.View>();
    for (int index = 0; index < 10 * Long.SIZE; index++) {
      values.add(firstValue + (random.nextLong() >>> (Long.SIZE - 1 - index / 10)));
      array.set(index, values.getLast());
      views.add(array.createView());
    }
    for (int count = 1; count <= views.size(); count++) {
      NarrowArray.View view = views.get(count - 1);
      assertThat(IntStream.range(0, count).mapToObj(view::get).toList())
          .isEqualTo(values.subList(0, count));
      long value = values.get(random.nextInt(count));
      int from = random.nextInt(count + 1);
      int distance = values.subList(from, count).indexOf(value);
      assertThat(view.findNext(value, from, count))
          .isEqualTo(distance < 0 ? count : from + distance);
    }
  }
}
