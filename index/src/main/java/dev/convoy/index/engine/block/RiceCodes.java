package dev.convoy.index.engine.block;

import dev.convoy.index.document.BitReader;
import dev.convoy.index.document.BitWriter;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Objects;

/**
 * Rice codes, which are nearly optimal for the gaps between randomly scattered documents. Each
 * group has its remainder width, its remainders, and then its quotients in unary.
 */
final class RiceCodes {
  private static final int GROUP_SIZE = 64;
  private static final int WIDTH_BITS = 5;
  private static final int WORD_BITS = 56;

  private RiceCodes() {}

  /** {@code values} must be from 0 to {@link Integer#MAX_VALUE}. */
  static void writeValues(long[] values, ByteWriter output) {
    var bits = new BitWriter();
    for (int from = 0; from < values.length; from += GROUP_SIZE) {
      int to = Math.min(values.length, from + GROUP_SIZE);
      int width = selectWidth(values, from, to);
      bits.writeBits(width, WIDTH_BITS);
      bits.writePackedValues(values, from, to, 0, width);
      long word = 0;
      int length = 0;
      for (int index = from; index < to; index++) {
        for (length += (int) (values[index] >>> width); length >= WORD_BITS; length -= WORD_BITS) {
          bits.writeBits(word, WORD_BITS);
          word = 0;
        }
        word |= 1L << length++;
      }
      bits.writeBits(word, length);
    }
    bits.copyTo(output);
  }

  /** Decodes {@code count} values from the rest of {@code input}. */
  static void readValues(ByteReader input, long[] target, int count) {
    var bits = new BitReader();
    bits.reset(input.array(), input.position());
    long endPosition = (long) Byte.SIZE * (input.position() + input.remaining());
    for (int from = 0; from < count; from += GROUP_SIZE) {
      int to = Math.min(count, from + GROUP_SIZE);
      int width = (int) bits.readBits(WIDTH_BITS);
      bits.readPackedValues(
          bits.skipBits((long) width * (to - from)), width, 0, target, from, to - from);
      long start = bits.skipBits(0);
      long position = start;
      long wordPosition = start - WORD_BITS;
      long word = 0;
      for (int index = from; index < to; index++) {
        while (word == 0) {
          wordPosition += WORD_BITS;
          word = bits.readBitsAt(Objects.checkIndex(wordPosition, endPosition), WORD_BITS);
        }
        long stopPosition = wordPosition + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        target[index] |= (stopPosition - position) << width;
        position = stopPosition + 1;
      }
      var _ = bits.skipBits(position - start);
    }
  }

  /** The best width for a geometric distribution is close to the logarithm of its mean. */
  private static int selectWidth(long[] values, int from, int to) {
    long sum = 0;
    for (int index = from; index < to; index++) {
      sum += values[index];
    }
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, sum / (to - from)));
  }
}
