package dev.convoy.cli.bench.oracle;

/** The inclusive bounds of a correct count. They are equal if no write's outcome is unknown. */
public record CountRange(long min, long max) {
  public boolean contains(long count) {
    return min <= count && count <= max;
  }
}
