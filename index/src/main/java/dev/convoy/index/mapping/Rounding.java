package dev.convoy.index.mapping;

/** The precision to which a floating-point field reduces its values. */
public sealed interface Rounding {
  Rounding NONE = new Exact();

  /** Returns an infinity for a value that is out of range. */
  double roundValue(double value);

  /** The precision of the field's type. */
  record Exact() implements Rounding {
    @Override
    public double roundValue(double value) {
      return value;
    }
  }

  /** IEEE 754 binary16. */
  record Half() implements Rounding {
    @Override
    public double roundValue(double value) {
      return Float.float16ToFloat(Float.floatToFloat16((float) value));
    }
  }

  /** Multiples of {@code 1 / factor} whose count fits a long. */
  record Scaled(double factor) implements Rounding {
    @Override
    public double roundValue(double value) {
      double scaled = value * factor;
      return Math.abs(scaled) < Long.MAX_VALUE
          ? Math.round(scaled) / factor
          : scaled * Double.POSITIVE_INFINITY;
    }
  }
}
