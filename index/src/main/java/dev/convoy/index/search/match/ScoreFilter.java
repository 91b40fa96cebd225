package dev.convoy.index.search.match;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/**
 * Removes the documents whose score cannot enter the queue, whatever their norms are. It reads the
 * frequency of one term after another, each only for the documents that are left.
 */
final class ScoreFilter {
  private final List<TermBound> terms;
  private final SegmentScorer scorer;

  // By a document's index in the batch.
  private int[] frequencies = IntsRef.EMPTY_INTS;
  private double[] sums = new double[0];

  ScoreFilter(List<TermBound> terms, SegmentScorer scorer) {
    this.terms = terms;
    this.scorer = scorer;
  }

  /**
   * Like {@link DocumentFilter#retainMatches}, for the documents that may reach {@code minBound}.
   */
  int retainFrom(float minBound, int[] docs, int count) {
    frequencies = ArrayUtil.growNoCopy(frequencies, count);
    sums = sums.length < count ? new double[frequencies.length] : sums;
    Arrays.fill(sums, 0, count, 0);
    int keptCount = count;
    for (int index = 0; index < terms.size() && keptCount > 0; index++) {
      keptCount = addTerm(terms.get(index), minBound, docs, keptCount);
    }
    return keptCount;
  }

  private int addTerm(TermBound bound, float minBound, int[] docs, int count) {
    Objects.requireNonNull(scorer.openFrequencies(bound.term.term()))
        .readFrequencies(docs, count, frequencies);
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      double sum = sums[i] + bound.getMaxScore(frequencies[i]);
      docs[keptCount] = docs[i];
      sums[keptCount] = sum;
      // The sign of a difference avoids an unpredictable branch.
      keptCount += ~Float.floatToRawIntBits((float) (sum + bound.remainingScore) - minBound) >>> 31;
    }
    return keptCount;
  }
}
