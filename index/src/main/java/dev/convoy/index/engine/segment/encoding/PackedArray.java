package dev.convoy.index.engine.segment.encoding;

import dev.convoy.index.document.BitUnpacker;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.LongsRef;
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

  /**
   * Writes values that may be sortable floats or doubles. Returns the stored integers, which are in
   * the same order: either {@code values} or {@code scratch}.
   */
  public static long[] writeNumbers(
      long[] values, int count, long[] scratch, SegmentOutput output, ByteWriter metadata)
      throws IOException {
    DecimalScale scale = DecimalScale.encodeValues(values, count, scratch);
    long[] codes = scale == null ? values : scratch;
    write(codes, count, output, metadata);
    DecimalScale.writeTo(metadata, scale);
    return codes;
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
    long value = readCode(cursor, cursor, index);
    return scale == null ? value : scale.decodeValue(value);
  }

  @Override
  public void copyRange(int from, int count, long[] target, int offset) {
    SegmentInput.Cursor headers = input.openCursor();
    SegmentInput.Cursor data = input.openCursor();
    for (int index = 0; index < count; index++) {
      target[offset + index] = readCode(headers, data, from + index);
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
      target[index] = readCode(headers, data, indexes[index]);
    }
    decodeValues(target, 0, count);
  }

  @Override
  public LongArray openScanner() {
    return new Scanner();
  }

  /** Reads each block's header once, and unpacks its values in a loop without calls. */
  private final class Scanner implements LongArray {
    /** Fewer values are read one by one. */
    private static final int MIN_SCAN_COUNT = 32;

    /** So are values with a larger mean distance. */
    private static final int MAX_SCAN_STEP = 16;

    /** This many single reads of a block cost as much as decoding it. */
    private static final int MIN_MISS_COUNT = 6;

    private final SegmentInput.Cursor headers = input.openCursor();
    private final SegmentInput.Cursor data = input.openCursor();
    private final SegmentInput.Window window = input.new Window();
    private long[] decoded = LongsRef.EMPTY_LONGS;
    private int decodedBlock = -1;
    private int missedBlock = -1;
    private int missCount;

    // The block that openBlock selected.
    private long base;
    private long rise;
    private int width;
    private int byteOffset;

    @Override
    public long get(int index) {
      int block = index >>> BLOCK_SHIFT;
      if (block != decodedBlock) {
        missCount = block == missedBlock ? missCount + 1 : 1;
        missedBlock = block;
        if (missCount < MIN_MISS_COUNT) {
          long code = readCode(headers, data, index);
          return scale == null ? code : scale.decodeValue(code);
        }
        decodeBlock(block);
      }
      return decoded[index & (BLOCK_SIZE - 1)];
    }

    @Override
    public void gather(int[] indexes, int count, long[] target) {
      if (count < MIN_SCAN_COUNT || !isDenseAndAscending(indexes, count)) {
        PackedArray.this.gather(indexes, count, target);
      } else if (indexes[count - 1] - indexes[0] == count - 1) {
        copyRange(indexes[0], count, target, 0);
      } else {
        for (int index = 0; index < count; ) {
          index = gatherBlock(indexes, index, count, target);
        }
        decodeValues(target, 0, count);
      }
    }

    @Override
    public void copyRange(int from, int count, long[] target, int offset) {
      if (count < MIN_SCAN_COUNT) {
        PackedArray.this.copyRange(from, count, target, offset);
        return;
      }
      for (int copied = 0; copied < count; ) {
        int length = Math.min(count - copied, BLOCK_SIZE - ((from + copied) & (BLOCK_SIZE - 1)));
        unpackCodes(from + copied, length, target, offset + copied);
        copied += length;
      }
      decodeValues(target, offset, offset + count);
    }

    @Override
    public void copyRange(int from, int count, int[] target) {
      if (count < MIN_SCAN_COUNT || scale != null) {
        PackedArray.this.copyRange(from, count, target);
        return;
      }
      for (int copied = 0; copied < count; ) {
        int start = (from + copied) & (BLOCK_SIZE - 1);
        int length = Math.min(count - copied, BLOCK_SIZE - start);
        openBlock((from + copied) >>> BLOCK_SHIFT);
        long position = (long) byteOffset * Byte.SIZE + (long) start * width;
        BitUnpacker.unpackValues(
            window.getBytes(), position, width, (int) base, target, copied, length);
        if (rise != 0) {
          addLine((int) rise, start - copied, target, copied, copied + length);
        }
        copied += length;
      }
    }

    /** Probes single elements, since a search leaves most of a block unused. */
    @Override
    public int findLowerBound(int from, int to, long target) {
      if (scale != null || from >>> BLOCK_SHIFT == decodedBlock) {
        return LongArray.super.findLowerBound(from, to, target);
      }
      // The last elements of the blocks that end before the range does.
      LongArray lastCodes =
          block -> readCode(headers, data, (block << BLOCK_SHIFT) + BLOCK_SIZE - 1);
      int block = lastCodes.findLowerBound(from >>> BLOCK_SHIFT, to >>> BLOCK_SHIFT, target);
      int low = Math.max(from, block << BLOCK_SHIFT);
      int count = Math.min(to, (block + 1) << BLOCK_SHIFT) - low;
      if (count <= 0) {
        return to;
      }
      long header = readBase(headers, low);
      int location = readLocation(headers, low);
      while (count > 0) {
        int half = count >>> 1;
        int indexInBlock = (low + half) & (BLOCK_SIZE - 1);
        boolean isBelow =
            computeBase(header, location, indexInBlock)
                    + readDifference(data, location, indexInBlock)
                < target;
        low += isBelow ? half + 1 : 0;
        count = isBelow ? count - half - 1 : half;
      }
      return low;
    }

    /** {@code shift} turns an index of {@code target} into one of the block. */
    private static void addLine(int step, int shift, int[] target, int from, int to) {
      for (int index = from; index < to; index++) {
        target[index] += (step * (index + shift)) >> BLOCK_SHIFT;
      }
    }

    private static boolean isDenseAndAscending(int[] indexes, int count) {
      int gapSigns = 0;
      for (int index = 1; index < count; index++) {
        gapSigns |= indexes[index] - indexes[index - 1] - 1;
      }
      return gapSigns >= 0 && (indexes[count - 1] - indexes[0]) / count <= MAX_SCAN_STEP;
    }

    /** Returns the first position in {@code indexes} after the block of position {@code from}. */
    private int gatherBlock(int[] indexes, int from, int count, long[] target) {
      int first = indexes[from] & -BLOCK_SIZE;
      openBlock(first >>> BLOCK_SHIFT);
      byte[] bytes = window.getBytes();
      long mask = width == 0 ? 0 : -1L >>> -width;
      int index = from;
      for (; index < count && indexes[index] - first < BLOCK_SIZE; index++) {
        int indexInBlock = indexes[index] - first;
        int bit = indexInBlock * width;
        long word = (long) BitUtil.VH_LE_LONG.get(bytes, byteOffset + (bit >>> 3));
        target[index] =
            base + ((rise * indexInBlock) >> BLOCK_SHIFT) + ((word >>> (bit & 7)) & mask);
      }
      return index;
    }

    /** The elements after the array's end get no defined value. */
    private void decodeBlock(int block) {
      if (block != decodedBlock) {
        decoded = ArrayUtil.growNoCopy(decoded, BLOCK_SIZE);
        unpackCodes(block << BLOCK_SHIFT, BLOCK_SIZE, decoded, 0);
        decodeValues(decoded, 0, BLOCK_SIZE);
        decodedBlock = block;
      }
    }

    /** The {@code count} elements must be in one block. */
    private void unpackCodes(int from, int count, long[] target, int offset) {
      openBlock(from >>> BLOCK_SHIFT);
      int start = from & (BLOCK_SIZE - 1);
      long position = (long) byteOffset * Byte.SIZE + (long) start * width;
      BitUnpacker.unpackValues(window.getBytes(), position, width, base, target, offset, count);
      if (rise != 0) {
        long step = rise;
        long height = step * start;
        for (int index = offset; index < offset + count; index++, height += step) {
          target[index] += height >> BLOCK_SHIFT;
        }
      }
    }

    private void openBlock(int block) {
      long header = readBase(headers, block << BLOCK_SHIFT);
      int location = readLocation(headers, block << BLOCK_SHIFT);
      boolean hasLine = (location & HAS_LINE) != 0;
      base = hasLine ? header >> RISE_BITS : header;
      rise = hasLine ? header & ((1L << RISE_BITS) - 1) : 0;
      width = (location & WIDTH_MASK) == WIDTH_MASK ? Long.SIZE : location & WIDTH_MASK;
      byteOffset =
          window.loadRange(
              dataOffset + (location >>> OFFSET_SHIFT) * Long.BYTES,
              width * BLOCK_SIZE / Byte.SIZE + Long.BYTES);
    }
  }

  private long readCode(SegmentInput.Cursor headers, SegmentInput.Cursor data, int index) {
    int location = readLocation(headers, index);
    long base = readBase(headers, index);
    int indexInBlock = index & (BLOCK_SIZE - 1);
    return (hasLines ? computeBase(base, location, indexInBlock) : base)
        + readDifference(data, location, indexInBlock);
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
    if (scale != null) {
      scale.decodeValues(values, from, to);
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
