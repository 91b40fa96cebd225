package dev.convoy.index.document;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** Reads and writes {@code uuuu-MM-dd?HH:mm:ss} in byte arrays, where a formatter is too slow. */
public final class IsoTimestamps {
  public static final int LENGTH = 19;
  public static final int SEPARATOR_OFFSET = 10;
  public static final long INVALID = Long.MIN_VALUE;

  private static final int SECONDS_PER_DAY = 86_400;

  private IsoTimestamps() {}

  /** Returns the epoch second of the date and time at {@code start}, or {@link #INVALID}. */
  public static long parseSeconds(byte[] text, int start, int end) {
    if (end - start < LENGTH
        || text[start + 4] != '-'
        || text[start + 7] != '-'
        || (text[start + SEPARATOR_OFFSET] != 'T' && text[start + SEPARATOR_OFFSET] != ' ')
        || text[start + 13] != ':'
        || text[start + 16] != ':') {
      return INVALID;
    }
    int year = (int) Digits.parseDecimal(text, start, 4);
    int month = (int) Digits.parseDecimal(text, start + 5, 2);
    int day = (int) Digits.parseDecimal(text, start + 8, 2);
    long hour = Digits.parseDecimal(text, start + 11, 2);
    long minute = Digits.parseDecimal(text, start + 14, 2);
    long second = Digits.parseDecimal(text, start + 17, 2);
    if (year < 0 || (hour | minute | second) < 0 || hour > 23 || minute > 59 || second > 59) {
      return INVALID;
    }
    if (month < 1 || month > 12 || day < 1 || day > Month.of(month).length(Year.isLeap(year))) {
      return INVALID;
    }
    long epochDay = LocalDate.of(year, month, day).toEpochDay();
    return epochDay * SECONDS_PER_DAY + hour * 3600 + minute * 60 + second;
  }

  /** Returns the epoch milliseconds of the common ISO 8601 spellings, or {@link #INVALID}. */
  public static long parseMillis(byte[] text, int start, int end) {
    long seconds = parseSeconds(text, start, end);
    if (seconds == INVALID || text[start + SEPARATOR_OFFSET] != 'T') {
      return INVALID;
    }
    long millis = seconds * 1000;
    int offset = start + LENGTH;
    if (offset < end && text[offset] == '.') {
      int fractionStart = offset + 1;
      offset = Digits.skipDigits(text, fractionStart, Math.min(end, fractionStart + 9));
      int digitCount = Math.min(offset - fractionStart, 3);
      if (digitCount == 0) {
        return INVALID;
      }
      millis +=
          Digits.parseDecimal(text, fractionStart, digitCount)
              * Digits.getPowerOfTen(3 - digitCount);
    }
    if (offset == end || (offset == end - 1 && text[offset] == 'Z')) {
      return millis;
    }
    long zoneMinutes = parseZoneMinutes(text, offset, end);
    return zoneMinutes == INVALID ? INVALID : millis - zoneMinutes * 60_000;
  }

  /** The inverse of {@link #parseSeconds}. Returns the offset after the text. */
  public static int formatSeconds(long epochSecond, byte separator, byte[] output, int start) {
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(epochSecond, SECONDS_PER_DAY));
    int secondOfDay = Math.floorMod(epochSecond, SECONDS_PER_DAY);
    output[Digits.formatDecimal(date.getYear(), 4, output, start)] = '-';
    output[Digits.formatDecimal(date.getMonthValue(), 2, output, start + 5)] = '-';
    output[Digits.formatDecimal(date.getDayOfMonth(), 2, output, start + 8)] = separator;
    output[Digits.formatDecimal(secondOfDay / 3600, 2, output, start + 11)] = ':';
    output[Digits.formatDecimal(secondOfDay / 60 % 60, 2, output, start + 14)] = ':';
    return Digits.formatDecimal(secondOfDay % 60, 2, output, start + 17);
  }

  private static long parseZoneMinutes(byte[] text, int start, int end) {
    if (end - start != "+00:00".length()
        || (text[start] != '+' && text[start] != '-')
        || text[start + 3] != ':') {
      return INVALID;
    }
    long hours = Digits.parseDecimal(text, start + 1, 2);
    long minutes = Digits.parseDecimal(text, start + 4, 2);
    if ((hours | minutes) < 0 || hours > 17 || minutes > 59) {
      return INVALID;
    }
    return (text[start] == '+' ? 1 : -1) * (hours * 60 + minutes);
  }

  /** Returns the nanoseconds that {@link #parseMillis} drops, or -1 if that finds no timestamp. */
  static int parseSubMillis(byte[] text, int start, int end) {
    if (parseMillis(text, start, end) == INVALID) {
      return -1;
    }
    int dot = start + "2026-03-14T08:15:00".length();
    int digitEnd = dot < end && text[dot] == '.' ? Digits.skipDigits(text, dot + 1, end) : dot;
    int nanos = 0;
    for (int offset = dot + 4; offset <= dot + 9; offset++) {
      nanos = 10 * nanos + (offset < digitEnd ? text[offset] - '0' : 0);
    }
    return nanos;
  }
}
