package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.LongArray;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.lucene.util.BitUtil;

/**
 * Bit-packed integers with constant-time random access. Every array in a segment uses this format.
 *
 * <p>Each block of 128 values stores differences from its minimum, so sorted and clustered values
 * take few bits. The blocks are followed by one header each: the minimum (8 bytes), then the
 * block's offset in words and its bit width (4 bytes).
 */
record PackedArray(ByteBuffer buffer, int dataOffset, int headersOffset) implements LongArray {
  private static final int BLOCK_SHIFT = 7;
  private static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int WIDTH_BITS = 7;
  private static final int WIDTH_MASK = (1 << WIDTH_BITS) - 1;

  /** A wider value could span nine bytes, so it is stored with 64 bits. */
  private static final int MAX_UNALIGNED_WIDTH = 56;

  static PackedArray read(SegmentInput input, ByteReader metadata) {
    return new PackedArray(input.getBuffer(), metadata.readVarInt(), metadata.readVarInt());
  }

  static void write(long[] values, int count, SegmentOutput output, ByteWriter metadata)
      throws IOException {
    writeBits(values, count, 0, -1, output, metadata);
  }

  /** Writes two arrays: the high halves of {@code values}, then the low ones. */
  static void writeHalves(long[] values, SegmentOutput output, ByteWriter metadata)
      throws IOException {
    writeBits(values, values.length, Integer.SIZE, -1, output, metadata);
    writeBits(values, values.length, 0, -1L >>> Integer.SIZE, output, metadata);
  }

  private static void writeBits(
      long[] values, int count, int shift, long mask, SegmentOutput output, ByteWriter metadata)
      throws IOException {
    int dataOffset = output.getPosition();
    byte[] headers = new byte[Math.ceilDiv(count, BLOCK_SIZE) * HEADER_BYTES];
    long[] block = new long[BLOCK_SIZE];
    for (int from = 0; from < count; from += BLOCK_SIZE) {
      int length = Math.min(BLOCK_SIZE, count - from);
      for (int index = 0; index < length; index++) {
        block[index] = (values[from + index] >>> shift) & mask;
      }
      int wordOffset = (output.getPosition() - dataOffset) / Long.BYTES;
      writeBlock(block, length, wordOffset, headers, (from >>> BLOCK_SHIFT) * HEADER_BYTES, output);
    }
    metadata.writeVarLong(dataOffset);
    metadata.writeVarLong(output.getPosition());
    output.writeBytes(headers, 0, headers.length);
  }

  @Override
  public long get(int index) {
    int header = headersOffset + (index >>> BLOCK_SHIFT) * HEADER_BYTES;
    return buffer.getLong(header)
        + readDifference(buffer.getInt(header + Long.BYTES), index & (BLOCK_SIZE - 1));
  }

  @Override
  public void copyTo(long[] target, int offset, int count) {
    for (int from = 0; from < count; from += BLOCK_SIZE) {
      copyBlock(from >>> BLOCK_SHIFT, target, offset + from, Math.min(BLOCK_SIZE, count - from));
    }
  }

  @Override
  public void copyRange(int from, int count, int[] target) {
    for (int index = 0; index < count; ) {
      int header = headersOffset + ((from + index) >>> BLOCK_SHIFT) * HEADER_BYTES;
      long minimum = buffer.getLong(header);
      int location = buffer.getInt(header + Long.BYTES);
      int blockStart = index - ((from + index) & (BLOCK_SIZE - 1));
      for (int end = Math.min(count, blockStart + BLOCK_SIZE); index < end; index++) {
        target[index] = (int) (minimum + readDifference(location, index - blockStart));
      }
    }
  }

  @Override
  public void gather(int[] indexes, int count, long[] target) {
    // Short loops overlap more cache misses than one whose second load depends on its first.
    for (int index = 0; index < count; index++) {
      target[index] =
          buffer.getInt(
              headersOffset + (indexes[index] >>> BLOCK_SHIFT) * HEADER_BYTES + Long.BYTES);
    }
    for (int index = 0; index < count; index++) {
      target[index] = readDifference((int) target[index], indexes[index] & (BLOCK_SIZE - 1));
    }
    for (int index = 0; index < count; index++) {
      target[index] +=
          buffer.getLong(headersOffset + (indexes[index] >>> BLOCK_SHIFT) * HEADER_BYTES);
    }
  }

  /** Returns the last of {@code count} ascending elements that is below {@code key}, or 0. */
  int findLastBelow(long key, int count) {
    int index = 0;
    for (int step = Integer.highestOneBit(count); step > 0; step >>>= 1) {
      int next = index + step;
      if (next < count) {
        // The first element of a block is its minimum, and the headers share few cache lines.
        long value =
            step >= BLOCK_SIZE
                ? buffer.getLong(headersOffset + (next >>> BLOCK_SHIFT) * HEADER_BYTES)
                : get(next);
        index = value < key ? next : index;
      }
    }
    return index;
  }

  private void copyBlock(int block, long[] target, int offset, int count) {
    long minimum = buffer.getLong(headersOffset + block * HEADER_BYTES);
    int location = buffer.getInt(headersOffset + block * HEADER_BYTES + Long.BYTES);
    for (int index = 0; index < count; index++) {
      target[offset + index] = minimum + readDifference(location, index);
    }
  }

  /** May load up to eight bytes past the block; the headers that follow make that safe. */
  private long readDifference(int location, int indexInBlock) {
    int width = location & WIDTH_MASK;
    int bit = indexInBlock * width;
    long word = buffer.getLong(dataOffset + (location >>> WIDTH_BITS) * Long.BYTES + (bit >>> 3));
    long mask = ((1L << width) - 1) | -(width >>> 6);
    return (word >>> (bit & 7)) & mask;
  }

  private static void writeBlock(
      long[] values, int count, int wordOffset, byte[] headers, int header, SegmentOutput output)
      throws IOException {
    Objects.checkIndex(wordOffset, 1 << (Integer.SIZE - WIDTH_BITS));
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int requiredWidth = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int width = requiredWidth > MAX_UNALIGNED_WIDTH ? Long.SIZE : requiredWidth;
    BitUtil.VH_LE_LONG.set(headers, header, minimum);
    BitUtil.VH_LE_INT.set(headers, header + Long.BYTES, (wordOffset << WIDTH_BITS) | width);
    int offset = output.reserveBytes(Math.ceilDiv(count * width, Long.SIZE) * Long.BYTES);
    packBits(values, count, minimum, width, output.getBuffer(), offset);
  }

  private static void packBits(
      long[] values, int count, long minimum, int width, byte[] target, int targetOffset) {
    int offset = targetOffset;
    long word = 0;
    int usedBits = 0;
    for (int index = 0; index < count; index++) {
      long difference = values[index] - minimum;
      word |= difference << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        BitUtil.VH_LE_LONG.set(target, offset, word);
        offset += Long.BYTES;
        usedBits -= Long.SIZE;
        word = (difference >>> 1) >>> (width - usedBits - 1);
      }
    }
    if (usedBits > 0) {
      BitUtil.VH_LE_LONG.set(target, offset, word);
    }
  }
}
