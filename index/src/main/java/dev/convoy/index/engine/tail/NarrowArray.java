package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.LongArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * A growable array of integers that takes 1, 2, 4 or 8 bytes per element, as its values require.
 * Elements are unsigned differences from a base. One writer; a {@link View} is immutable.
 */
final class NarrowArray {

  private final boolean isSigned;

  /** Has a spare word, so that every access is one load or store of eight bytes. */
  private byte[] bytes = BytesRef.EMPTY_BYTES;

  private int capacity;
  private int widthShift;
  private long mask = getMask(0);
  private long base;
  private long center;

  /** A signed array centers its range on its first value; an unsigned one starts it at 0. */
  NarrowArray(boolean isSigned) {
    this.isSigned = isSigned;
  }

  /** Unlike {@link LongArray.OfInts}, adds no third receiver type to the call sites of searches. */
  static View copyInts(int[] values) {
    var bytes = ByteBuffer.allocate(values.length * Integer.BYTES + Long.BYTES);
    bytes.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(values);
    return new View(bytes.array(), 2, getMask(2), 0);
  }

  /** Invalidates all later elements. No view may contain {@code index}. */
  void set(int index, long value) {
    if (index >= capacity || ((value - base) & ~mask) != 0) {
      reallocate(index, value);
    }
    BitUtil.VH_LE_LONG.set(bytes, index << widthShift, value - base);
  }

  View createView() {
    return new View(bytes, widthShift, mask, base);
  }

  long getHeapBytes() {
    return bytes.length;
  }

  private void reallocate(int count, long value) {
    View old = createView();
    center = bytes.length == 0 ? value : center;
    for (; ; widthShift++) {
      mask = getMask(widthShift);
      base = isSigned ? center - (mask >>> 1) : 0;
      if (((value - base) & ~mask) == 0) {
        break;
      }
    }
    capacity = count < capacity ? capacity : GrowableArrays.growLength(count);
    int length = Math.addExact(Math.multiplyExact(capacity, 1 << widthShift), Long.BYTES);
    bytes = Arrays.copyOf(bytes, length);
    if (widthShift != old.widthShift) {
      for (int index = 0; index < count; index++) {
        BitUtil.VH_LE_LONG.set(bytes, index << widthShift, old.get(index) - base);
      }
    }
  }

  private static long getMask(int widthShift) {
    return -1L >>> (Long.SIZE - (Byte.SIZE << widthShift));
  }

  record View(byte[] bytes, int widthShift, long mask, long base) implements LongArray {
    /** By {@code widthShift}: the lowest bit of each element in a word. */
    private static final long[] LOW_BITS = {
      0x0101010101010101L, 0x0001000100010001L, 0x0000000100000001L, 1
    };

    @Override
    public long get(int index) {
      return base + (readWord(index << widthShift) & mask);
    }

    @Override
    public void copyRange(int from, int count, long[] target, int offset) {
      for (int index = 0; index < count; index++) {
        target[offset + index] = get(from + index);
      }
    }

    @Override
    public void copyRange(int from, int count, int[] target) {
      for (int index = 0; index < count; index++) {
        target[index] = (int) get(from + index);
      }
    }

    @Override
    public void gather(int[] indexes, int count, long[] target) {
      for (int index = 0; index < count; index++) {
        target[index] = get(indexes[index]);
      }
    }

    /**
     * Returns the next index of {@code value}, or {@code to}. Tests a word of elements at a time.
     */
    int findNext(long value, int from, int to) {
      long lowBits = LOW_BITS[widthShift];
      long highBits = Long.rotateRight(lowBits, 1);
      long pattern = (value - base) * lowBits;
      int endOffset = to << widthShift;
      for (int offset = from << widthShift; offset < endOffset; offset += Long.BYTES) {
        long word = readWord(offset) ^ pattern;
        long zeroElements = (word - lowBits) & ~word & highBits;
        if (zeroElements != 0) {
          return Math.min(
              to, (offset + Long.numberOfTrailingZeros(zeroElements) / Byte.SIZE) >>> widthShift);
        }
      }
      return to;
    }

    private long readWord(int offset) {
      return (long) BitUtil.VH_LE_LONG.get(bytes, offset);
    }
  }
}
