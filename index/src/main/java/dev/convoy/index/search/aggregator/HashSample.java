package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.LongsRef;
import org.apache.lucene.util.StringHelper;

/**
 * Counts distinct 64-bit hashes. Above its capacity it keeps only those with enough trailing zero
 * bits (adaptive sampling), which is a function of the set of hashes alone.
 *
 * <p>Hashes are appended, and duplicates are removed only when the array is full.
 */
public final class HashSample {
  private static final int MIN_LENGTH = 8;

  private static final long VALUE_BITS = 0x7F7F7F7F7F7F7F7FL;
  private static final long MURMUR_FIRST = 0x87C37B91114253D5L;
  private static final long MURMUR_SECOND = 0x4CF5AD432745937FL;

  private final int capacity;
  private long[] hashes = LongsRef.EMPTY_LONGS;
  private int count;

  /** The first this many hashes are distinct. */
  private int distinctCount;

  /** The low bits that are zero in every kept hash. */
  private long mask;

  public HashSample(int capacity) {
    this.capacity = capacity;
  }

  public static long computeHash(Object key, ByteWriter buffer) {
    buffer.truncate(0);
    Values.write(buffer, key);
    return StringHelper.murmurhash3_x64_128(buffer.array(), 0, buffer.length(), 0)[0];
  }

  /**
   * Returns {@link #computeHash(Object, ByteWriter)} of a {@link Long}, several times as fast. The
   * encoded key has at most 11 bytes, so MurmurHash3 reduces to mixing two words.
   */
  static long computeHash(long key) {
    long zigZag = BitUtil.zigZagEncode(key);
    int groupCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(zigZag | 1), 7);
    long low = Values.LONG_TAG | (Long.expand(zigZag, VALUE_BITS) << Byte.SIZE);
    long high = Long.expand(zigZag >>> 49, VALUE_BITS);
    // Byte 0 is the tag, and each byte of the varint but the last has its high bit set.
    low |=
        (~VALUE_BITS << Byte.SIZE)
            & (-1L >>> (Long.SIZE - Byte.SIZE * Math.min(groupCount, Long.BYTES)));
    high |= ~VALUE_BITS & ((1L << (Byte.SIZE * Math.max(0, groupCount - Long.BYTES))) - 1);
    long first = (Long.rotateLeft(low * MURMUR_FIRST, 31) * MURMUR_SECOND) ^ (groupCount + 1);
    long second = (Long.rotateLeft(high * MURMUR_SECOND, 33) * MURMUR_FIRST) ^ (groupCount + 1);
    return mixBits(first + second) + mixBits(first + 2 * second);
  }

  public double estimateCount() {
    compactHashes();
    return Math.scalb((double) count, Long.bitCount(mask));
  }

  void addHash(long hash, SearchBudget budget) {
    if ((hash & mask) == 0) {
      if (count == hashes.length) {
        compactHashes();
        ensureLength(2 * count, budget);
      }
      hashes[count] = hash;
      count += (hash & mask) == 0 ? 1 : 0;
    }
  }

  /** Precedes additions that probably repeat earlier ones, and keeps the duplicates few. */
  void expectDuplicates() {
    if (count > 2 * distinctCount) {
      compactHashes();
    }
  }

  void addHashes(long[] added, int addedCount, SearchBudget budget) {
    for (int start = 0; start < addedCount; ) {
      if (count > capacity) {
        compactHashes();
      }
      int end = Math.min(addedCount, start + capacity);
      ensureLength(count + end - start, budget);
      count = appendSampled(added, start, end, mask, hashes, count);
      start = end;
    }
  }

  void addAll(HashSample other, SearchBudget budget) {
    raiseMask(other.mask);
    expectDuplicates();
    addHashes(other.hashes, other.count, budget);
  }

  /** The reader removes duplicates, so a sample within its capacity is written as it is. */
  void writeTo(ByteWriter output) {
    if (count > capacity || distinctCount > 0) {
      compactHashes();
    }
    output.writeVarLong(Long.bitCount(mask));
    output.writeVarLong(count);
    for (int i = 0; i < count; i++) {
      output.writeLong(hashes[i]);
    }
  }

  public void mergeFrom(ByteReader input, SearchBudget budget) {
    raiseMask((1L << input.readVarInt()) - 1);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      addHash(input.readLong(), budget);
    }
  }

  private static long mixBits(long bits) {
    long mixed = (bits ^ (bits >>> 33)) * 0xFF51AFD7ED558CCDL;
    mixed = (mixed ^ (mixed >>> 33)) * 0xC4CEB9FE1A85EC53L;
    return mixed ^ (mixed >>> 33);
  }

  private void ensureLength(int length, SearchBudget budget) {
    if (Math.max(MIN_LENGTH, length) > hashes.length) {
      int newLength =
          Math.max(Math.max(MIN_LENGTH, length), Math.min(2 * hashes.length, 2 * capacity));
      budget.reserveBytes((long) Long.BYTES * (newLength - hashes.length));
      hashes = Arrays.copyOf(hashes, newLength);
    }
  }

  private void raiseMask(long newMask) {
    if ((newMask & ~mask) != 0) {
      mask = newMask;
      count = appendSampled(hashes, 0, count, mask, hashes, 0);
      distinctCount = 0;
    }
  }

  private static int appendSampled(
      long[] source, int from, int to, long mask, long[] target, int targetCount) {
    int end = targetCount;
    for (int i = from; i < to; i++) {
      long hash = source[i];
      target[end] = hash;
      end += (int) (((hash & mask) - 1) >>> 63);
    }
    return end;
  }

  /** Removes duplicates, and samples more sparsely until the hashes fit the capacity. */
  private void compactHashes() {
    if (distinctCount == count) {
      return;
    }
    // A slot holds one more than the index of a hash. The high bits of a hash are always random.
    int[] slots = new int[4 * Integer.highestOneBit(count)];
    int shift = Long.numberOfLeadingZeros(slots.length - 1);
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      int slot = (int) (hash >>> shift);
      while (slots[slot] != 0 && hashes[slots[slot] - 1] != hash) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        hashes[keptCount++] = hash;
        slots[slot] = keptCount;
      }
    }
    count = keptCount;
    while (count > capacity) {
      raiseMask(mask << 1 | 1);
    }
    distinctCount = count;
  }
}
