package dev.convoy.index.document;

import org.apache.lucene.util.BitUtil;

/** Reads what {@link BitWriter} wrote. */
final class BitReader {
  private byte[] bytes = new byte[0];
  private long bitOffset;

  void reset(byte[] newBytes, int offset) {
    bytes = newBytes;
    bitOffset = (long) offset << 3;
  }

  long readBits(int width) {
    long value = peekBits() & ((1L << width) - 1);
    bitOffset += width;
    return value;
  }

  int readGamma() {
    long word = peekBits();
    int width = Long.numberOfTrailingZeros(word);
    int mask = (1 << width) - 1;
    bitOffset += 2L * width + 1;
    return ((int) (word >>> (width + 1)) & mask) + mask;
  }

  private long peekBits() {
    int offset = (int) (bitOffset >>> 3);
    long word = 0;
    if (offset <= bytes.length - Long.BYTES) {
      word = (long) BitUtil.VH_LE_LONG.get(bytes, offset);
    } else {
      for (int index = bytes.length - 1; index >= offset; index--) {
        word = word << 8 | (bytes[index] & 0xFF);
      }
    }
    return word >>> (bitOffset & 7);
  }
}
