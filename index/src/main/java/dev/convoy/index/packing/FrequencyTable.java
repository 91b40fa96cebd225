package dev.convoy.index.packing;

/**
 * The adaptive probabilities of one context's symbols. A writer and a reader that count the same
 * symbols have the same table, so no table is sent. It is rebuilt at growing intervals.
 */
final class FrequencyTable {
  static final int SYMBOL_COUNT = 80;

  /** The frequencies add up to two to this power. */
  static final int PRECISION_BITS = 15;

  private static final int INDEX_SHIFT = PRECISION_BITS - 7;
  private static final int MAX_REBUILD_INTERVAL = 2048;

  /** An unseen symbol weighs as much as this fraction of one occurrence. */
  private static final int COUNT_WEIGHT = 4;

  private static final int COUNTS = SYMBOL_COUNT + 1;
  private static final int INDEX = COUNTS + SYMBOL_COUNT;

  /** Each symbol's first slot, then the counts, then the symbol at every 256th slot. */
  private final char[] entries = new char[INDEX + (1 << (PRECISION_BITS - INDEX_SHIFT))];

  private int rebuildInterval = 2;
  private int remainingCount;

  FrequencyTable() {
    rebuild();
  }

  int getStart(int symbol) {
    return entries[symbol];
  }

  int getFrequency(int symbol) {
    return entries[symbol + 1] - entries[symbol];
  }

  int findSymbol(int slot) {
    int symbol = entries[INDEX + (slot >>> INDEX_SHIFT)];
    while (entries[symbol + 1] <= slot) {
      symbol++;
    }
    return symbol;
  }

  void countSymbol(int symbol) {
    entries[COUNTS + symbol]++;
    if (--remainingCount == 0) {
      rebuild();
    }
  }

  /** Every symbol keeps a slot. The counts decay by a quarter, so the table follows a drift. */
  private void rebuild() {
    int totalWeight = 0;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      totalWeight += entries[COUNTS + symbol] * COUNT_WEIGHT + 1;
    }
    long sharedSlotCount = (1 << PRECISION_BITS) - SYMBOL_COUNT;
    int weight = 0;
    int indexed = 0;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      int count = entries[COUNTS + symbol];
      weight += count * COUNT_WEIGHT + 1;
      int end = symbol + 1 + (int) (sharedSlotCount * weight / totalWeight);
      entries[symbol + 1] = (char) end;
      entries[COUNTS + symbol] = (char) (count - count / 4);
      for (; indexed << INDEX_SHIFT < end; indexed++) {
        entries[INDEX + indexed] = (char) symbol;
      }
    }
    remainingCount = rebuildInterval;
    rebuildInterval = Math.min(MAX_REBUILD_INTERVAL, rebuildInterval * 3 / 2);
  }
}
