package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryAccount;
import dev.convoy.model.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A request body. Its capacity is reserved as the bytes arrive, so a client cannot hold much memory
 * by merely announcing a length.
 */
final class BodyBuffer {
  private static final int INFLATE_CHUNK_BYTES = 32 << 10;

  /** While half of the budget is free, a body up to this size is allocated once and not copied. */
  private static final int MAX_PREALLOCATED_BYTES = 2 << 20;

  private static final byte[] EMPTY = {};

  private final MemoryAccount memory;
  private final long maxBytes;
  private long maxCapacity;
  private byte[] bytes = EMPTY;
  private int length;

  /**
   * Throws a 413 if {@code contentLength} exceeds the body limit, and a 429 if it does not fit now.
   *
   * @param memory an account of {@code budget}, which the caller closes
   * @param contentLength 0 if it is unknown
   */
  BodyBuffer(MemoryBudget budget, MemoryAccount memory, long maxBodyBytes, long contentLength) {
    this.memory = memory;
    // A compressed body and its expansion must fit together, or no retry could ever succeed.
    this.maxBytes = Math.min(maxBodyBytes, budget.getLimitBytes() / 2);
    this.maxCapacity = contentLength > 0 ? contentLength : maxBytes;
    checkLength(contentLength);
    memory.reserve(contentLength);
    if (contentLength <= MAX_PREALLOCATED_BYTES
        && budget.getUsedBytes() < budget.getLimitBytes() / 2) {
      bytes = new byte[(int) contentLength];
    } else {
      memory.resize(0);
    }
  }

  void append(ByteBuf content) {
    int count = content.readableBytes();
    ensureCapacity((long) length + count);
    content.readBytes(bytes, length, count);
    length += count;
  }

  /** Replaces the content with its expansion. {@code encoding} is gzip or deflate. */
  void decompress(String encoding) {
    byte[] compressed = bytes;
    int compressedLength = length;
    maxCapacity = maxBytes;
    bytes = EMPTY;
    length = 0;
    try (var input = CompressedInput.open(encoding, compressed, compressedLength)) {
      byte[] chunk = new byte[INFLATE_CHUNK_BYTES];
      for (int count = input.read(chunk); count >= 0; count = input.read(chunk)) {
        append(Unpooled.wrappedBuffer(chunk, 0, count));
      }
      int streamEnd = compressedLength - input.countTrailingBytes();
      // Whitespace and zero padding hold nothing that could be lost.
      if (IntStream.range(streamEnd, compressedLength)
          .anyMatch(
              index -> compressed[index] != 0 && !Character.isWhitespace(compressed[index]))) {
        throw new IOException("other data follows the compressed stream at offset " + streamEnd);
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

  private void ensureCapacity(long requiredBytes) {
    if (requiredBytes > bytes.length) {
      checkLength(requiredBytes);
      int capacity = (int) Math.max(requiredBytes, Math.min(2L * bytes.length, maxCapacity));
      memory.reserve(capacity - bytes.length);
      bytes = Arrays.copyOf(bytes, capacity);
    }
  }

  private void checkLength(long bodyBytes) {
    if (bodyBytes > maxBytes) {
      throw new ConvoyException(
          ErrorCode.CONTENT_TOO_LONG,
          "request body exceeds the limit of %d bytes; split it into smaller requests"
              .formatted(maxBytes));
    }
  }
}
