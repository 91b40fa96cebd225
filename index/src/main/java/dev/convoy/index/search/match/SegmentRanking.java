package dev.convoy.index.search.match;

import dev.convoy.index.search.common.Scores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Scores those matches of one segment that can enter a queue of the best scores. */
public final class SegmentRanking implements Scores {
  private final ScoreBounds bounds;
  private final LeafReader reader;

  /** By descending maximum score. */
  private final List<TermBound> terms = new ArrayList<>();

  // The state of the current range.
  private @Nullable SegmentRange range;
  private Threshold threshold = () -> null;
  private @Nullable ScoreFilter filter;
  private @Nullable ScorerCursor scorer;

  // The last batch, if it was scored from a phrase's frequencies.
  private @Nullable NumericDocValues norms;
  private int[] phraseDocs = IntsRef.EMPTY_INTS;
  private float[] phraseScores = new float[0];
  private int phraseCount;

  /** A score that documents must reach or exceed to enter the queue. */
  public record MinScore(float score, boolean mustExceed) {}

  @FunctionalInterface
  public interface Threshold {
    /** Returns null while the queue takes any score. */
    @Nullable MinScore findMinScore();
  }

  private SegmentRanking(SegmentRanking other) {
    bounds = other.bounds;
    reader = other.reader;
    terms.addAll(other.terms);
  }

  public SegmentRanking(ScoreBounds bounds, LeafReader reader) {
    this.bounds = bounds;
    this.reader = reader;
    for (ScoreBounds.ScoredTerm term : bounds.listTerms()) {
      TermBound bound = TermBound.open(term, reader);
      if (bound != null) {
        terms.add(bound);
      }
    }
    terms.sort(Comparator.comparingDouble(term -> -term.maxScore));
    double sum = bounds.getConstant();
    for (TermBound term : terms.reversed()) {
      term.remainingScore = sum;
      sum += term.maxScore;
    }
  }

  /** Returns an instance for another thread. */
  public SegmentRanking copy() {
    return new SegmentRanking(this);
  }

  /**
   * Starts a range, whose documents must then be passed in ascending order. Returns false if none
   * of them can reach {@code newThreshold}.
   */
  public boolean startRange(SegmentRange newRange, Threshold newThreshold) {
    range = newRange;
    threshold = newThreshold;
    filter = null;
    scorer = null;
    norms = null;
    double maxScore =
        terms.isEmpty()
            ? getConstant()
            : terms.getFirst().maxScore + terms.getFirst().remainingScore;
    return (float) maxScore >= getMinBound();
  }

  /** Keeps and scores the matches that may enter the queue, and returns their number. */
  public int retainScored(int[] docs, int count) throws IOException {
    ScoreBounds.ScoredPhrase phrase = bounds.getOnlyPhrase();
    phraseCount = 0;
    if (phrase != null) {
      var frequencies = PhraseFrequencies.of(bounds.getSearcher(), phrase.query());
      if (frequencies.covers(Objects.requireNonNull(range).leaf(), docs[0], docs[count - 1])) {
        return scorePhrase(phrase, frequencies, docs, count);
      }
    }
    if (filter == null) {
      filter = new ScoreFilter(this, terms, reader);
    }
    int competitiveCount = filter.retainMatches(docs, count);
    if (competitiveCount == 0) {
      return 0;
    }
    if (scorer == null) {
      SegmentRange current = Objects.requireNonNull(range);
      scorer =
          new ScorerCursor(
              bounds
                  .getSearcher()
                  .openScorerSupplier(bounds.getQuery(), true, current.leaf())
                  .get(Long.MAX_VALUE),
              current,
              true);
    }
    return scorer.retainMatches(docs, competitiveCount);
  }

  @Override
  public float getScore(int doc) {
    return phraseCount > 0
        ? phraseScores[Arrays.binarySearch(phraseDocs, 0, phraseCount, doc)]
        : Objects.requireNonNull(scorer).getScore(doc);
  }

  /** Computes the scores of Lucene's phrase scorer. */
  private int scorePhrase(
      ScoreBounds.ScoredPhrase phrase, PhraseFrequencies frequencies, int[] docs, int count)
      throws IOException {
    if (norms == null) {
      norms = Objects.requireNonNull(reader.getNormValues(phrase.query().getField()));
    }
    MinScore minimum = threshold.findMinScore();
    phraseDocs = ArrayUtil.growNoCopy(phraseDocs, count);
    phraseScores = ArrayUtil.grow(phraseScores, count);
    for (int i = 0; i < count; i++) {
      int doc = docs[i];
      float score =
          phrase
              .scorer()
              .score(
                  frequencies.getFrequency(doc), norms.advanceExact(doc) ? norms.longValue() : 1);
      if (minimum == null
          || score > minimum.score
          || (score == minimum.score && !minimum.mustExceed)) {
        docs[phraseCount] = doc;
        phraseDocs[phraseCount] = doc;
        phraseScores[phraseCount++] = score;
      }
    }
    return phraseCount;
  }

  SegmentClause openClause() {
    return new CompetitiveClause(this, terms, Objects.requireNonNull(range));
  }

  /** Returns whether {@link #openClause} is at least as selective as {@code alternatives}. */
  boolean coversAlternatives(Filter.AnyTerm alternatives) {
    return getConstant() < getMinBound()
        && bounds.listTerms().stream()
            .allMatch(
                scored ->
                    scored.term().field().equals(alternatives.field())
                        && alternatives.terms().contains(scored.term().bytes()));
  }

  double getConstant() {
    return bounds.getConstant();
  }

  /** Returns the smallest bound of a document that must be scored. */
  float getMinBound() {
    MinScore minimum = threshold.findMinScore();
    return minimum == null
        ? Float.NEGATIVE_INFINITY
        : bounds.toMinBound(minimum.score, minimum.mustExceed);
  }
}
