package dev.convoy.index.engine.segment.encoding;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Sorted terms in prefix-compressed blocks of 16. A lookup is a binary search over the first eight
 * bytes of each block, then a scan of one block.
 *
 * <p>A term is one byte with the lengths of its shared prefix and of its suffix in four bits each,
 * a varint for each length that is stored as 15, and the suffix. The suffix's varint also has, in
 * its three low bits, 0 or one more than the index of a {@link SuffixAlphabet}.
 */
public record TermDictionary(
    SegmentInput input,
    int termCount,
    PackedArray blockOffsets,
    PackedArray blockKeys,
    TermFilter filter) {
  private static final int BLOCK_SIZE = 16;
  private static final int LENGTH_ESCAPE = 15;
  private static final int ALPHABET_BITS = 3;

  public static TermDictionary read(SegmentInput input, ByteReader metadata) {
    return new TermDictionary(
        input,
        metadata.readVarInt(),
        PackedArray.read(input, metadata),
        PackedArray.read(input, metadata),
        new TermFilter(PackedArray.read(input, metadata), metadata.readVarInt()));
  }

  public InvertedIndex.TermReader openReader() {
    return new Reader(this);
  }

  /** Returns the ordinal of {@code term}, or -1. */
  public int findTerm(BytesRef term) {
    return termCount > 0 && filter.mayContain(term) ? scanBlock(findBlock(term), term) : -1;
  }

  /** Returns the last block whose first term is at most {@code term}, or 0. */
  private int findBlock(BytesRef term) {
    long key = computeKey(term);
    int high = Math.ceilDiv(termCount, BLOCK_SIZE) - 1;
    int low = blockKeys.findLastBelow(key, high + 1);
    if (low == high || blockKeys.get(low + 1) > key) {
      return low;
    }
    // Few blocks share a key, so a search over all later ones would waste its first steps.
    int step = 2;
    while (low + step < high && blockKeys.get(low + step) <= key) {
      step *= 2;
    }
    high = Math.min(high, low + step);
    var reader = new Reader(this);
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (blockKeys.get(middle) == key
          && reader.readTerm(middle * BLOCK_SIZE).compareTo(term) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /**
   * Compares in place. {@code matchedLength} is the prefix that the previous, smaller term shares.
   */
  private int scanBlock(int block, BytesRef term) {
    var entry = new Entry(input, (int) blockOffsets.get(block));
    int matchedLength = 0;
    int end = Math.min(termCount, (block + 1) * BLOCK_SIZE);
    for (int ordinal = block * BLOCK_SIZE; ordinal < end; ordinal++) {
      entry.readNext();
      if (entry.prefixLength < matchedLength) {
        return -1;
      }
      if (entry.prefixLength == matchedLength) {
        int commonLength = Math.min(entry.length, term.length);
        int order = entry.length - term.length;
        for (; matchedLength < commonLength; matchedLength++) {
          int difference =
              Byte.compareUnsigned(
                  entry.getByte(matchedLength), term.bytes[term.offset + matchedLength]);
          if (difference != 0) {
            order = difference;
            break;
          }
        }
        if (order >= 0) {
          return order == 0 ? ordinal : -1;
        }
      }
    }
    return -1;
  }

  /** Returns the first eight bytes as a number whose signed order agrees with the term order. */
  public static long computeKey(BytesRef term) {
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

  /** Steps through the encoded terms of a block. */
  private static final class Entry {
    final SegmentInput.Cursor cursor;
    @Nullable SuffixAlphabet alphabet;
    int suffixOffset;
    int endOffset;
    int prefixLength;
    int length;

    Entry(SegmentInput input, int blockOffset) {
      this.cursor = input.openCursor();
      this.endOffset = blockOffset;
    }

    void readNext() {
      int lengths = cursor.getByte(endOffset++) & 0xFF;
      prefixLength = readLength(lengths >>> 4);
      int suffixLength = lengths & LENGTH_ESCAPE;
      alphabet = null;
      if (suffixLength == LENGTH_ESCAPE) {
        int header = readLength(LENGTH_ESCAPE);
        int selector = header & ((1 << ALPHABET_BITS) - 1);
        alphabet = selector == 0 ? null : SuffixAlphabet.ALL.get(selector - 1);
        suffixLength = header >>> ALPHABET_BITS;
      }
      length = prefixLength + suffixLength;
      suffixOffset = endOffset;
      endOffset += alphabet == null ? suffixLength : alphabet.countBytes(suffixLength);
    }

    /** {@code index} must be in the suffix. */
    byte getByte(int index) {
      return alphabet == null
          ? cursor.getByte(suffixOffset + index - prefixLength)
          : alphabet.readByte(cursor, suffixOffset, index - prefixLength);
    }

    /** May overwrite eight bytes of {@code term} past the suffix. */
    void copySuffix(byte[] term) {
      if (alphabet != null) {
        for (int index = prefixLength; index < length; index++) {
          term[index] = getByte(index);
        }
        return;
      }
      // Whole words are faster than an exact copy. The block offsets follow the last term.
      for (int index = prefixLength; index < length; index += Long.BYTES) {
        BitUtil.VH_LE_LONG.set(term, index, cursor.getLong(suffixOffset + index - prefixLength));
      }
    }

    private int readLength(int shortLength) {
      if (shortLength < LENGTH_ESCAPE) {
        return shortLength;
      }
      int value = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = cursor.getByte(endOffset++);
        value |= (next & 0x7F) << shift;
        if (next >= 0) {
          return value;
        }
      }
    }
  }

  private static final class Reader implements InvertedIndex.TermReader {
    private final LongArray blockOffsets;
    private final Entry entry;
    private final BytesRef term = new BytesRef();
    private int ordinal = Integer.MAX_VALUE;

    Reader(TermDictionary dictionary) {
      blockOffsets = dictionary.blockOffsets;
      entry = new Entry(dictionary.input, 0);
    }

    @Override
    public BytesRef readTerm(int id) {
      if (id < ordinal || id / BLOCK_SIZE > (ordinal + 1) / BLOCK_SIZE) {
        entry.endOffset = (int) blockOffsets.get(id / BLOCK_SIZE);
        ordinal = id - id % BLOCK_SIZE - 1;
      }
      for (; ordinal < id; ordinal++) {
        entry.readNext();
        term.length = entry.length;
        if (term.length + Long.BYTES > term.bytes.length) {
          if (term.length > IndexWriter.MAX_TERM_LENGTH) {
            throw new CorruptDataException("term " + id + " has " + term.length + " bytes");
          }
          term.bytes = Arrays.copyOf(term.bytes, 2 * term.length + Long.BYTES);
        }
        entry.copySuffix(term.bytes);
      }
      return term;
    }
  }

  /** Takes distinct terms in ascending order. Nothing else may use the output meanwhile. */
  public static final class Writer {
    private final SegmentOutput output;
    private final ByteWriter block = new ByteWriter(256);
    private final BytesRefBuilder previous = new BytesRefBuilder();
    private final long[] offsets;
    private final long[] keys;
    private final long[] filterWords;
    private int termCount;

    public Writer(SegmentOutput output, int maxTermCount, boolean hasFilter) {
      this.output = output;
      filterWords = TermFilter.allocateWords(hasFilter ? maxTermCount : 0);
      offsets = new long[maxTermCount / BLOCK_SIZE + 2];
      keys = new long[offsets.length];
    }

    public void addTerm(BytesRef term) throws IOException {
      int prefixLength =
          Arrays.mismatch(
              previous.bytes(),
              0,
              previous.length(),
              term.bytes,
              term.offset,
              term.offset + term.length);
      if (termCount % BLOCK_SIZE == 0) {
        finishBlock();
        keys[termCount / BLOCK_SIZE] = computeKey(term);
        prefixLength = 0;
      }
      writeEntry(term.bytes, term.offset + prefixLength, prefixLength, term.length - prefixLength);
      previous.copyBytes(term);
      if (filterWords.length > 0) {
        TermFilter.addTerm(filterWords, term);
      }
      termCount++;
    }

    public void finishDictionary(ByteWriter metadata) throws IOException {
      finishBlock();
      int blockCount = Math.ceilDiv(termCount, BLOCK_SIZE);
      metadata.writeVarLong(termCount);
      PackedArray.write(offsets, blockCount + 1, output, metadata);
      PackedArray.write(keys, blockCount, output, metadata);
      PackedArray.write(filterWords, filterWords.length, output, metadata);
      metadata.writeVarLong(filterWords.length);
    }

    private void writeEntry(byte[] bytes, int suffixOffset, int prefixLength, int suffixLength) {
      int alphabet = SuffixAlphabet.findIndex(bytes, suffixOffset, suffixLength);
      int shortLength = alphabet < 0 ? Math.min(suffixLength, LENGTH_ESCAPE) : LENGTH_ESCAPE;
      block.writeByte((Math.min(prefixLength, LENGTH_ESCAPE) << 4) | shortLength);
      if (prefixLength >= LENGTH_ESCAPE) {
        block.writeVarLong(prefixLength);
      }
      if (shortLength == LENGTH_ESCAPE) {
        block.writeVarLong((long) suffixLength << ALPHABET_BITS | (alphabet + 1));
      }
      if (alphabet < 0) {
        block.writeBytes(bytes, suffixOffset, suffixLength);
      } else {
        SuffixAlphabet.ALL.get(alphabet).writeSuffix(bytes, suffixOffset, suffixLength, block);
      }
    }

    private void finishBlock() throws IOException {
      output.writeBytes(block.array(), 0, block.length());
      block.truncate(0);
      offsets[Math.ceilDiv(termCount, BLOCK_SIZE)] = output.getPosition();
    }
  }
}
