package dev.convoy.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable, reusable buffer for the binary formats of the data path. See {@link ByteReader}. */
public final class ByteWriter {
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int length;

  public ByteWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  public void writeByte(int value) {
    ensureCapacity(1);
    bytes[length++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  /** Writes 7 bits per byte. A negative value takes 10 bytes. */
  public void writeVarLong(long value) {
    ensureCapacity(10);
    byte[] target = bytes;
    int offset = length;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      target[offset++] = (byte) (rest | 0x80);
    }
    target[offset] = (byte) rest;
    length = offset + 1;
  }

  public void writeZigZag(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  public void writeLong(long value) {
    ensureCapacity(Long.BYTES);
    LONG_VIEW.set(bytes, length, value);
    length += Long.BYTES;
  }

  public void writeBytes(byte[] source, int offset, int count) {
    ensureCapacity(count);
    System.arraycopy(source, offset, bytes, length, count);
    length += count;
  }

  /** Writes the length, then the bytes. */
  public void writeByteArray(byte[] source) {
    writeVarLong(source.length);
    writeBytes(source, 0, source.length);
  }

  public void writeString(String value) {
    writeByteArray(value.getBytes(StandardCharsets.UTF_8));
  }

  public void writeShardId(ShardId shardId) {
    writeLong(shardId.indexUuid());
    writeVarLong(shardId.shard());
  }

  /** Returns the backing array, which is valid up to {@link #length} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public int length() {
    return length;
  }

  /** Discards everything after the first {@code newLength} bytes. */
  public void truncate(int newLength) {
    length = newLength;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  private void ensureCapacity(int count) {
    if (count > bytes.length - length) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, count), bytes.length * 2));
    }
  }
}
