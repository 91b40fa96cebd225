package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/** A request body whose capacity is reserved in a {@link MemoryBudget} until {@link #release}. */
final class BodyBuffer {
  private static final int INFLATE_CHUNK_BYTES = 32 << 10;
  private static final byte[] EMPTY = {};

  private final MemoryBudget budget;
  private final long maxBytes;
  private byte[] bytes = EMPTY;
  private int length;
  private long reservedBytes;

  BodyBuffer(MemoryBudget budget, long maxBodyBytes) {
    this.budget = budget;
    // A compressed body and its expansion must fit together, or no retry could ever succeed.
    this.maxBytes = Math.min(maxBodyBytes, budget.getLimitBytes() / 2);
  }

  /** Throws a 413 past the body limit and a 429 if the budget is exhausted. */
  void ensureCapacity(long requiredBytes) {
    if (requiredBytes <= bytes.length) {
      return;
    }
    if (requiredBytes > maxBytes) {
      throw new ConvoyException(
          ErrorCode.CONTENT_TOO_LONG,
          "request body exceeds the limit of %d bytes; split it into smaller requests"
              .formatted(maxBytes));
    }
    int capacity = (int) Math.clamp(2L * bytes.length, requiredBytes, maxBytes);
    budget.reserve(capacity - bytes.length);
    reservedBytes += capacity - bytes.length;
    bytes = Arrays.copyOf(bytes, capacity);
  }

  void append(ByteBuf content) {
    int count = content.readableBytes();
    ensureCapacity((long) length + count);
    content.readBytes(bytes, length, count);
    length += count;
  }

  /** Replaces the content with its expansion. {@code encoding} is gzip or deflate. */
  void decompress(String encoding) {
    var compressed = new ByteArrayInputStream(bytes, 0, length);
    bytes = EMPTY;
    length = 0;
    try (InputStream input =
        encoding.equals("gzip")
            ? new GZIPInputStream(compressed, INFLATE_CHUNK_BYTES)
            : new InflaterInputStream(compressed)) {
      byte[] chunk = new byte[INFLATE_CHUNK_BYTES];
      for (int count = input.read(chunk); count >= 0; count = input.read(chunk)) {
        append(Unpooled.wrappedBuffer(chunk, 0, count));
      }
    } catch (IOException malformed) {
      throw ConvoyException.illegalArgument(
          "request body is not valid %s: %s".formatted(encoding, malformed.getMessage()));
    }
  }

  int getLength() {
    return length;
  }

  byte[] toByteArray() {
    if (length < bytes.length) {
      bytes = Arrays.copyOf(bytes, length);
    }
    return bytes;
  }

  void release() {
    budget.release(reservedBytes);
    reservedBytes = 0;
    bytes = EMPTY;
    length = 0;
  }
}
