package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.segment.encoding.PackedArray;
import dev.convoy.index.engine.segment.encoding.SegmentInput;
import dev.convoy.index.engine.segment.encoding.TermDictionary;
import dev.convoy.model.ByteReader;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The terms and postings of one field in a segment. Ids equal ordinals. The postings of all terms
 * are one array with random access, so they need no skip lists.
 *
 * @param postingEnds the end of each term's range in {@code documents} and {@code positions}
 * @param docFreqs present with {@code positions}, where a range repeats documents
 */
record SegmentInvertedIndex(
    TermDictionary dictionary,
    Statistics statistics,
    LongArray postingEnds,
    LongArray documents,
    @Nullable LongArray positions,
    @Nullable LongArray docFreqs,
    @Nullable LongArray impacts)
    implements InvertedIndex {
  private static final int TOKEN_BATCH_SIZE = 1024;

  static SegmentInvertedIndex read(
      TermDictionary dictionary, boolean hasPositions, SegmentInput input, ByteReader metadata) {
    var statistics =
        new Statistics(
            dictionary.termCount(),
            metadata.readVarInt(),
            metadata.readVarInt(),
            metadata.readVarInt());
    LongArray postingEnds = PackedArray.read(input, metadata);
    LongArray documents = PackedArray.read(input, metadata);
    LongArray positions = hasPositions ? PackedArray.read(input, metadata) : null;
    LongArray docFreqs = hasPositions ? PackedArray.read(input, metadata) : null;
    return new SegmentInvertedIndex(
        dictionary, statistics, postingEnds, documents, positions, docFreqs, null);
  }

  SegmentInvertedIndex withImpacts(LongArray newImpacts) {
    return new SegmentInvertedIndex(
        dictionary, statistics, postingEnds, documents, positions, docFreqs, newImpacts);
  }

  @Override
  public LongArray getImpacts() {
    return impacts == null ? InvertedIndex.super.getImpacts() : impacts;
  }

  @Override
  public Statistics getStatistics() {
    return statistics;
  }

  @Override
  public int findTerm(BytesRef term) {
    return dictionary.findTerm(term);
  }

  @Override
  public TermReader openTermReader() {
    return dictionary.openReader();
  }

  @Override
  public Postings getPostings(int id) {
    int from = id == 0 ? 0 : (int) postingEnds.get(id - 1);
    int to = (int) postingEnds.get(id);
    return new Postings(
        documents, positions, from, to, docFreqs == null ? to - from : (int) docFreqs.get(id));
  }

  @Override
  public void visitTokens(int[] documentMap, TokenVisitor visitor) {
    visitConcatenatedPostings(this, document -> documentMap[document], visitor);
  }

  /** Unless documents are dropped, the lengths of the postings save a pass over them. */
  @Override
  public void countTokens(int[] documentMap, int[] counts, int firstId) {
    if (Arrays.stream(documentMap).anyMatch(document -> document < 0)) {
      InvertedIndex.super.countTokens(documentMap, counts, firstId);
      return;
    }
    LongArray ends = postingEnds.openScanner();
    int previousEnd = 0;
    for (int id = 0; id < statistics.termCount(); id++) {
      int end = (int) ends.get(id);
      counts[firstId + id] = end - previousEnd;
      previousEnd = end;
    }
  }

  /**
   * The postings of {@code terms} must be adjacent ranges of one array, in the order of the ids.
   */
  static void visitConcatenatedPostings(
      InvertedIndex terms, IntUnaryOperator documentMap, TokenVisitor visitor) {
    Statistics statistics = terms.getStatistics();
    if (statistics.termCount() == 0) {
      return;
    }
    Postings first = terms.getPostings(0);
    int[] batchDocuments = new int[TOKEN_BATCH_SIZE];
    int[] batchPositions = new int[TOKEN_BATCH_SIZE];
    LongArray documents = first.documents().openScanner();
    LongArray positions = first.positions() == null ? null : first.positions().openScanner();
    int id = -1;
    int termEnd = 0;
    for (int from = 0; from < statistics.sumTotalTermFreq(); from += TOKEN_BATCH_SIZE) {
      int count = Math.min(TOKEN_BATCH_SIZE, statistics.sumTotalTermFreq() - from);
      documents.copyRange(from, count, batchDocuments);
      if (positions != null) {
        positions.copyRange(from, count, batchPositions);
      }
      for (int index = 0; index < count; index++) {
        if (from + index == termEnd) {
          termEnd = terms.getPostings(++id).to();
        }
        int document = documentMap.applyAsInt(batchDocuments[index]);
        if (document >= 0) {
          visitor.visitToken(id, document, batchPositions[index]);
        }
      }
    }
  }
}
