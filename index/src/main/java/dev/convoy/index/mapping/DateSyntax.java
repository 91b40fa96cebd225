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

  /** Returns whether {@link #matchesZoneName} can be false. */
  default boolean hasZoneName() {
    return false;
  }

  /** Returns whether a zone name in {@code text} fits {@code epochMillis}, its parsed value. */
  default boolean matchesZoneName(String text, long epochMillis) {
    return true;
  }
}
