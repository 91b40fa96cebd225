package dev.convoy.index.engine.segment.encoding;

import dev.convoy.index.engine.column.LongArray;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Bit-packed integers with constant-time random access. Every array in a segment uses this format.
 *
 * <p>Each block of 128 values stores differences from its minimum, so sorted and clustered values
 * take few bits. A block that ascends evenly stores differences from a line instead. The blocks are
 * followed by one header each: the minimum, or the line's start above its rise (8 bytes), then the
 * block's offset in words, whether it has a line, and its bit width (4 bytes).
 *
 * @param hasLines whether any block has a line
 * @param scale present if the stored integers are the codes of decimal numbers
 */
public record PackedArray(
    SegmentInput input,
    int dataOffset,
    int headersOffset,
    boolean hasLines,
    @Nullable DecimalScale scale)
    implements LongArray {
  private static final int BLOCK_SHIFT = 7;
  private static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int WIDTH_MASK = 63;
  private static final int HAS_LINE = 64;
  private static final int OFFSET_SHIFT = 7;
  private static final int RISE_BITS = 20;
  private static final int MIN_LINE_SPAN = 4;

  /** A wider value could span nine bytes, so it is stored with 64 bits, and 63 as its width. */
  private static final int MAX_UNALIGNED_WIDTH = 56;

  public static PackedArray read(SegmentInput input, ByteReader metadata) {
    return new PackedArray(
        input, metadata.readVarInt(), metadata.readVarInt(), metadata.readBoolean(), null);
  }

  /** Reads what {@link #writeNumbers} wrote. */
  public static PackedArray readNumbers(SegmentInput input, ByteReader metadata) {
    PackedArray codes = read(input, metadata);
    return new PackedArray(
        input,
        codes.dataOffset,
        codes.headersOffset,
        codes.hasLines,
        DecimalScale.readFrom(metadata));
  }

  /** Writes values that may be sortable floats or doubles. Overwrites {@code scratch}. */
  public static void writeNumbers(
      long[] values, int count, long[] scratch, SegmentOutput output, ByteWriter metadata)
      throws IOException {
    DecimalScale scale = DecimalScale.encodeValues(values, count, scratch);
    write(scale == null ? values : scratch, count, output, metadata);
    DecimalScale.writeTo(metadata, scale);
  }

  public static void write(long[] values, int count, SegmentOutput output, ByteWriter metadata)
      throws IOException {
    writeBits(values, count, 0, -1, output, metadata);
  }

  /** Writes two arrays: the high halves of {@code values}, then the low ones. */
  public static void writeHalves(long[] values, SegmentOutput output, ByteWriter metadata)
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
    boolean hasLines = false;
    for (int from = 0; from < count; from += BLOCK_SIZE) {
      int length = Math.min(BLOCK_SIZE, count - from);
      for (int index = 0; index < length; index++) {
        block[index] = (values[from + index] >>> shift) & mask;
      }
      int wordOffset = (output.getPosition() - dataOffset) / Long.BYTES;
      hasLines |=
          writeBlock(
              block, length, wordOffset, headers, (from >>> BLOCK_SHIFT) * HEADER_BYTES, output);
    }
    metadata.writeVarLong(dataOffset);
    metadata.writeVarLong(output.getPosition());
    metadata.writeBoolean(hasLines);
    output.writeBytes(headers, 0, headers.length);
  }

  @Override
  public long get(int index) {
    SegmentInput.Cursor cursor = input.openCursor();
    int location = readLocation(cursor, index);
    long base = readBase(cursor, index);
    int indexInBlock = index & (BLOCK_SIZE - 1);
    long value =
        (hasLines ? computeBase(base, location, indexInBlock) : base)
            + readDifference(cursor, location, indexInBlock);
    return scale == null ? value : scale.decodeValue(value);
  }

  @Override
  public void copyTo(long[] target, int offset, int count) {
    SegmentInput.Cursor headers = input.openCursor();
    SegmentInput.Cursor data = input.openCursor();
    for (int from = 0; from < count; from += BLOCK_SIZE) {
      long base = readBase(headers, from);
      int location = readLocation(headers, from);
      for (int index = 0; index < Math.min(BLOCK_SIZE, count - from); index++) {
        target[offset + from + index] =
            computeBase(base, location, index) + readDifference(data, location, index);
      }
    }
    decodeValues(target, offset, offset + count);
  }

  @Override
  public void copyRange(int from, int count, int[] target) {
    if (scale != null) {
      for (int index = 0; index < count; index++) {
        target[index] = (int) get(from + index);
      }
      return;
    }
    SegmentInput.Cursor headers = input.openCursor();
    SegmentInput.Cursor data = input.openCursor();
    for (int index = 0; index < count; ) {
      long base = readBase(headers, from + index);
      int location = readLocation(headers, from + index);
      int blockStart = index - ((from + index) & (BLOCK_SIZE - 1));
      for (int end = Math.min(count, blockStart + BLOCK_SIZE); index < end; index++) {
        target[index] =
            (int)
                (computeBase(base, location, index - blockStart)
                    + readDifference(data, location, index - blockStart));
      }
    }
  }

  @Override
  public void gather(int[] indexes, int count, long[] target) {
    SegmentInput.Cursor headers = input.openCursor();
    SegmentInput.Cursor data = input.openCursor();
    for (int index = 0; index < count; index++) {
      long base = readBase(headers, indexes[index]);
      int location = readLocation(headers, indexes[index]);
      int indexInBlock = indexes[index] & (BLOCK_SIZE - 1);
      target[index] =
          (hasLines ? computeBase(base, location, indexInBlock) : base)
              + readDifference(data, location, indexInBlock);
    }
    decodeValues(target, 0, count);
  }

  /** Returns the last of {@code count} ascending elements that is below {@code key}, or 0. */
  int findLastBelow(long key, int count) {
    SegmentInput.Cursor headers = input.openCursor();
    int index = 0;
    for (int step = Integer.highestOneBit(count); step > 0; step >>>= 1) {
      int next = index + step;
      if (next < count) {
        // The first element of a block is its minimum, and the headers share few cache lines.
        long value = step >= BLOCK_SIZE && !hasLines ? readBase(headers, next) : get(next);
        index = value < key ? next : index;
      }
    }
    return index;
  }

  /** Reads the first eight bytes of the header of the block with element {@code index}. */
  private long readBase(SegmentInput.Cursor cursor, int index) {
    return cursor.getLong(headersOffset + (index >>> BLOCK_SHIFT) * HEADER_BYTES);
  }

  /** Reads the last four bytes of that header. */
  private int readLocation(SegmentInput.Cursor cursor, int index) {
    return (int)
        cursor.getLong(headersOffset + (index >>> BLOCK_SHIFT) * HEADER_BYTES + Long.BYTES);
  }

  private void decodeValues(long[] values, int from, int to) {
    for (int index = from; scale != null && index < to; index++) {
      values[index] = scale.decodeValue(values[index]);
    }
  }

  /** Returns the block's minimum, or the value of its line. Has no branch. */
  private static long computeBase(long header, int location, int indexInBlock) {
    int riseBits = (location & HAS_LINE) / HAS_LINE * RISE_BITS;
    return (header >> riseBits)
        + (((header & ((1L << riseBits) - 1)) * indexInBlock) >> BLOCK_SHIFT);
  }

  /** May load up to eight bytes past the block; the headers that follow make that safe. */
  private long readDifference(SegmentInput.Cursor cursor, int location, int indexInBlock) {
    int widthCode = location & WIDTH_MASK;
    int width = widthCode + ((widthCode + 1) >>> 6);
    int bit = indexInBlock * width;
    long word = cursor.getLong(dataOffset + (location >>> OFFSET_SHIFT) * Long.BYTES + (bit >>> 3));
    long mask = ((1L << width) - 1) | -(width >>> 6);
    return (word >>> (bit & 7)) & mask;
  }

  /** Overwrites {@code values}. Returns whether the block has a line. */
  private static boolean writeBlock(
      long[] values, int count, int wordOffset, byte[] headers, int header, SegmentOutput output)
      throws IOException {
    Objects.checkIndex(wordOffset, 1 << (Integer.SIZE - OFFSET_SHIFT));
    long rise = subtractLine(values, count);
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int requiredWidth = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int width = requiredWidth > MAX_UNALIGNED_WIDTH ? Long.SIZE : requiredWidth;
    int location = wordOffset << OFFSET_SHIFT | Math.min(width, WIDTH_MASK);
    BitUtil.VH_LE_LONG.set(headers, header, rise == 0 ? minimum : minimum << RISE_BITS | rise);
    BitUtil.VH_LE_INT.set(headers, header + Long.BYTES, rise == 0 ? location : location | HAS_LINE);
    int offset = output.reserveBytes(Math.ceilDiv(count * width, Long.SIZE) * Long.BYTES);
    packBits(values, count, minimum, width, output.getBuffer(), offset);
    return rise != 0;
  }

  /** If the values ascend within the limits of a header, subtracts a line and returns its rise. */
  private static long subtractLine(long[] values, int count) {
    if (count < BLOCK_SIZE || values[0] >>> (Long.SIZE - 2 - RISE_BITS) != 0) {
      return 0;
    }
    for (int index = 1; index < count; index++) {
      if (values[index] < values[index - 1]) {
        return 0;
      }
    }
    long span = values[count - 1] - values[0];
    long rise = span + span / (count - 1);
    if (span < MIN_LINE_SPAN || rise >>> RISE_BITS != 0) {
      return 0;
    }
    for (int index = 0; index < count; index++) {
      values[index] -= (rise * index) >> BLOCK_SHIFT;
    }
    return rise;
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
