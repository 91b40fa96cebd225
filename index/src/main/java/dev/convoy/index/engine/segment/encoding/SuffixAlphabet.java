package dev.convoy.index.engine.segment.encoding;

import dev.convoy.model.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Packs the suffix of a term whose characters come from a small set, as those of trace ids, UUIDs
 * and hashes do. Such terms are unique, so their suffixes dominate a dictionary.
 */
record SuffixAlphabet(int width, byte[] characters, byte[] codes) {
  /** In order of preference. The indexes are part of the segment format. */
  static final List<SuffixAlphabet> ALL =
      List.of(
          create(4, "0123456789abcdef"),
          create(4, "0123456789ABCDEF"),
          create(5, "0123456789abcdefABCDEF-_.:/"),
          create(6, "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_"));

  /** Packing a shorter suffix would save too little to pay for unpacking it. */
  private static final int MIN_SUFFIX_LENGTH = 14;

  /** By byte: one bit for each alphabet that contains it. */
  private static final byte[] MEMBERSHIPS = computeMemberships();

  /** Returns the index of the best alphabet that contains the suffix, or -1. */
  static int findIndex(byte[] bytes, int offset, int length) {
    int candidates = length < MIN_SUFFIX_LENGTH ? 0 : -1;
    for (int index = 0; index < length && candidates != 0; index++) {
      candidates &= MEMBERSHIPS[bytes[offset + index] & 0xFF];
    }
    return candidates == 0 ? -1 : Integer.numberOfTrailingZeros(candidates);
  }

  int countBytes(int length) {
    return (length * width + Byte.SIZE - 1) / Byte.SIZE;
  }

  void writeSuffix(byte[] bytes, int offset, int length, ByteWriter output) {
    int pendingBits = 0;
    int pendingCount = 0;
    for (int index = 0; index < length; index++) {
      pendingBits |= codes[bytes[offset + index]] << pendingCount;
      pendingCount += width;
      if (pendingCount >= Byte.SIZE) {
        output.writeByte(pendingBits);
        pendingBits >>>= Byte.SIZE;
        pendingCount -= Byte.SIZE;
      }
    }
    if (pendingCount > 0) {
      output.writeByte(pendingBits);
    }
  }

  /** May load seven bytes past the suffix that starts at {@code offset}. */
  byte readByte(SegmentInput.Cursor cursor, int offset, int index) {
    int bit = index * width;
    return characters[
        ((int) cursor.getLong(offset + (bit >>> 3)) >> (bit & 7)) & ((1 << width) - 1)];
  }

  private static SuffixAlphabet create(int width, String text) {
    byte[] characters = text.getBytes(StandardCharsets.US_ASCII);
    byte[] codes = new byte[128];
    for (int code = 0; code < characters.length; code++) {
      codes[characters[code]] = (byte) code;
    }
    return new SuffixAlphabet(width, characters, codes);
  }

  private static byte[] computeMemberships() {
    byte[] memberships = new byte[256];
    for (int index = 0; index < ALL.size(); index++) {
      for (byte character : ALL.get(index).characters) {
        memberships[character] |= (byte) (1 << index);
      }
    }
    return memberships;
  }
}
