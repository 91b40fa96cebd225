package dev.convoy.index.document;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * The words of one column's free text, numbered in order of definition. One thread appends; any
 * thread reads.
 */
final class Vocabulary {
  private static final int[] NO_OFFSETS = {0};

  private volatile byte[] bytes = BytesRef.EMPTY_BYTES;

  /** The start of each word in {@link #bytes}, then the end of the last. */
  private volatile int[] offsets = NO_OFFSETS;

  private int size;

  void addWord(byte[] source, int offset, int length) {
    int start = offsets[size];
    byte[] newBytes = ArrayUtil.grow(bytes, start + length);
    int[] newOffsets = ArrayUtil.grow(offsets, size + 2);
    System.arraycopy(source, offset, newBytes, start, length);
    newOffsets[++size] = start + length;
    bytes = newBytes;
    offsets = newOffsets;
  }

  /** Only the appending thread may call this. */
  int size() {
    return size;
  }

  /** Points {@code target} at the word's JSON text. */
  void readWord(int id, BytesRef target) {
    int[] starts = offsets;
    target.bytes = bytes;
    target.offset = starts[id];
    target.length = starts[id + 1] - starts[id];
  }

  boolean matchesWord(int id, byte[] text, int start, int end) {
    int[] starts = offsets;
    return starts[id + 1] - starts[id] == end - start
        && ByteSearch.matchesBytes(bytes, starts[id], text, start, end - start);
  }

  /** Loads the words into the CPU cache. Overwrites {@code ids}, which keeps the loads alive. */
  void prefetchWords(int[] ids, int count) {
    int[] starts = offsets;
    byte[] content = bytes;
    for (int index = 0; index < count; index++) {
      ids[index] = starts[ids[index]];
    }
    for (int index = 0; index < count && content.length > 0; index++) {
      ids[index] = content[ids[index]];
    }
  }
}
