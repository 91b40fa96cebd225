package dev.convoy.index.search.match;

import dev.convoy.index.search.common.Scores;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** A Lucene scorer, used as either a source or a filter. */
public final class ScorerCursor implements DocumentSource, DocumentFilter, Scores {
  private static final int DEADLINE_CHECK_MASK = 0xFFF;

  private final Scorer scorer;
  private final DocIdSetIterator candidates;
  private final @Nullable TwoPhaseIterator verifier;
  private final SegmentRange range;
  private final boolean recordsScores;
  private int candidateCount;
  private int lastTestedDoc = -1;
  private boolean lastTestResult;

  // The last batch, before any filter removed documents from it.
  private int[] scoredDocs = new int[0];
  private float[] scores = new float[0];
  private int scoredCount;

  public ScorerCursor(Scorer scorer, SegmentRange range, boolean recordsScores) {
    this.scorer = scorer;
    this.verifier = scorer.twoPhaseIterator();
    this.candidates = verifier == null ? scorer.iterator() : verifier.approximation();
    this.range = range;
    this.recordsScores = recordsScores;
  }

  @Override
  public int readBatch(int[] docs, int maxCount) throws IOException {
    int count = 0;
    int doc = candidates.docID();
    while (count < maxCount && doc < range.endDoc()) {
      doc = doc < 0 ? candidates.advance(range.startDoc()) : candidates.nextDoc();
      if (doc < range.endDoc() && verifyCandidate()) {
        recordScore(count, doc);
        docs[count++] = doc;
      }
    }

    return count;
  }

  @Override
  public float getScore(int doc) {
    return scores[Arrays.binarySearch(scoredDocs, 0, scoredCount, doc)];
  }

  @Override
  public int retainMatches(int[] docs, int count) throws IOException {
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      if (contains(docs[i])) {
        recordScore(matchCount, docs[i]);
        docs[matchCount++] = docs[i];
      }
    }
    return matchCount;
  }

  /** Tests {@code doc}, which must not be below the previously tested document. */
  public boolean contains(int doc) throws IOException {
    if (doc != lastTestedDoc) {
      int candidate = candidates.docID() < doc ? candidates.advance(doc) : candidates.docID();
      lastTestedDoc = doc;
      lastTestResult = candidate == doc && verifyCandidate();
    }
    return lastTestResult;
  }

  private void recordScore(int row, int doc) throws IOException {
    if (recordsScores) {
      scoredCount = row + 1;
      scoredDocs = ArrayUtil.grow(scoredDocs, scoredCount);
      scores = ArrayUtil.grow(scores, scoredCount);
      scoredDocs[row] = doc;
      scores[row] = scorer.score();
    }
  }

  private boolean verifyCandidate() throws IOException {
    if ((++candidateCount & DEADLINE_CHECK_MASK) == 0) {
      range.budget().checkDeadline();
    }
    return verifier == null || verifier.matches();
  }
}
