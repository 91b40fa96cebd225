package dev.convoy.index.engine.segment;

import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlock;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.index.rows.RowDictionary;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes new row blocks and compares them with their rows while those are still in the CPU cache,
 * which saves decoding the history twice. Each dictionary must extend the previous one, so that
 * every comparison also holds for the file's final dictionary.
 */
final class RowVerifier {
  /** While the dictionary grows, it is parsed once per this many bytes of rows. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private static final int ROW_HEAP_BYTES = 512;
  private static final int VALUE_HEAP_BYTES = 16;

  private final RowBlockWriter writer;
  private final List<Row> rows = new ArrayList<>();
  private final List<byte[]> blocks = new ArrayList<>();
  private long batchBytes;
  private @Nullable RowDictionary dictionary;
  private int entryCount = -1;

  RowVerifier(RowBlockWriter writer) {
    this.writer = writer;
  }

  void addRow(Row row) {
    rows.add(row);
    batchBytes +=
        ROW_HEAP_BYTES
            + row.source().getBytes().length
            + (long) VALUE_HEAP_BYTES * row.source().getValueCount();
  }

  /** Adds the block of the rows since the previous call. */
  void addBlock(byte[] block) {
    blocks.add(block);
    if (writer.getDictionaryEntryCount() == entryCount) {
      verifyBatch();
    } else if (batchBytes >= MAX_BATCH_BYTES) {
      verifyWithDictionary(writer.finishDictionary());
    }
  }

  /** Verifies the remaining rows. The last call must pass the dictionary that the file stores. */
  void verifyWithDictionary(byte[] dictionaryBytes) {
    RowDictionary extended = RowDictionary.parse(dictionaryBytes);
    if (dictionary != null && !extended.isExtensionOf(dictionary)) {
      throw new IllegalStateException("the row dictionary changed an entry of verified rows");
    }
    dictionary = extended;
    entryCount = writer.getDictionaryEntryCount();
    verifyBatch();
  }

  private void verifyBatch() {
    Iterator<Row> expected = rows.iterator();
    for (byte[] bytes : blocks) {
      var block = new RowBlock(Objects.requireNonNull(dictionary), bytes, 0, bytes.length);
      block.decodeIntegers();
      for (int index = 0; index < block.getRowCount(); index++) {
        Row row = expected.next();
        checkRow(block.isRowEqual(index, row), row);
      }
    }
    if (expected.hasNext()) {
      throw new IllegalStateException("no sealed block has seqNo " + expected.next().seqNo());
    }
    rows.clear();
    blocks.clear();
    batchBytes = 0;
  }

  static void checkRow(boolean isEqual, Row expected) {
    if (!isEqual) {
      throw new IllegalStateException(
          "the sealed row of seqNo " + expected.seqNo() + " differs from its source");
    }
  }
}
