package dev.convoy.index.engine.tail;

import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Assigns ids to terms in order of first appearance. One writer; a {@link View} is immutable. */
final class TermHash {
  private final ByteWriter bytes = new ByteWriter(64);
  private int[] offsets = new int[16];

  /** Linear probing. A slot is 0, or holds id + 1 in its index bits and the hash in the others. */
  private int[] slots = new int[16];

  private int termCount;
  private @Nullable TermOrder order;

  int addTerm(byte[] term, int offset, int length) {
    int hash = computeHash(term, offset, length);
    int id = probeSlots(slots, bytes.array(), offsets, termCount, hash, term, offset, length);
    return id >= 0 ? id : insertTerm(~id, hash, term, offset, length);
  }

  View createView() {
    return new View(slots, bytes.array(), offsets, termCount);
  }

  /** Returns the same instance until a term is added, so views share one sort. */
  TermOrder getOrder() {
    if (order == null || order.getTerms().termCount() != termCount) {
      order = new TermOrder(createView());
    }
    return order;
  }

  long getHeapBytes() {
    return bytes.array().length + Integer.BYTES * ((long) offsets.length + slots.length);
  }

  private int insertTerm(int slot, int hash, byte[] term, int offset, int length) {
    bytes.writeBytes(term, offset, length);
    termCount++;
    offsets = GrowableArrays.ensureIndex(offsets, termCount);
    offsets[termCount] = bytes.length();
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
      int hash = computeHash(bytes.array(), offsets[id], offsets[id + 1] - offsets[id]);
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
      byte[] bytes,
      int[] offsets,
      int termCount,
      int hash,
      byte[] term,
      int offset,
      int length) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      int entry = slots[slot];
      int id = (entry & mask) - 1;
      if (id < 0 || id >= termCount) {
        return ~slot;
      }
      if (((entry ^ hash) & ~mask) == 0
          && Arrays.equals(bytes, offsets[id], offsets[id + 1], term, offset, offset + length)) {
        return id;
      }
    }
  }

  private static int computeHash(byte[] term, int offset, int length) {
    return StringHelper.murmurhash3_x86_32(term, offset, length, StringHelper.GOOD_FAST_HASH_SEED);
  }

  /** The first {@code termCount} terms. */
  record View(int[] slots, byte[] bytes, int[] offsets, int termCount) {
    int findTerm(BytesRef term) {
      int hash = computeHash(term.bytes, term.offset, term.length);
      return Math.max(
          -1,
          probeSlots(slots, bytes, offsets, termCount, hash, term.bytes, term.offset, term.length));
    }

    int compareTerms(int left, int right) {
      return Arrays.compareUnsigned(
          bytes, offsets[left], offsets[left + 1], bytes, offsets[right], offsets[right + 1]);
    }
  }
}
