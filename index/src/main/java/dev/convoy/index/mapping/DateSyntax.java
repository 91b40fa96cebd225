package dev.convoy.index.mapping;

import java.time.ZoneId;
import java.util.OptionalLong;

/** One alternative of a {@link DateFormat}. */
interface DateSyntax {
  /**
   * Returns nothing for invalid text. See {@link DateFormat#parseMillis(String, ZoneId, boolean)}.
   */
  OptionalLong tryParseMillis(String text, ZoneId zone, boolean roundUp);

  String formatMillis(long epochMillis, ZoneId zone);

  /** Returns the nanoseconds within the millisecond of {@code text}, which must be valid. */
  default int parseSubMillis(String text, boolean roundUp) {
    return 0;
  }

  default String formatNanos(long epochNanos, ZoneId zone) {
    return formatMillis(Math.floorDiv(epochNanos, Conversion.NanosDate.NANOS_PER_MILLI), zone);
  }

  /** Returns whether {@link #applyZoneName} can change or refuse a value. */
  default boolean hasZoneName() {
    return false;
  }

  /**
   * Returns {@code epochMillis}, the parsed value of {@code text}, at the offset that the zone name
   * in {@code text} means, or nothing if the name does not fit.
   */
  default OptionalLong applyZoneName(String text, long epochMillis, ZoneNameRule rule) {
    return OptionalLong.of(epochMillis);
  }
}
