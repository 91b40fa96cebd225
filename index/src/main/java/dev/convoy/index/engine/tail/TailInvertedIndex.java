package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RadixSort;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** The terms of a tail column. Appending builds no postings: a lookup scans the term ids. */
final class TailInvertedIndex implements InvertedIndex {
  /** Inverting the whole column costs about as much as this many scans. */
  private static final int MAX_SCAN_COUNT = 16;

  /** Longer postings are built once, so that a query which repeats a term holds one copy. */
  private static final int MIN_SHARED_POSTINGS = 256;

  private final TermOrder order;
  private final Statistics statistics;
  private final NarrowArray.View ids;
  private final @Nullable LongArray documents;
  private final @Nullable TokenRuns runs;
  private final AtomicInteger scanCount = new AtomicInteger();
  private volatile @Nullable Inversion inversion;

  /**
   * The arrays have one element per token, in document order. Text has {@code runs} in place of
   * {@code documents}. Without either, token {@code i} is in document {@code i}.
   */
  TailInvertedIndex(
      TermOrder order,
      Statistics statistics,
      NarrowArray.View ids,
      @Nullable LongArray documents,
      @Nullable TokenRuns runs) {
    this.order = order;
    this.statistics = statistics;
    this.ids = ids;
    this.documents = documents;
    this.runs = runs;
  }

  @Override
  public Statistics getStatistics() {
    return statistics;
  }

  @Override
  public int findTerm(BytesRef term) {
    return order.getTerms().findTerm(term);
  }

  @Override
  public int getId(int ordinal) {
    return order.getId(ordinal);
  }

  @Override
  public int getOrdinal(int id) {
    return order.getOrdinal(id);
  }

  @Override
  public TermReader openTermReader() {
    return order.getTerms().openReader();
  }

  @Override
  public Postings getPostings(int id) {
    Inversion inverted = inversion;
    return inverted == null || inverted.ends[id] - inverted.getStart(id) < MIN_SHARED_POSTINGS
        ? buildPostings(id)
        : inverted.sharedPostings.computeIfAbsent(id, this::buildPostings);
  }

  private Postings buildPostings(int id) {
    IntsRef tokens = findTokens(id);
    int[] termDocuments = new int[tokens.length];
    int[] termPositions = new int[runs == null ? 0 : tokens.length];
    int docFreq = 0;
    int run = 0;
    for (int index = 0; index < tokens.length; index++) {
      int token = tokens.ints[tokens.offset + index];
      if (runs == null) {
        termDocuments[index] = documents == null ? token : (int) documents.get(token);
      } else {
        run = runs.findRun(token, run);
        termDocuments[index] = (int) runs.documents().get(run);
        termPositions[index] = runs.getPosition(run, token);
      }
      docFreq += index > 0 && termDocuments[index] == termDocuments[index - 1] ? 0 : 1;
    }
    return new Postings(
        NarrowArray.copyInts(termDocuments),
        runs == null ? null : NarrowArray.copyInts(termPositions),
        0,
        tokens.length,
        docFreq);
  }

  @Override
  public void visitTokens(int[] documentMap, TokenVisitor visitor) {
    TokenRuns textRuns = Objects.requireNonNull(runs);
    int[] sortedRuns = new int[textRuns.count()];
    long[] keys = new long[sortedRuns.length];
    Arrays.setAll(sortedRuns, run -> run);
    Arrays.setAll(keys, run -> documentMap[(int) textRuns.documents().get(run)] + 1L);
    RadixSort.sortByKey(keys, sortedRuns, 0);
    for (int run : sortedRuns) {
      int document = documentMap[(int) textRuns.documents().get(run)];
      int from = (int) textRuns.firstTokens().get(run);
      int to =
          run + 1 < textRuns.count()
              ? (int) textRuns.firstTokens().get(run + 1)
              : statistics.sumTotalTermFreq();
      int position = textRuns.getPosition(run, from);
      for (int token = from; token < to && document >= 0; token++) {
        visitor.visitToken((int) ids.get(token), document, position++);
      }
    }
  }

  /** Switches from scans to one inversion, so that a query over many terms is not quadratic. */
  private IntsRef findTokens(int id) {
    Inversion inverted = inversion;
    if (inverted == null) {
      if (scanCount.incrementAndGet() <= MAX_SCAN_COUNT) {
        return scanTokens(id);
      }
      inverted = invertColumn();
      inversion = inverted;
    }
    int start = inverted.getStart(id);
    return new IntsRef(inverted.tokens, start, inverted.ends[id] - start);
  }

  private IntsRef scanTokens(int id) {
    int tokenCount = statistics.sumTotalTermFreq();
    int[] matches = new int[16];
    int matchCount = 0;
    for (int token = ids.findNext(id, 0, tokenCount);
        token < tokenCount;
        token = ids.findNext(id, token + 1, tokenCount)) {
      matches = GrowableArrays.ensureIndex(matches, matchCount);
      matches[matchCount++] = token;
    }
    return new IntsRef(matches, 0, matchCount);
  }

  private Inversion invertColumn() {
    int[] tokens = new int[statistics.sumTotalTermFreq()];
    int[] offsets = new int[statistics.termCount()];
    for (int token = 0; token < tokens.length; token++) {
      offsets[(int) ids.get(token)]++;
    }
    RadixSort.convertCountsToOffsets(offsets);
    for (int token = 0; token < tokens.length; token++) {
      tokens[offsets[(int) ids.get(token)]++] = token;
    }
    return new Inversion(tokens, offsets, new ConcurrentHashMap<>());
  }

  /** The token indexes grouped by term, and the end of each group. */
  private record Inversion(int[] tokens, int[] ends, Map<Integer, Postings> sharedPostings) {
    int getStart(int id) {
      return id == 0 ? 0 : ends[id - 1];
    }
  }
}
