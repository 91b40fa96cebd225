package dev.convoy.server.reconcile;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.document.LogLineage;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.Origin;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.write.ForeignOperation;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.proto.ForkResponse;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.UpstreamRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a re-applied tail from crossing back to a region that holds it. The upstream describes each
 * record that re-applied the tail, and the region encodes it again and compares the digest.
 */
final class TailReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(TailReplay.class);

  /** After this many upstream operations per operation of the tail, the saving is negligible. */
  private static final int MAX_DISTANCE_FACTOR = 16;

  private final ShardIndex forkedLog;
  private final ShardIndex target;
  private final RecordDecoder decoder = new RecordDecoder();

  @FunctionalInterface
  interface Upstream {
    ForkResponse fetchRecords(long fromSeqNo) throws IOException;
  }

  /** {@code target} holds the prefix that {@code forkedLog} shares with the upstream. */
  TailReplay(ShardIndex forkedLog, ShardIndex target) {
    this.forkedLog = forkedLog;
    this.target = target;
  }

  /** Runs on the upstream, for a requester whose forked log has {@code requester} as lineage. */
  static UpstreamRecord describeRecord(RecordCursor record, LogLineage requester) {
    var description = UpstreamRecord.newBuilder().setOperationCount(record.operationCount());
    List<Operation> operations = HistoryReads.listOperations(record);
    Origin first = operations.getFirst().origin();
    var noops = new BitSet();
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      if (first == null
          || first.seqNo() + index >= requester.getRecordEnd(first.epoch())
          || !new Origin(first.epoch(), first.seqNo() + index).equals(operation.origin())
          || operation.hasMapping()) {
        return description.setContent(ByteString.copyFrom(record.copyRecord().bytes())).build();
      }
      description.setFirstOriginSeqNo(first.seqNo());
      noops.set(index, operation.kind() == Operation.Kind.NOOP);
    }
    return description
        .setEpoch(record.epoch())
        .setTerm(record.term())
        .setNoops(ByteString.copyFrom(noops.toByteArray()))
        .setChecksum(record.extendDigest(0))
        .build();
  }

  /** Extends the target past the re-applied tail. Following fetches whatever this leaves out. */
  void replayTail(Upstream upstream) throws IOException {
    LogLineage lineage = forkedLog.getLineage();
    long fork = target.getAppliedEnd();
    long maxEnd = fork + MAX_DISTANCE_FACTOR * (lineage.getEnd() - fork);
    decoder.skipRecords(forkedLog.readDefinitions(0, lineage.getEnd()));
    while (target.getAppliedEnd() < maxEnd && !target.getLineage().containsAll(lineage)) {
      ForkResponse page = upstream.fetchRecords(target.getAppliedEnd());
      if (page.getRecordsCount() == 0 || !HistoryReads.hasPrefix(target, page)) {
        return;
      }
      for (UpstreamRecord record : page.getRecordsList()) {
        RecordBatch batch = restoreRecord(record);
        if (batch == null) {
          LOGGER.info(
              "could not encode the re-applied record at seqNo {} again; fetching it",
              target.getAppliedEnd());
          return;
        }
        PrefixRollback.applyRecords(target, batch);
      }
    }
  }

  /** Returns null if this version's encoder or default limits give another record. */
  private @Nullable RecordBatch restoreRecord(UpstreamRecord record) throws IOException {
    if (!record.getContent().isEmpty()) {
      return new RecordBatch(
          target.getAppliedEnd(), record.getOperationCount(), record.getContent().toByteArray());
    }
    List<ForeignOperation> operations =
        readOperations(record.getFirstOriginSeqNo(), record.getOperationCount());
    if (operations.size() != record.getOperationCount()) {
      return null;
    }
    Set<Origin> noops =
        BitSet.valueOf(record.getNoops().toByteArray()).stream()
            .mapToObj(index -> operations.get(index).origin())
            .collect(Collectors.toSet());
    // An empty catalog mapping leaves the logged one unchanged.
    ShardWriter.Preparation preparation =
        target
            .openWriter(record.getEpoch(), record.getTerm())
            .prepareReapply(operations, noops, IndexInfo.getDefaultInstance());
    return preparation instanceof ShardWriter.Prepared(RecordBatch batch, var _)
            && batch != null
            && batch.extendDigest(0) == record.getChecksum()
        ? batch
        : null;
  }

  /** Reads whole records of the forked log until it has {@code count} operations, if it can. */
  private List<ForeignOperation> readOperations(long firstSeqNo, int count) throws IOException {
    var operations = new ArrayList<ForeignOperation>(count);
    try (ShardSnapshot snapshot = forkedLog.acquireSnapshot()) {
      while (operations.size() < count) {
        HistorySlice slice =
            forkedLog.readHistory(firstSeqNo + operations.size(), HistoryReads.PAGE_BYTES);
        if (slice == null || slice.batch().operationCount() == 0) {
          break;
        }
        for (RecordCursor record = slice.batch().openCursor();
            operations.size() < count && record.next(); ) {
          for (Operation operation : HistoryReads.listOperations(record)) {
            var origin = new Origin(record.epoch(), operation.seqNo());
            byte[] hash = ForeignOperation.hashReplacedDocument(operation, snapshot);
            operations.add(
                ForeignOperation.decode(
                    snapshot.getShardId(), record, operation, decoder, origin, hash));
          }
        }
      }
    }
    return operations;
  }
}
