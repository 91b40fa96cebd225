package dev.convoy.index.mapping;

import dev.convoy.model.ConvoyException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@code format} parameter: named formats or Java patterns, separated by {@code ||}. */
public final class DateFormat {
  public static final DateFormat DEFAULT = of("strict_date_optional_time||epoch_millis");

  static final DateFormat DEFAULT_NANOS = of("strict_date_optional_time_nanos||epoch_millis");

  private static final int MAX_SECTION_DEPTH = 64;

  private final String pattern;
  private final List<DateSyntax> alternatives;
  private final boolean isoFirst;
  private final boolean epochMillisAllowed;
  private final boolean hasZoneName;
  private volatile @Nullable List<DateSyntax> initialAlternatives;

  private DateFormat(String pattern) {
    List<String> names = splitPattern(pattern);
    this.pattern = pattern;
    this.alternatives = compileAlternatives(names, DateSyntaxCompiler::compile);
    this.hasZoneName = alternatives.stream().anyMatch(DateSyntax::hasZoneName);
    this.isoFirst = names.getFirst().contains("date_optional_time");
    this.epochMillisAllowed =
        names.get(isoFirst && names.size() > 1 ? 1 : 0).equals("epoch_millis");
  }

  /** Compiles a format, or throws a 400. */
  public static DateFormat of(String pattern) {
    try {
      return new DateFormat(pattern);
    } catch (IllegalArgumentException e) {
      throw ConvoyException.illegalArgument("Invalid format: [" + pattern + "]: " + e.getMessage());
    } catch (ClassCastException paddedField) {
      // The JDK fails this way on a padded number that directly precedes another number.
      throw ConvoyException.illegalArgument("Invalid format: [" + pattern + "]: misplaced [p]");
    }
  }

  /**
   * Throws a 400 unless a request may use {@code pattern}. The JDK's formatter recurses once per
   * optional section, and closes those that are left open.
   */
  public static void checkNesting(String pattern) {
    for (String alternative : splitPattern(pattern)) {
      if (measureNesting(alternative) > MAX_SECTION_DEPTH) {
        throw ConvoyException.illegalArgument(
            "format [%.100s...] nests more than %d optional sections"
                .formatted(alternative, MAX_SECTION_DEPTH));
      }
    }
  }

  public String getPattern() {
    return pattern;
  }

  /** Returns whether the first alternative accepts every ISO 8601 date and time. */
  public boolean isIsoFirst() {
    return isoFirst;
  }

  /** Returns whether an integer of five or more digits always means epoch milliseconds. */
  public boolean isEpochMillisAllowed() {
    return epochMillisAllowed;
  }

  /** Returns whether {@link #parseUncheckedMillis} can differ from {@link #parseMillis(String)}. */
  public boolean hasZoneName() {
    return hasZoneName;
  }

  /** Returns epoch milliseconds, reading text without an offset as UTC, or throws a 400. */
  public long parseMillis(String text) {
    return parseMillis(text, ZoneOffset.UTC, false);
  }

  /**
   * Returns epoch milliseconds, or throws a 400.
   *
   * @param zone applies to text without an offset
   * @param roundUp whether missing time-of-day fields take their maximum instead of zero
   */
  public long parseMillis(String text, ZoneId zone, boolean roundUp) {
    OptionalLong millis = tryParseMillis(text, zone, roundUp);
    if (millis.isEmpty()
        && hasZoneName()
        && tryAlternatives(alternatives, text, zone, roundUp, ZoneNameRule.REGION).isPresent()) {
      throw new ZoneNameMismatchException(
          createParseError(text).getReason()
              + ": the zone name is not that of its region at that time; send an offset instead");
    }
    return millis.orElseThrow(() -> createParseError(text));
  }

  /** Like {@link #parseMillis(String)}, but uses a zone name only to select a region. */
  public long parseUncheckedMillis(String text) {
    return tryAlternatives(alternatives, text, ZoneOffset.UTC, false, ZoneNameRule.REGION)
        .orElseThrow(() -> createParseError(text));
  }

  /** Like {@link #parseMillis(String)}, for a logged value. See {@link ZoneNameRule#LOGGED}. */
  public long parseLoggedMillis(String text) {
    return tryAlternatives(alternatives, text, ZoneOffset.UTC, false, ZoneNameRule.LOGGED)
        .orElseThrow(() -> createParseError(text));
  }

  /** Like {@link #parseMillis(String)}, for a value that is logged at the initial feature level. */
  public long parseInitialMillis(String text) {
    List<DateSyntax> syntaxes = initialAlternatives;
    if (syntaxes == null) {
      syntaxes = compileAlternatives(splitPattern(pattern), DateSyntaxCompiler::compileInitial);
      initialAlternatives = syntaxes;
    }
    return tryAlternatives(syntaxes, text, ZoneOffset.UTC, false, ZoneNameRule.REGION)
        .orElseThrow(() -> createParseError(text));
  }

  /** Returns whether {@link #parseMillis} accepts the text. */
  public boolean canParse(String text) {
    return tryParseMillis(text, ZoneOffset.UTC, false).isPresent();
  }

  public String formatMillis(long epochMillis) {
    return formatMillis(epochMillis, ZoneOffset.UTC);
  }

  /** Formats with the first alternative. */
  public String formatMillis(long epochMillis, ZoneId zone) {

    try {
      return alternatives.getFirst().formatMillis(epochMillis, zone);
    } catch (DateTimeException tooWide) {
      throw ConvoyException.illegalArgument(
          "format [%s] cannot show the date [%d]".formatted(pattern, epochMillis));
    }
  }

  /** Like {@link #formatMillis(long, ZoneId)}. The format decides how many digits it shows. */
  public String formatNanos(long epochNanos, ZoneId zone) {
    var _ = formatMillis(Math.floorDiv(epochNanos, Conversion.NanosDate.NANOS_PER_MILLI), zone);
    return alternatives.getFirst().formatNanos(epochNanos, zone);
  }

  /**
   * Returns the nanoseconds that {@link #parseMillis} drops from {@code text}, or 0 if it fails.
   */
  public int parseSubMillis(String text, boolean roundUp) {
    for (DateSyntax syntax : alternatives) {
      if (syntax.tryParseMillis(text, ZoneOffset.UTC, roundUp).isPresent()) {
        return syntax.parseSubMillis(text, roundUp);
      }
    }
    return 0;
  }

  /** Like {@link #parseMillis(String, ZoneId, boolean)}, but returns nothing for invalid text. */
  public OptionalLong tryParseMillis(String text, ZoneId zone, boolean roundUp) {
    return tryAlternatives(alternatives, text, zone, roundUp, ZoneNameRule.EXACT);
  }

  /** Returns the alternatives of {@code pattern}. */
  public static List<String> splitPattern(String pattern) {
    return List.of(pattern.split("\\|\\|", -1));
  }

  private static List<DateSyntax> compileAlternatives(
      List<String> names, Function<String, DateSyntax> compiler) {
    return names.stream()
        .map(
            name -> {
              DateSyntax syntax = compiler.apply(name);
              int depth = measureNesting(name);
              return depth > MAX_SECTION_DEPTH ? new LargeStackSyntax(syntax, depth) : syntax;
            })
        .toList();
  }

  private static int measureNesting(String alternative) {
    int depth = 0;
    int maxDepth = 0;
    boolean isQuoted = false;
    for (int index = 0; index < alternative.length(); index++) {
      char symbol = alternative.charAt(index);
      isQuoted ^= symbol == '\'';
      depth += isQuoted ? 0 : (symbol == '[' ? 1 : 0) - (symbol == ']' ? 1 : 0);
      maxDepth = Math.max(maxDepth, depth);
    }
    return maxDepth;
  }

  private static OptionalLong tryAlternatives(
      List<DateSyntax> syntaxes, String text, ZoneId zone, boolean roundUp, ZoneNameRule rule) {
    for (DateSyntax syntax : syntaxes) {
      OptionalLong millis = syntax.tryParseMillis(text, zone, roundUp);
      if (millis.isPresent() && rule != ZoneNameRule.REGION) {
        millis = syntax.applyZoneName(text, millis.getAsLong(), rule);
      }
      if (millis.isPresent()) {
        return millis;
      }
    }
    return OptionalLong.empty();
  }

  private ConvoyException createParseError(String text) {
    return ConvoyException.illegalArgument(
        "failed to parse date field [%.256s] with format [%s]".formatted(text, pattern));
  }
}
