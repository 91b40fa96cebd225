package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.rows.RowBlock;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.model.ByteReader;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * By document, the sequence numbers or the single values of a numeric field that a sealed segment
 * has only in its rows. A document without a value has no defined element. Thread-safe.
 */
record RowNumbers(SealedRows rows, String field) implements LongArray {
  /** A smaller batch consists of likely hits, whose rows are then in the cache for the fetch. */
  private static final int MAX_LOOKUP_BATCH_SIZE = 32;

  private static final int MAX_READ_BLOCK_COUNT = 32;

  /** This many single reads of a block cost as much as decoding it. */
  private static final int MIN_DECODE_COUNT = 4;

  @Override
  public boolean isDerived() {
    return true;
  }

  @Override
  public long get(int document) {
    return rows.readNumber(field, document);
  }

  @Override
  public void gather(int[] documents, int count, long[] target) {
    openScanner().gather(documents, count, target);
  }

  @Override
  public void copyRange(int from, int count, long[] target, int offset) {
    openScanner().copyRange(from, count, target, offset);
  }

  @Override
  public LongArray openScanner() {
    return new Scanner();
  }

  /** Holds its current block, and bypasses the cache. */
  private final class Scanner implements LongArray {
    private final SealedRows.NumberDecoder decoder = rows.openDecoder(field);
    private final BytesRefBuilder buffer = new BytesRefBuilder();
    private final long[] values = new long[RowBlockWriter.MAX_ROW_COUNT];
    private List<ByteReader> window = List.of();
    private int windowStart;
    private @Nullable RowBlock block;
    private int firstDocument;
    private int accessCount;
    private boolean isDecoded;

    @Override
    public long get(int document) {
      RowBlock current = openBlock(document, 1);
      int row = document - firstDocument;
      if (!isDecoded) {
        isDecoded = ++accessCount >= MIN_DECODE_COUNT;
        decoder.decodeRows(
            current, isDecoded ? 0 : row, isDecoded ? current.getRowCount() : row + 1, values);
      }
      return values[row];
    }

    @Override
    public void gather(int[] documents, int count, long[] target) {
      LongArray reader = count <= MAX_LOOKUP_BATCH_SIZE ? RowNumbers.this : this;
      for (int index = 0; index < count; index++) {
        target[index] = reader.get(documents[index]);
      }
    }

    @Override
    public void copyRange(int from, int count, long[] target, int offset) {
      for (int done = 0, length; done < count; done += length) {
        RowBlock current = openBlock(from + done, count - done);
        if (!isDecoded) {
          decoder.decodeRows(current, 0, current.getRowCount(), values);
          isDecoded = true;
        }
        int row = from + done - firstDocument;
        length = Math.min(count - done, current.getRowCount() - row);
        System.arraycopy(values, row, target, offset + done, length);
      }
    }

    /** Reads the blocks of {@code documentCount} documents from {@code document} on together. */
    private RowBlock openBlock(int document, int documentCount) {
      if (block != null
          && document >= firstDocument
          && document - firstDocument < block.getRowCount()) {
        return block;
      }
      // A failed read leaves unverified bytes in the buffer.
      block = null;
      int index = rows.findBlock(document);
      if (index < windowStart || index >= windowStart + window.size()) {
        window = List.of();
        int blockCount = rows.findBlock(document + documentCount - 1) - index + 1;
        window = rows.readBlocks(index, Math.min(blockCount, MAX_READ_BLOCK_COUNT), buffer);
        windowStart = index;
      }
      firstDocument = rows.getFirstRow(index);
      accessCount = 0;
      isDecoded = false;
      block = rows.openBlock(index, window.get(index - windowStart));
      return block;
    }
  }
}
