package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.RadixSort;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one field of a new segment, inverted in the heap by a counting sort.
 *
 * @param countsById the number of postings of each global term id of the {@link FieldSources}
 * @param postingEnds the end of each ordinal's range in {@code postings}
 * @param postings documents, or for text a document in the high half and a position in the low
 *     half. Empty if they were streamed
 * @param docFreqs by ordinal; present for text
 */
record InvertedField(
    InvertedIndex.Statistics statistics,
    int[] countsById,
    int[] postingEnds,
    long[] postings,
    long @Nullable [] docFreqs) {
  private interface SourceVisitor {
    void visitSource(InvertedIndex source, int[] documentMap, int firstId);
  }

  /**
   * {@code buffer} holds global term ids by document. They are replaced by ordinals, and the
   * postings are in its scratch array.
   */
  static InvertedField invertKeywords(
      FieldSources field, ValueBuffer buffer, TermMerger.TermConsumer terms) throws IOException {
    int[] counts = new int[field.countTerms()];
    for (int index = 0; index < buffer.count; index++) {
      counts[(int) buffer.values[index]]++;
    }
    int[] ordinals = counts.clone();
    int[] offsets = computeOffsets(counts, ordinals, TermMerger.mergeTerms(field, ordinals, terms));
    long[] postings = buffer.scratchValues;
    for (int index = 0; index < buffer.count; index++) {
      int ordinal = ordinals[(int) buffer.values[index]];
      buffer.values[index] = ordinal;
      postings[offsets[ordinal]++] = buffer.documents[index];
    }
    var statistics =
        new InvertedIndex.Statistics(
            offsets.length, buffer.documentCount, buffer.count, buffer.count);
    return new InvertedField(statistics, counts, offsets, postings, null);
  }

  static InvertedField invertText(FieldSources field, int maxDoc, TermMerger.TermConsumer terms)
      throws IOException {
    int[] counts = new int[field.countTerms()];
    visitSources(
        field, (source, documentMap, firstId) -> source.countTokens(documentMap, counts, firstId));
    int[] ordinals = counts.clone();
    int[] offsets = computeOffsets(counts, ordinals, TermMerger.mergeTerms(field, ordinals, terms));
    long[] postings = new long[Arrays.stream(counts).sum()];
    visitSources(
        field,
        (source, documentMap, firstId) ->
            source.visitTokens(
                documentMap,
                (id, document, position) ->
                    postings[offsets[ordinals[firstId + id]]++] =
                        ((long) document << Integer.SIZE) | position));

    var documents = new FixedBitSet(maxDoc);
    long[] docFreqs = new long[offsets.length];
    Arrays.setAll(
        docFreqs,
        ordinal ->
            sortPostings(
                postings, ordinal == 0 ? 0 : offsets[ordinal - 1], offsets[ordinal], documents));
    var statistics =
        new InvertedIndex.Statistics(
            offsets.length,
            documents.cardinality(),
            (int) Arrays.stream(docFreqs).sum(),
            postings.length);
    return new InvertedField(statistics, counts, offsets, postings, docFreqs);
  }

  int getPostingStart(int ordinal) {
    return ordinal == 0 ? 0 : postingEnds[ordinal - 1];
  }

  /** Visits the newest source first, whose documents mostly come first. */
  private static void visitSources(FieldSources field, SourceVisitor visitor) {
    List<InvertedIndex> sources = field.listTerms();
    int firstId = field.countTerms();
    for (int source = sources.size() - 1; source >= 0; source--) {
      InvertedIndex terms = sources.get(source);
      firstId -= terms.getStatistics().termCount();
      int[] documentMap = field.documentMaps().get(source);
      if (Arrays.stream(documentMap).anyMatch(document -> document >= 0)) {
        visitor.visitSource(terms, documentMap, firstId);
      }
    }
  }

  /** Returns the offset of each ordinal's postings. */
  private static int[] computeOffsets(int[] counts, int[] ordinals, int termCount) {
    int[] offsets = new int[termCount];
    for (int id = 0; id < counts.length; id++) {
      if (counts[id] > 0) {
        offsets[ordinals[id]] += counts[id];
      }
    }
    RadixSort.convertCountsToOffsets(offsets);
    return offsets;
  }

  /** Sorts one term's postings, adds their documents to {@code documents} and counts those. */
  static int sortPostings(long[] postings, int from, int to, FixedBitSet documents) {
    int docFreq = 0;
    long previous = -1;
    for (int index = from; index < to; index++) {
      long posting = postings[index];
      if (posting < previous) {
        Arrays.sort(postings, from, to);
        return sortPostings(postings, from, to, documents);
      }
      docFreq +=
          (int) (((previous >> Integer.SIZE) - (posting >> Integer.SIZE)) >>> (Long.SIZE - 1));
      documents.set((int) (posting >> Integer.SIZE));
      previous = posting;
    }
    return docFreq;
  }
}
