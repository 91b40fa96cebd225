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
}
