package dev.convoy.index.mapping;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;

import dev.convoy.index.mapping.CalendarSyntax.Validation;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalField;
import java.time.temporal.WeekFields;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compiles a named date format or a Java pattern, or throws IllegalArgumentException. */
final class DateSyntaxCompiler {
  private static final String STRICT_PREFIX = "strict_";
  private static final String ANY_ZONE = "[XXX][X][VV]";

  private static final Pattern LITERAL_OR_FIELD = Pattern.compile("'[^']*+'|([a-zA-Z])\\1*+");
  private static final CalendarSyntax STRICT_ISO = createIsoSyntax(true);
  private static final CalendarSyntax LENIENT_ISO = createIsoSyntax(false);

  /** The names of the initial feature level. Logged records depend on these exact patterns. */
  private static final Map<String, String> INITIAL_PATTERNS =
      Map.ofEntries(
          Map.entry("year", "uuuu"),
          Map.entry("year_month", "uuuu-MM"),
          Map.entry("year_month_day", "uuuu-MM-dd"),
          Map.entry("date", "uuuu-MM-dd"),
          Map.entry("date_hour", "uuuu-MM-dd'T'HH"),
          Map.entry("date_hour_minute", "uuuu-MM-dd'T'HH:mm"),
          Map.entry("date_hour_minute_second", "uuuu-MM-dd'T'HH:mm:ss"),
          Map.entry("date_hour_minute_second_millis", "uuuu-MM-dd'T'HH:mm:ss.SSS"),
          Map.entry("date_time_no_millis", "uuuu-MM-dd'T'HH:mm:ssXXX"),
          Map.entry("hour_minute", "HH:mm"),
          Map.entry("hour_minute_second", "HH:mm:ss"),
          Map.entry("basic_date", "uuuuMMdd"),
          Map.entry("basic_date_time", "uuuuMMdd'T'HHmmss.SSSXX"),
          Map.entry("basic_date_time_no_millis", "uuuuMMdd'T'HHmmssXX"));

  private static final Map<String, String> ADDED_PATTERNS = listAddedPatterns();
  private static final Map<String, DateSyntax> ADDED_SYNTAXES =
      Map.of("epoch_micros", new EpochSyntax(-3), "rfc3339_lenient", STRICT_ISO);

  private DateSyntaxCompiler() {}

  static DateSyntax compile(String name) {
    String baseName = removeStrictPrefix(name);
    DateSyntax builtIn =
        ADDED_SYNTAXES.containsKey(baseName)
            ? ADDED_SYNTAXES.get(baseName)
            : findInitialBuiltIn(name);
    if (builtIn != null) {
      return builtIn;
    }
    String pattern =
        (INITIAL_PATTERNS.containsKey(baseName) ? INITIAL_PATTERNS : ADDED_PATTERNS).get(baseName);
    if (pattern != null) {
      return compileNamedPattern(name, pattern);
    }
    // Elasticsearch 6 marked a Java pattern with the prefix "8".
    DateTimeFormatter formatter =
        finishFormatter(
            startFormatter(correctPattern(name.startsWith("8") ? name.substring(1) : name)));
    var syntax = new CalendarSyntax(formatter, formatter, Validation.FIELDS);
    boolean hasZoneName =
        LITERAL_OR_FIELD
            .matcher(name)
            .results()
            .anyMatch(token -> token.group().startsWith("z") || token.group().startsWith("v"));
    return hasZoneName ? new ZoneNameSyntax(syntax) : syntax;
  }

  /**
   * Returns the syntax by which every copy indexes values that were logged at the initial level.
   */
  static DateSyntax compileInitial(String name) {
    DateSyntax builtIn = isAddedName(name) ? compile(name) : findInitialBuiltIn(name);
    if (builtIn != null) {
      return builtIn;
    }
    DateTimeFormatter formatter =
        finishFormatter(
            new DateTimeFormatterBuilder()
                .appendPattern(INITIAL_PATTERNS.getOrDefault(removeStrictPrefix(name), name)));
    return new CalendarSyntax(formatter, formatter, Validation.NONE);
  }

  /** Returns whether a node that supports only the initial level accepts {@code name}. */
  static boolean isInitial(String name) {
    try {
      var _ = compileInitial(name);
      return !isAddedName(name);
    } catch (IllegalArgumentException | ClassCastException invalid) {
      return false;
    }
  }

  private static boolean isAddedName(String name) {
    String baseName = removeStrictPrefix(name);
    return ADDED_PATTERNS.containsKey(baseName) || ADDED_SYNTAXES.containsKey(baseName);
  }

  private static String removeStrictPrefix(String name) {
    return name.startsWith(STRICT_PREFIX) ? name.substring(STRICT_PREFIX.length()) : name;
  }

  private static @Nullable DateSyntax findInitialBuiltIn(String name) {
    return switch (removeStrictPrefix(name)) {
      case "" -> throw new IllegalArgumentException("a pattern is empty");
      case "epoch_millis" -> new EpochSyntax(0);
      case "epoch_second" -> new EpochSyntax(3);
      case "date_optional_time_nanos" ->
          withNanosPrinter(name.startsWith(STRICT_PREFIX) ? STRICT_ISO : LENIENT_ISO);
      case "date_optional_time", "date_time", "iso8601" ->
          name.startsWith(STRICT_PREFIX) ? STRICT_ISO : LENIENT_ISO;
      default -> null;
    };
  }

  private static Map<String, String> listAddedPatterns() {
    Map<String, String> patterns =
        new HashMap<>(Map.of("ordinal_date", "uuuu-DDD", "week_date", "YYYY-'W'ww-e"));
    Map.of("", "", "t_", "'T'", "ordinal_date_", "uuuu-DDD'T'", "week_date_", "YYYY-'W'ww-e'T'")
        .forEach(
            (prefix, date) -> {
              patterns.put(prefix + "time", date + "HH:mm:ss.SSSXXX");
              patterns.put(prefix + "time_no_millis", date + "HH:mm:ssXXX");
            });
    Map.copyOf(patterns)
        .forEach((name, pattern) -> patterns.put("basic_" + name, pattern.replaceAll("[-:]", "")));
    patterns.put("weekyear", "YYYY");
    patterns.put("weekyear_week", "YYYY-'W'ww");
    patterns.put("weekyear_week_day", "YYYY-'W'ww-e");
    patterns.put("hour", "HH");
    patterns.put("hour_minute_second_millis", "HH:mm:ss.SSS");
    patterns.put("hour_minute_second_fraction", "HH:mm:ss.SSS");
    patterns.put("date_hour_minute_second_fraction", "uuuu-MM-dd'T'HH:mm:ss.SSS");
    return Map.copyOf(patterns);
  }

  /** The parser accepts a fraction of one to nine digits, and any spelling of the offset. */
  private static DateSyntax compileNamedPattern(String name, String pattern) {
    boolean allowsUnpaddedFields = !name.startsWith(STRICT_PREFIX) && !name.startsWith("basic_");
    String localPattern = pattern.replace("X", "");
    boolean hasZone = !localPattern.equals(pattern);
    String fields = localPattern.replace(".SSS", "");
    DateTimeFormatterBuilder parser =
        startFormatter(allowsUnpaddedFields ? fields.replaceAll("([MdDwHms])\\1+", "$1") : fields);
    if (!fields.equals(localPattern)) {
      parser.appendFraction(NANO_OF_SECOND, 1, 9, true);
    }
    parser.appendPattern(hasZone ? ANY_ZONE : "");
    return new CalendarSyntax(
        finishFormatter(parser),
        finishFormatter(startFormatter(hasZone ? localPattern + "XXX" : pattern)),
        hasZone && !name.equals("date_time_no_millis")
            ? Validation.FIELDS_AND_ZONE
            : Validation.FIELDS);
  }

  /**
   * Replaces each field that cannot resolve with the one that it is commonly mistaken for, as in
   * {@code YYYY-MM-DD hh:mm}: a week-based year without a week, a day of the year after a month, a
   * 12-hour clock without AM or PM, and a minute between a year and a day.
   */
  private static String correctPattern(String pattern) {
    String letters = pattern.replaceAll("'[^']*+'", "");
    Predicate<String> hasAny =
        symbols -> symbols.chars().anyMatch(symbol -> letters.indexOf(symbol) >= 0);
    Map<Character, Character> replacements =
        Map.of(
            'Y', hasAny.test("wu") ? 'Y' : 'u',
            'D', hasAny.test("ML") && !hasAny.test("d") && !letters.contains("DDD") ? 'd' : 'D',
            'h', hasAny.test("aBHK") ? 'h' : 'H',
            'K', hasAny.test("aBHh") ? 'K' : 'H',
            'm', hasAny.test("uyY") && !hasAny.test("MLHhKks") ? 'M' : 'm');
    return LITERAL_OR_FIELD
        .matcher(pattern)
        .replaceAll(
            token -> {
              char symbol = token.group().charAt(0);
              return Matcher.quoteReplacement(
                  token.group().replace(symbol, replacements.getOrDefault(symbol, symbol)));
            });
  }

  /**
   * Appends {@code pattern} with ISO 8601 weeks, where the English locale would start them on
   * Sunday.
   */
  private static DateTimeFormatterBuilder startFormatter(String pattern) {
    var builder = new DateTimeFormatterBuilder();
    int start = 0;
    for (MatchResult token : LITERAL_OR_FIELD.matcher(pattern).results().toList()) {
      int width = token.group().length();
      TemporalField field =
          switch (token.group().charAt(0)) {
            case 'Y' -> WeekFields.ISO.weekBasedYear();
            case 'w' -> WeekFields.ISO.weekOfWeekBasedYear();
            case 'W' -> WeekFields.ISO.weekOfMonth();
            case 'e', 'c' -> width < 3 ? ChronoField.DAY_OF_WEEK : null;
            default -> null;
          };
      // The padding letter must stay in one pattern with its field.
      if (field == null || pattern.startsWith("p", token.start() - 1)) {
        continue;
      }
      builder.appendPattern(pattern.substring(start, token.start()));
      start = token.end();
      switch (token.group()) {
        case "YY" -> builder.appendValueReduced(field, 2, 2, 2000);
        case "Y", "w" -> builder.appendValue(field);
        default -> builder.appendValue(field, width);
      }
    }
    return builder.appendPattern(pattern.substring(start));
  }

  private static DateTimeFormatter finishFormatter(DateTimeFormatterBuilder builder) {
    // Strict resolution of "yyyy" (year of era) needs an era.
    return builder
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  private static DateSyntax withNanosPrinter(CalendarSyntax iso) {
    DateTimeFormatterBuilder printer =
        startFormatter("uuuu-MM-dd'T'HH:mm:ss")
            .appendFraction(NANO_OF_SECOND, 3, 9, true)
            .appendPattern("XXX");
    return new CalendarSyntax(iso.parser(), finishFormatter(printer), iso.validation());
  }

  private static CalendarSyntax createIsoSyntax(boolean strict) {
    var builder = new DateTimeFormatterBuilder();
    builder.appendValue(YEAR, strict ? 4 : 1, 4, SignStyle.NORMAL);
    List<ChronoField> fields =
        List.of(MONTH_OF_YEAR, DAY_OF_MONTH, HOUR_OF_DAY, MINUTE_OF_HOUR, SECOND_OF_MINUTE);
    for (int index = 0; index < fields.size(); index++) {
      builder.optionalStart().appendLiteral("--T::".charAt(index));
      builder.appendValue(fields.get(index), strict ? 2 : 1, 2, SignStyle.NOT_NEGATIVE);
    }
    for (String separator : List.of(".", ",")) {
      builder.optionalStart().appendLiteral(separator);
      builder.appendFraction(NANO_OF_SECOND, 1, 9, false).optionalEnd();
    }
    // An offset may follow the hour, the minute or the second.
    builder.optionalEnd().optionalEnd().appendPattern(ANY_ZONE);
    return new CalendarSyntax(
        builder.toFormatter(Locale.ROOT).withResolverStyle(ResolverStyle.STRICT),
        finishFormatter(startFormatter("uuuu-MM-dd'T'HH:mm:ss.SSSXXX")),
        Validation.NONE);
  }
}
