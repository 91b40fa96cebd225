package dev.convoy.server.reconcile;

import dev.convoy.index.ShardIndex;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.proto.ForkResponse;
import java.io.IOException;

/** Reads a history in pages. */
final class HistoryReads {
  /** Sources are about ten times as large, and a node recovers many shards at once. */
  static final int PAGE_BYTES = 64 << 10;

  /** For records that are copied without being decoded. */
  static final int COPY_PAGE_BYTES = 1 << 20;

  private HistoryReads() {}

  static HistorySlice readPage(ShardIndex index, long fromSeqNo, int maxBytes) throws IOException {
    HistorySlice slice = index.readHistory(fromSeqNo, maxBytes);
    if (slice == null) {
      throw new IllegalStateException("no record starts at seqNo " + fromSeqNo);
    }
    return slice;
  }

  /** Returns whether {@code index} shares the prefix that another log reported as {@code fork}. */
  static boolean hasPrefix(ShardIndex index, ForkResponse fork) throws IOException {
    HistorySlice slice = index.readHistory(fork.getEnd(), 0);
    return slice != null && slice.digestBefore() == fork.getDigest();
  }
}
