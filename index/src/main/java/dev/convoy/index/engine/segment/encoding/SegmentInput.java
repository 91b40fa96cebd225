package dev.convoy.index.engine.segment.encoding;

import static dev.convoy.index.engine.segment.encoding.SegmentOutput.FOOTER_BYTES;
import static dev.convoy.index.engine.segment.encoding.SegmentOutput.PAGE_BYTES;

import dev.convoy.model.ByteReader;
import dev.convoy.model.CorruptDataException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;

/**
 * Reads a file that {@link SegmentOutput} wrote. It maps the file, holds no file descriptor, and
 * opens it by reading only its trailer. Thread-safe. Any read can throw {@link
 * CorruptDataException}.
 *
 * <p>The kernel may fill a mapped page from the disk again at any time, so every byte that leaves
 * this class comes from a copy whose checksum was verified. Pages are copied to the {@link
 * PagePool} while it has room. Beyond that, a page is too large to copy for one integer. A read
 * then copies and verifies one block, which {@link VerifiedCache} keeps. In the first version, the
 * checksums of the blocks come from a verification of their page, and are cached too. A page whose
 * blocks have cost more than its own copy would replaces the oldest page of the pool.
 *
 * <p>A page fault reads only its own memory page, because the device's read-ahead can be megabytes.
 * Reads of more are announced to the kernel.
 *
 * <p>A bad sector or a truncated file raises SIGBUS in a mapped read. The JVM turns that into an
 * {@link InternalError}, which it can deliver after the read has returned.
 */
public final class SegmentInput implements Closeable {
  private static final int BLOCK_SHIFT = 10;
  static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;
  static final int BLOCKS_PER_PAGE = PAGE_BYTES / BLOCK_BYTES;

  private static final int LAST_LONG_OFFSET = BLOCK_BYTES - Long.BYTES;
  private static final int TYPICAL_TRAILER_BYTES = 32 << 10;
  private static final int PAGE_MASK = PAGE_BYTES - 1;

  /** The costs of reads outside the pool, in lookups of a cached block. */
  private static final int BLOCK_LOAD_COST = 16;

  private static final int ADMISSION_COST = BLOCKS_PER_PAGE * BLOCK_LOAD_COST;

  /** After this many loads of adjacent blocks, the rest of their page is likely to follow. */
  private static final int MIN_SCAN_BLOCK_COUNT = 6;

  private static final int MAX_SCAN_STEP_BLOCKS = 8;
  private static final int SCAN_PART_BYTES = 16 * PAGE_BYTES;

  private static final byte[] NO_BLOCK = new byte[0];
  private static final AtomicLong NEXT_ID = new AtomicLong();

  /** The sum of this and the index of a block or page is a key that no other instance uses. */
  private final long firstKey = NEXT_ID.incrementAndGet() << (Integer.SIZE - BLOCK_SHIFT);

  private final Path path;
  private final MappedFile mapping;
  private final int bodyLength;

  /** The length of the body without the checksums of its blocks. */
  private final int dataLength;

  private final int[] pageChecksums;
  private final PagePool.PageTable pooledPages;

  /** By page, the cost of its reads since it was last pooled. A race only loses an increment. */
  private final short[] missCosts;

  /**
   * By page, the number of adjacent blocks that were last loaded, times 256, plus the last one's
   * index in the page. A race only changes the read-ahead.
   */
  private final short[] blockRuns;

  /** Makes nearby reads faster than {@link #getLong}. Not thread-safe. */
  final class Cursor {
    private byte[] block = NO_BLOCK;
    private int blockIndex = -1;

    long getLong(int offset) {
      int page = offset >>> PagePool.PAGE_SHIFT;
      long entry = pooledPages.findEntry(page);
      if (entry != PagePool.NO_ENTRY && (offset & PAGE_MASK) <= PAGE_BYTES - Long.BYTES) {
        long value = PagePool.getLong(entry, offset & PAGE_MASK);
        if (pooledPages.isCurrent(page, entry)) {
          return value;
        }
      }
      return readLong(seekBlock(offset), offset);
    }

    byte getByte(int offset) {
      int page = offset >>> PagePool.PAGE_SHIFT;
      long entry = pooledPages.findEntry(page);
      if (entry != PagePool.NO_ENTRY) {
        byte value = PagePool.getByte(entry, offset & PAGE_MASK);
        if (pooledPages.isCurrent(page, entry)) {
          return value;
        }
      }
      return seekBlock(offset)[offset & (BLOCK_BYTES - 1)];
    }

    private byte[] seekBlock(int offset) {
      if (offset >>> BLOCK_SHIFT != blockIndex) {
        block = getBlock(offset >>> BLOCK_SHIFT);
        blockIndex = offset >>> BLOCK_SHIFT;
      }
      return block;
    }
  }

  /** A verified copy of adjacent blocks that bypasses the cache. Not thread-safe. */
  final class Window {
    private static final int MAX_BYTES = 16 * BLOCK_BYTES;

    private byte[] bytes = NO_BLOCK;
    private int start;
    private int end;

    byte[] getBytes() {
      return bytes;
    }

    /**
     * Returns the index of {@code offset} in {@link #getBytes}. Reads further ahead in a scan.
     * Bytes after the data have no defined value.
     */
    int loadRange(int offset, int length) {
      if (offset < start || offset > end - length) {
        checkFormat(offset >= 0 && offset <= dataLength, "an offset is outside the file");
        int newStart = offset & -BLOCK_BYTES;
        int readAheadBytes =
            offset >= start && offset <= end + BLOCK_BYTES
                ? Math.min(MAX_BYTES, 2 * (end - start))
                : 0;
        int byteCount =
            Math.max(readAheadBytes, (offset + length - newStart + BLOCK_BYTES - 1) & -BLOCK_BYTES);
        if (bytes.length < byteCount) {
          bytes = new byte[byteCount];
        }
        end = start;
        for (int next = newStart; next < Math.min(dataLength, newStart + byteCount); ) {
          readBlock(next >>> BLOCK_SHIFT, bytes, next - newStart);
          next += BLOCK_BYTES;
        }
        start = newStart;
        end = newStart + byteCount;
      }
      return offset - start;
    }
  }

  public SegmentInput(Path path) throws IOException {
    this.path = path;
    try (FileChannel channel = FileChannel.open(path)) {
      long fileSize = channel.size();
      checkFormat(
          fileSize >= FOOTER_BYTES && fileSize <= Integer.MAX_VALUE, "invalid length " + fileSize);
      mapping = new MappedFile(channel, (int) fileSize);
    }
    try {
      int size = mapping.getSize();
      mapping.adviseRange(0, size, NativeMemory.ADVICE_RANDOM);
      int loadedLength = Math.min(size, TYPICAL_TRAILER_BYTES);
      mapping.loadRange(size - loadedLength, loadedLength);
      bodyLength = locateTrailer();
      ByteBuffer trailer = ByteBuffer.wrap(readTrailer()).order(ByteOrder.LITTLE_ENDIAN);
      int footerOffset = trailer.limit() - FOOTER_BYTES;
      int version = trailer.getInt(footerOffset + Integer.BYTES);
      SegmentOutput.READABLE_VERSIONS.checkVersion(version);
      dataLength =
          version == SegmentOutput.FIRST_VERSION
              ? bodyLength
              : bodyLength - Integer.BYTES * Math.ceilDiv(bodyLength, BLOCK_BYTES + Integer.BYTES);
      pageChecksums = new int[Math.ceilDiv(bodyLength, PAGE_BYTES)];
      pooledPages = new PagePool.PageTable(pageChecksums.length, path);
      missCosts = new short[pageChecksums.length];
      blockRuns = new short[pageChecksums.length];
      trailer.position(footerOffset - pageChecksums.length * Integer.BYTES);
      trailer.asIntBuffer().get(pageChecksums);
    } catch (RuntimeException failure) {
      mapping.close();
      throw failure;
    } catch (InternalError fault) {
      mapping.close();
      throw createReadFailure(path, fault);
    }
  }

  public int getSizeBytes() {
    return mapping.getSize();
  }

  public ByteReader readMetadata() {
    byte[] trailer = readTrailer();
    return new ByteReader(
        trailer, 0, trailer.length - FOOTER_BYTES - pageChecksums.length * Integer.BYTES);
  }

  /** Returns the little-endian integer at {@code offset}. Bytes after the data count as 0. */
  public long getLong(int offset) {
    return openCursor().getLong(offset);
  }

  Cursor openCursor() {
    return new Cursor();
  }

  public byte[] copyRange(int from, int to) {
    checkFormat(from >= 0 && from <= to && to <= dataLength, "a range is outside the file");
    byte[] bytes = new byte[to - from];
    for (int offset = from; offset < to; ) {
      int length = Math.min(PAGE_BYTES - (offset & PAGE_MASK), to - offset);
      offset +=
          tryCopyPooledBytes(offset, bytes, offset - from, length)
              ? length
              : copyFromBlock(offset, bytes, offset - from, length);
    }
    return bytes;
  }

  /** Loads the pages of a range into the pool while that has free frames. */
  public void preloadRange(int from, int to) {
    for (int page = from / PAGE_BYTES; page < Math.ceilDiv(to, PAGE_BYTES); page++) {
      var _ = PagePool.hasFreeFrame() && tryPoolPage(page, 0);
    }
  }

  /**
   * Reads the whole file without the caches, and passes its verified parts on in order. What this
   * brings into the page cache is the first to leave it.
   */
  public void readAllBytes(Consumer<byte[]> consumer) {
    boolean isNextCached = prefetchPart(0);
    for (long part = 0; part < bodyLength; part += SCAN_PART_BYTES) {
      boolean wasCached = isNextCached;
      int end = (int) Math.min(bodyLength, part + SCAN_PART_BYTES);
      isNextCached = end == bodyLength || prefetchPart(end);
      for (int start = (int) part, length; start < end; start += length) {
        length = Math.min(PAGE_BYTES, end - start);
        byte[] bytes = new byte[length];
        copyUnverified(start, bytes, 0, length);
        int page = start / PAGE_BYTES;
        checkPage(page, computeChecksum(bytes, 0, length) == pageChecksums[page]);
        consumer.accept(bytes);
      }
      if (!wasCached) {
        adviseRange((int) part, SCAN_PART_BYTES, NativeMemory.ADVICE_COLD);
      }
    }
    consumer.accept(readTrailer());
  }

  /** Returns true if the page cache already has the part. */
  private boolean prefetchPart(int start) {
    int length = Math.min(SCAN_PART_BYTES, bodyLength - start);
    if (mapping.isRangeLoaded(start, length)) {
      return true;
    }
    // The kernel limits each call to the device's read-ahead, which can be 128 KiB.
    for (int offset = 0; offset < length; offset += 2 * PAGE_BYTES) {
      adviseRange(start + offset, 2 * PAGE_BYTES, NativeMemory.ADVICE_WILL_NEED);
    }
    return false;
  }

  @Override
  public void close() {
    pooledPages.close();
    mapping.close();
  }

  public static CorruptDataException createReadFailure(Path path, InternalError fault) {
    return new CorruptDataException(
        "segment file " + path + " is unreadable: " + fault.getMessage());
  }

  /** Returns the length of the body. A damaged length must not cause a large allocation. */
  private int locateTrailer() {
    int footerOffset = mapping.getSize() - FOOTER_BYTES;
    int length = mapping.getInt(footerOffset);
    checkFormat(
        mapping.getInt(footerOffset + 2 * Integer.BYTES) == SegmentOutput.MAGIC
            && length >= 0
            && length <= footerOffset,
        "invalid footer");
    int end = mapping.getSize() - Integer.BYTES;
    checkFormat(
        mapping.getInt(end) == scanBlocks(length, end, _ -> {}),
        "checksum mismatch in the trailer");
    return length;
  }

  private byte[] readTrailer() {
    byte[] trailer = new byte[mapping.getSize() - bodyLength];
    copyUnverified(bodyLength, trailer, 0, trailer.length);
    int end = trailer.length - Integer.BYTES;
    checkFormat(
        computeChecksum(trailer, 0, end) == (int) BitUtil.VH_LE_INT.get(trailer, end),
        "checksum mismatch in the trailer");
    return trailer;
  }

  /** The range must lie within one page. */
  private boolean tryCopyPooledBytes(int offset, byte[] target, int targetOffset, int length) {
    int page = offset >>> PagePool.PAGE_SHIFT;
    long entry = pooledPages.findEntry(page);
    if (entry == PagePool.NO_ENTRY) {
      return false;
    }
    PagePool.copyBytes(entry, offset & PAGE_MASK, target, targetOffset, length);
    return pooledPages.isCurrent(page, entry);
  }

  /** Stops at the end of the block, and returns the number of copied bytes. */
  private int copyFromBlock(int offset, byte[] target, int targetOffset, int maxLength) {
    int start = offset & (BLOCK_BYTES - 1);
    int length = Math.min(BLOCK_BYTES - start, maxLength);
    if (length == BLOCK_BYTES) {
      // A long range would flush the cache.
      readBlock(offset >>> BLOCK_SHIFT, target, targetOffset);
    } else {
      System.arraycopy(getBlock(offset >>> BLOCK_SHIFT), start, target, targetOffset, length);
    }
    return length;
  }

  /** Adds {@code missCost} to an absent page, and returns whether the pool holds the page. */
  private boolean tryPoolPage(int page, int missCost) {
    if (pooledPages.findEntry(page) != PagePool.NO_ENTRY) {
      return true;
    }
    int totalCost = missCosts[page] + missCost;
    boolean isAdmitted = totalCost > ADMISSION_COST || PagePool.hasFreeFrame();
    missCosts[page] = (short) (isAdmitted ? 0 : totalCost);
    return isAdmitted && pooledPages.tryLoadPage(page, frame -> loadPage(page, frame));
  }

  /** The last page is padded with zeros. */
  private void loadPage(int page, MemorySegment frame) {
    int length = Math.min(PAGE_BYTES, bodyLength - page * PAGE_BYTES);
    ByteBuffer copy = frame.asByteBuffer().limit(length);
    try {
      adviseRange(page * PAGE_BYTES, length, NativeMemory.ADVICE_WILL_NEED);
      mapping.copyBytes(page * PAGE_BYTES, copy);
      checkPage(page, SegmentOutput.computeChecksum(copy) == pageChecksums[page]);
      frame.asSlice(Math.clamp(dataLength - page * PAGE_BYTES, 0, length)).fill((byte) 0);
    } catch (InternalError fault) {
      throw createReadFailure(path, fault);
    }
  }

  /** {@code block} must contain {@code offset}. */
  private long readLong(byte[] block, int offset) {
    int start = offset & (BLOCK_BYTES - 1);
    return start <= LAST_LONG_OFFSET
        ? (long) BitUtil.VH_LE_LONG.get(block, start)
        : readSplitLong(block, offset);
  }

  private long readSplitLong(byte[] block, int offset) {
    int length = BLOCK_BYTES - (offset & (BLOCK_BYTES - 1));
    long low = (long) BitUtil.VH_LE_LONG.get(block, LAST_LONG_OFFSET);
    long high = offset + length < dataLength ? getLong(offset + length) : 0;
    return low >>> (Long.SIZE - length * Byte.SIZE) | high << (length * Byte.SIZE);
  }

  /** The last block is padded with zeros. */
  private byte[] getBlock(int index) {
    byte[] block = VerifiedCache.BLOCKS.findValue(firstKey + index);
    if (block == null) {
      return loadBlock(index);
    }
    var _ = tryPoolPage(index / BLOCKS_PER_PAGE, 1);
    return block;
  }

  private byte[] loadBlock(int index) {
    checkFormat(index < Math.ceilDiv(dataLength, BLOCK_BYTES), "an offset is outside the file");
    byte[] block = new byte[BLOCK_BYTES];
    readBlock(index, block, 0);
    VerifiedCache.BLOCKS.putValue(firstKey + index, block);
    return block;
  }

  private void readBlock(int index, byte[] target, int targetOffset) {
    int page = index / BLOCKS_PER_PAGE;
    int length = Math.min(BLOCK_BYTES, dataLength - index * BLOCK_BYTES);
    if (tryPoolPage(page, BLOCK_LOAD_COST)
        && tryCopyPooledBytes(index * BLOCK_BYTES, target, targetOffset, length)) {
      return;
    }
    readAheadOfScan(page, index % BLOCKS_PER_PAGE);
    int expected = readBlockChecksum(index);
    copyUnverified(index * BLOCK_BYTES, target, targetOffset, length);
    checkPage(page, computeChecksum(target, targetOffset, length) == expected);
  }

  /** A scan can go in either direction, and many can be interleaved. */
  private void readAheadOfScan(int page, int indexInPage) {
    int run = blockRuns[page];
    int distance = Math.abs((run & 0xFF) - indexInPage);
    if (distance > 0) {
      int count =
          distance > MAX_SCAN_STEP_BLOCKS ? 1 : Math.min(BLOCKS_PER_PAGE, (run >>> Byte.SIZE) + 1);
      blockRuns[page] = (short) (count << Byte.SIZE | indexInPage);
      if (count == MIN_SCAN_BLOCK_COUNT) {
        adviseRange(page * PAGE_BYTES, PAGE_BYTES, NativeMemory.ADVICE_WILL_NEED);
      }
    }
  }

  private void adviseRange(int offset, int maxLength, int advice) {
    mapping.adviseRange(offset, Math.clamp(bodyLength - offset, 0, maxLength), advice);
  }

  /** A damaged checksum needs no check of its own, because its block then fails. */
  private int readBlockChecksum(int index) {
    if (dataLength == bodyLength) {
      byte[] checksums = getBlockChecksums(index / BLOCKS_PER_PAGE);
      return (int) BitUtil.VH_LE_INT.get(checksums, index % BLOCKS_PER_PAGE * Integer.BYTES);
    }
    try {
      return mapping.getInt(dataLength + index * Integer.BYTES) ^ index;
    } catch (InternalError fault) {
      throw createReadFailure(path, fault);
    }
  }

  private byte[] getBlockChecksums(int page) {
    byte[] cached = VerifiedCache.BLOCK_CHECKSUMS.findValue(firstKey + page);
    if (cached != null) {
      return cached;
    }
    ByteBuffer checksums =
        ByteBuffer.allocate(BLOCKS_PER_PAGE * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    int start = page * PAGE_BYTES;
    adviseRange(start, PAGE_BYTES, NativeMemory.ADVICE_WILL_NEED);
    int actual =
        scanBlocks(
            start,
            start + Math.min(PAGE_BYTES, bodyLength - start),
            block -> checksums.putInt(SegmentOutput.computeChecksum(block)));
    checkPage(page, actual == pageChecksums[page]);
    VerifiedCache.BLOCK_CHECKSUMS.putValue(firstKey + page, checksums.array());
    return checksums.array();
  }

  /** Returns the checksum of a range. {@code consumer} gets the copies that it was computed of. */
  private int scanBlocks(int from, int to, Consumer<ByteBuffer> consumer) {
    var checksum = new CRC32C();
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    for (int offset = from; offset < to; offset += block.limit()) {
      block.clear().limit(Math.min(BLOCK_BYTES, to - offset));
      copyUnverified(offset, block.array(), 0, block.limit());
      checksum.update(block.array(), 0, block.limit());
      consumer.accept(block);
    }
    return (int) checksum.getValue();
  }

  /** A checksum of the mapping itself would crash the JVM on SIGBUS. */
  private void copyUnverified(int offset, byte[] target, int targetOffset, int length) {
    try {
      mapping.copyBytes(offset, target, targetOffset, length);
    } catch (InternalError fault) {
      throw createReadFailure(path, fault);
    }
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private void checkPage(int page, boolean hasExpectedChecksum) {
    if (!hasExpectedChecksum) {
      checkFormat(false, "checksum mismatch in page " + page);
    }
  }

  private void checkFormat(boolean condition, String message) {
    if (!condition) {
      throw new CorruptDataException("segment file " + path + ": " + message);
    }
  }
}
