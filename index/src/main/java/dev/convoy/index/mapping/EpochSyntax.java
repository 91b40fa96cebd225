package dev.convoy.index.mapping;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** A decimal count of units of {@code 10^unitExponent} milliseconds. */
record EpochSyntax(int unitExponent) implements DateSyntax {
  private static final Pattern DECIMAL = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");

  @Override
  public OptionalLong tryParseMillis(String text, ZoneId zone, boolean roundUp) {
    if (!DECIMAL.matcher(text).matches()) {
      return OptionalLong.empty();
    }
    BigDecimal millis = new BigDecimal(text).movePointRight(unitExponent);
    if (roundUp && unitExponent > 0 && text.indexOf('.') < 0) {
      millis = millis.add(BigDecimal.valueOf(999));
    }
    var rounded = millis.setScale(0, RoundingMode.FLOOR).toBigInteger();
    return rounded.bitLength() < Long.SIZE
        ? OptionalLong.of(rounded.longValue())
        : OptionalLong.empty();
  }

  @Override
  public String formatMillis(long epochMillis, ZoneId zone) {
    return BigDecimal.valueOf(epochMillis, unitExponent).stripTrailingZeros().toPlainString();
  }

  @Override
  public int parseSubMillis(String text, boolean roundUp) {
    BigDecimal nanos = new BigDecimal(text).movePointRight(unitExponent + 6);
    if (roundUp && text.indexOf('.') < 0) {
      nanos = nanos.add(BigDecimal.TEN.pow(unitExponent + 6)).subtract(BigDecimal.ONE);
    }
    return nanos
        .setScale(0, RoundingMode.FLOOR)
        .toBigInteger()
        .mod(BigInteger.TEN.pow(6))
        .intValue();
  }

  @Override
  public String formatNanos(long epochNanos, ZoneId zone) {
    return BigDecimal.valueOf(epochNanos, unitExponent + 6).stripTrailingZeros().toPlainString();
  }
}
