package dev.convoy.model;

import java.util.Arrays;

/** The UTF-8 byte order mark, which a JSON parser skips only at the start of its input. */
public final class ByteOrderMark {
  private static final byte[] BYTES = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private ByteOrderMark() {}

  /** Returns the offset after a byte order mark at {@code start}, or else {@code start}. */
  public static int skipMark(byte[] bytes, int start, int end) {
    int markEnd = Math.min(end, start + BYTES.length);
    return Arrays.equals(bytes, start, markEnd, BYTES, 0, BYTES.length) ? markEnd : start;
  }
}
