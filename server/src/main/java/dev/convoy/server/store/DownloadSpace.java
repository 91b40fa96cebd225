package dev.convoy.server.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ToLongFunction;

/**
 * Admits a download only if all of it fits on the disk. Partial downloads could otherwise take the
 * space together, so that none finishes and frees the copy that it replaces. Thread-safe.
 */
final class DownloadSpace {
  private final long minFreeBytes;
  private final ToLongFunction<Path> freeBytesReader;
  private long reservedBytes;

  /** Downloads leave {@code minFreeBytes}, because a node exits when its log cannot grow. */
  DownloadSpace(long minFreeBytes, ToLongFunction<Path> freeBytesReader) {
    this.minFreeBytes = minFreeBytes;
    this.freeBytesReader = freeBytesReader;
  }

  /** Sets space aside until {@link #release}, or fails if it is not free. */
  synchronized void reserve(Path directory, long byteCount) throws IOException {
    checkFreeSpace(directory, reservedBytes + byteCount);
    reservedBytes += byteCount;
  }

  synchronized void release(long byteCount) {
    reservedBytes -= byteCount;
  }

  void checkFreeSpace(Path directory, long requiredBytes) throws IOException {
    long freeBytes = freeBytesReader.applyAsLong(directory);
    if (freeBytes - requiredBytes < minFreeBytes) {
      throw new IOException(
          "%s has %d free bytes, but downloads need %d and must leave %d"
              .formatted(directory, freeBytes, requiredBytes, minFreeBytes));
    }
  }
}
