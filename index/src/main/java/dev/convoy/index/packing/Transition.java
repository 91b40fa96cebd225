package dev.convoy.index.packing;

/**
 * One variable that can follow a {@link Context}. Its codes give the value's high bits, or its
 * distance from the shape's previous value, or say that it equals the value in the document's row.
 *
 * <p>A recipe turns a code into a value without a branch. It holds a count of raw bits, a flag for
 * each base, and a signed addend.
 */
final class Transition {
  /** The most codes of one transition. */
  static final int MAX_CODE_COUNT = 80;

  private static final int HIGH_BIT_COUNT = 6;
  private static final int MAX_DELTA = 7;

  /** A narrower variable would often match by chance, and two spellings of a value waste bits. */
  private static final int MIN_DELTA_WIDTH = 10;

  private static final int PREVIOUS_BIT = 6;
  private static final int ROW_BIT = 7;
  private static final int ADDEND_SHIFT = 8;

  final int shapeId;
  final int width;
  final int rowOffset;

  /** The variable's bits in the word at {@link #rowOffset}, or 0 if rows do not hold it. */
  final long rowMask;

  final Context target;
  final int firstSymbol;

  private final int lowBitCount;
  private final int firstDeltaCode;

  /** The count of codes for a distance: 0, or one for each from -MAX_DELTA to MAX_DELTA. */
  private final int deltaCount;

  private final boolean readsRow;

  /**
   * @param rowOffset -1 if rows do not hold the variable
   * @param hasReference whether an earlier document has written the row
   */
  Transition(
      int shapeId,
      int width,
      int rowOffset,
      boolean hasReference,
      Context target,
      int firstSymbol) {
    this.shapeId = shapeId;
    this.width = width;
    this.rowOffset = Math.max(0, rowOffset);
    this.rowMask = rowOffset < 0 ? 0 : (1L << width) - 1;
    this.target = target;
    this.firstSymbol = firstSymbol;
    lowBitCount = Math.max(0, width - HIGH_BIT_COUNT);
    firstDeltaCode = 1 << (width - lowBitCount);
    deltaCount = width >= MIN_DELTA_WIDTH ? 2 * MAX_DELTA + 1 : 0;
    readsRow = hasReference && rowOffset >= 0;
  }

  static int getRawBitCount(int recipe) {
    return recipe & ((1 << PREVIOUS_BIT) - 1);
  }

  static long decodeValue(int recipe, long rawBits, long previousValue, long rowValue) {
    return (previousValue & -(recipe >>> PREVIOUS_BIT & 1))
        + (rowValue & -(recipe >>> ROW_BIT & 1))
        + ((long) (recipe >> ADDEND_SHIFT) << getRawBitCount(recipe))
        + rawBits;
  }

  int getCodeCount() {
    return firstDeltaCode + deltaCount + (readsRow ? 1 : 0);
  }

  boolean isRowCode(int code) {
    return code == firstDeltaCode + deltaCount;
  }

  int selectCode(long value, long previousValue, long rowValue) {
    if (value == rowValue && readsRow) {
      return firstDeltaCode + deltaCount;
    }
    long deltaIndex = value - previousValue + MAX_DELTA;
    return Long.compareUnsigned(deltaIndex, deltaCount) < 0
        ? firstDeltaCode + (int) deltaIndex
        : (int) (value >>> lowBitCount);
  }

  int computeRecipe(int code) {
    if (code < firstDeltaCode) {
      return code << ADDEND_SHIFT | lowBitCount;
    }
    return isRowCode(code)
        ? 1 << ROW_BIT
        : (code - firstDeltaCode - MAX_DELTA) << ADDEND_SHIFT | 1 << PREVIOUS_BIT;
  }
}
