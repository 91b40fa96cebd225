package dev.convoy.index.search.match;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.Scores;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The live matches in a range of one segment, in ascending batches of at least 64 candidates. */
public final class SegmentMatches {
  private static final Comparator<DocumentFilter> EXPENSIVE_LAST =
      Comparator.comparing(filter -> filter instanceof DocumentFilter.Expensive);

  private final DocumentSource source;
  private final List<DocumentFilter> filters;
  private final @Nullable LiveFilter liveDocs;
  private final Scores scores;
  private int candidateCount;
  private @Nullable ScanProgress progress;

  /** The document after the last candidate, or 0. */
  private int nextDoc;

  SegmentMatches(
      DocumentSource source,
      List<DocumentFilter> filters,
      @Nullable LiveFilter liveDocs,
      Scores scores) {
    if (liveDocs != null && source instanceof WindowSource windows) {
      windows.wrapBits(liveDocs::wrapBits);
    }
    this.source = source;
    this.filters = filters;
    filters.sort(EXPENSIVE_LAST);
    this.liveDocs = source instanceof WindowSource ? null : liveDocs;
    this.scores = scores;
  }

  /**
   * Lets {@code newProgress} end the matches early. No method then covers the rest of the range.
   */
  public void reportTo(ScanProgress newProgress) {
    if (source instanceof WindowSource windows) {
      windows.reportTo(newProgress);
    } else {
      progress = newProgress;
    }
  }

  public Scores getScores() {
    return scores;
  }

  /** Returns the document after the last candidate that {@link #readBatch} has tested. */
  public int getNextDoc() {
    return nextDoc;
  }

  /** Returns the number of candidates that were tested so far. */
  public int getCandidateCount() {
    return source instanceof WindowSource windows ? windows.getTestedCount() : candidateCount;
  }

  /** Writes the matches among the next candidates. Returns their number, or -1 at the end. */
  public int readBatch(int[] docs, int maxCandidateCount) throws IOException {
    int count =
        progress != null && nextDoc > 0 && progress.tryEnd(nextDoc)
            ? 0
            : source.readBatch(docs, maxCandidateCount);
    if (count == 0) {
      return -1;
    }
    candidateCount += count;
    nextDoc = docs[count - 1] + 1;
    count = DocumentFilter.applyAll(filters, docs, count);
    return liveDocs == null ? count : liveDocs.retainMatches(docs, count);
  }

  /**
   * Returns the number of unread matches, which is exact unless it exceeds {@code limit}, and ends
   * the reading. Returns -1 if counting takes reading batches.
   */
  public int countRemaining(long limit) throws IOException {
    if (!filters.isEmpty()) {
      return -1;
    }
    if (source instanceof WindowSource windows) {
      return windows.countDocuments(limit);
    }
    int count = source.countRemaining();
    return count < 0 || liveDocs == null ? count : liveDocs.countLive(source, count);
  }

  /** Adds the unread matches to {@code target}, whose range must be that of these matches. */
  public void copyRemaining(DocumentSet.Builder target, SegmentRange range) throws IOException {
    if (filters.isEmpty()
        && (progress == null || !progress.hasEnded())
        && !target.hasVaryingScores()) {
      if (source instanceof WindowSource windows) {
        windows.copyTo(target);
        return;
      }
      if (liveDocs == null && source.countRemaining() == range.getSize() - target.getCount()) {
        target.addWholeRange();
        return;
      }
    }
    int[] docs = new int[Math.clamp(range.getSize(), Long.SIZE, ColumnValues.BATCH_SIZE)];
    for (int count = readBatch(docs, docs.length);
        count >= 0;
        count = readBatch(docs, docs.length)) {
      target.addDocuments(docs, count);
      if (candidateCount >= ColumnValues.BATCH_SIZE) {
        range.budget().checkDeadline();
      }
    }
  }
}
