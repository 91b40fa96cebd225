package dev.convoy.index.engine.block;

/**
 * Recognizes interleaved sequential scans among the reads of one file. The kernel's detection
 * starts at the second adjacent page, which multiplies the bytes of a lookup that reads a few
 * adjacent blocks.
 */
final class ScanDetector {
  /** The result for a read that belongs to no scan. */
  static final int NO_SCAN = -1;

  private static final int SCAN_COUNT = 8;
  private static final int MAX_GAP_BYTES = 16 << 10;
  private static final int MIN_SCAN_BYTES = 16 << 10;
  private static final int MAX_READ_AHEAD_BYTES = 512 << 10;

  private final long[] readBytes = new long[SCAN_COUNT];
  private final long[] ends = new long[SCAN_COUNT];

  /** The offset from which each scan needs more read-ahead. */
  private final long[] triggers = new long[SCAN_COUNT];

  private int nextScan;

  /**
   * Returns how many bytes after {@code end} to read ahead, which can be 0, or {@link #NO_SCAN}.
   */
  synchronized int recordRead(long start, long end) {
    for (int scan = 0; scan < SCAN_COUNT; scan++) {
      if (ends[scan] > 0 && start >= ends[scan] && start - ends[scan] <= MAX_GAP_BYTES) {
        ends[scan] = end;
        boolean isScan = readBytes[scan] >= MIN_SCAN_BYTES;
        readBytes[scan] += end - start;
        if (!isScan) {
          return NO_SCAN;
        }
        if (end < triggers[scan]) {
          return 0;
        }
        int length = (int) Math.min(MAX_READ_AHEAD_BYTES, 4 * readBytes[scan]);
        triggers[scan] = end + length / 2;
        return length;
      }
    }
    readBytes[nextScan] = end - start;
    ends[nextScan] = end;
    triggers[nextScan] = 0;
    nextScan = (nextScan + 1) % SCAN_COUNT;
    return NO_SCAN;
  }
}
