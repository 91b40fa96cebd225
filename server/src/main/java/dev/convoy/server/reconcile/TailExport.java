package dev.convoy.server.reconcile;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.document.LogLineage;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.Origin;
import dev.convoy.index.write.ForeignOperation;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import java.io.IOException;
import java.util.Objects;

/** Reads the part of a log that a new leader lacks. */
final class TailExport {
  /** A response ends with the record that reaches this size, however well its page compressed. */
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  private TailExport() {}

  static TailResponse readTail(ShardIndex index, TailRequest request) throws IOException {
    LogLineage requester = LogLineage.parse(request.getLineage().toByteArray());
    LogLineage own = index.getLineage();
    long fork = own.findFork(requester);
    TailResponse.Builder response = TailResponse.newBuilder();
    if (fork == requester.getEnd()) {
      HistorySlice slice = HistoryReads.readPage(index, fork, HistoryReads.COPY_PAGE_BYTES);
      if (slice.digestBefore() != request.getDigest()) {
        throw new IllegalStateException(
            "two logs of equal lineage have different digests at seqNo " + fork);
      }
      response
          .setRecords(ByteString.copyFrom(slice.batch().bytes()))
          .setScannedEnd(slice.batch().end());
    } else {
      long start = Math.max(fork, request.getScannedEnd());
      RecordBatch page = HistoryReads.readPage(index, start, HistoryReads.PAGE_BYTES).batch();
      exportOperations(index, page, requester, response);
    }
    return response.setHasMore(response.getScannedEnd() < own.getEnd()).build();
  }

  private static void exportOperations(
      ShardIndex index, RecordBatch page, LogLineage requester, TailResponse.Builder response)
      throws IOException {
    var output = new ByteWriter(page.bytes().length);
    var operation = new Operation();
    response.setScannedEnd(page.firstSeqNo());
    try (ShardSnapshot snapshot = index.acquireSnapshot()) {
      for (RecordCursor record = page.openCursor();
          output.length() < MAX_RESPONSE_BYTES && record.next(); ) {
        response.setScannedEnd(record.end());
        int offset = record.bodyOffset();
        for (long seqNo = record.firstSeqNo(); seqNo < record.end(); seqNo++) {
          offset = operation.readAt(record.array(), offset, seqNo).endOffset();
          Origin origin =
              Objects.requireNonNullElse(operation.origin(), new Origin(record.epoch(), seqNo));
          if (!requester.contains(origin)) {
            ForeignOperation.export(origin, operation, snapshot).writeTo(output);
          }
        }
      }
    }
    if (output.length() > 0) {
      var block = new ByteWriter(page.bytes().length);
      CompressedBlock.writeTo(block, output.array(), output.length());
      response.setOperations(ByteString.copyFrom(block.toByteArray()));
    }
  }
}
