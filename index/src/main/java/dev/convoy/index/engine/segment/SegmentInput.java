package dev.convoy.index.engine.segment;

import static dev.convoy.index.engine.segment.SegmentOutput.FOOTER_BYTES;
import static dev.convoy.index.engine.segment.SegmentOutput.PAGE_BYTES;

import dev.convoy.model.ByteReader;
import dev.convoy.model.CorruptDataException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/**
 * Maps a file that {@link SegmentOutput} wrote. It holds no file descriptor. A page is verified
 * before its first use, so opening a large file reads only its trailer.
 *
 * <p>A bad sector or a truncated file raises SIGBUS in a mapped read. The JVM turns that into an
 * {@link InternalError}, except in the CRC32C intrinsic, where it crashes. Checksums are therefore
 * computed over a copy on the heap.
 */
final class SegmentInput implements Closeable {
  private static final int TYPICAL_TRAILER_BYTES = 32 << 10;
  private static final int CHECKSUM_CHUNK_BYTES = 4 << 10;

  private final Path path;
  private final Arena arena = Arena.ofShared();
  private final ByteBuffer buffer;
  private final int bodyLength;
  private final int checksumsOffset;

  /** A race only verifies a page twice. */
  private final boolean[] verifiedPages;

  private final int[] verifiedAtSeconds;

  SegmentInput(Path path) throws IOException {
    this.path = path;
    try (FileChannel channel = FileChannel.open(path)) {
      long size = channel.size();
      checkFormat(size >= FOOTER_BYTES && size <= Integer.MAX_VALUE, "invalid length " + size);
      MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
      // A page fault would read the device's whole readahead window, which can be megabytes.
      mapping.asSlice(Math.max(0, size - TYPICAL_TRAILER_BYTES)).load();
      buffer = mapping.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
      int footerOffset = buffer.limit() - FOOTER_BYTES;
      ByteBuffer footer = buffer.slice(footerOffset, FOOTER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      bodyLength = footer.getInt();
      int version = footer.getInt();
      checkFormat(
          footer.getInt() == SegmentOutput.MAGIC && bodyLength >= 0 && bodyLength <= footerOffset,
          "invalid footer");
      checkFormat(
          footer.getInt() == computeChecksum(bodyLength, buffer.limit() - Integer.BYTES),
          "checksum mismatch in the trailer");
      SegmentOutput.READABLE_VERSIONS.checkVersion(version);
      verifiedPages = new boolean[Math.ceilDiv(bodyLength, PAGE_BYTES)];
      verifiedAtSeconds = new int[verifiedPages.length];
      checksumsOffset = footerOffset - verifiedPages.length * Integer.BYTES;
    } catch (IOException | RuntimeException failure) {
      arena.close();
      throw failure;
    } catch (InternalError fault) {
      arena.close();
      throw createReadFailure(path, fault);
    }
  }

  /** Returns the whole file. The caller must verify a range before it reads it. */
  ByteBuffer getBuffer() {
    return buffer;
  }

  ByteReader readMetadata() {
    return new ByteReader(copyUnverified(bodyLength, checksumsOffset));
  }

  byte[] copyRange(int from, int to) {
    verifyRange(from, to);
    return copyUnverified(from, to);
  }

  /**
   * Like {@link #copyRange}, but also notices damage since a page's first use. With {@code
   * trustsRecentCheck} it verifies a page at most about once per second.
   */
  byte[] copyReverifiedRange(int from, int to, boolean trustsRecentCheck) {
    byte[] bytes = copyUnverified(from, to);
    int nowSeconds = getNowSeconds();
    for (int page = from / PAGE_BYTES; from < to && page < Math.ceilDiv(to, PAGE_BYTES); page++) {
      if (!trustsRecentCheck || !verifiedPages[page] || verifiedAtSeconds[page] != nowSeconds) {
        verifyPage(page);
      }
    }
    return bytes;
  }

  private static int getNowSeconds() {
    return (int) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
  }

  /**
   * Verifies every page again that has been used, and passes each one's size to {@code
   * pageListener}.
   */
  void reverifyUsedPages(IntConsumer pageListener) {
    for (int page = 0; page < verifiedPages.length; page++) {
      if (verifiedPages[page]) {
        verifyPage(page);
        pageListener.accept(PAGE_BYTES);
      }
    }
  }

  void forgetVerifiedPages() {
    Arrays.fill(verifiedPages, false);
  }

  void verifyRange(int from, int to) {
    for (int page = from / PAGE_BYTES; from < to && page < Math.ceilDiv(to, PAGE_BYTES); page++) {
      if (!verifiedPages[page]) {
        verifyPage(page);
      }
    }
  }

  void verifyAllPages() {
    verifyRange(0, bodyLength);
  }

  @Override
  public void close() {
    arena.close();
  }

  private void verifyPage(int page) {
    int start = page * PAGE_BYTES;
    int actual = computeChecksum(start, start + Math.min(PAGE_BYTES, bodyLength - start));
    checkFormat(
        actual == buffer.getInt(checksumsOffset + page * Integer.BYTES),
        "checksum mismatch in page " + page);
    verifiedPages[page] = true;
    verifiedAtSeconds[page] = getNowSeconds();
  }

  private int computeChecksum(int from, int to) {
    var checksum = new CRC32C();
    byte[] chunk = new byte[CHECKSUM_CHUNK_BYTES];
    try {
      for (int offset = from; offset < to; ) {
        int length = Math.min(chunk.length, to - offset);
        buffer.get(offset, chunk, 0, length);
        checksum.update(chunk, 0, length);
        offset += length;
      }
      return (int) checksum.getValue();
    } catch (InternalError fault) {
      throw createReadFailure(path, fault);
    }
  }

  static CorruptDataException createReadFailure(Path path, InternalError fault) {
    return new CorruptDataException(
        "segment file " + path + " is unreadable: " + fault.getMessage());
  }

  private byte[] copyUnverified(int from, int to) {
    checkFormat(from >= 0 && from <= to && to <= buffer.limit(), "a range is outside the file");
    byte[] bytes = new byte[to - from];
    buffer.get(from, bytes);
    return bytes;
  }

  private void checkFormat(boolean condition, String message) {
    if (!condition) {
      throw new CorruptDataException("segment file " + path + ": " + message);
    }
  }
}
