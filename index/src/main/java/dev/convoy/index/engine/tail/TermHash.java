package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Assigns ids to terms in order of first appearance. One writer; a {@link View} is immutable. */
final class TermHash {
  /** The terms that are not inline. */
  private final ByteWriter bytes = new ByteWriter(0);

  /** The low and high word of each term. See {@link TermKeys}. */
  private long[] keys = new long[16];

  /** Linear probing. A slot is 0, or holds id + 1 in its index bits and the hash in the others. */
  private int[] slots = new int[32];

  private int termCount;
  private @Nullable TermOrder order;

  /** Returns the term's id. {@code source} holds the term unless it is inline. */
  int addTerm(long low, long high, int hash, byte[] source) {
    int id = probeSlots(slots, keys, bytes.array(), termCount, low, high, hash, source);
    return id >= 0 ? id : insertTerm(~id, low, high, hash, source);
  }

  int addTerm(byte[] source, int offset, int length) {
    long low = TermKeys.encodeLow(source, offset, length);
    long high = TermKeys.encodeHigh(source, offset, length);
    return addTerm(low, high, TermKeys.computeHash(low, high), source);
  }

  /** Returns the first slot that {@link #addTerm} will read. */
  int loadSlot(int hash) {
    return slots[hash & (slots.length - 1)];
  }

  /** Returns a word of the key that {@code slot} refers to, or of any key if the slot is free. */
  long loadKey(int slot) {
    return keys[2 * Math.max(0, (slot & (slots.length - 1)) - 1)];
  }

  int getTermCount() {
    return termCount;
  }

  View createView() {
    return new View(slots, keys, bytes.array(), termCount);
  }

  /** Returns the same instance until a term is added, so views share one sort. */
  TermOrder getOrder() {
    if (order == null || order.getTerms().termCount() != termCount) {
      order = new TermOrder(createView());
    }
    return order;
  }

  long getHeapBytes() {
    return bytes.array().length + Integer.BYTES * (2L * keys.length + slots.length);
  }

  private int insertTerm(int slot, long low, long high, int hash, byte[] source) {
    if (2 * termCount == keys.length) {
      keys = GrowableArrays.ensureIndex(keys, keys.length);
    }
    keys[2 * termCount] = low;
    keys[2 * termCount + 1] = high;
    if (!TermKeys.isInline(high)) {
      int length = TermKeys.getLength(low, high);
      keys[2 * termCount] = TermKeys.encodeLocation(bytes.length(), length);
      bytes.writeBytes(source, TermKeys.getOffset(low), length);
    }
    termCount++;
    slots[slot] = (hash & -slots.length) | termCount;
    if (termCount * 2 > slots.length) {
      growSlots();
    }
    return termCount - 1;
  }

  private void growSlots() {
    slots = new int[slots.length * 2];
    int mask = slots.length - 1;
    for (int id = 0; id < termCount; id++) {
      int hash = TermKeys.computeHash(keys[2 * id], keys[2 * id + 1]);
      int slot = hash & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = (hash & ~mask) | (id + 1);
    }
  }

  /**
   * Returns the term's id, or the complement of its free slot. A view races with the writer only on
   * slots that were free when it was created. It treats their ids, all >= termCount, as free.
   */
  private static int probeSlots(
      int[] slots,
      long[] keys,
      byte[] bytes,
      int termCount,
      long low,
      long high,
      int hash,
      byte[] source) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      int entry = slots[slot];
      int id = (entry & mask) - 1;
      if (id < 0 || id >= termCount) {
        return ~slot;
      }
      if (((entry ^ hash) & ~mask) == 0
          && keys[2 * id + 1] == high
          && (TermKeys.isInline(high)
              ? keys[2 * id] == low
              : hasEqualBytes(bytes, keys[2 * id], source, low, high))) {
        return id;
      }
    }
  }

  private static boolean hasEqualBytes(
      byte[] left, long leftLow, byte[] right, long rightLow, long high) {
    int leftOffset = TermKeys.getOffset(leftLow);
    int rightOffset = TermKeys.getOffset(rightLow);
    return Arrays.equals(
        left,
        leftOffset,
        leftOffset + TermKeys.getLength(leftLow, high),
        right,
        rightOffset,
        rightOffset + TermKeys.getLength(rightLow, high));
  }

  /** The first {@code termCount} terms. */
  record View(int[] slots, long[] keys, byte[] bytes, int termCount) {
    int findTerm(BytesRef term) {
      long low = TermKeys.encodeLow(term.bytes, term.offset, term.length);
      long high = TermKeys.encodeHigh(term.bytes, term.offset, term.length);
      int hash = TermKeys.computeHash(low, high);
      return Math.max(-1, probeSlots(slots, keys, bytes, termCount, low, high, hash, term.bytes));
    }

    /** Returns the term's byte order relative to that of another, if both are inline. */
    int compareInline(int id, int otherId) {
      int word = keys[2 * id] == keys[2 * otherId] ? 1 : 0;
      // The length follows the padding, and so orders a term before itself plus zero bytes.
      return Long.compareUnsigned(
          Long.reverseBytes(keys[2 * id + word]), Long.reverseBytes(keys[2 * otherId + word]));
    }

    boolean isInline(int id) {
      return TermKeys.isInline(keys[2 * id + 1]);
    }

    InvertedIndex.TermReader openReader() {
      byte[] inlineBytes = new byte[2 * Long.BYTES];
      var inlineTerm = new BytesRef(inlineBytes);
      var longTerm = new BytesRef(bytes);
      return id -> {
        long low = keys[2 * id];
        long high = keys[2 * id + 1];
        BitUtil.VH_LE_LONG.set(inlineBytes, 0, low);
        BitUtil.VH_LE_LONG.set(inlineBytes, Long.BYTES, high);
        BytesRef term = TermKeys.isInline(high) ? inlineTerm : longTerm;
        term.offset = TermKeys.isInline(high) ? 0 : TermKeys.getOffset(low);
        term.length = TermKeys.getLength(low, high);
        return term;
      };
    }
  }
}
