package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.SearchBudget;

/**
 * The values whose bit, counted from {@code base}, is set. Bit {@code bitCount} exists and is
 * clear.
 */
@SuppressWarnings("ArrayRecordComponent") // The record is never compared.
record Members(ValuePredicate.AnyOf values, long base, long bitCount, long[] words)
    implements ValuePredicate {
  private static final int MAX_COMPARED_COUNT = 2;
  private static final int MAX_BITS_PER_VALUE = 16_384;
  private static final int MAX_BIT_COUNT = 1 << 28;

  /** Returns an equal predicate, which is a bit set if that is faster and small. */
  static ValuePredicate create(ValuePredicate predicate, SearchBudget budget) {
    if (!(predicate instanceof ValuePredicate.AnyOf set)
        || set.ascending().length <= MAX_COMPARED_COUNT) {
      return predicate;
    }
    long[] values = set.ascending().longs;
    long span = values[values.length - 1] - values[0];
    if (span < 0 || span > Math.min(MAX_BIT_COUNT, (long) MAX_BITS_PER_VALUE * values.length)) {
      return predicate;
    }
    budget.reserveBytes(span / Byte.SIZE);
    long[] words = new long[(int) ((span + 1) >>> 6) + 1];
    for (long value : values) {
      words[(int) ((value - values[0]) >>> 6)] |= 1L << (value - values[0]);
    }
    return new Members(set, values[0], span + 1, words);
  }

  @Override
  public int selectMatches(long[] tested, int count, int[] indexes) {
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      long offset = tested[i] - base;
      long isOutside = (offset | (bitCount - offset)) >> 63;
      long bit = offset ^ ((offset ^ bitCount) & isOutside);
      indexes[matchCount] = i;
      matchCount += (int) (words[(int) (bit >>> 6)] >>> bit) & 1;
    }
    return matchCount;
  }

  @Override
  public boolean mayMatchBetween(long minimum, long maximum) {
    return values.mayMatchBetween(minimum, maximum);
  }
}
