package dev.convoy.index.rows;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * Decides which entries of one kind enter a {@link RowDictionary}. A reader loads all of it, so it
 * is bounded, and takes most entries only when they repeat.
 */
final class DictionaryBudget {
  private static final int MAX_BYTES = 48 << 10;
  private static final int MAX_ENTRY_BYTES = 4 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 4;

  private final int[] seenHashes = new int[1 << 13];
  private int usedBytes;

  /**
   * Returns whether {@code entry} is to be added, and then counts its size.
   *
   * @param isPreferred whether it need not repeat, and may use the last quarter of the budget
   */
  boolean admitEntry(BytesRef entry, boolean isPreferred) {
    int entryBytes = entry.length + ENTRY_OVERHEAD_BYTES;
    if (entryBytes > MAX_ENTRY_BYTES
        || usedBytes + entryBytes > (isPreferred ? MAX_BYTES : MAX_BYTES - MAX_BYTES / 4)) {
      return false;
    }
    // BytesRef.hashCode has a seed per process, which would make the output irreproducible.
    int hash = StringHelper.murmurhash3_x86_32(entry, 1);
    int slot = hash & (seenHashes.length - 1);
    boolean isAdmitted = isPreferred || seenHashes[slot] == hash;
    seenHashes[slot] = hash;
    usedBytes += isAdmitted ? entryBytes : 0;
    return isAdmitted;
  }
}
