package dev.convoy.index.search.match;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Requires that its clause does not match. */
record NegationClause(SegmentClause excluded, SegmentRange range) implements SegmentClause {
  @Override
  public long estimateCost(long maxCost) {
    return maxCost;
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    return new WindowSource(openBits(), range);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) throws IOException {
    return DocumentFilter.negate(excluded.openFilter(candidateCount));
  }

  @Override
  public double estimateSelectivity() throws IOException {
    return 1 - excluded.estimateSelectivity();
  }

  @Override
  public long estimateBitsCost(long maxCost) throws IOException {
    return excluded.estimateBitsCost(maxCost);
  }

  @Override
  public DocumentBits openBits() throws IOException {
    DocumentBits bits = excluded.openBits();
    long[] window = Words.createWindow();
    return (from, to, words) -> {
      int wordCount = Words.countWords(from, to);
      Arrays.fill(window, 0, wordCount, 0);
      bits.setBits(from, to, window);
      window[0] |= ~(-1L << from);
      window[wordCount - 1] |= ~(-1L >>> -to);
      for (int word = 0; word < wordCount; word++) {
        words[word] |= ~window[word];
      }
    };
  }
}
