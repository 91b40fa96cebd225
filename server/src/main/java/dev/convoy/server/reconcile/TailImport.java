package dev.convoy.server.reconcile;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.document.LogLineage;
import dev.convoy.index.document.Origin;
import dev.convoy.index.write.ForeignOperation;
import dev.convoy.model.ByteReader;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.ForkResponse;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.server.shard.WriterTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Commits on a new leader's primary every operation of one other cluster's log. An interrupted
 * import can be repeated, because the log itself records the progress. At most one runs per shard.
 */
final class TailImport {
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
    boolean hasMore = true;
    while (hasMore) {
      LogLineage lineage = shardIndex.getLineage();
      long end = lineage.getEnd();
      TailResponse page =
          effects.fetchTail(request.setLineage(ByteString.copyFrom(lineage.toBytes())));
      if (!HistoryReads.hasPrefix(shardIndex, page.getFork())) {
        request.setMaxForkEnd(searchFork(request.clone(), page.getFork().getEnd()));
      } else if (page.getRecords().isEmpty()) {
        reapplyOperations(end, page.getOperations());
        request.setScannedEnd(page.getScannedEnd());
        hasMore = page.getHasMore();
      } else {
        // A client's write may take the position first; the next request then finds the fork.
        effects.recordStart(end);
        int operationCount = Math.toIntExact(page.getScannedEnd() - end);
        var records = new RecordBatch(end, operationCount, page.getRecords().toByteArray());
        effects.runAndApply((writer, _) -> writer.prepareFastForward(records));
      }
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

  private void reapplyOperations(long logEnd, ByteString encoded) {
    if (encoded.isEmpty()) {
      return;
    }
    effects.recordStart(logEnd);
    var operations = new ArrayList<ForeignOperation>();
    for (var input = CompressedBlock.readFrom(new ByteReader(encoded.toByteArray()));
        input.remaining() > 0; ) {
      operations.add(ForeignOperation.readFrom(input));
    }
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
