package dev.convoy.index.engine.segment;

import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlock;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.index.rows.RowDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes new row blocks and compares them with their rows while those are still in the heap, which
 * saves decoding the history twice. A comparison counts only if it used the file's final
 * dictionary, so the rows up to the dictionary's last change remain unverified.
 */
final class RowVerifier {
  private static final int MAX_BATCH_BYTES = 2 << 20;
  private static final int ROW_HEAP_BYTES = 512;
  private static final int VALUE_HEAP_BYTES = 16;

  private final RowBlockWriter writer;
  private final List<Row> rows = new ArrayList<>();
  private final List<byte[]> blocks = new ArrayList<>();
  private long batchBytes;
  private byte[] dictionaryBytes = new byte[0];
  private @Nullable RowDictionary dictionary;
  private int rowCount;
  private int unverifiedCount;

  RowVerifier(RowBlockWriter writer) {
    this.writer = writer;
  }

  void addRow(Row row) {
    rows.add(row);
    rowCount++;
    batchBytes +=
        ROW_HEAP_BYTES
            + row.source().getBytes().length
            + (long) VALUE_HEAP_BYTES * row.source().getValueCount();
  }

  /** Adds the block of the rows since the previous call. */
  void addBlock(byte[] block, boolean isLast) {
    blocks.add(block);
    if (batchBytes < MAX_BATCH_BYTES && !isLast) {
      return;
    }
    byte[] current = writer.finishDictionary();
    if (Arrays.equals(current, dictionaryBytes)) {
      verifyBatch();
    } else {
      dictionaryBytes = current;
      dictionary = null;
      unverifiedCount = rowCount;
    }
    rows.clear();
    blocks.clear();
    batchBytes = 0;
  }

  /** Returns the number of leading rows that the caller must verify. */
  int getUnverifiedCount() {
    return unverifiedCount;
  }

  private void verifyBatch() {
    if (dictionary == null) {
      dictionary = RowDictionary.parse(dictionaryBytes);
    }
    Iterator<Row> expected = rows.iterator();
    for (byte[] bytes : blocks) {
      var block = new RowBlock(dictionary, bytes, 0, bytes.length);
      for (int index = 0; index < block.getRowCount(); index++) {
        checkRow(block.readRow(index), expected.next());
      }
    }
    if (expected.hasNext()) {
      throw new IllegalStateException("no sealed block has seqNo " + expected.next().seqNo());
    }
  }

  static void checkRow(Row actual, Row expected) {
    if (!actual.equals(expected)) {
      throw new IllegalStateException(
          "the sealed row of seqNo " + expected.seqNo() + " differs from its source");
    }
  }
}
