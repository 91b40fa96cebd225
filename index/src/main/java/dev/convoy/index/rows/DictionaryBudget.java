package dev.convoy.index.rows;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.StringHelper;

/**
 * Decides which entries of one kind enter a {@link RowDictionary}. A reader loads all of it, so it
 * is bounded, and takes most entries only when they repeat.
 */
final class DictionaryBudget {
  private static final int MAX_ENTRY_BYTES = 4 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 4;

  private final int maxBytes;
  private final int[] seenHashes = new int[1 << 14];
  private int usedBytes;

  DictionaryBudget(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the index of {@code entry} in {@code entries}, or -1 if it is new and not admitted. */
  int findOrAdd(BytesRefHash entries, BytesRef entry, boolean isPreferred) {
    int index = entries.find(entry);
    return index < 0 && admitEntry(entry, isPreferred) ? entries.add(entry) : index;
  }

  /**
   * Returns whether {@code entry} is to be added, and then counts its size.
   *
   * @param isPreferred whether it need not repeat, and may use the last quarter of the budget
   */
  boolean admitEntry(BytesRef entry, boolean isPreferred) {
    int entryBytes = entry.length + ENTRY_OVERHEAD_BYTES;
    if (entryBytes > MAX_ENTRY_BYTES
        || usedBytes + entryBytes > (isPreferred ? maxBytes : maxBytes - maxBytes / 4)) {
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
