package dev.convoy.index.engine.segment;

import static dev.convoy.index.engine.segment.SealedTerms.BLOCK_SIZE;

import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.engine.block.BlockArrayWriter;
import dev.convoy.index.engine.block.BlockFileWriter;
import dev.convoy.index.engine.block.BlockList;
import dev.convoy.index.engine.block.IntegerLists;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.segment.encoding.TermFilter;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;

/** Writes the statistics and terms of one field, which {@link SealedTerms} reads. */
final class SealedTermsWriter {
  private final InvertedField inverted;
  private final BlockList.Writer blocks;
  private final long[] filterWords;
  private final ByteWriter separators = new ByteWriter(256);
  private final LongStream.Builder separatorOffsets = LongStream.builder().add(0);
  private final BytesRefBuilder previous = new BytesRefBuilder();
  private int termCount;

  // The current block.
  private final long[] prefixLengths = new long[BLOCK_SIZE];
  private final long[] termLengths = new long[BLOCK_SIZE];
  private final ByteWriter suffixes = new ByteWriter(1024);

  private SealedTermsWriter(InvertedField inverted, BlockFileWriter output, boolean hasFilter) {
    this.inverted = inverted;
    blocks = new BlockList.Writer(output);
    filterWords = TermFilter.allocateWords(hasFilter ? inverted.statistics().termCount() : 0);
  }

  static void writeDictionary(FieldSources field, InvertedField inverted, BlockArrayWriter arrays)
      throws IOException {
    InvertedIndex.Statistics statistics = inverted.statistics();
    ByteWriter header = arrays.header();
    header.writeVarLong(statistics.termCount());
    header.writeVarLong(statistics.documentCount());
    header.writeVarLong(statistics.sumDocFreq());
    header.writeVarLong(statistics.sumTotalTermFreq());

    // A block holds its terms' posting counts, so the terms are merged again after the inversion.
    var writer =
        new SealedTermsWriter(
            inverted, arrays.output(), field.getName().equals(ColumnSet.ID_FIELD));
    TermMerger.mergeTerms(field, inverted.countsById().clone(), writer::addTerm);
    writer.finishDictionary(arrays);
  }

  private void addTerm(BytesRef term) throws IOException {
    int prefixLength = termCount == 0 ? 0 : StringHelper.bytesDifference(previous.get(), term);
    int index = termCount % BLOCK_SIZE;
    if (index == 0) {
      // The shortest prefix above the previous term. The block's first term continues it.
      prefixLength += termCount == 0 ? 0 : 1;
      separators.writeBytes(term.bytes, term.offset, prefixLength);
      separatorOffsets.add(separators.length());
    }
    prefixLengths[index] = prefixLength;
    termLengths[index] = term.length;
    suffixes.writeBytes(term.bytes, term.offset + prefixLength, term.length - prefixLength);
    previous.copyBytes(term);
    if (filterWords.length > 0) {
      TermFilter.addTerm(filterWords, term);
    }
    termCount++;
    if (index + 1 == BLOCK_SIZE || termCount == inverted.statistics().termCount()) {
      writeBlock(termCount - index - 1, index + 1);
    }
  }

  private void writeBlock(int firstOrdinal, int count) throws IOException {
    long[] postingCounts = new long[count];
    long[] repeatCounts = new long[count];
    long[] docFreqs = inverted.docFreqs();
    for (int index = 0; index < count; index++) {
      int ordinal = firstOrdinal + index;
      postingCounts[index] =
          (long) inverted.postingEnds()[ordinal] - inverted.getPostingStart(ordinal);
      repeatCounts[index] = docFreqs == null ? 0 : postingCounts[index] - docFreqs[ordinal];
    }
    var block = new ByteWriter(1024);
    block.writeVarLong(inverted.getPostingStart(firstOrdinal));
    IntegerLists.writeList(postingCounts, block);
    IntegerLists.writeList(repeatCounts, block);
    IntegerLists.writeList(Arrays.copyOf(termLengths, count), block);
    IntegerLists.writeList(Arrays.copyOf(prefixLengths, count), block);
    CompressedBlock.writeTo(block, suffixes.array(), suffixes.length());
    blocks.addBlock(block.array(), block.length());
    suffixes.truncate(0);
  }

  private void finishDictionary(BlockArrayWriter arrays) throws IOException {
    ByteWriter header = arrays.header();
    blocks.finishList(header);
    IntegerLists.writeList(separatorOffsets.build().toArray(), header);
    header.writeByteArray(separators.toByteArray());
    arrays.writeValues(filterWords, filterWords.length);
    header.writeVarLong(filterWords.length);
  }
}
