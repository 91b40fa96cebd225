package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.block.BlockArrayWriter;
import dev.convoy.index.engine.column.BlockImpacts;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;

/**
 * Streams the postings of a text field into a sealed segment. The heap holds one term's postings
 * and the encoded positions, instead of every token.
 */
final class TextMerger {
  private static final int BATCH_SIZE = 1024;

  /** The encoded positions of this many tokens take no more heap than a column leaves unused. */
  private static final int TOKENS_PER_VALUE = 6;

  private final FieldSources field;
  private final int maxDoc;
  private final BlockImpacts impacts;
  private final int[] batchDocuments = new int[BATCH_SIZE];
  private final int[] batchPositions = new int[BATCH_SIZE];

  /** The current term's, with the document in the high half and the position in the low half. */
  private long[] postings = new long[0];

  private int postingCount;
  private int maxPostingCount;

  TextMerger(FieldSources field, int maxDoc, BlockImpacts impacts) {
    this.field = field;
    this.maxDoc = maxDoc;
    this.impacts = impacts;
  }

  /** Returns the length of a column that takes as much heap as merging such a field. */
  static int estimateValueCount(InvertedIndex.Statistics statistics, int maxPostingCount) {
    return Math.max(
        Math.max(statistics.termCount(), maxPostingCount),
        statistics.sumTotalTermFreq() / TOKENS_PER_VALUE);
  }

  /** Returns the posting count of the most frequent term so far. */
  int getMaxPostingCount() {
    return maxPostingCount;
  }

  /** Writes the arrays of documents and positions. The result has no postings. */
  InvertedField writePostings(BlockArrayWriter arrays, boolean isIndexed) throws IOException {
    // Ranks count the terms of dropped documents too. Each becomes its id's live posting count.
    int[] ranks = new int[field.countTerms()];
    Arrays.fill(ranks, 1);
    int rankCount = TermMerger.mergeTerms(field, ranks, _ -> {});
    List<Source> sources = openSources();
    BlockArrayWriter.Appender documentArray = arrays.openLists(maxDoc, isIndexed);
    BlockArrayWriter.Appender positionArray = arrays.openBufferedValues();
    var documents = new FixedBitSet(maxDoc);
    int[] postingEnds = new int[rankCount];
    long[] docFreqs = new long[rankCount];
    int termCount = 0;
    int tokenCount = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      postingCount = 0;
      for (Source source : sources) {
        if (source.nextId >= 0 && ranks[source.nextId] == rank) {
          int id = source.nextId;
          ranks[id] = source.appendNextTerm();
        }
      }
      if (postingCount > 0) {
        maxPostingCount = Math.max(maxPostingCount, postingCount);
        docFreqs[termCount] = InvertedField.sortPostings(postings, 0, postingCount, documents);
        tokenCount += postingCount;
        postingEnds[termCount++] = tokenCount;
        impacts.addTerm(postings, 0, postingCount);
        for (int index = 0; index < postingCount; index++) {
          documentArray.addValue(postings[index] >>> Integer.SIZE);
          positionArray.addValue(postings[index] & Integer.MAX_VALUE);
        }
      }
    }
    documentArray.finishArray();
    positionArray.finishArray();
    var statistics =
        new InvertedIndex.Statistics(
            termCount, documents.cardinality(), (int) Arrays.stream(docFreqs).sum(), tokenCount);
    return new InvertedField(statistics, ranks, postingEnds, new long[0], docFreqs);
  }

  /** The newest source comes first, as its documents mostly do. */
  private List<Source> openSources() {
    List<InvertedIndex> terms = field.listTerms();
    var sources = new Source[terms.size()];
    for (int index = 0, firstId = 0; index < sources.length; index++) {
      sources[index] = new Source(terms.get(index), field.documentMaps().get(index), firstId);
      firstId += terms.get(index).getStatistics().termCount();
    }
    return List.of(sources).reversed();
  }

  private final class Source {
    private final InvertedIndex terms;
    private final int[] documentMap;
    private final int firstId;
    private int ordinal = -1;

    /** The global id of the next term, or -1 at the end. */
    int nextId;

    // Scanners of the arrays of the previous term, which the next one normally continues.
    private LongArray scannedArray = _ -> 0;
    private LongArray documents = scannedArray;
    private LongArray positions = scannedArray;

    Source(InvertedIndex terms, int[] documentMap, int firstId) {
      this.terms = terms;
      this.documentMap = documentMap;
      this.firstId = firstId;
      advanceTerm();
    }

    /** Returns the number of postings that it appends. */
    @SuppressWarnings("ReferenceEquality")
    int appendNextTerm() {
      InvertedIndex.Postings term = terms.getPostings(nextId - firstId);
      if (term.documents() != scannedArray) {
        scannedArray = term.documents();
        documents = scannedArray.openScanner();
        positions = Objects.requireNonNull(term.positions()).openScanner();
      }
      int start = postingCount;
      postings = ArrayUtil.grow(postings, start + term.to() - term.from());
      for (int from = term.from(); from < term.to(); from += BATCH_SIZE) {
        int count = Math.min(BATCH_SIZE, term.to() - from);
        documents.copyRange(from, count, batchDocuments);
        positions.copyRange(from, count, batchPositions);
        appendBatch(count);
      }
      advanceTerm();
      return postingCount - start;
    }

    private void appendBatch(int count) {
      int end = postingCount;
      for (int index = 0; index < count; index++) {
        int document = documentMap[batchDocuments[index]];
        postings[end] = (long) document << Integer.SIZE | batchPositions[index];
        end += ~document >>> (Integer.SIZE - 1);
      }
      postingCount = end;
    }

    private void advanceTerm() {
      ordinal++;
      nextId = ordinal < terms.getStatistics().termCount() ? firstId + terms.getId(ordinal) : -1;
    }
  }
}
