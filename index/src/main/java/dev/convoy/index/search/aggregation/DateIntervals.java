package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.DateMath;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Quantities;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The intervals of a {@code date_histogram}, identified by their first epoch millisecond. */
final class DateIntervals implements HistogramAggregation.Intervals {
  static final List<String> OPTIONS =
      List.of("calendar_interval", "fixed_interval", "interval", "time_zone", "format");

  /** Far beyond any date, and small enough that adding a length cannot overflow. */
  private static final double MAX_EPOCH_MILLIS = 0x1p53;

  /** Beyond this magnitude, arithmetic on doubles could move a date to another interval. */
  private static final long MAX_EXACT_MILLIS = 1L << 50;

  /** Listing more intervals would cost more than it saves. */
  private static final int MAX_LISTED_COUNT = 4_096;

  private final LongUnaryOperator roundDown;

  /** Whether all intervals between two transitions of the zone have {@link #lengthMillis}. */
  private final boolean hasOneLength;

  /** The approximate length of an interval. */
  private final long lengthMillis;

  private final long offsetMillis;
  private final ZoneRules rules;

  /** The last interval found. Consecutive documents mostly fall into the same one. */
  private volatile Span lastSpan = new Span(0, 0, 0);

  /** The values from {@code start} up to {@code end} are all in {@code interval}. */
  private record Span(long interval, long start, long end) {}

  private DateIntervals(
      LongUnaryOperator roundDown,
      boolean hasOneLength,
      long lengthMillis,
      long offsetMillis,
      ZoneRules rules) {
    this.hasOneLength = hasOneLength;
    this.rules = rules;
    this.roundDown = roundDown;
    this.lengthMillis = lengthMillis;
    this.offsetMillis = offsetMillis;
  }

  static DateIntervals parse(Options options) {
    List<String> keys =
        OPTIONS.stream().filter(key -> key.endsWith("interval") && options.has(key)).toList();
    if (keys.size() != 1) {
      throw Options.createError(
          "[date_histogram] requires either [calendar_interval] or [fixed_interval]");
    }
    String key = keys.getFirst();
    String text = options.getString(key);
    ZoneId zone = options.getTimeZone();
    long offsetMillis = parseOffset(options.getString("offset", "0"));
    TemporalUnit unit = key.equals("fixed_interval") ? null : findCalendarUnit(text);
    if (unit == null && key.equals("calendar_interval")) {
      throw Options.createError("[calendar_interval] must be a single unit but was [" + text + "]");
    }
    long length =
        (unit == null ? Quantities.parseDuration(key, text) : unit.getDuration()).toMillis();
    if (length == 0) {
      throw Options.createError("[%s] must be at least 1ms but was [%s]".formatted(key, text));
    }
    return create(unit, length, offsetMillis, zone);
  }

  static DateIntervals ofCalendarUnit(String name, ZoneId zone) {
    TemporalUnit unit = Objects.requireNonNull(findCalendarUnit(name));
    return create(unit, unit.getDuration().toMillis(), 0, zone);
  }

  private static DateIntervals create(
      @Nullable TemporalUnit unit, long length, long offsetMillis, ZoneId zone) {
    return new DateIntervals(
        unit != null && unit.isDateBased()
            ? millis -> roundToDate(millis, unit, zone)
            : millis -> roundToLength(millis, length, zone.getRules()),
        unit == null
            || !unit.isDateBased()
            || unit.equals(ChronoUnit.DAYS)
            || unit.equals(ChronoUnit.WEEKS),
        length,
        offsetMillis,
        zone.getRules());
  }

  @Override
  public long findInterval(double value) {
    long millis = (long) value;
    Span span = lastSpan;
    if (millis < span.start || millis >= span.end) {
      span = findSpan(millis);
      lastSpan = span;
    }
    return span.interval;
  }

  /** A bound is rounded before the offset is added. */
  @Override
  public long findBoundInterval(double bound) {
    return findInterval(bound + offsetMillis);
  }

  @Override
  public long findNextInterval(long interval) {
    long next = interval;
    for (long probe = interval + lengthMillis; next <= interval; probe += lengthMillis) {
      next = computeStart(probe);
    }
    // A short month or a change of the zone's offset can put whole intervals before the probe.
    for (long start = computeStart(next - 1); start > interval; start = computeStart(next - 1)) {
      next = start;
    }
    return next;
  }

  @Override
  public KeySource openKeys(ValueSource values, ValueSource.Bounds bounds) {
    if (values.type().isFloatingPoint()
        || values.type() == FieldType.UNSIGNED_LONG
        || bounds.isEmpty()
        || Math.max(-(double) bounds.minimum(), (double) bounds.maximum()) > MAX_EXACT_MILLIS
        || Math.max((double) lengthMillis, Math.abs((double) offsetMillis)) > MAX_EXACT_MILLIS) {
      return HistogramKeys.openGeneral(values, this);
    }
    long first = computeStart(bounds.minimum());
    // A transition also changes the interval that follows it.
    ZoneOffsetTransition transition =
        rules.nextTransition(Instant.ofEpochMilli(first - lengthMillis - offsetMillis));
    if (hasOneLength
        && (transition == null
            || transition.getInstant().toEpochMilli() > bounds.maximum() - offsetMillis)) {
      return HistogramKeys.openUniform(
          values, bounds, (double) first, (double) lengthMillis, first, lengthMillis, this);
    }
    var starts = new LongArrayList();
    var intervals = new LongArrayList();
    for (long start = bounds.minimum(); start <= bounds.maximum(); ) {
      if (starts.size() == MAX_LISTED_COUNT
          || (bounds.maximum() - start) / lengthMillis > MAX_LISTED_COUNT) {
        return HistogramKeys.openGeneral(values, this);
      }
      Span span = findSpan(start);
      starts.add(start);
      intervals.add(span.interval);
      start = span.end;
    }
    return HistogramKeys.openListed(values, starts.toArray(), intervals.toArray());
  }

  @Override
  public Number getKey(long interval) {
    return interval;
  }

  /**
   * Where clocks are set back across midnight, a day resumes after the next one has begun. Rounding
   * is monotonic only between two transitions of the zone, so a span never crosses one.
   */
  private Span findSpan(long millis) {
    long interval = computeStart(millis);
    Instant instant = Instant.ofEpochMilli(millis - offsetMillis);
    ZoneOffsetTransition previous = rules.previousTransition(instant.plusMillis(1));
    ZoneOffsetTransition next = rules.nextTransition(instant);
    long start =
        previous == null
            ? interval
            : Math.max(interval, previous.getInstant().toEpochMilli() + offsetMillis);
    long end =
        Math.min(
            findNextInterval(interval),
            next == null ? Long.MAX_VALUE : next.getInstant().toEpochMilli() + offsetMillis);
    return new Span(
        interval,
        computeStart(start) == interval ? start : millis,
        end > millis && computeStart(end - 1) == interval ? end : millis + 1);
  }

  private long computeStart(long millis) {
    if (Math.abs((double) millis) > MAX_EPOCH_MILLIS) {
      throw ConvoyException.illegalArgument(
          "[date_histogram] value [" + millis + "] is out of range");
    }
    return roundDown.applyAsLong(millis - offsetMillis) + offsetMillis;
  }

  private static long roundToDate(long millis, TemporalUnit unit, ZoneId zone) {
    LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(millis), zone);
    LocalDate first =
        unit instanceof ChronoUnit chronoUnit
            ? DateMath.truncateDate(date, chronoUnit)
            : date.with(IsoFields.DAY_OF_QUARTER, 1);
    return first.atStartOfDay(zone).toInstant().toEpochMilli();
  }

  /** Returns the last instant at which local time reached or skipped a multiple of the length. */
  private static long roundToLength(long millis, long length, ZoneRules rules) {
    Instant instant = Instant.ofEpochMilli(millis);
    long zoneOffset = TimeUnit.SECONDS.toMillis(rules.getOffset(instant).getTotalSeconds());
    long start = millis - Math.floorMod(millis + zoneOffset, length);
    ZoneOffsetTransition transition = rules.previousTransition(instant.plusMillis(1));
    if (transition == null || transition.getInstant().toEpochMilli() <= start) {
      return start;
    }
    long transitionMillis = transition.getInstant().toEpochMilli();
    boolean wasSkipped = start >= transitionMillis - transition.getDuration().toMillis();
    return wasSkipped ? transitionMillis : roundToLength(transitionMillis - 1, length, rules);
  }

  /** Returns the length of a calendar unit or a duration. */
  static long parseUnitMillis(String text) {
    TemporalUnit unit = findCalendarUnit(text);
    return (unit == null ? Quantities.parseDuration("unit", text) : unit.getDuration()).toMillis();
  }

  private static long parseOffset(String text) {
    String magnitude = text.startsWith("+") || text.startsWith("-") ? text.substring(1) : text;
    long millis = Quantities.parseDuration("offset", magnitude).toMillis();
    return text.startsWith("-") ? -millis : millis;
  }

  private static @Nullable TemporalUnit findCalendarUnit(String text) {
    return switch (text) {
      case "1s", "second" -> ChronoUnit.SECONDS;
      case "1m", "minute" -> ChronoUnit.MINUTES;
      case "1h", "hour" -> ChronoUnit.HOURS;
      case "1d", "day" -> ChronoUnit.DAYS;
      case "1w", "week" -> ChronoUnit.WEEKS;
      case "1M", "month" -> ChronoUnit.MONTHS;
      case "1q", "quarter" -> IsoFields.QUARTER_YEARS;
      case "1y", "year" -> ChronoUnit.YEARS;
      default -> null;
    };
  }
}
