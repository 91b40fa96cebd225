package dev.convoy.index.directory;

import dev.convoy.index.engine.column.RadixSort;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Collects postings in the heap, and sorts them by {@link TermKey#high}. Not thread-safe.
 *
 * <p>Keys are hashes, so two passes over their highest bits leave only a few elements to compare.
 */
final class PostingBuffer {
  /** The heap that a posting takes while it is sorted. */
  static final int BYTES_PER_POSTING = 48;

  /** The words of a posting: the key's two, then the ordinal with the count. */
  private static final int STRIDE = 3;

  private static final int KEY_BITS = Long.SIZE - 1;
  private static final int MAX_DIGIT_BITS = 10;
  private static final int MAX_INSERTION_SORT_COUNT = 24;

  private final int capacity;
  private long[] words = new long[0];
  private long[] scratch = new long[0];
  private int size;

  PostingBuffer(int capacity) {
    this.capacity = capacity;
  }

  int size() {
    return size;
  }

  boolean isFull() {
    return size == capacity;
  }

  void addPosting(TermKey key, int ordinal, int count) {
    int offset = STRIDE * size++;
    if (offset == words.length) {
      words = Arrays.copyOf(words, STRIDE * Math.min(capacity, 2 * size));
    }
    words[offset] = key.high();
    words[offset + 1] = key.low();
    words[offset + 2] = (long) ordinal << Integer.SIZE | count;
  }

  /** Empties the buffer. The cursor is valid until the next posting is added. */
  TermCursor drainSorted() {
    if (scratch.length < STRIDE * size) {
      scratch = new long[STRIDE * size];
    }
    sortRange(0, size, KEY_BITS);
    var cursor = new Cursor(words, STRIDE * size);
    size = 0;
    return cursor;
  }

  /** A stable sort of postings whose keys differ only in their low {@code bitCount} bits. */
  private void sortRange(int from, int to, int bitCount) {
    if (to - from <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(from, to);
      return;
    }
    if (hasOneKey(from, to)) {
      return;
    }
    int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from);
    int digitBits = Math.min(bitCount, Math.min(countBits - 1, MAX_DIGIT_BITS));
    int start = from;
    for (int end : distributeRange(from, to, bitCount - digitBits, (1 << digitBits) - 1)) {
      sortRange(start, from + end, bitCount - digitBits);
      start = from + end;
    }
  }

  private boolean hasOneKey(int from, int to) {
    int index = from + 1;
    while (index < to && words[STRIDE * index] == words[STRIDE * from]) {
      index++;
    }
    return index == to;
  }

  /** Returns the end of each digit's postings, relative to {@code from}. */
  private int[] distributeRange(int from, int to, int shift, int mask) {
    long[] source = words;
    long[] target = scratch;
    int[] offsets = new int[mask + 1];
    for (int offset = STRIDE * from; offset < STRIDE * to; offset += STRIDE) {
      offsets[(int) (source[offset] >>> shift) & mask]++;
    }
    RadixSort.convertCountsToOffsets(offsets);
    for (int offset = STRIDE * from; offset < STRIDE * to; offset += STRIDE) {
      int targetOffset = STRIDE * offsets[(int) (source[offset] >>> shift) & mask]++;
      target[targetOffset] = source[offset];
      target[targetOffset + 1] = source[offset + 1];
      target[targetOffset + 2] = source[offset + 2];
    }
    System.arraycopy(target, 0, source, STRIDE * from, STRIDE * (to - from));
    return offsets;
  }

  private void sortByInsertion(int from, int to) {
    long[] array = words;
    for (int next = STRIDE * (from + 1); next < STRIDE * to; next += STRIDE) {
      long high = array[next];
      long low = array[next + 1];
      long posting = array[next + 2];
      int offset = next;
      for (; offset > STRIDE * from && array[offset - STRIDE] > high; offset -= STRIDE) {
        array[offset] = array[offset - STRIDE];
        array[offset + 1] = array[offset - STRIDE + 1];
        array[offset + 2] = array[offset - STRIDE + 2];
      }
      array[offset] = high;
      array[offset + 1] = low;
      array[offset + 2] = posting;
    }
  }

  /** Adjacent postings of one key form one entry. */
  private static final class Cursor implements TermCursor {
    private final long[] words;
    private final int limit;
    private int start;
    private int end;

    Cursor(long[] words, int limit) {
      this.words = words;
      this.limit = limit;
    }

    @Override
    public boolean next() {
      start = end;
      while (end < limit && words[end] == words[start] && words[end + 1] == words[start + 1]) {
        end += STRIDE;
      }
      return start < limit;
    }

    @Override
    public TermKey getKey() {
      return new TermKey(words[start], words[start + 1]);
    }

    @Override
    public void readPostings(IntUnaryOperator ordinalMap, Postings output) {
      for (int offset = start + 2; offset < end; offset += STRIDE) {
        int ordinal = ordinalMap.applyAsInt((int) (words[offset] >>> Integer.SIZE));
        if (ordinal >= 0) {
          output.add(ordinal, (int) words[offset]);
        }
      }
    }
  }
}
