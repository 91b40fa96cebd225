package dev.convoy.index.engine.segment;

/**
 * Remembers the documents of recently read sequence numbers, so that fetching a hit does not read
 * the {@link SeqNoIndex}. All files share one direct-mapped table without synchronization, so the
 * caller must verify a hint.
 */
record DocumentHints(long fileId) {
  private static final int SLOT_BITS = 16;

  /** The low half of the key's hash, then the document. */
  private static final long[] SLOTS = new long[1 << SLOT_BITS];

  void putDocument(long seqNo, int document) {
    long hash = computeHash(seqNo);
    SLOTS[selectSlot(hash)] = hash << Integer.SIZE | document;
  }

  /** Returns the probable document of {@code seqNo}, or -1. */
  int findDocument(long seqNo) {
    long hash = computeHash(seqNo);
    long slot = SLOTS[selectSlot(hash)];
    return (int) (slot >>> Integer.SIZE) == (int) hash ? (int) slot : -1;
  }

  private long computeHash(long seqNo) {
    return (seqNo + fileId * 0xC2B2AE3D27D4EB4FL) * 0x9E3779B97F4A7C15L;
  }

  private static int selectSlot(long hash) {
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }
}
