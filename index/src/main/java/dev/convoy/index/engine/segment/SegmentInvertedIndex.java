package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RadixSort;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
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
    @Nullable LongArray docFreqs)
    implements InvertedIndex {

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
        dictionary, statistics, postingEnds, documents, positions, docFreqs);
  }

  /**
   * Inverts by counting sort. The values are ordinals, or {@code ordinal << 32 | position}, which
   * this method overwrites.
   */
  static void write(
      ValueBuffer tokens,
      int termCount,
      boolean hasPositions,
      SegmentOutput output,
      ByteWriter metadata)
      throws IOException {
    int count = tokens.count;
    int shift = hasPositions ? Integer.SIZE : 0;
    int[] offsets = countTerms(tokens, termCount, shift);
    RadixSort.convertCountsToOffsets(offsets);
    long[] postings = scatterPostings(tokens, offsets, shift);
    long[] ends = new long[termCount];
    new LongArray.OfInts(offsets).copyTo(ends, 0, termCount);
    long[] docFreqs = hasPositions ? countDocuments(postings, offsets) : null;
    metadata.writeVarLong(tokens.documentCount);
    metadata.writeVarLong(docFreqs == null ? count : Arrays.stream(docFreqs).sum());
    metadata.writeVarLong(count);
    PackedArray.write(ends, termCount, output, metadata);
    if (docFreqs == null) {
      PackedArray.write(postings, count, output, metadata);
      return;
    }
    splitPostings(postings, tokens.values, count);
    PackedArray.write(postings, count, output, metadata);
    PackedArray.write(tokens.values, count, output, metadata);
    PackedArray.write(docFreqs, termCount, output, metadata);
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
  public int getId(int ordinal) {
    return ordinal;
  }

  @Override
  public int getOrdinal(int id) {
    return id;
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
  public void copyTokens(long[] tokenDocuments, long[] tokens, int tokenOffset) {
    documents.copyTo(tokenDocuments, 0, statistics.sumTotalTermFreq());
    Objects.requireNonNull(positions).copyTo(tokens, tokenOffset, statistics.sumTotalTermFreq());
    int token = 0;
    for (int id = 0; id < statistics.termCount(); id++) {
      for (int end = (int) postingEnds.get(id); token < end; token++) {
        tokens[tokenOffset + token] |= (long) id << Integer.SIZE;
      }
    }
  }

  private static int[] countTerms(ValueBuffer tokens, int termCount, int shift) {
    int[] counts = new int[termCount];
    for (int index = 0; index < tokens.count; index++) {
      counts[(int) (tokens.values[index] >>> shift)]++;
    }
    return counts;
  }

  /** Groups the tokens by term and replaces each ordinal by the token's document. */
  private static long[] scatterPostings(ValueBuffer tokens, int[] offsets, int shift) {
    long[] postings = tokens.scratchValues;
    long positionMask = (1L << shift) - 1;
    for (int index = 0; index < tokens.count; index++) {
      long token = tokens.values[index];
      postings[offsets[(int) (token >>> shift)]++] =
          ((long) tokens.documents[index] << shift) | (token & positionMask);
    }
    return postings;
  }

  private static long[] countDocuments(long[] postings, int[] ends) {
    long[] docFreqs = new long[ends.length];
    int index = 0;
    for (int ordinal = 0; ordinal < ends.length; ordinal++) {
      long previous = -1;
      for (; index < ends[ordinal]; index++) {
        long document = postings[index] >>> Integer.SIZE;
        docFreqs[ordinal] += document == previous ? 0 : 1;
        previous = document;
      }
    }
    return docFreqs;
  }

  private static void splitPostings(long[] postings, long[] positions, int count) {
    for (int index = 0; index < count; index++) {
      positions[index] = (int) postings[index];
      postings[index] >>>= Integer.SIZE;
    }
  }
}
