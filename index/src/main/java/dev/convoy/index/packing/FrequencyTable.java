package dev.convoy.index.packing;

import java.util.Arrays;

/**
 * The adaptive probabilities of one context's symbols. A writer and a reader that count the same
 * symbols have the same table, so no table is sent. It is rebuilt at growing intervals.
 */
class FrequencyTable {
  static final int MAX_SYMBOL_COUNT = 4096;

  /** The frequencies add up to two to this power. */
  static final int PRECISION_BITS = 15;

  private static final int INDEX_BITS = 9;
  private static final int INDEX_SHIFT = PRECISION_BITS - INDEX_BITS;
  private static final int MIN_REBUILD_INTERVAL = 4;
  private static final int MAX_REBUILD_INTERVAL = 4096;

  /** An unseen symbol weighs as much as this fraction of one occurrence. */
  private static final int COUNT_WEIGHT = 8;

  private static final int FREQUENCY_SHIFT = 16;
  private static final int COUNT_SHIFT = 32;

  /** For each symbol: its first slot, its frequency and its count. */
  private long[] entries = {};

  /** The symbol at every 64th slot. */
  private final char[] symbolIndex = new char[1 << INDEX_BITS];

  private int rebuildInterval;
  private int remainingCount;

  FrequencyTable(int symbolCount) {
    addSymbols(symbolCount);
  }

  static int getStart(int range) {
    return range & 0xFFFF;
  }

  static int getFrequency(int range) {
    return range >>> FREQUENCY_SHIFT;
  }

  final int getSymbolCount() {
    return entries.length;
  }

  final void addSymbols(int count) {
    entries = Arrays.copyOf(entries, entries.length + count);
    rebuildInterval = Math.max(MIN_REBUILD_INTERVAL, rebuildInterval / 4);
    rebuild();
  }

  final int findSymbol(int slot) {
    int symbol = symbolIndex[slot >>> INDEX_SHIFT];
    while (slot - getStart((int) entries[symbol]) >= getFrequency((int) entries[symbol])) {
      symbol++;
    }
    return symbol;
  }

  /** Returns the range of slots that {@code symbol} had before this occurrence. */
  final int countSymbol(int symbol) {
    long entry = entries[symbol];
    entries[symbol] = entry + (1L << COUNT_SHIFT);
    if (--remainingCount == 0) {
      rebuild();
    }
    return (int) entry;
  }

  /** Every symbol keeps a slot. The counts decay by a quarter, so the table follows a drift. */
  private void rebuild() {
    long totalWeight = 0;
    for (long entry : entries) {
      totalWeight += (entry >>> COUNT_SHIFT) * COUNT_WEIGHT + 1;
    }
    // Rounded up, so that the last symbol ends at the last slot.
    long scale =
        Math.ceilDiv((long) ((1 << PRECISION_BITS) - entries.length) << Integer.SIZE, totalWeight);
    long weight = 0;
    int start = 0;
    int indexed = 0;
    for (int symbol = 0; symbol < entries.length; symbol++) {
      long count = entries[symbol] >>> COUNT_SHIFT;
      weight += count * COUNT_WEIGHT + 1;
      int end = symbol + 1 + (int) ((weight * scale) >>> Integer.SIZE);
      entries[symbol] =
          (count - count / 4) << COUNT_SHIFT | (long) (end - start) << FREQUENCY_SHIFT | start;
      for (; indexed << INDEX_SHIFT < end; indexed++) {
        symbolIndex[indexed] = (char) symbol;
      }
      start = end;
    }
    remainingCount = rebuildInterval;
    rebuildInterval = Math.min(MAX_REBUILD_INTERVAL, rebuildInterval * 3 / 2);
  }
}
