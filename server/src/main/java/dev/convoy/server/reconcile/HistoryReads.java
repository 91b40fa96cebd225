package dev.convoy.server.reconcile;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.document.Operation;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.proto.ForkResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads a history in pages. */
final class HistoryReads {
  /** For records whose operations are decoded. */
  static final int PAGE_BYTES = 64 << 10;

  /** For records that are copied to another index or region. */
  static final int COPY_PAGE_BYTES = 1 << 20;

  private HistoryReads() {}

  static HistorySlice readPage(ShardIndex index, long fromSeqNo, int maxBytes) throws IOException {
    HistorySlice slice = index.readHistory(fromSeqNo, maxBytes);
    if (slice == null) {
      throw new IllegalStateException("no record starts at seqNo " + fromSeqNo);
    }
    return slice;
  }

  static List<Operation> listOperations(RecordCursor record) {
    var operations = new ArrayList<Operation>(record.operationCount());
    Operation.forEachInRecord(
        record,
        view ->
            operations.add(new Operation().readAt(record.array(), view.offset(), view.seqNo())));
    return operations;
  }

  /** Returns whether {@code index} shares the prefix that another log reported as {@code fork}. */
  static boolean hasPrefix(ShardIndex index, ForkResponse fork) throws IOException {
    HistorySlice slice = index.readHistory(fork.getEnd(), 0);
    return slice != null && slice.digestBefore() == fork.getDigest();
  }
}
