package dev.convoy.server.reconcile;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.LogLineage;
import dev.convoy.index.document.Operation;
import dev.convoy.index.write.ForeignOperation;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import java.io.IOException;

/** Reads the records that a new leader lacks. They cross regions in their logged encoding. */
final class TailExport {
  private TailExport() {}

  static TailResponse readTail(ShardIndex index, TailRequest request) throws IOException {
    LogLineage requester = LogLineage.parse(request.getLineage().toByteArray());
    LogLineage own = index.getLineage();
    long fork = own.findFork(requester);
    if (request.hasMaxForkEnd()) {
      fork = Math.clamp(request.getMaxForkEnd(), 0, fork);
    }
    // Only two histories of one epoch can put the fork inside a record.
    while (index.readHistory(fork, 0) == null) {
      fork--;
    }
    HistorySlice branch = HistoryReads.readPage(index, fork, 0);
    TailResponse.Builder response =
        TailResponse.newBuilder()
            .setBranchDigest(branch.batch().extendDigest(branch.digestBefore()));
    response.getForkBuilder().setEnd(fork).setDigest(branch.digestBefore());
    if (request.getForkOnly()) {
      return response.build();
    }
    long start = Math.max(fork, request.getScannedEnd());
    RecordBatch page = HistoryReads.readPage(index, start, HistoryReads.COPY_PAGE_BYTES).batch();
    if (fork < requester.getEnd()) {
      page =
          page.slice(
              findFirstMissingRecord(page, new TailOrigins(requester, response)), page.end());
      if (page.operationCount() > 0) {
        long dictionaryEnd = Math.max(fork, request.getDictionaryEnd());
        response.setDefinitions(
            ByteString.copyFrom(index.readDefinitions(dictionaryEnd, page.firstSeqNo())));
        addReplacedHashes(index, page, response);
      }
    }
    return response
        .setFirstSeqNo(page.firstSeqNo())
        .setRecords(ByteString.copyFrom(page.bytes()))
        .setScannedEnd(page.end())
        .setHasMore(page.end() < own.getEnd())
        .build();
  }

  /** Returns the start of the first record with an operation that the requester lacks. */
  private static long findFirstMissingRecord(RecordBatch page, TailOrigins origins) {
    for (RecordCursor record = page.openCursor(); record.next(); ) {
      for (Operation operation : HistoryReads.listOperations(record)) {
        if (!origins.requester().contains(origins.getOrigin(record, operation))) {
          return record.firstSeqNo();
        }
      }
    }
    return page.end();
  }

  private static void addReplacedHashes(
      ShardIndex index, RecordBatch page, TailResponse.Builder response) throws IOException {
    try (ShardSnapshot snapshot = index.acquireSnapshot()) {
      for (RecordCursor record = page.openCursor(); record.next(); ) {
        for (Operation operation : HistoryReads.listOperations(record)) {
          if (operation.replacedSeqNo() != Operation.NO_SEQ_NO) {
            response.addReplacedHashes(
                ByteString.copyFrom(ForeignOperation.hashReplacedDocument(operation, snapshot)));
          }
        }
      }
    }
  }
}
