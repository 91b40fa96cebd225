package dev.convoy.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.TimeRangeSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeRangesTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void summariesAndTheirMergesContainEveryTimestamp() {
    var random = new Random(1);
    for (int round = 0; round < 50; round++) {
      long[] first = drawTimestamps(random);
      long[] second = drawTimestamps(random);

      TimeRangeSet merged = TimeRanges.mergeSets(buildRanges(first), buildRanges(second));

      assertThat(merged.getBoundsCount()).isLessThanOrEqualTo(2 * TimeRanges.MAX_RANGE_COUNT);
      TimeRangeSet union =
          TimeRanges.computeUnion(List.of(buildRanges(first), buildRanges(second)));
      for (long[] timestamps : List.of(first, second)) {
        assertThat(TimeRanges.covers(merged, buildRanges(timestamps))).isTrue();
        assertThat(LongStream.of(timestamps))
            .allMatch(
                millis ->
                    TimeRanges.contains(merged, millis) && TimeRanges.contains(union, millis));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100, 1000})
  void absurdTimestampsDoNotCoverTheFollowingWeek(int outlierCount) {
    var random = new Random(outlierCount);
    List<Long> timestamps = new ArrayList<>(List.of(Long.MIN_VALUE, 0L, Long.MAX_VALUE));
    random.longs(50_000, START_MILLIS, START_MILLIS + HOUR_MILLIS).forEach(timestamps::add);
    random
        .longs(outlierCount, START_MILLIS + 200 * HOUR_MILLIS, 3 * START_MILLIS)
        .forEach(timestamps::add);
    random.longs(outlierCount, 0, START_MILLIS).forEach(timestamps::add);
    Collections.shuffle(timestamps, random);

    TimeRangeSet ranges = buildRanges(timestamps.stream().mapToLong(Long::longValue).toArray());

    assertThat(LongStream.rangeClosed(2, 168))
        .noneMatch(hour -> TimeRanges.contains(ranges, START_MILLIS + hour * HOUR_MILLIS));
    assertThat(TimeRanges.covers(ranges, buildRanges(START_MILLIS + 2 * HOUR_MILLIS))).isFalse();
  }

  private static long[] drawTimestamps(Random random) {
    return random
        .longs(1L << random.nextInt(15))
        .map(value -> value >> random.nextInt(64))
        .toArray();
  }

  private static TimeRangeSet buildRanges(long... timestamps) {
    var builder = new TimeRanges.Builder();
    LongStream.of(timestamps).forEach(builder::add);
    return builder.build();
  }
}
