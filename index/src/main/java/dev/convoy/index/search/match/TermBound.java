package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.BlockImpacts;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.search.common.ColumnValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.jspecify.annotations.Nullable;

/** The postings of one scored term in one segment, and the scores that its impacts allow. */
final class TermBound {
  /** The result of {@link #findMinFrequency} if no frequency suffices. */
  static final int NO_FREQUENCY = 0;

  private static final int TABLE_SIZE = 8;

  final ScoreTree.TermScore term;
  final SimScorer scorer;
  final InvertedIndex.Postings postings;
  final LongArray impacts;

  /** Holds for all of {@link #postings}. */
  final int impact;

  final float maxScore;

  /** The constant and the maximum scores of the terms with a lower one. Set after sorting. */
  double remainingScore;

  private final float[] scoresByFrequency = new float[TABLE_SIZE];

  private TermBound(ScoreTree.TermScore term, InvertedIndex.Postings postings, LongArray impacts) {
    this.term = term;
    this.scorer = term.scorer();
    this.postings = postings;
    this.impacts = impacts;
    impact = BlockImpacts.mergeImpacts(impacts.openScanner(), postings.from(), postings.to());
    float best = 0;
    int maxFrequency = BlockImpacts.getMaxFrequency(impact);
    for (int frequency = 1; frequency <= Math.max(maxFrequency, TABLE_SIZE - 1); frequency++) {
      float score = computeScore(impact, frequency);
      best = frequency <= maxFrequency ? Math.max(best, score) : best;
      if (frequency < TABLE_SIZE) {
        scoresByFrequency[frequency] = score;
      }
    }
    maxScore = best;
  }

  /** Returns null if the segment lacks the term. */
  static @Nullable TermBound open(ScoreTree.TermScore term, LeafReader reader) {
    Column column = ColumnValues.findColumn(reader, term.term().field());
    InvertedIndex index = column == null ? null : column.terms();
    int id = index == null ? -1 : index.findTerm(term.term().bytes());
    if (column == null || index == null || id < 0) {
      return null;
    }
    return new TermBound(
        term,
        index.getPostings(id),
        column.type() == ColumnType.TEXT ? index.getImpacts() : _ -> BlockImpacts.OF_KEYWORD);
  }

  /** Returns the highest score of a document with {@code frequency} occurrences, which may be 0. */
  float getMaxScore(int frequency) {
    return frequency < TABLE_SIZE ? scoresByFrequency[frequency] : computeScore(impact, frequency);
  }

  /**
   * Returns the lowest frequency with which a document under {@code blockImpact} can reach {@code
   * minBound}, if it has no term with a higher maximum score.
   */
  int findMinFrequency(int blockImpact, float minBound) {
    for (int frequency = 1; frequency <= BlockImpacts.getMaxFrequency(blockImpact); frequency++) {
      if ((float) (computeScore(blockImpact, frequency) + remainingScore) >= minBound) {
        return frequency;
      }
    }
    return NO_FREQUENCY;
  }

  private float computeScore(int blockImpact, int frequency) {
    return scorer.score(
        frequency < BlockImpacts.SATURATED_FREQUENCY ? frequency : Float.MAX_VALUE,
        BlockImpacts.computeMinNorm(blockImpact, frequency));
  }
}
