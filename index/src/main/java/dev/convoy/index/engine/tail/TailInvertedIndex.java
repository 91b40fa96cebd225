package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RadixSort;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** The terms of a tail column. Appending builds no postings: a lookup scans the term ids. */
final class TailInvertedIndex implements InvertedIndex {
  /** Inverting the whole column costs about as much as this many scans. */
  private static final int MAX_SCAN_COUNT = 16;

  private final TermOrder order;
  private final Statistics statistics;
  private final NarrowArray.View ids;
  private final @Nullable LongArray documents;
  private final @Nullable LongArray positions;
  private final AtomicInteger scanCount = new AtomicInteger();
  private volatile @Nullable Inversion inversion;

  /**
   * The arrays have one element per token, in document order. Without {@code documents}, token
   * {@code i} is in document {@code i}.
   */
  TailInvertedIndex(
      TermOrder order,
      Statistics statistics,
      NarrowArray.View ids,
      @Nullable LongArray documents,
      @Nullable LongArray positions) {
    this.order = order;
    this.statistics = statistics;
    this.ids = ids;
    this.documents = documents;
    this.positions = positions;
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
    IntsRef tokens = findTokens(id);
    var termDocuments = NarrowArray.allocateInts(tokens.length);
    var termPositions = NarrowArray.allocateInts(positions == null ? 0 : tokens.length);
    int docFreq = 0;
    int previousDocument = -1;
    for (int index = 0; index < tokens.length; index++) {
      int token = tokens.ints[tokens.offset + index];
      int document = getDocument(token);
      termDocuments.set(index, document);
      docFreq += document == previousDocument ? 0 : 1;
      previousDocument = document;
      if (positions != null) {
        termPositions.set(index, positions.get(token));
      }
    }
    return new Postings(
        termDocuments.createView(),
        positions == null ? null : termPositions.createView(),
        0,
        tokens.length,
        docFreq);
  }

  @Override
  public void copyTokens(long[] tokenDocuments, long[] tokens, int tokenOffset) {
    LongArray tokenPositions = Objects.requireNonNull(positions);
    for (int token = 0; token < statistics.sumTotalTermFreq(); token++) {
      tokenDocuments[token] = getDocument(token);
      tokens[tokenOffset + token] = (ids.get(token) << Integer.SIZE) | tokenPositions.get(token);
    }
  }

  private int getDocument(int token) {
    return documents == null ? token : (int) documents.get(token);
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
    int start = id == 0 ? 0 : inverted.ends[id - 1];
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
    return new Inversion(tokens, offsets);
  }

  /** The token indexes grouped by term, and the end of each group. */
  private record Inversion(int[] tokens, int[] ends) {}
}
