package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Sorted terms in prefix-compressed blocks of 16. A lookup is a binary search over the first eight
 * bytes of each block, then a scan of one block.
 *
 * <p>A term is one byte with the lengths of its shared prefix and of its suffix in four bits each,
 * a varint for each length of 15 or more, and the suffix.
 */
record TermDictionary(
    ByteBuffer buffer, int termCount, LongArray blockOffsets, LongArray blockKeys) {
  private static final int BLOCK_SIZE = 16;
  private static final int LENGTH_ESCAPE = 15;

  static TermDictionary read(SegmentInput input, ByteReader metadata) {
    return new TermDictionary(
        input.getBuffer(),
        metadata.readVarInt(),
        PackedArray.read(input, metadata),
        PackedArray.read(input, metadata));
  }

  InvertedIndex.TermReader openReader() {
    return new Reader(this);
  }

  /** Returns the ordinal of {@code term}, or -1. */
  int findTerm(BytesRef term) {
    var reader = new Reader(this);
    long key = computeKey(term);
    int low = 0;
    int high = Math.ceilDiv(termCount, BLOCK_SIZE) - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      long blockKey = blockKeys.get(middle);
      if (blockKey < key
          || (blockKey == key && reader.readTerm(middle * BLOCK_SIZE).compareTo(term) <= 0)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    int end = Math.min(termCount, (low + 1) * BLOCK_SIZE);
    for (int ordinal = low * BLOCK_SIZE; ordinal < end; ordinal++) {
      int order = reader.readTerm(ordinal).compareTo(term);
      if (order >= 0) {
        return order == 0 ? ordinal : -1;
      }
    }
    return -1;
  }

  /** Returns the first eight bytes as a number whose signed order agrees with the term order. */
  static long computeKey(BytesRef term) {
    if (term.length >= Long.BYTES) {
      return Long.reverseBytes((long) BitUtil.VH_LE_LONG.get(term.bytes, term.offset))
          ^ Long.MIN_VALUE;
    }
    long key = 0;
    for (int index = 0; index < term.length; index++) {
      key |= (term.bytes[term.offset + index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index + 1));
    }
    return key ^ Long.MIN_VALUE;
  }

  private static final class Reader implements InvertedIndex.TermReader {
    private final TermDictionary dictionary;
    private final BytesRef term = new BytesRef();
    private ByteReader block = new ByteReader(BytesRef.EMPTY_BYTES);
    private int blockIndex = -1;
    private int ordinal;

    Reader(TermDictionary dictionary) {
      this.dictionary = dictionary;
    }

    @Override
    public BytesRef readTerm(int id) {
      if (id / BLOCK_SIZE != blockIndex || id < ordinal) {
        loadBlock(id / BLOCK_SIZE);
      }
      for (; ordinal < id; ordinal++) {
        int lengths = block.readByte();
        int prefixLength = readLength(lengths >>> 4);
        int suffixLength = readLength(lengths & LENGTH_ESCAPE);
        term.length = prefixLength + suffixLength;
        if (term.length > term.bytes.length) {
          term.bytes = Arrays.copyOf(term.bytes, 2 * term.length);
        }
        System.arraycopy(
            block.array(), block.skip(suffixLength), term.bytes, prefixLength, suffixLength);
      }
      return term;
    }

    private int readLength(int shortLength) {
      return shortLength < LENGTH_ESCAPE ? shortLength : block.readVarInt();
    }

    private void loadBlock(int index) {
      int start = (int) dictionary.blockOffsets.get(index);
      int length = (int) dictionary.blockOffsets.get(index + 1) - start;
      byte[] bytes = ArrayUtil.growNoCopy(block.array(), length);
      dictionary.buffer.get(start, bytes, 0, length);
      block = new ByteReader(bytes, 0, length);
      blockIndex = index;
      ordinal = index * BLOCK_SIZE - 1;
    }
  }

  /** Takes terms in ascending order. Nothing else may use the output meanwhile. */
  static final class Writer {
    private final SegmentOutput output;
    private final ByteWriter block = new ByteWriter(256);
    private final BytesRefBuilder previous = new BytesRefBuilder();
    private final long[] offsets;
    private final long[] keys;
    private int termCount;

    Writer(SegmentOutput output, int maxTermCount) {
      this.output = output;
      offsets = new long[maxTermCount / BLOCK_SIZE + 2];
      keys = new long[offsets.length];
    }

    /** Returns the ordinal. A term that equals the previous one is stored once. */
    int addTerm(BytesRef term) throws IOException {
      int prefixLength =
          Arrays.mismatch(
              previous.bytes(),
              0,
              previous.length(),
              term.bytes,
              term.offset,
              term.offset + term.length);
      if (prefixLength < 0 && termCount > 0) {
        return termCount - 1;
      }
      if (termCount % BLOCK_SIZE == 0) {
        finishBlock();
        keys[termCount / BLOCK_SIZE] = computeKey(term);
        prefixLength = 0;
      }
      int suffixLength = term.length - prefixLength;
      block.writeByte(
          (Math.min(prefixLength, LENGTH_ESCAPE) << 4) | Math.min(suffixLength, LENGTH_ESCAPE));
      if (prefixLength >= LENGTH_ESCAPE) {
        block.writeVarLong(prefixLength);
      }
      if (suffixLength >= LENGTH_ESCAPE) {
        block.writeVarLong(suffixLength);
      }
      block.writeBytes(term.bytes, term.offset + prefixLength, suffixLength);
      previous.copyBytes(term);
      return termCount++;
    }

    /** Returns the number of terms. */
    int finishDictionary(ByteWriter metadata) throws IOException {
      finishBlock();
      int blockCount = Math.ceilDiv(termCount, BLOCK_SIZE);
      metadata.writeVarLong(termCount);
      PackedArray.write(offsets, blockCount + 1, output, metadata);
      PackedArray.write(keys, blockCount, output, metadata);
      return termCount;
    }

    private void finishBlock() throws IOException {
      output.writeBytes(block.array(), 0, block.length());
      block.truncate(0);
      offsets[Math.ceilDiv(termCount, BLOCK_SIZE)] = output.getPosition();
    }
  }
}
