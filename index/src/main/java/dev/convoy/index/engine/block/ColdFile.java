package dev.convoy.index.engine.block;

import dev.convoy.model.CorruptDataException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An immutable file of the history, which is far larger than the page cache. A read fetches only
 * its own pages unless it continues a scan, and {@link ColdRanges} keeps those from displacing
 * recent data. Thread-safe. Unlike a {@link FileChannel}, it is not closed by an interrupt.
 */
public final class ColdFile implements Closeable {
  private static final long PAGE_BYTES = 4096;
  private static final int ADVICE_COUNT_PER_MISS = 64;

  /** About 100 MB of pages. */
  private static final ColdRanges SHARED_RANGES = new ColdRanges(16_384);

  /**
   * The values of {@code errno} that blame the stored bytes: EIO, EISDIR, and Linux's ENODATA,
   * EBADMSG, EILSEQ and EUCLEAN. Any other, such as ENOMEM or ETIMEDOUT, may pass.
   */
  private static final Set<Integer> DAMAGE_ERRORS = Set.of(5, 21, 61, 74, 84, 117);

  private static final Cleaner CLEANER = Cleaner.create();

  private final Path path;
  private final ColdRanges coldRanges;
  private final long sizeBytes;
  private final int descriptor;
  private final Cleaner.Cleanable closer;
  private final ScanDetector scans = new ScanDetector();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** A closed descriptor's number can name another file, so it stays open until its last use. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** How many more times scans read ahead. A lost update changes only that number. */
  private int adviceCredit;

  public ColdFile(Path path) throws IOException {
    this(path, SHARED_RANGES);
  }

  ColdFile(Path path, ColdRanges coldRanges) throws IOException {
    this.path = path;
    this.coldRanges = coldRanges;
    sizeBytes = Files.size(path);
    int opened = SystemCalls.openFile(path);
    if (opened < 0) {
      // The JDK reports the cause with its usual exception type and text.
      FileChannel.open(path).close();
      throw createError("open", opened);
    }
    descriptor = opened;
    closer = CLEANER.register(this, () -> SystemCalls.closeFile(opened));
    SystemCalls.adviseRange(descriptor, 0, 0, SystemCalls.ADVICE_RANDOM);
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Returns the bytes from {@code start} to below {@code end}.
   *
   * @throws CorruptDataException if the file ends before {@code end}, or a sector is unreadable
   * @throws IOException if the file is unavailable, which says nothing about its bytes
   */
  public byte[] readRange(long start, long end) throws IOException {
    return readRange(start, end, () -> {});
  }

  /**
   * Runs {@code beforeDiskRead}, which may throw, unless the page cache is known to have the start.
   */
  public byte[] readRange(long start, long end, Runnable beforeDiskRead) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(end - start)];
    readRange(start, end, bytes, beforeDiskRead);
    return bytes;
  }

  /** Like {@link #readRange(long, long)}, into the first bytes of {@code bytes}. */
  void readRange(long start, long end, byte[] bytes) throws IOException {
    readRange(start, end, bytes, () -> {});
  }

  private void readRange(long start, long end, byte[] bytes, Runnable beforeDiskRead)
      throws IOException {
    if (!tryRetain()) {
      throw new ClosedChannelException();
    }
    try {
      int readAheadBytes = scans.recordRead(start, end);
      // Advice costs a third of a read from the page cache, so it starts with the first miss.
      if (readAheadBytes > 0 && adviceCredit > 0) {
        adviceCredit--;
        SystemCalls.adviseRange(
            descriptor, start, end - start + readAheadBytes, SystemCalls.ADVICE_WILL_NEED);
      }
      if (!readFully(start, bytes, (int) (end - start), beforeDiskRead)
          && readAheadBytes == ScanDetector.NO_SCAN) {
        recordMiss(start, end);
      }
    } finally {
      release();
      Reference.reachabilityFence(this);
    }
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      release();
    }
  }

  /** Returns false if the page cache is known to have lacked the first pages. */
  private boolean readFully(long start, byte[] bytes, int byteCount, Runnable beforeDiskRead)
      throws IOException {
    int firstLength = Math.min(byteCount, SystemCalls.MAX_READ_BYTES);
    int cachedCount = SystemCalls.readCachedBytes(descriptor, start, bytes, 0, firstLength);
    // Some file systems cannot report a miss, and then every scan reads ahead.
    if (cachedCount < firstLength) {
      adviceCredit = ADVICE_COUNT_PER_MISS;
      beforeDiskRead.run();
    }
    for (int offset = Math.max(0, cachedCount); offset < byteCount; ) {
      int length = Math.min(byteCount - offset, SystemCalls.MAX_READ_BYTES);
      int count = SystemCalls.readBytes(descriptor, start + offset, bytes, offset, length);
      if (count == 0) {
        throw new CorruptDataException(path + " is truncated before offset " + (start + byteCount));
      } else if (DAMAGE_ERRORS.contains(-count)) {
        throw new CorruptDataException(
            "%s: cannot read offset %d: errno %d".formatted(path, start + offset, -count));
      } else if (count < 0 && count != -SystemCalls.EINTR) {
        throw createError("pread", count);
      }
      offset += Math.max(0, count);
    }
    return cachedCount < 0 ? cachedCount != -SystemCalls.EAGAIN : cachedCount == firstLength;
  }

  /** Returns false, without waiting, unless the page cache is known to have the whole range. */
  boolean tryReadCachedRange(long start, long end, byte[] bytes) {
    if (end - start > SystemCalls.MAX_READ_BYTES || !tryRetain()) {
      return false;
    }
    try {
      int count = SystemCalls.readCachedBytes(descriptor, start, bytes, 0, (int) (end - start));
      // The attempt has started the disk read, so the next one may not notice the miss.
      if (count == -SystemCalls.EAGAIN) {
        recordMiss(start, end);
      }
      return count == end - start;
    } finally {
      release();
      Reference.reachabilityFence(this);
    }
  }

  private void recordMiss(long start, long end) {
    ColdRanges.Range expired =
        coldRanges.recordMiss(
            new ColdRanges.Range(
                this, start / PAGE_BYTES * PAGE_BYTES, Math.ceilDiv(end, PAGE_BYTES) * PAGE_BYTES));
    if (expired != null && expired.file().tryRetain()) {
      SystemCalls.adviseRange(
          expired.file().descriptor,
          expired.start(),
          expired.end() - expired.start(),
          SystemCalls.ADVICE_DONT_NEED);
      expired.file().release();
    }
  }

  private boolean tryRetain() {
    return referenceCount.updateAndGet(count -> count == 0 ? 0 : count + 1) > 0;
  }

  private void release() {
    if (referenceCount.decrementAndGet() == 0) {
      closer.clean();
    }
  }

  private FileSystemException createError(String function, int result) {
    return new FileSystemException(
        path.toString(), null, function + " failed with errno " + -result);
  }
}
