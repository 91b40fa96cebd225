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

  /** Above every epoch that a promotion starts. */
  private static final long MIN_DERIVED_EPOCH = 1L << 40;

  private TailExport() {}

  static TailResponse readTail(ShardIndex index, TailRequest request) throws IOException {
    LogLineage requester = LogLineage.parse(request.getLineage().toByteArray());
    LogLineage own = index.getLineage();
    long fork = own.findFork(requester);
    if (request.hasMaxForkEnd()) {
      fork = Math.clamp(request.getMaxForkEnd(), 0, fork);
    }
    while (index.readHistory(fork, 0) == null) {
      fork--;
    }
    HistorySlice firstRecord = HistoryReads.readPage(index, fork, 0);
    TailResponse.Builder response = TailResponse.newBuilder();
    response.getForkBuilder().setEnd(fork).setDigest(firstRecord.digestBefore());
    if (request.getForkOnly()) {
      return response.build();
    }
    if (fork == requester.getEnd()) {
      HistorySlice slice = HistoryReads.readPage(index, fork, HistoryReads.COPY_PAGE_BYTES);
      response
          .setRecords(ByteString.copyFrom(slice.batch().bytes()))
          .setScannedEnd(slice.batch().end());
    } else {
      long start = Math.max(fork, request.getScannedEnd());
      RecordBatch page = HistoryReads.readPage(index, start, HistoryReads.PAGE_BYTES).batch();
      exportOperations(index, page, requester, firstRecord, response);
    }
    return response.setHasMore(response.getScannedEnd() < own.getEnd()).build();
  }

  /**
   * If both logs have records of {@code epoch} after their fork, that epoch has two histories: its
   * leader was restored from an old disk, or two clusters were promoted to it. This log's history
   * then counts as an epoch of its own, whose number every cluster that holds it derives alike.
   *
   * @param firstRecord this log's first record after the fork
   */
  private static long selectOriginEpoch(
      long epoch, LogLineage requester, HistorySlice firstRecord) {
    RecordBatch record = firstRecord.batch();
    return requester.getRecordEnd(epoch) > record.firstSeqNo()
        ? MIN_DERIVED_EPOCH + (record.extendDigest(firstRecord.digestBefore()) >>> 24) + epoch
        : epoch;
  }

  private static void exportOperations(
      ShardIndex index,
      RecordBatch page,
      LogLineage requester,
      HistorySlice firstRecord,
      TailResponse.Builder response)
      throws IOException {
    var output = new ByteWriter(page.bytes().length);
    var operation = new Operation();
    response.setScannedEnd(page.firstSeqNo());
    try (ShardSnapshot snapshot = index.acquireSnapshot()) {
      for (RecordCursor record = page.openCursor();
          output.length() < MAX_RESPONSE_BYTES && record.next(); ) {
        response.setScannedEnd(record.end());
        long epoch = selectOriginEpoch(record.epoch(), requester, firstRecord);
        int offset = record.bodyOffset();
        for (long seqNo = record.firstSeqNo(); seqNo < record.end(); seqNo++) {
          offset = operation.readAt(record.array(), offset, seqNo).endOffset();
          Origin origin = Objects.requireNonNullElse(operation.origin(), new Origin(epoch, seqNo));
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
