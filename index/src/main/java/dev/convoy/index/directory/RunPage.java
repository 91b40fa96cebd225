package dev.convoy.index.directory;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.function.IntUnaryOperator;

/** Encodes and decodes the entries of one page of a {@link TermRun}. */
final class RunPage {
  private static final int KIND_BITS = 2;
  private static final int SINGLE_FINGERPRINT = 0;
  private static final int FINGERPRINT = 1;
  private static final int FULL_KEY = 2;

  /** A posting's first byte holds an ordinal's gap and a count. The maximum of either continues. */
  private static final int COUNT_BITS = 5;

  private static final int MAX_INLINE_COUNT = (1 << COUNT_BITS) - 1;
  private static final int MAX_INLINE_GAP = 0xFF >>> COUNT_BITS;

  private final ByteReader input;
  private long prefix;
  private int suffix;
  private long low;
  private int singleOrdinal;
  private int postingsOffset;

  RunPage(ByteReader input, long firstPrefix) {
    this.input = input;
    this.prefix = firstPrefix;
  }

  /** {@code postings} must be sorted and combined. Overwrites {@code scratch}. */
  static void writeEntry(
      TermKey key, long previousPrefix, Postings postings, ByteWriter output, ByteWriter scratch) {
    int kind =
        !key.isFingerprint() ? FULL_KEY : postings.size() == 1 ? SINGLE_FINGERPRINT : FINGERPRINT;
    output.writeVarLong((key.getPrefix() - previousPrefix) << KIND_BITS | kind);
    if (kind == SINGLE_FINGERPRINT) {
      output.writeVarLong(postings.getOrdinal(0));
      return;
    }
    if (kind == FULL_KEY) {
      output.writeByte((int) (key.high() >>> Byte.SIZE));
      output.writeByte((int) key.high());
      output.writeLong(key.low());
    }
    scratch.truncate(0);
    for (int index = 0; index < postings.size(); index++) {
      int gap = postings.getOrdinal(index) - (index == 0 ? 0 : postings.getOrdinal(index - 1) + 1);
      int count = kind == FULL_KEY ? postings.getCount(index) : Postings.UNKNOWN_COUNT;
      scratch.writeByte(
          Math.min(gap, MAX_INLINE_GAP) << COUNT_BITS | Math.min(count, MAX_INLINE_COUNT));
      if (gap >= MAX_INLINE_GAP) {
        scratch.writeVarLong(gap - MAX_INLINE_GAP);
      }
      if (count >= MAX_INLINE_COUNT) {
        scratch.writeVarLong(count - MAX_INLINE_COUNT);
      }
    }
    output.writeVarLong(scratch.length());
    output.writeBytes(scratch.array(), 0, scratch.length());
  }

  boolean next() {
    if (input.remaining() == 0) {
      return false;
    }
    long header = input.readVarLong();
    int kind = (int) header & ((1 << KIND_BITS) - 1);
    prefix += header >>> KIND_BITS;
    suffix =
        kind == FULL_KEY ? (input.readByte() & 0xFF) << Byte.SIZE | (input.readByte() & 0xFF) : 0;
    low = kind == FULL_KEY ? input.readLong() : 0;
    singleOrdinal = kind == SINGLE_FINGERPRINT ? input.readVarInt() : -1;
    postingsOffset = input.skip(kind == SINGLE_FINGERPRINT ? 0 : input.readVarInt());
    return true;
  }

  long getPrefix() {
    return prefix;
  }

  TermKey getKey() {
    return new TermKey(prefix << TermKey.SUFFIX_BITS | suffix, low);
  }

  /** See {@link TermCursor#readPostings}. */
  void readPostings(IntUnaryOperator ordinalMap, Postings output) {
    if (singleOrdinal >= 0) {
      addUnlessDropped(ordinalMap.applyAsInt(singleOrdinal), Postings.UNKNOWN_COUNT, output);
    }
    var encoded = new ByteReader(input.array(), postingsOffset, input.position() - postingsOffset);
    for (int ordinal = 0; encoded.remaining() > 0; ordinal++) {
      int firstByte = encoded.readByte() & 0xFF;
      int gap = firstByte >>> COUNT_BITS;
      int count = firstByte & MAX_INLINE_COUNT;
      ordinal += gap + (gap == MAX_INLINE_GAP ? encoded.readVarInt() : 0);
      count += count == MAX_INLINE_COUNT ? encoded.readVarInt() : 0;
      addUnlessDropped(ordinalMap.applyAsInt(ordinal), count, output);
    }
  }

  private static void addUnlessDropped(int ordinal, int count, Postings output) {
    if (ordinal >= 0) {
      output.add(ordinal, count);
    }
  }
}
