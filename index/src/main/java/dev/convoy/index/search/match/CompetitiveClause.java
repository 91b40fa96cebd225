package dev.convoy.index.search.match;

import static dev.convoy.index.engine.column.BlockImpacts.BLOCK_SHIFT;
import static dev.convoy.index.engine.column.BlockImpacts.BLOCK_SIZE;

import dev.convoy.index.engine.column.BlockImpacts;
import dev.convoy.index.engine.column.LongArray;
import java.util.Arrays;
import java.util.List;

/**
 * Matches at least the documents whose score can enter the queue. A document is found through its
 * term with the highest maximum score, and only in the blocks and at the frequencies with which
 * that term and all lower ones can suffice.
 */
record CompetitiveClause(SegmentRanking ranking, List<TermBound> terms, SegmentRange range)
    implements SegmentClause {
  /** About one in this many postings of a term repeats a document. */
  private static final int REPETITION_RARITY = 16;

  @Override
  public long estimateCost(long maxCost) {
    float minBound = ranking.getMinBound();
    if (ranking.getConstant() >= minBound) {
      return maxCost;
    }
    long count = 0;
    for (TermBound term : terms) {
      int frequency = term.findMinFrequency(term.impact, minBound);
      if (frequency != TermBound.NO_FREQUENCY) {
        count += term.postings.docFreq() / (frequency == 1 ? 1 : REPETITION_RARITY);
      }
    }
    // The minimum rises while the range is read.
    return count * range.getSize() / range.leaf().reader().maxDoc() / 2;
  }

  @Override
  public long estimateBitsCost(long maxCost) {
    return ranking.getConstant() >= ranking.getMinBound() ? maxCost : 4 * estimateCost(maxCost);
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) {
    return new WindowSource(openBits(), range);
  }

  /** {@link SegmentRanking#retainScored} tests every match anyway. */
  @Override
  public DocumentFilter openFilter(long candidateCount) {
    return (_, count) -> count;
  }

  @Override
  public DocumentBits openBits() {
    List<TermCursor> cursors = terms.stream().map(term -> new TermCursor(term, range)).toList();
    return (from, to, words) -> {
      float minBound = ranking.getMinBound();
      if (ranking.getConstant() >= minBound) {
        Words.setRange(from, to, words);
        return;
      }
      for (TermCursor cursor : cursors) {
        cursor.setBits(from, to, words, minBound);
      }
    };
  }

  private static final class TermCursor {
    private static final int CACHE_BITS = 6;

    private final TermBound term;
    private final LongArray documents;
    private final LongArray impacts;
    private final int endDoc;

    /** The first posting that was neither decoded nor skipped. */
    private int position;

    /** The end of the range's postings, or -1 before the first read. */
    private int end = -1;

    private int previousTo;

    /**
     * The documents of the last block that may compete, of which {@link #next} is the first unread.
     */
    private final int[] docs = new int[BLOCK_SIZE + BlockImpacts.SATURATED_FREQUENCY];

    private int count;
    private int next;

    // The results of findMinFrequency for one minimum. Few impacts are distinct.
    private float minBound = Float.NaN;
    private int minFrequency;
    private final int[] cachedImpacts = new int[1 << CACHE_BITS];
    private final int[] cachedFrequencies = new int[1 << CACHE_BITS];

    TermCursor(TermBound term, SegmentRange range) {
      this.term = term;
      this.documents = term.postings.documents().openScanner();
      this.impacts = term.impacts.openScanner();
      this.position = term.postings.from();
      this.endDoc = range.endDoc();
      if (endDoc == range.leaf().reader().maxDoc()) {
        end = term.postings.to();
      }
    }

    void setBits(int from, int to, long[] words, float newMinBound) {
      if (newMinBound != minBound) {
        minBound = newMinBound;
        minFrequency = term.findMinFrequency(term.impact, minBound);
        Arrays.fill(cachedImpacts, -1);
      }
      if (minFrequency == TermBound.NO_FREQUENCY) {
        return;
      }
      if (from != previousTo) {
        position = documents.findLowerBound(position, end < 0 ? term.postings.to() : end, from);
      }
      previousTo = to;
      if (end < 0) {
        end = documents.findLowerBound(position, term.postings.to(), endDoc);
      }
      int base = Words.getBase(from);
      while (next < count || loadBlock()) {
        for (; next < count; next++) {
          int doc = docs[next];
          if (doc >= to) {
            return;
          }
          if (doc >= from) {
            words[(doc - base) >>> 6] |= 1L << doc;
          }
        }
      }
    }

    private boolean loadBlock() {
      while (position < end) {
        int start = position;
        position = Math.min(end, (start | (BLOCK_SIZE - 1)) + 1);
        int frequency = getMinFrequency((int) impacts.get(start >>> BLOCK_SHIFT));
        if (frequency != TermBound.NO_FREQUENCY) {
          // A document's occurrences may continue in the next blocks.
          int length = Math.min(end, position + frequency - 1) - start;
          documents.copyRange(start, length, docs);
          next = 0;
          count = frequency == 1 ? length : retainRepeated(length, frequency - 1);
          return true;
        }
      }
      return false;
    }

    private int retainRepeated(int length, int distance) {
      int keptCount = 0;
      for (int i = 0; i + distance < length; i++) {
        if (docs[i] == docs[i + distance]) {
          docs[keptCount++] = docs[i];
        }
      }
      return keptCount;
    }

    private int getMinFrequency(int impact) {
      if (BlockImpacts.getMaxFrequency(impact) < minFrequency) {
        return TermBound.NO_FREQUENCY;
      }
      int slot = (impact * 0x9E3779B9) >>> -CACHE_BITS;
      if (cachedImpacts[slot] != impact) {
        cachedImpacts[slot] = impact;
        cachedFrequencies[slot] = term.findMinFrequency(impact, minBound);
      }
      return cachedFrequencies[slot];
    }
  }
}
