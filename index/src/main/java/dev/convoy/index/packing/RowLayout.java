package dev.convoy.index.packing;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which variables the rows of one {@link PackingModel} hold. Its successor omits those that
 * seldom repeated the row's value, so that more rows fit.
 */
final class RowLayout {
  /** A narrower variable would often match by chance, and two spellings of a value waste bits. */
  private static final int MIN_WIDTH = 7;

  private static final int INITIAL_ROW_BYTES = 64;

  /** Leaves room for a variable that the predecessor did not see. */
  private static final int SPARE_BYTES = 4;

  private static final int MIN_SAMPLE_COUNT = 256;
  private static final int MAX_SAMPLES_PER_MATCH = 8;

  /** Omitted variables get another trial after this many successors, as the data may change. */
  private static final int MAX_GENERATION = 32;

  private final Map<CellKey, Cell> cells = new HashMap<>();
  private final Set<CellKey> omittedKeys;
  private final int generation;
  private final int rowBytes;
  private int usedBytes;
  private boolean hasOverflowed;

  private record CellKey(long fieldKey, int byteCount) {}

  /** A variable's position in each row, and how often a reference found its value there. */
  static final class Cell {
    /** -1 if rows do not hold the variable. */
    final int offset;

    long sampleCount;
    long matchCount;

    private Cell(int offset) {
      this.offset = offset;
    }

    private boolean isUseless() {
      return offset >= 0
          && sampleCount >= MIN_SAMPLE_COUNT
          && matchCount * MAX_SAMPLES_PER_MATCH < sampleCount;
    }
  }

  RowLayout() {
    this(Set.of(), 0, INITIAL_ROW_BYTES);
  }

  private RowLayout(Set<CellKey> omittedKeys, int generation, int rowBytes) {
    this.omittedKeys = omittedKeys;
    this.generation = generation;
    this.rowBytes = rowBytes;
  }

  int getRowBytes() {
    return rowBytes;
  }

  /** Returns whether the rows have the guessed initial width, and that has proved too small. */
  boolean isInitialWidthTooSmall() {
    return hasOverflowed && generation == 0 && rowBytes == INITIAL_ROW_BYTES;
  }

  Cell getCell(long fieldKey, int width) {
    if (width < MIN_WIDTH) {
      return new Cell(-1);
    }
    return cells.computeIfAbsent(
        new CellKey(fieldKey, Math.ceilDiv(width, Byte.SIZE)), this::allocateCell);
  }

  RowLayout createSuccessor() {
    Set<CellKey> nextOmittedKeys = new HashSet<>();
    int nextRowBytes = SPARE_BYTES;
    for (var entry : cells.entrySet()) {
      CellKey key = entry.getKey();
      if (generation < MAX_GENERATION
          && (omittedKeys.contains(key) || entry.getValue().isUseless())) {
        nextOmittedKeys.add(key);
      } else {
        nextRowBytes += key.byteCount;
      }
    }
    return new RowLayout(
        nextOmittedKeys,
        generation < MAX_GENERATION ? generation + 1 : 0,
        Math.min(nextRowBytes, PackingModel.MAX_ROW_BYTES));
  }

  private Cell allocateCell(CellKey key) {
    if (omittedKeys.contains(key)) {
      return new Cell(-1);
    }
    if (usedBytes + key.byteCount > rowBytes) {
      hasOverflowed = true;
      return new Cell(-1);
    }
    usedBytes += key.byteCount;
    return new Cell(usedBytes - key.byteCount);
  }
}
