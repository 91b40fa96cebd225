package dev.convoy.index.engine.segment;

import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.engine.block.BlockArray;
import dev.convoy.index.engine.block.BlockCache;
import dev.convoy.index.engine.block.BlockFile;
import dev.convoy.index.engine.block.BlockList;
import dev.convoy.index.engine.block.CachedBlocks;
import dev.convoy.index.engine.block.Decoded;
import dev.convoy.index.engine.block.IntegerLists;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.segment.encoding.TermFilter;
import dev.convoy.index.rows.IntegerColumn;
import dev.convoy.model.ByteReader;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The terms and postings of one field in a sealed segment. Ids equal ordinals. The header has a
 * separator for each block of terms, so finding a term and the range of its postings is one read.
 */
final class SealedTerms implements InvertedIndex {
  static final int BLOCK_SIZE = 128;

  private final Statistics statistics;
  private final BlockList blocks;
  private final CachedBlocks<TermBlock> cachedBlocks;
  private final IntegerColumn separatorOffsets;
  private final byte[] headerBytes;
  private final int separatorsStart;
  private final TermFilter filter;
  private final LongArray documents;
  private final @Nullable LongArray positions;

  /** Set before the instance is published. */
  private LongArray impacts = InvertedIndex.super.getImpacts();

  /**
   * {@code termOffsets} and {@code postingOffsets} have one more element than there are terms.
   *
   * @param repeatCounts for each term, the postings that repeat the previous one's document
   */
  private record TermBlock(
      byte[] terms, int[] termOffsets, int[] postingOffsets, IntegerColumn repeatCounts) {}

  SealedTerms(BlockFile file, ByteReader header, boolean hasPositions) {
    statistics =
        new Statistics(
            header.readVarInt(), header.readVarInt(), header.readVarInt(), header.readVarInt());
    blocks = BlockList.read(file, header);
    separatorOffsets = IntegerLists.readList(header, blocks.blockCount() + 1);
    headerBytes = header.array();
    separatorsStart = header.skip(header.readVarInt());
    filter = new TermFilter(BlockArray.read(file, header), header.readVarInt());
    BlockArray postings = BlockArray.read(file, header);
    documents = postings.withPool();
    positions = hasPositions ? BlockArray.readPooled(file, header) : null;
    if (blocks.blockCount() != Math.ceilDiv(statistics.termCount(), BLOCK_SIZE)
        || postings.getLength() != statistics.sumTotalTermFreq()) {
      throw file.createError("the terms or postings of a field contradict its " + statistics);
    }
    cachedBlocks = new CachedBlocks<>(blocks, 0, this::decodeBlock);
  }

  @Override
  public Statistics getStatistics() {
    return statistics;
  }

  void setImpacts(LongArray newImpacts) {
    impacts = newImpacts;
  }

  @Override
  public LongArray getImpacts() {
    return impacts;
  }

  @Override
  public int findTerm(BytesRef term) {
    if (statistics.termCount() == 0 || !filter.mayContain(term)) {
      return -1;
    }
    int found = searchTerms(headerBytes, this::getSeparatorOffset, blocks.blockCount(), term);
    // The first separator is empty, so no term precedes it.
    int blockIndex = found >= 0 ? found : ~found - 1;
    TermBlock block = cachedBlocks.getBlock(blockIndex);
    int[] offsets = block.termOffsets;
    int index = searchTerms(block.terms, i -> offsets[i], offsets.length - 1, term);
    return index < 0 ? -1 : blockIndex * BLOCK_SIZE + index;
  }

  @Override
  public TermReader openTermReader() {
    return new TermReader() {
      private final BytesRefBuilder term = new BytesRefBuilder();
      private @Nullable TermBlock block;
      private int blockIndex;

      @Override
      public BytesRef readTerm(int id) {
        if (block == null || blockIndex != id / BLOCK_SIZE) {
          block = cachedBlocks.getBlock(id / BLOCK_SIZE);
          blockIndex = id / BLOCK_SIZE;
        }
        int offset = block.termOffsets[id % BLOCK_SIZE];
        term.copyBytes(block.terms, offset, block.termOffsets[id % BLOCK_SIZE + 1] - offset);
        return term.get();
      }
    };
  }

  @Override
  public Postings getPostings(int id) {
    TermBlock block = cachedBlocks.getBlock(id / BLOCK_SIZE);
    int index = id % BLOCK_SIZE;
    int from = block.postingOffsets[index];
    int to = block.postingOffsets[index + 1];
    return new Postings(
        documents, positions, from, to, to - from - (int) block.repeatCounts.getValue(index));
  }

  @Override
  public void visitTokens(int[] documentMap, TokenVisitor visitor) {
    SegmentInvertedIndex.visitConcatenatedPostings(
        this, document -> documentMap[document], visitor);
  }

  /** Returns a view whose block 0 is the result of {@code builder}. A field can have one. */
  <T> CachedBlocks<T> createCacheEntry(Supplier<Decoded<T>> builder) {
    return new CachedBlocks<>(blocks, BlockCache.COLUMN_DECODER_ID, _ -> builder.get());
  }

  private int getSeparatorOffset(int blockIndex) {
    return separatorsStart + (int) separatorOffsets.getValue(blockIndex);
  }

  /** Searches {@code count} adjacent ascending terms, with the result of Arrays.binarySearch. */
  private static int searchTerms(byte[] terms, IntUnaryOperator offsets, int count, BytesRef term) {
    int low = 0;
    int high = count - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order =
          Arrays.compareUnsigned(
              terms,
              offsets.applyAsInt(middle),
              offsets.applyAsInt(middle + 1),
              term.bytes,
              term.offset,
              term.offset + term.length);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  private Decoded<TermBlock> decodeBlock(int blockIndex) {
    ByteReader block = blocks.readBlock(blockIndex);
    int count = Math.min(BLOCK_SIZE, statistics.termCount() - blockIndex * BLOCK_SIZE);
    int[] postingOffsets =
        readOffsets(block, block.readVarInt(), count, statistics.sumTotalTermFreq());
    IntegerColumn repeatCounts = IntegerLists.readList(block, count);
    int[] termOffsets = readOffsets(block, 0, count, count * IndexWriter.MAX_TERM_LENGTH);
    long[] prefixLengths = readValues(block, count);
    ByteReader suffixes = CompressedBlock.readFrom(block);
    byte[] terms = new byte[termOffsets[count]];
    byte[] previous = headerBytes;
    int previousOffset = getSeparatorOffset(blockIndex);
    for (int index = 0; index < count; index++) {
      int offset = termOffsets[index];
      int prefixLength = (int) prefixLengths[index];
      int suffixLength = termOffsets[index + 1] - offset - prefixLength;
      System.arraycopy(previous, previousOffset, terms, offset, prefixLength);
      System.arraycopy(
          suffixes.array(),
          suffixes.skip(suffixLength),
          terms,
          offset + prefixLength,
          suffixLength);
      previous = terms;
      previousOffset = offset;
    }
    return new Decoded<>(
        new TermBlock(terms, termOffsets, postingOffsets, repeatCounts),
        2L * Integer.BYTES * count + terms.length + block.array().length);
  }

  private static long[] readValues(ByteReader block, int count) {
    long[] values = new long[count];
    IntegerLists.readList(block, count).copyTo(values, count);
    return values;
  }

  /**
   * Reads {@code count} lengths, and returns their prefix sums from {@code start} up to {@code
   * maxEnd}.
   */
  private static int[] readOffsets(ByteReader block, int start, int count, int maxEnd) {
    long[] lengths = readValues(block, count);
    int[] offsets = new int[count + 1];
    offsets[0] = start;
    for (int index = 0; index < count; index++) {
      offsets[index + 1] =
          offsets[index] + (int) Objects.checkIndex(lengths[index], maxEnd + 1L - offsets[index]);
    }
    return offsets;
  }
}
