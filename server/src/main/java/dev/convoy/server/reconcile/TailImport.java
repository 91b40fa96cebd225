package dev.convoy.server.reconcile;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.document.LogLineage;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.Origin;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.write.ForeignOperation;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.ForkResponse;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.server.copy.WriterTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * Commits on a new leader's primary every operation of one other cluster's log. An interrupted
 * import can be repeated, because the log itself records the progress. At most one runs per shard.
 */
final class TailImport {
  /** Bounds the decoded sources in memory. A node recovers many shards at once. */
  private static final int MAX_BATCH_SOURCE_BYTES = 1 << 20;

  private final ShardId shardId;
  private final ShardIndex shardIndex;
  private final Effects effects;

  /** The I/O of an import. Each method blocks and throws on failure. */
  interface Effects {
    /** See {@link PrimaryAccess#runAndApply}. */
    List<WriteResult> runAndApply(WriterTask task);

    TailResponse fetchTail(TailRequest.Builder request) throws IOException;

    /** Called before operations are appended at or after {@code seqNo}. */
    void recordStart(long seqNo);

    void recordConflicts(List<Conflict> conflicts);
  }

  TailImport(ShardId shardId, ShardIndex shardIndex, Effects effects) {
    this.shardId = shardId;
    this.shardIndex = shardIndex;
    this.effects = effects;
  }

  void importTail() throws IOException {
    // The applied lineage must include whatever an interrupted attempt prepared.
    effects.runAndApply((_, _) -> PrimaryAccess.NOTHING_PREPARED);
    TailRequest.Builder request = TailRequest.newBuilder();
    var sourceDecoder = new RecordDecoder();
    while (true) {
      LogLineage lineage = shardIndex.getLineage();
      TailResponse page =
          effects.fetchTail(request.setLineage(ByteString.copyFrom(lineage.toBytes())));
      long fork = page.getFork().getEnd();
      if (!HistoryReads.hasPrefix(shardIndex, page.getFork())) {
        request.setMaxForkEnd(searchFork(request.clone(), fork));
        continue;
      }
      int operationCount = Math.toIntExact(page.getScannedEnd() - page.getFirstSeqNo());
      var records =
          new RecordBatch(page.getFirstSeqNo(), operationCount, page.getRecords().toByteArray());
      if (operationCount > 0) {
        effects.recordStart(lineage.getEnd());
        if (fork == lineage.getEnd()) {
          // A client's write may take the position first; the next request then finds the fork.
          effects.runAndApply((writer, _) -> writer.prepareFastForward(records));
          continue;
        }
        if (request.getDictionaryEnd() == 0) {
          sourceDecoder.skipRecords(shardIndex.readDefinitions(0, fork));
        }
        sourceDecoder.skipRecords(page.getDefinitions().toByteArray());
        reapplyRecords(records, new TailOrigins(lineage, page), sourceDecoder);
        request.setDictionaryEnd(records.end());
      }
      if (!page.getHasMore()) {
        return;
      }
      request.setScannedEnd(records.end());
    }
  }

  /** Bisects by digest for the end of the shared prefix, which is below {@code divergedEnd}. */
  private long searchFork(TailRequest.Builder request, long divergedEnd) throws IOException {
    long low = 0;
    long high = divergedEnd;
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      // The source answers for its last record boundary at or before the given end.
      ForkResponse fork =
          effects.fetchTail(request.setForkOnly(true).setMaxForkEnd(middle)).getFork();
      if (HistoryReads.hasPrefix(shardIndex, fork)) {
        low = middle;
      } else {
        high = fork.getEnd();
      }
    }
    return low;
  }

  private void reapplyRecords(RecordBatch records, TailOrigins origins, RecordDecoder decoder) {
    Iterator<ByteString> replacedHashes = origins.response().getReplacedHashesList().iterator();
    var batch = new ArrayList<ForeignOperation>();
    long sourceBytes = 0;
    for (RecordCursor record = records.openCursor(); record.next(); ) {
      decoder.scanRecord(record, _ -> {});
      for (Operation operation : HistoryReads.listOperations(record)) {
        boolean replaces = operation.replacedSeqNo() != Operation.NO_SEQ_NO;
        byte[] hash = replaces ? replacedHashes.next().toByteArray() : new byte[0];
        Origin origin = origins.getOrigin(record, operation);
        if (!origins.requester().contains(origin)) {
          batch.add(ForeignOperation.decode(shardId, record, operation, decoder, origin, hash));
          sourceBytes += batch.getLast().source().length;
        }
      }
      if (sourceBytes >= MAX_BATCH_SOURCE_BYTES || record.end() == records.end()) {
        reapplyOperations(List.copyOf(batch));
        batch.clear();
        sourceBytes = 0;
      }
    }
  }

  private void reapplyOperations(List<ForeignOperation> operations) {
    // A conflict is durable in the conflict stream before the high-water mark passes it.
    Set<Origin> recorded = new HashSet<>();
    while (true) {
      List<WriteResult> results =
          effects.runAndApply(
              (writer, index) -> writer.prepareReapply(operations, recorded, index));
      var conflicts = new ArrayList<Conflict>();
      for (int index = 0; index < operations.size(); index++) {
        if (results.get(index) instanceof WriteResult.Failure failure) {
          conflicts.add(describeConflict(operations.get(index), failure.error().getReason()));
          recorded.add(operations.get(index).origin());
        }
      }
      if (conflicts.isEmpty()) {
        return;
      }
      effects.recordConflicts(conflicts);
    }
  }

  private Conflict describeConflict(ForeignOperation operation, String reason) {
    String key = operation.origin().epoch() + "-" + operation.origin().seqNo();
    return new Conflict(shardId, key, operation.id(), operation.source(), reason);
  }
}
