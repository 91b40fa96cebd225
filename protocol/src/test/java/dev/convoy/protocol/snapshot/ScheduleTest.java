package dev.convoy.protocol.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.SnapshotPolicy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleTest {
  private static final long NOW_MILLIS = Instant.parse("2027-01-10T01:30:00Z").toEpochMilli();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0 30 1 * * ?|2027-01-11T01:30:00Z",
        "0 0/20 * * * ? *|2027-01-10T01:40:00Z",
        "15 0 2,14 ? * mon-fri|2027-01-11T02:00:15Z",
        "0 0 0 ? * 1|2027-01-17T00:00:00Z",
        "0 0 0 29 FEB ?|2028-02-29T00:00:00Z",
        "90m|2027-01-10T03:00:00Z"
      })
  void nextSnapshotFollowsTheLastTrigger(String schedule, Instant expected) {
    assertThat(
            NOW_MILLIS + Schedule.getDelayMillis(createPolicy(schedule, NOW_MILLIS), NOW_MILLIS, 0))
        .isEqualTo(expected.toEpochMilli());
  }

  @Test
  void triggerUnderAClockInTheFutureStopsNoBackup() {
    SnapshotPolicy policy =
        createPolicy("0 0 * * * ?", NOW_MILLIS + Duration.ofDays(365).toMillis());
    long hourMillis = Duration.ofHours(1).toMillis();

    assertThat(Schedule.isDue(policy, NOW_MILLIS, 0)).isFalse();
    assertThat(Schedule.isDue(policy, NOW_MILLIS + hourMillis, hourMillis)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "0s",
        "* * * * *",
        "0 60 * * * ?",
        "0 0 0 30 2 ?",
        "0 0 0 L * ?",
        "0 0/0 * * * ?",
        "0 0 0 * * ? 2030"
      })
  void invalidScheduleIsRefused(String schedule) {
    assertThatThrownBy(() -> Schedule.parse(schedule))
        .isInstanceOf(ConvoyException.class)
        .hasMessageContaining("schedule");
  }

  @Test
  void randomExpressionsHaveANextTimeOrAreRefused() {
    var random = new SplittableRandom(1);
    List<String> fields =
        List.of(
            "*", "*", "*", "?", "1", "7", "31", "2-5", "5-2", "*/9", "1,3", "SUN", "DEC", "", "-",
            "1/", "999");
    int validCount = 0;
    for (int attempt = 0; attempt < 5_000; attempt++) {
      String text =
          random.ints(6, 0, fields.size()).mapToObj(fields::get).collect(Collectors.joining(" "));
      try {
        assertThat(Schedule.getDelayMillis(createPolicy(text, NOW_MILLIS), NOW_MILLIS, 0))
            .isBetween(1L, Duration.ofDays(366 * 28).toMillis());
        validCount++;
      } catch (ConvoyException refusal) {
        assertThat(refusal).hasMessageContaining("schedule");
      }
    }
    assertThat(validCount).isPositive();
  }

  private static SnapshotPolicy createPolicy(String schedule, long triggeredMillis) {
    return SnapshotPolicy.newBuilder()
        .setSchedule(schedule)
        .setTriggeredMillis(triggeredMillis)
        .build();
  }
}
