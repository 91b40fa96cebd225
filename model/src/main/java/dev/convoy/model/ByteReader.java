package dev.convoy.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Malformed input throws {@link CorruptDataException}. */
public final class ByteReader {
  private final byte[] bytes;
  private final int limit;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.limit = offset + length;
  }

  /** Returns the next byte, from 0 to 255. */
  public int readByte() {
    return bytes[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new CorruptDataException("varint before offset " + position + " exceeds 10 bytes");
  }

  /** Reads a varint that must be a non-negative {@code int}. */
  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new CorruptDataException("varint " + value + " is not a non-negative int");
    }
    return (int) value;
  }

  /** Reads the number of elements that follow, each of which takes at least one byte. */
  public int readCount() {
    int count = readVarInt();
    checkRemaining(count);
    return count;
  }

  public long readZigZag() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  public long readLong() {
    return (long) ByteWriter.LONG_VIEW.get(bytes, skip(Long.BYTES));
  }

  public byte[] readByteArray() {
    int start = skip(readVarInt());
    return Arrays.copyOfRange(bytes, start, position);
  }

  public String readString() {
    int start = skip(readVarInt());
    return new String(bytes, start, position - start, StandardCharsets.UTF_8);
  }

  public ShardId readShardId() {
    return new ShardId(readLong(), readVarInt());
  }

  /** Advances by {@code count} bytes and returns the offset of the first in {@link #array}. */
  public int skip(int count) {
    checkRemaining(count);
    int start = position;
    position += count;
    return start;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return limit - position;
  }

  private void checkRemaining(int count) {
    if (count < 0 || count > limit - position) {
      throw new CorruptDataException(
          "expected " + count + " bytes at offset " + position + " but " + remaining() + " remain");
    }
  }
}
