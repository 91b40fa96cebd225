package dev.convoy.index.search.match;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.Slices;
import java.util.stream.IntStream;
import org.apache.lucene.util.IntsRef;

/** Ends the scan of a range early if its rest is worth dividing among idle cores. */
public final class ScanProgress {
  /** A smaller range is scanned in one piece, and no part is smaller than half of it. */
  public static final int MIN_RANGE_SIZE = 2 * DocumentBits.MAX_WINDOW_SIZE;

  /** Each part opens the clauses again, so it must take this many times as long as that did. */
  private static final int MIN_SETUP_MULTIPLE = 3;

  private static final int MAX_PART_COUNT = 16;

  private final int endDoc;
  private final IdleCores cores;
  private final long startNanos = System.nanoTime();

  /** The first report, before which the clauses were opened. */
  private int firstDoc = -1;

  private long firstNanos;
  private int restDoc;
  private int partCount;

  /** Precedes the opening of the clauses. */
  public ScanProgress(SegmentRange range) {
    endDoc = range.endDoc();
    cores = range.budget().getIdleCores();
  }

  /**
   * Returns the documents at which the parts of the rest start, then the end. Empty if the scan
   * went on.
   */
  public int[] listBoundaries() {
    return partCount == 0
        ? IntsRef.EMPTY_INTS
        : IntStream.rangeClosed(0, partCount)
            .map(
                part ->
                    part == 0
                        ? restDoc
                        : part == partCount
                            ? endDoc
                            : (restDoc + (int) ((long) (endDoc - restDoc) * part / partCount))
                                & -ColumnValues.BATCH_SIZE)
            .toArray();
  }

  boolean hasEnded() {
    return partCount > 0;
  }

  /** Returns whether the scan, which has read all documents below {@code nextDoc}, must end. */
  boolean tryEnd(int nextDoc) {
    if (firstDoc < 0) {
      firstDoc = nextDoc;
      firstNanos = System.nanoTime();
    } else if (!hasEnded() && nextDoc > firstDoc && endDoc - nextDoc >= MIN_RANGE_SIZE) {
      long elapsedNanos = System.nanoTime() - firstNanos;
      long restNanos = (long) ((double) elapsedNanos / (nextDoc - firstDoc) * (endDoc - nextDoc));
      // The first documents are the slowest: they fill the queue, and start the reads ahead.
      if (elapsedNanos >= cores.getMinTaskNanos()) {
        long maxCount =
            Math.min(
                restNanos / (1 + MIN_SETUP_MULTIPLE * (firstNanos - startNanos)),
                2L * (endDoc - nextDoc) / MIN_RANGE_SIZE);
        int count =
            (int) Math.min(Math.min(Slices.countTasks(restNanos, cores), MAX_PART_COUNT), maxCount);
        restDoc = nextDoc;
        partCount = count > 1 ? count : 0;
      }
    }
    return hasEnded();
  }
}
