package dev.convoy.index.document;

import java.util.Arrays;

/** Reads what {@link BitWriter} wrote. */
public final class BitReader {
  private byte[] bytes = new byte[0];
  private long bitOffset;

  public void reset(byte[] newBytes, int offset) {
    bytes = newBytes;
    bitOffset = (long) offset << 3;
  }

  public long getBitOffset() {
    return bitOffset;
  }

  public long readBits(int width) {
    long value = peekBits() & ((1L << width) - 1);
    bitOffset += width;
    return value;
  }

  /** Advances by {@code bitCount} bits, and returns the position of the first. */
  public long skipBits(long bitCount) {
    bitOffset += bitCount;
    return bitOffset - bitCount;
  }

  /** Reads up to 64 bits at any position, without advancing. */
  public long readBitsAt(long position, int width) {
    if (width > BitWriter.MAX_WIDTH) {
      return readBitsAt(position, Integer.SIZE)
          | readBitsAt(position + Integer.SIZE, width - Integer.SIZE) << Integer.SIZE;
    }
    return (ByteSearch.readWord(bytes, (int) (position >>> 3)) >>> (position & 7))
        & ((1L << width) - 1);
  }

  /**
   * Sets {@code count} elements from {@code target[offset]} on to {@code base} plus consecutive
   * fields.
   */
  public void readPackedValues(
      long position, int width, long base, long[] target, int offset, int count) {
    byte[] source = bytes;
    if (width == 0) {
      Arrays.fill(target, offset, offset + count, base);
      return;
    }
    // Up to here a field lies in one word, and that word in the array.
    long wordBits = (source.length - (long) Long.BYTES) * Byte.SIZE - position;
    int fastCount =
        wordBits >= (long) count * width ? count : Math.clamp(wordBits / width, 0, count);
    fastCount = width > BitWriter.MAX_WIDTH ? 0 : fastCount;
    BitUnpacker.unpackValues(source, position, width, base, target, offset, fastCount);
    long next = position + (long) fastCount * width;
    for (int index = fastCount; index < count; index++, next += width) {
      target[offset + index] = base + readBitsAt(next, width);
    }
  }

  public int readGamma() {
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
