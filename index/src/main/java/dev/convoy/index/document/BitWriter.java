package dev.convoy.index.document;

import dev.convoy.model.ByteWriter;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/** A reusable buffer of bit fields, least significant bit first. */
public final class BitWriter {
  static final int MAX_WIDTH = 56;

  private byte[] bytes = new byte[128];
  private long bitCount;

  /** Writes a {@code value} below {@code 2^width}; {@code width} is at most 56. */
  public void writeBits(long value, int width) {
    int offset = (int) (bitCount >>> 3);
    int usedBits = (int) bitCount & 7;
    if (offset + Long.BYTES > bytes.length) {
      bytes = ArrayUtil.grow(bytes, offset + Long.BYTES);
    }
    long word = (bytes[offset] & ((1 << usedBits) - 1)) | (value << usedBits);
    BitUtil.VH_LE_LONG.set(bytes, offset, word);
    bitCount += width;
  }

  /** Like {@link #writeBits} for a {@code width} of up to 64. */
  public void writeWideBits(long value, int width) {
    if (width > MAX_WIDTH) {
      writeBits(value & 0xFFFF_FFFFL, Integer.SIZE);
      writeBits(value >>> Integer.SIZE, width - Integer.SIZE);
    } else {
      writeBits(value, width);
    }
  }

  /**
   * Writes the low {@code width} bits of each value less {@code base}, from {@code from} up to
   * {@code to}.
   */
  public void writePackedValues(long[] values, int from, int to, long base, int width) {
    if (width == 0) {
      return;
    }
    int offset = (int) (bitCount >>> 3);
    int usedBits = (int) bitCount & 7;
    bitCount += (long) (to - from) * width;
    bytes = ArrayUtil.grow(bytes, Math.toIntExact((bitCount >>> 3) + Long.BYTES));
    byte[] target = bytes;
    long mask = -1L >>> -width;
    long word = target[offset] & ((1 << usedBits) - 1);
    for (int index = from; index < to; index++) {
      long value = (values[index] - base) & mask;
      word |= value << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        BitUtil.VH_LE_LONG.set(target, offset, word);
        offset += Long.BYTES;
        usedBits -= Long.SIZE;
        word = (value >>> 1) >>> (width - usedBits - 1);
      }
    }
    BitUtil.VH_LE_LONG.set(target, offset, word);
  }

  /** Appends the next {@code count} bits of {@code input}. */
  public void copyBits(BitReader input, int count) {
    for (int remaining = count; remaining > 0; remaining -= MAX_WIDTH) {
      int width = Math.min(remaining, MAX_WIDTH);
      writeBits(input.readBits(width), width);
    }
  }

  /** Writes the Elias gamma code of {@code value + 1}: 1 bit for 0, 3 for 1 and 2, and so on. */
  public void writeGamma(int value) {
    int width = 31 - Integer.numberOfLeadingZeros(value + 1);
    long remainder = value + 1L - (1L << width);
    writeBits((remainder << 1 | 1) << width, 2 * width + 1);
  }

  public long getBitCount() {
    return bitCount;
  }

  public void truncate(long newBitCount) {
    bitCount = newBitCount;
  }

  /** Appends the bits, padded with zeros to whole bytes. */
  public void copyTo(ByteWriter output) {
    writeBits(0, 0);
    output.writeBytes(bytes, 0, (int) ((bitCount + 7) >>> 3));
  }
}
