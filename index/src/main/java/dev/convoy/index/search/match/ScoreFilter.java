package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.PostingsIterator;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * Removes the documents whose score cannot enter the queue. It reads the frequency of one term
 * after another, each only for the documents that are left, and the norms last.
 */
final class ScoreFilter implements DocumentFilter {
  private final SegmentRanking ranking;
  private final List<TermBound> terms;
  private final PostingsEnum[] postings;

  /** By term. Null for a keyword. */
  private final @Nullable NumericDocValues[] norms;

  // By a document's index in the batch.
  private final int[][] frequencies;
  private double[] sums = new double[0];

  private int[] rows = IntsRef.EMPTY_INTS;

  ScoreFilter(SegmentRanking ranking, List<TermBound> terms, LeafReader reader) throws IOException {
    this.ranking = ranking;
    this.terms = terms;
    postings = new PostingsEnum[terms.size()];
    norms = new NumericDocValues[terms.size()];
    frequencies = new int[terms.size()][0];
    Map<String, @Nullable NumericDocValues> normsByField = new HashMap<>();
    for (int term = 0; term < postings.length; term++) {
      String field = terms.get(term).field;
      if (!normsByField.containsKey(field)) {
        normsByField.put(field, reader.getNormValues(field));
      }
      norms[term] = normsByField.get(field);
      postings[term] = new PostingsIterator(terms.get(term).postings);
    }
  }

  @Override
  public int retainMatches(int[] docs, int count) throws IOException {
    float minBound = ranking.getMinBound();
    if (ranking.getConstant() >= minBound) {
      return count;
    }
    rows = ArrayUtil.growNoCopy(rows, count);
    sums = sums.length < count ? new double[rows.length] : sums;
    Arrays.fill(sums, 0, count, 0);
    for (int row = 0; row < count; row++) {
      rows[row] = row;
    }
    int rowCount = count;
    for (int term = 0; term < postings.length && rowCount > 0; term++) {
      rowCount = addTerm(term, docs, count, rowCount, minBound);
    }
    int matchCount = 0;
    for (int i = 0; i < rowCount; i++) {
      int doc = docs[rows[i]];
      docs[matchCount] = doc;
      matchCount += computeBound(doc, rows[i]) >= minBound ? 1 : 0;
    }
    return matchCount;
  }

  /** Returns the number of {@link #rows} that are left. */
  private int addTerm(int term, int[] docs, int count, int rowCount, float minBound)
      throws IOException {
    TermBound bound = terms.get(term);
    PostingsEnum cursor = postings[term];
    int[] termFrequencies = ArrayUtil.growNoCopy(frequencies[term], count);
    frequencies[term] = termFrequencies;
    int keptCount = 0;
    for (int i = 0; i < rowCount; i++) {
      int row = rows[i];
      int next = cursor.docID() < docs[row] ? cursor.advance(docs[row]) : cursor.docID();
      termFrequencies[row] = next == docs[row] ? cursor.freq() : 0;
      sums[row] += bound.getMaxScore(termFrequencies[row]);
      rows[keptCount] = row;
      keptCount += (float) (sums[row] + bound.remainingScore) >= minBound ? 1 : 0;
    }
    return keptCount;
  }

  private float computeBound(int doc, int row) throws IOException {
    double sum = ranking.getConstant();
    for (int term = 0; term < postings.length; term++) {
      if (frequencies[term][row] > 0) {
        NumericDocValues values = norms[term];
        long norm = values != null && values.advanceExact(doc) ? values.longValue() : 1;
        sum += terms.get(term).scorer.score(frequencies[term][row], norm);
      }
    }
    return (float) sum;
  }
}
