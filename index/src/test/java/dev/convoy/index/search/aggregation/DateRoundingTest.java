package dev.convoy.index.search.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.mapping.DateFormat;
import dev.convoy.index.search.common.DateMath;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.Json;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks rounding around every transition of every time zone from 1970 to 2030. */
final class DateRoundingTest {
  private static final Instant END = Instant.parse("2030-01-01T00:00:00Z");
  private static final long[] MINUTES_FROM_TRANSITION = {
    -1_500, -600, -31, 0, 14, 45, 75, 600, 1_500
  };

  @ParameterizedTest
  @CsvSource({
    "calendar_interval,day,0",
    "calendar_interval,day,+6h",
    "calendar_interval,hour,0",
    "calendar_interval,week,0",
    "calendar_interval,month,0",
    "fixed_interval,90m,-30m",
    "fixed_interval,1d,0"
  })
  void intervalDoesNotDependOnEarlierValues(String key, String interval, String offset) {
    var random = new Random(1);
    for (ZoneId zone : listZones()) {
      Options options = createOptions(key, interval, offset, zone);
      DateIntervals shared = DateIntervals.parse(options);
      for (List<Long> values : listValuesByTransition(zone)) {
        Collections.shuffle(values, random);
        for (long millis : values) {
          long expected = DateIntervals.parse(options).findInterval((double) millis);
          if (shared.findInterval((double) millis) != expected || expected > millis) {
            throw new AssertionError(Instant.ofEpochMilli(millis).atZone(zone));
          }
        }
      }
    }
  }

  @Test
  void dayIsTheLocalDateInHistogramsAndDateMath() {
    for (ZoneId zone : listZones()) {
      DateIntervals days =
          DateIntervals.parse(createOptions("calendar_interval", "day", "0", zone));
      for (long millis : listValuesByTransition(zone).stream().flatMap(List::stream).toList()) {
        LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(millis), zone);
        long first = date.atStartOfDay(zone).toInstant().toEpochMilli();
        long last = date.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli() - 1;
        assertThat(
                List.of(
                    days.findInterval((double) millis),
                    DateMath.evaluate("now/d", DateFormat.DEFAULT, zone, millis, false),
                    DateMath.evaluate("now/d", DateFormat.DEFAULT, zone, millis, true)))
            .as("%d in %s", millis, zone)
            .isEqualTo(List.of(first, first, last));
      }
    }
  }

  private static Options createOptions(String key, String interval, String offset, ZoneId zone) {
    return Options.wrap(
        "date_histogram",
        Json.MAPPER
            .createObjectNode()
            .put(key, interval)
            .put("offset", offset)
            .put("time_zone", zone.getId()));
  }

  private static List<ZoneId> listZones() {
    return ZoneId.getAvailableZoneIds().stream().sorted().map(ZoneId::of).toList();
  }

  private static List<List<Long>> listValuesByTransition(ZoneId zone) {
    List<List<Long>> result = new ArrayList<>();
    ZoneRules rules = zone.getRules();
    for (ZoneOffsetTransition transition = rules.nextTransition(Instant.EPOCH);
        transition != null && transition.getInstant().isBefore(END);
        transition = rules.nextTransition(transition.getInstant())) {
      long millis = transition.getInstant().toEpochMilli();
      result.add(new ArrayList<>(List.of(millis - 1)));
      for (long minutes : MINUTES_FROM_TRANSITION) {
        result.getLast().add(millis + TimeUnit.MINUTES.toMillis(minutes));
      }
    }
    return result;
  }
}
