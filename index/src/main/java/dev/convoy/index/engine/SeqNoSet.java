package dev.convoy.index.engine;

import dev.convoy.index.RetainedMemory;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of sequence numbers, as a bit set with pages that versions share. Deletions are
 * kept by sequence number, not by document number, so flushes and merges need not translate them.
 */
final class SeqNoSet {
  static final SeqNoSet EMPTY = new SeqNoSet(new FixedBitSet[0], new int[0]);

  private static final int PAGE_SHIFT = 15;
  private static final int PAGE_BITS = 1 << PAGE_SHIFT;

  private final @Nullable FixedBitSet[] pages;
  private final int[] pageCounts;

  private SeqNoSet(@Nullable FixedBitSet[] pages, int[] pageCounts) {
    this.pages = pages;
    this.pageCounts = pageCounts;
  }

  /** Returns a set that also holds the elements {@code from} to {@code to} of {@code seqNos}. */
  SeqNoSet withAll(long[] seqNos, int from, int to) {
    if (from == to) {
      return this;
    }
    int pageCount =
        Math.max(pages.length, getPage(Arrays.stream(seqNos, from, to).max().orElseThrow()) + 1);
    @Nullable FixedBitSet[] newPages = Arrays.copyOf(pages, pageCount);
    int[] newCounts = Arrays.copyOf(pageCounts, pageCount);
    for (int index = from; index < to; index++) {
      int page = getPage(seqNos[index]);
      FixedBitSet bits = newPages[page];
      if (bits == null) {
        bits = new FixedBitSet(PAGE_BITS);
      } else if (page < pages.length && newCounts[page] == pageCounts[page]) {
        bits = bits.clone();
      }
      newPages[page] = bits;
      newCounts[page] += bits.getAndSet(getBit(seqNos[index])) ? 0 : 1;
    }
    return new SeqNoSet(newPages, newCounts);
  }

  /** Adds the objects of this set, which other versions may share, to {@code parts}. */
  void listParts(List<RetainedMemory.Part> parts) {
    parts.add(new RetainedMemory.Part(this, (long) Long.BYTES * pages.length));
    for (FixedBitSet page : pages) {
      if (page != null) {
        parts.add(new RetainedMemory.Part(page, PAGE_BITS / Byte.SIZE));
      }
    }
  }

  boolean contains(long seqNo) {
    FixedBitSet bits = getPage(seqNo) < pages.length ? pages[getPage(seqNo)] : null;
    return bits != null && bits.get(getBit(seqNo));
  }

  /** Returns the number of elements from {@code from} to the exclusive {@code to}. */
  long countRange(long from, long to) {
    long count = 0;
    for (int page = getPage(from);
        page < pages.length && ((long) page << PAGE_SHIFT) < to;
        page++) {
      FixedBitSet bits = pages[page];
      long pageStart = (long) page << PAGE_SHIFT;
      int start = (int) Math.max(0, from - pageStart);
      int end = (int) Math.min(PAGE_BITS, to - pageStart);
      count +=
          bits == null || end - start == PAGE_BITS
              ? pageCounts[page]
              : bits.cardinality(start, end);
    }
    return count;
  }

  /** Returns the elements from {@code from} to before {@code to}, in ascending order. */
  long[] listRange(long from, long to) {
    LongStream.Builder seqNos = LongStream.builder();
    for (long seqNo = from; seqNo < to && getPage(seqNo) < pages.length; seqNo++) {
      FixedBitSet bits = pages[getPage(seqNo)];
      int bit = bits == null ? PAGE_BITS : bits.nextSetBit(getBit(seqNo));
      seqNo += Math.min(bit, PAGE_BITS - 1) - getBit(seqNo);
      if (bit < PAGE_BITS && seqNo < to) {
        seqNos.add(seqNo);
      }
    }
    return seqNos.build().toArray();
  }

  private static int getPage(long seqNo) {
    return (int) (seqNo >>> PAGE_SHIFT);
  }

  private static int getBit(long seqNo) {
    return (int) seqNo & (PAGE_BITS - 1);
  }
}
