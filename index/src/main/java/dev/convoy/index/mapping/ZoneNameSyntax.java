package dev.convoy.index.mapping;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.TimeZone;
import java.util.stream.Stream;

/**
 * A pattern with a zone name. The JDK resolves a name to some region and then ignores the name, so
 * that {@code BST} becomes Africa/Abidjan and {@code MST} in July becomes daylight time.
 */
record ZoneNameSyntax(CalendarSyntax syntax) implements DateSyntax {
  private static final List<DateTimeFormatter> NAME_PRINTERS =
      Stream.of("z", "zzzz", "VV", "v", "vvvv")
          .map(pattern -> DateTimeFormatter.ofPattern(pattern, Locale.ENGLISH))
          .toList();
  private static final List<DateTimeFormatter> SEASON_PRINTERS = NAME_PRINTERS.subList(0, 2);

  @Override
  public OptionalLong tryParseMillis(String text, ZoneId zone, boolean roundUp) {
    return syntax.tryParseMillis(text, zone, roundUp);
  }

  @Override
  public String formatMillis(long epochMillis, ZoneId zone) {
    return syntax.formatMillis(epochMillis, zone);
  }

  @Override
  public int parseSubMillis(String text, boolean roundUp) {
    return syntax.parseSubMillis(text, roundUp);
  }

  @Override
  public String formatNanos(long epochNanos, ZoneId zone) {
    return syntax.formatNanos(epochNanos, zone);
  }

  @Override
  public boolean hasZoneName() {
    return true;
  }

  @Override
  public OptionalLong applyZoneName(String text, long epochMillis, ZoneNameRule rule) {
    TemporalAccessor parsed = syntax.parser().parse(text);
    ZoneId zone = parsed.query(TemporalQueries.zoneId());
    if (zone == null
        || zone instanceof ZoneOffset
        || parsed.isSupported(ChronoField.OFFSET_SECONDS)) {
      return OptionalLong.of(epochMillis);
    }
    ZonedDateTime result = Instant.ofEpochMilli(epochMillis).atZone(zone);
    ZonedDateTime later = result.withLaterOffsetAtOverlap();
    // A pattern for generic names prints CET all year.
    if (rule == ZoneNameRule.EXACT
        && namesSeason(text, zone)
        && !text.equals(syntax.formatMillis(epochMillis, zone))) {
      return Stream.of(result, later)
          .filter(time -> containsName(text, time, SEASON_PRINTERS))
          .mapToLong(time -> time.toInstant().toEpochMilli())
          .findFirst();
    }
    if (containsName(text, result, NAME_PRINTERS) || isValidInRootLocale(text)) {
      return OptionalLong.of(epochMillis);
    }
    return containsName(text, later, NAME_PRINTERS)
        ? OptionalLong.of(later.toInstant().toEpochMilli())
        : OptionalLong.empty();
  }

  /** Returns whether {@code text} has the zone's name for standard time or for daylight time. */
  private static boolean namesSeason(String text, ZoneId zone) {
    TimeZone names = TimeZone.getTimeZone(zone);
    return Stream.of(false, true)
        .anyMatch(
            isDaylight ->
                text.contains(names.getDisplayName(isDaylight, TimeZone.SHORT, Locale.ENGLISH)));
  }

  private static boolean containsName(
      String text, ZonedDateTime time, List<DateTimeFormatter> printers) {
    return printers.stream().anyMatch(printer -> text.contains(printer.format(time)));
  }

  /** OpenSearch reads the names of the root locale, such as {@code CET}, as regions all year. */
  private boolean isValidInRootLocale(String text) {
    try {
      var _ = syntax.parser().withLocale(Locale.ROOT).parse(text);
      return true;
    } catch (DateTimeParseException unknownName) {
      return false;
    }
  }
}
