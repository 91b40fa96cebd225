package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.LiveBits;
import dev.convoy.index.search.common.Scores;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The live matches of one segment, in ascending batches. */
public final class SegmentMatches {
  private static final Comparator<DocumentFilter> EXPENSIVE_LAST =
      Comparator.comparing(filter -> filter instanceof DocumentFilter.Expensive);

  private final DocumentSource source;
  private final List<DocumentFilter> filters;
  private final @Nullable LiveBits liveDocs;
  private final Scores scores;
  private int candidateCount;

  SegmentMatches(
      DocumentSource source,
      List<DocumentFilter> filters,
      @Nullable LiveBits liveDocs,
      Scores scores) {
    this.source = source;
    this.filters = filters;
    filters.sort(EXPENSIVE_LAST);
    this.liveDocs = liveDocs;
    this.scores = scores;
  }

  public Scores getScores() {
    return scores;
  }

  /** Returns the number of candidates that were read so far. */
  public int getCandidateCount() {
    return candidateCount;
  }

  /** Writes the matches among the next candidates. Returns their number, or -1 at the end. */
  public int readBatch(int[] docs, int maxCandidateCount) throws IOException {
    int count = source.readBatch(docs, maxCandidateCount);
    if (count == 0) {
      return -1;
    }
    candidateCount += count;
    for (int i = 0; i < filters.size() && count > 0; i++) {
      count = filters.get(i).retainMatches(docs, count);
    }
    if (liveDocs == null) {
      return count;
    }
    int liveCount = 0;
    for (int i = 0; i < count; i++) {
      docs[liveCount] = docs[i];
      liveCount += liveDocs.get(docs[i]) ? 1 : 0;
    }
    return liveCount;
  }

  /** Returns the number of unread matches, or -1 if that takes reading them. */
  public int countRemaining() {
    int count = filters.isEmpty() ? source.countRemaining() : -1;
    if (count < 0 || liveDocs == null) {
      return count;
    }
    int[] deletedDocs = liveDocs.listDeletedDocuments(count);
    return deletedDocs == null
        ? -1
        : count - (int) Arrays.stream(deletedDocs).filter(source::isRemaining).count();
  }
}
