package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RadixSort;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.lucene.util.FixedBitSet;

/** Inverts a field by counting sort, and writes what {@link SegmentInvertedIndex} reads. */
record PostingsWriter(FieldSources field, SegmentOutput output, ByteWriter metadata) {
  /** {@code buffer} holds global term ids by document. They are replaced by ordinals. */
  void writeKeywords(ValueBuffer buffer) throws IOException {
    int[] counts = new int[field.countTerms()];
    for (int index = 0; index < buffer.count; index++) {
      counts[(int) buffer.values[index]]++;
    }
    int[] ordinals = counts.clone();
    int[] offsets = writeDictionary(counts, ordinals);
    long[] postings = buffer.scratchValues;
    for (int index = 0; index < buffer.count; index++) {
      int ordinal = ordinals[(int) buffer.values[index]];
      buffer.values[index] = ordinal;
      postings[offsets[ordinal]++] = buffer.documents[index];
    }
    writeRanges(buffer.documentCount, buffer.count, buffer.count, offsets);
    PackedArray.write(postings, buffer.count, output, metadata);
  }

  /** Returns the number of tokens. */
  int writeText(int maxDoc) throws IOException {
    int[] counts = new int[field.countTerms()];
    visitTokens(firstId -> (id, _, _) -> counts[firstId + id]++);
    int[] ordinals = counts.clone();
    int[] offsets = writeDictionary(counts, ordinals);
    long[] postings = new long[Arrays.stream(counts).sum()];
    visitTokens(
        firstId ->
            (id, document, position) ->
                postings[offsets[ordinals[firstId + id]]++] =
                    ((long) document << Integer.SIZE) | position);
    var documents = new FixedBitSet(maxDoc);
    long[] docFreqs = new long[offsets.length];
    Arrays.setAll(
        docFreqs,
        ordinal ->
            sortPostings(
                postings, ordinal == 0 ? 0 : offsets[ordinal - 1], offsets[ordinal], documents));
    writeRanges(documents.cardinality(), Arrays.stream(docFreqs).sum(), postings.length, offsets);
    PackedArray.writeHalves(postings, output, metadata);
    PackedArray.write(docFreqs, docFreqs.length, output, metadata);
    return postings.length;
  }

  /** Visits the newest source first, whose documents mostly come first. */
  private void visitTokens(IntFunction<InvertedIndex.TokenVisitor> visitorByFirstId) {
    List<InvertedIndex> sources = field.listTerms();
    int firstId = field.countTerms();
    for (int source = sources.size() - 1; source >= 0; source--) {
      InvertedIndex terms = sources.get(source);
      firstId -= terms.getStatistics().termCount();
      int[] documentMap = field.documentMaps().get(source);
      if (Arrays.stream(documentMap).anyMatch(document -> document >= 0)) {
        terms.visitTokens(documentMap, visitorByFirstId.apply(firstId));
      }
    }
  }

  /** Returns the offset of each ordinal's postings. See {@link TermMerger} for {@code ordinals}. */
  private int[] writeDictionary(int[] counts, int[] ordinals) throws IOException {
    int[] offsets = new int[TermMerger.writeDictionary(field, ordinals, output, metadata)];
    for (int id = 0; id < counts.length; id++) {
      if (counts[id] > 0) {
        offsets[ordinals[id]] += counts[id];
      }
    }
    RadixSort.convertCountsToOffsets(offsets);
    return offsets;
  }

  private void writeRanges(int documentCount, long sumDocFreq, int postingCount, int[] ends)
      throws IOException {
    metadata.writeVarLong(documentCount);
    metadata.writeVarLong(sumDocFreq);
    metadata.writeVarLong(postingCount);
    long[] values = new long[ends.length];
    new LongArray.OfInts(ends).copyTo(values, 0, ends.length);
    PackedArray.write(values, values.length, output, metadata);
  }

  /** Sorts one term's postings, adds their documents to {@code documents} and counts those. */
  private static int sortPostings(long[] postings, int from, int to, FixedBitSet documents) {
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
