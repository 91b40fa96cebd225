package dev.convoy.index.engine.tail;

/**
 * Collects terms of all fields and resolves their ids together. Not thread-safe.
 *
 * <p>The hash tables of hundreds of tails do not fit the CPU caches, so a lookup is two dependent
 * cache misses. Loading every slot and then every key in tight loops lets the misses overlap.
 */
final class TermBatch {
  private static final int CAPACITY = 256;
  private static final int BYTES_CAPACITY = 16 << 10;

  private final AsciiTokenizer tokenizer = new AsciiTokenizer();
  private final byte[] longTerms = new byte[BYTES_CAPACITY];
  private final long[] lows = new long[CAPACITY];
  private final long[] highs = new long[CAPACITY];
  private final int[] hashes = new int[CAPACITY];
  private final int[] documents = new int[CAPACITY];

  /**
   * Java has no prefetch instruction. Storing the loaded words keeps the loads from being removed.
   */
  private final int[] loadedWords = new int[CAPACITY];

  private TermColumnBuilder[] builders = new TermColumnBuilder[0];
  private int count;
  private int byteCount;

  AsciiTokenizer getTokenizer() {
    return tokenizer;
  }

  /** Allocates the references anew: stores into a young array skip the collector's slow barrier. */
  void start() {
    builders = new TermColumnBuilder[CAPACITY];
    count = 0;
    byteCount = 0;
  }

  void addTerm(TermColumnBuilder builder, int document, byte[] bytes, int offset, int length) {
    if (count == CAPACITY || length > BYTES_CAPACITY - byteCount) {
      resolveTerms();
    }
    long low = TermKeys.encodeLow(bytes, offset, length);
    long high = TermKeys.encodeHigh(bytes, offset, length);
    int hash = TermKeys.computeHash(low, high);
    if (length > BYTES_CAPACITY) {
      builder.addTermId(document, builder.terms.addTerm(low, high, hash, bytes));
      return;
    }
    if (!TermKeys.isInline(high)) {
      System.arraycopy(bytes, offset, longTerms, byteCount, length);
      low = TermKeys.encodeLocation(byteCount, length);
      byteCount += length;
    }
    appendTerm(builder, document, low, high, hash);
  }

  /** {@code low} and {@code high} are an inline key of {@link TermKeys}. */
  void addInlineTerm(TermColumnBuilder builder, int document, long low, long high) {
    if (count == CAPACITY) {
      resolveTerms();
    }
    appendTerm(builder, document, low, high, TermKeys.computeHash(low, high));
  }

  private void appendTerm(TermColumnBuilder builder, int document, long low, long high, int hash) {
    builders[count] = builder;
    lows[count] = low;
    highs[count] = high;
    hashes[count] = hash;
    documents[count++] = document;
  }

  /** Passes the remaining terms to their builders and drops the references to those. */
  void finish() {
    resolveTerms();
    builders = new TermColumnBuilder[0];
  }

  void resolveTerms() {
    prefetchEntries();
    for (int index = 0; index < count; index++) {
      TermColumnBuilder builder = builders[index];
      int id = builder.terms.addTerm(lows[index], highs[index], hashes[index], longTerms);
      builder.addTermId(documents[index], id);
    }
    count = 0;
    byteCount = 0;
  }

  private void prefetchEntries() {
    for (int index = 0; index < count; index++) {
      loadedWords[index] = builders[index].terms.loadSlot(hashes[index]);
    }
    for (int index = 0; index < count; index++) {
      loadedWords[index] = (int) builders[index].terms.loadKey(loadedWords[index]);
    }
  }
}
