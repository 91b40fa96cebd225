package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.index.document.RecordFold;
import dev.convoy.model.Branch;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.DocumentView;
import dev.convoy.model.merge.RecordSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A primary's log: the records that were prepared but not applied, on top of the index. */
final class PreparedDocuments {
  private final ShardId shardId;
  private final RecordEncoder encoder;
  private final DocumentLookup applied;
  private final NavigableMap<Long, RecordBatch> recordsByFirstSeqNo = new TreeMap<>();

  /** The last put or delete of each explicit id, in sequence number order. */
  private final SequencedMap<String, Long> seqNosById = new LinkedHashMap<>();

  private LogLineage lineage;

  PreparedDocuments(
      ShardId shardId, RecordEncoder encoder, DocumentLookup applied, LogLineage lineage) {
    this.lineage = lineage;
    this.shardId = shardId;
    this.encoder = encoder;
    this.applied = applied;
  }

  LogLineage getLineage() {
    return lineage;
  }

  /** Adds a record that raises no marks. The caller adds its operations. */
  void addRecord(RecordBatch record) {
    recordsByFirstSeqNo.put(record.firstSeqNo(), record);
    RecordCursor cursor = record.openCursor();
    cursor.next();
    lineage = lineage.addRecord(cursor);
  }

  /** Adds the records of a merge, with their operations and marks. */
  void addMergedRecords(RecordBatch records) {
    for (RecordCursor record = records.openCursor(); record.next(); ) {
      addRecord(record.copyRecord());
      Operation.forEachInRecord(
          record,
          operation -> {
            addOperation(operation.kind(), operation.id(), operation.seqNo());
            lineage = operation.raiseMarks(lineage);
          });
    }
  }

  void addMarks(HighWaterMarks marks) {
    lineage = lineage.addMarks(marks);
  }

  void addOperation(Operation.Kind kind, @Nullable String explicitId, long seqNo) {
    if (explicitId != null && kind != Operation.Kind.NOOP) {
      seqNosById.putLast(explicitId, seqNo);
    }
  }

  void removeApplied() {
    long appliedEnd = applied.getAppliedEnd();
    encoder.releaseDictionaries(appliedEnd);
    while (!recordsByFirstSeqNo.isEmpty() && recordsByFirstSeqNo.firstKey() < appliedEnd) {
      recordsByFirstSeqNo.pollFirstEntry();
    }
    while (!seqNosById.isEmpty() && seqNosById.sequencedValues().getFirst() < appliedEnd) {
      seqNosById.pollFirstEntry();
    }
  }

  @Nullable StoredDocument findDocument(String id) throws IOException {
    Long seqNo = seqNosById.get(id);
    if (seqNo != null) {
      return readDocument(seqNo);
    }
    GeneratedId generatedId = GeneratedId.parse(id, shardId.indexUuid());
    StoredDocument document = generatedId == null ? null : readDocument(generatedId.seqNo());
    return document != null && document.id().equals(id) ? document : applied.findDocument(id);
  }

  /** Returns the records of {@code snapshot} after the prepared operations that it lacks. */
  DocumentView createView(RecordSnapshot snapshot) {
    Map<String, List<Operation>> operationsById = new HashMap<>();
    for (RecordBatch batch : recordsByFirstSeqNo.tailMap(snapshot.getLineage().getEnd()).values()) {
      RecordCursor record = batch.openCursor();
      record.next();
      Branch branch = lineage.getBranch(record);
      Operation.forEachInRecord(
          record,
          operation -> {
            if (operation.hasDocumentId()) {
              operationsById
                  .computeIfAbsent(operation.resolveId(shardId, branch), _ -> new ArrayList<>())
                  .add(
                      new Operation().readAt(batch.bytes(), operation.offset(), operation.seqNo()));
            }
          });
    }
    return new DocumentView() {
      @Override
      public LogLineage getLineage() {
        return lineage;
      }

      @Override
      public DocumentRecord findRecord(String id) {
        return applyPrepared(snapshot.findRecord(id), /* tracksAllOperations= */ false);
      }

      @Override
      public DocumentRecord findRecordWithOperations(String id) {
        return applyPrepared(
            snapshot.findRecordWithOperations(id), /* tracksAllOperations= */ true);
      }

      private DocumentRecord applyPrepared(DocumentRecord record, boolean tracksAllOperations) {
        return RecordFold.applyOperations(
            record,
            operationsById.getOrDefault(record.id(), List.of()).iterator(),
            lineage,
            encoder,
            tracksAllOperations);
      }
    };
  }

  /** Returns null unless {@code seqNo} is a prepared operation that writes a document. */
  private @Nullable StoredDocument readDocument(long seqNo) {
    var entry = recordsByFirstSeqNo.floorEntry(seqNo);
    if (entry == null || seqNo >= entry.getValue().end()) {
      return null;
    }
    RecordCursor record = entry.getValue().openCursor();
    record.next();
    var operation =
        new Operation().readAt(record.array(), record.bodyOffset(), record.firstSeqNo());
    while (operation.seqNo() < seqNo) {
      operation.readAt(record.array(), operation.endOffset(), operation.seqNo() + 1);
    }
    if (operation.kind() != Operation.Kind.INDEX) {
      return null;
    }
    Branch branch = lineage.getBranch(record);
    return new StoredDocument(
        operation.resolveId(shardId, branch),
        seqNo,
        branch.incarnation(),
        operation.version(),
        encoder.readSource(operation));
  }
}
