package dev.convoy.index.search.query;

import dev.convoy.index.search.common.SearchBudget;
import java.io.IOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** The live documents of one segment that a scorer matches, in ascending order. */
public final class MatchIterator {
  private static final int DEADLINE_CHECK_MASK = 0xFFF;

  private final DocIdSetIterator candidates;
  private final @Nullable TwoPhaseIterator verifier;
  private final @Nullable Bits liveDocs;
  private final SearchBudget budget;
  private int candidateCount;
  private int lastTestedDoc = -1;
  private boolean lastTestResult;

  public MatchIterator(Scorer scorer, @Nullable Bits liveDocs, SearchBudget budget) {
    this.verifier = scorer.twoPhaseIterator();
    this.candidates = verifier == null ? scorer.iterator() : verifier.approximation();
    this.liveDocs = liveDocs;
    this.budget = budget;
  }

  /**
   * Returns the first match from {@code startDoc} on, or at least {@code endDoc} if none is below
   * it.
   */
  public int findFirst(int startDoc, int endDoc) throws IOException {
    return skipMismatches(candidates.advance(startDoc), endDoc);
  }

  /** Returns the next match, or at least {@code endDoc} if none is below it. */
  public int findNext(int endDoc) throws IOException {
    return skipMismatches(candidates.nextDoc(), endDoc);
  }

  /** Tests {@code doc}, which must not be below the previously tested document. */
  public boolean contains(int doc) throws IOException {
    if (doc != lastTestedDoc) {
      int candidate = candidates.docID() < doc ? candidates.advance(doc) : candidates.docID();
      lastTestedDoc = doc;
      lastTestResult = candidate == doc && isMatch(doc);
    }
    return lastTestResult;
  }

  private int skipMismatches(int firstCandidate, int endDoc) throws IOException {
    int doc = firstCandidate;
    while (doc < endDoc && !isMatch(doc)) {
      doc = candidates.nextDoc();
    }
    return doc;
  }

  private boolean isMatch(int doc) throws IOException {
    if ((++candidateCount & DEADLINE_CHECK_MASK) == 0) {
      budget.checkDeadline();
    }
    return (liveDocs == null || liveDocs.get(doc)) && (verifier == null || verifier.matches());
  }
}
