package dev.convoy.index.search.match;

import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * How often a phrase occurs in the matches of the window that a {@link PhraseClause} read last. It
 * saves the scorer finding them again.
 */
final class PhraseFrequencies {
  private @Nullable LeafReaderContext leaf;
  private int from;
  private int to;

  /** Ascending. A document is listed once for each occurrence after its first. */
  private int[] repeats = IntsRef.EMPTY_INTS;

  private int repeatCount;

  static PhraseFrequencies of(SnapshotSearcher searcher, PhraseQuery query) throws IOException {
    return searcher.computeOnce(
        List.of(query, Thread.currentThread()), PhraseFrequencies.class, PhraseFrequencies::new);
  }

  void startWindow(LeafReaderContext newLeaf, int newFrom, int newTo) {
    leaf = newLeaf;
    from = newFrom;
    to = newTo;
    repeatCount = 0;
  }

  /** {@code docs} has the document of each occurrence, and all occurrences of those documents. */
  void addOccurrences(int[] docs, int count) {
    for (int i = 1; i < count && leaf != null; i++) {
      if (docs[i] == docs[i - 1]) {
        repeats = ArrayUtil.grow(repeats, repeatCount + 1);
        repeats[repeatCount++] = docs[i];
        // This bounds the heap. The scorer then reads the window's positions itself.
        leaf = repeatCount < DocumentBits.MAX_WINDOW_SIZE ? leaf : null;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  boolean covers(LeafReaderContext otherLeaf, int firstDoc, int lastDoc) {
    return leaf == otherLeaf && firstDoc >= from && lastDoc < to;
  }

  /** {@code doc} must be a match in the window. */
  int getFrequency(int doc) {
    int found = Arrays.binarySearch(repeats, 0, repeatCount, doc);
    int start = found;
    int end = found;
    while (start > 0 && repeats[start - 1] == doc) {
      start--;
    }
    while (end >= 0 && end < repeatCount && repeats[end] == doc) {
      end++;
    }
    return 1 + end - start;
  }
}
