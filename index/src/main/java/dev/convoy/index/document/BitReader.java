package dev.convoy.index.document;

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

  /** Reads a width in {@code widthBits} bits, then that many bits. Sets the bit above those. */
  int readWithWidth(int widthBits) {
    long word = peekBits();
    int width = (int) word & ((1 << widthBits) - 1);
    bitOffset += widthBits + width;
    return ((int) (word >>> widthBits) & ((1 << width) - 1)) | (1 << width);
  }

  private long peekBits() {
    return ByteSearch.readWord(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
  }
}
