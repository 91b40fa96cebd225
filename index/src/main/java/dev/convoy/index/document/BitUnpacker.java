package dev.convoy.index.document;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/** Decodes consecutive bit fields of one width, with as many fields per load as fit a word. */
public final class BitUnpacker {
  /** A load at any bit position yields at least this many bits. */
  private static final int WORD_BITS = 57;

  private BitUnpacker() {}

  /**
   * Sets {@code count} elements of {@code target}, from {@code offset} on, to {@code base} plus the
   * fields at bit {@code position}. Each field must lie within the eight bytes from its first one,
   * and those within {@code source}.
   */
  public static void unpackValues(
      byte[] source, long position, int width, long base, long[] target, int offset, int count) {
    int end = offset + count;
    if (width == 0) {
      Arrays.fill(target, offset, end, base);
      return;
    }
    long mask = -1L >>> -width;
    long next = position;
    int index = offset;
    if (4 * width <= WORD_BITS) {
      for (; index < end - 3; index += 4, next += 4L * width) {
        long word = readWord(source, next);
        target[index] = base + (word & mask);
        target[index + 1] = base + ((word >>> width) & mask);
        target[index + 2] = base + ((word >>> (2 * width)) & mask);
        target[index + 3] = base + ((word >>> (3 * width)) & mask);
      }
    } else if (2 * width <= WORD_BITS) {
      for (; index < end - 1; index += 2, next += 2L * width) {
        long word = readWord(source, next);
        target[index] = base + (word & mask);
        target[index + 1] = base + ((word >>> width) & mask);
      }
    }
    for (; index < end; index++, next += width) {
      target[index] = base + (readWord(source, next) & mask);
    }
  }

  /** The same for values that fit an int. */
  public static void unpackValues(
      byte[] source, long position, int width, int base, int[] target, int offset, int count) {
    int end = offset + count;
    if (width == 0) {
      Arrays.fill(target, offset, end, base);
      return;
    }
    int mask = (int) (-1L >>> -width);
    long next = position;
    int index = offset;
    if (4 * width <= WORD_BITS) {
      for (; index < end - 3; index += 4, next += 4L * width) {
        long word = readWord(source, next);
        target[index] = base + ((int) word & mask);
        target[index + 1] = base + ((int) (word >>> width) & mask);
        target[index + 2] = base + ((int) (word >>> (2 * width)) & mask);
        target[index + 3] = base + ((int) (word >>> (3 * width)) & mask);
      }
    } else if (2 * width <= WORD_BITS) {
      for (; index < end - 1; index += 2, next += 2L * width) {
        long word = readWord(source, next);
        target[index] = base + ((int) word & mask);
        target[index + 1] = base + ((int) (word >>> width) & mask);
      }
    }
    for (; index < end; index++, next += width) {
      target[index] = base + ((int) readWord(source, next) & mask);
    }
  }

  private static long readWord(byte[] source, long position) {
    return (long) BitUtil.VH_LE_LONG.get(source, (int) (position >>> 3)) >>> (position & 7);
  }
}
