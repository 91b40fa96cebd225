package dev.convoy.index.search.match;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Requires at least {@code minCount} of its clauses, which is at least 2. */
record ThresholdClause(List<SegmentClause> clauses, int minCount, SegmentRange range)
    implements SegmentClause {
  @Override
  public long estimateCost(long maxCost) throws IOException {
    return new DisjunctionClause(clauses, range).estimateCost(maxCost);
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    return new WindowSource(openBits(), range);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) throws IOException {
    List<DocumentFilter> filters = new ArrayList<>();
    for (SegmentClause clause : clauses) {
      filters.add(clause.openFilter(candidateCount));
    }
    return (docs, count) -> {
      int[] matchCounts = new int[count];
      int[] matches = new int[count + 1];
      for (DocumentFilter filter : filters) {
        System.arraycopy(docs, 0, matches, 0, count);
        matches[filter.retainMatches(matches, count)] = -1;
        for (int row = 0, next = 0; row < count; row++) {
          int increment = docs[row] == matches[next] ? 1 : 0;
          matchCounts[row] += increment;
          next += increment;
        }
      }
      int keptCount = 0;
      for (int row = 0; row < count; row++) {
        docs[keptCount] = docs[row];
        keptCount += matchCounts[row] >= minCount ? 1 : 0;
      }
      return keptCount;
    };
  }

  @Override
  public long estimateBitsCost(long maxCost) throws IOException {
    return new DisjunctionClause(clauses, range).estimateBitsCost(maxCost);
  }

  @Override
  public DocumentBits openBits() throws IOException {
    List<DocumentBits> alternatives = new ArrayList<>();
    for (SegmentClause clause : clauses) {
      alternatives.add(clause.openBits());
    }
    long[] added = Words.createWindow();
    range.budget().reserveBytes((long) Long.BYTES * added.length * minCount);
    // Level i has the documents with more than i matches so far.
    long[][] levels = new long[minCount][added.length];
    return (from, to, words) -> {
      int wordCount = Words.countWords(from, to);
      for (long[] level : levels) {
        Arrays.fill(level, 0, wordCount, 0);
      }
      for (DocumentBits alternative : alternatives) {
        range.budget().checkDeadline();
        Arrays.fill(added, 0, wordCount, 0);
        alternative.setBits(from, to, added);
        for (int index = minCount - 1; index >= 0; index--) {
          long[] level = levels[index];
          long[] below = index == 0 ? added : levels[index - 1];
          for (int word = 0; word < wordCount; word++) {
            level[word] |= below[word] & added[word];
          }
        }
      }
      for (int word = 0; word < wordCount; word++) {
        words[word] |= levels[minCount - 1][word];
      }
    };
  }
}
