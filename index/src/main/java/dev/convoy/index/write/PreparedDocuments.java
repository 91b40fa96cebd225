package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds documents by id in the records that were prepared but not applied, then in the index. */
final class PreparedDocuments {
  private final ShardId shardId;
  private final RecordEncoder encoder;
  private final DocumentLookup applied;
  private final NavigableMap<Long, RecordBatch> recordsByFirstSeqNo = new TreeMap<>();

  /** The last operation on each explicit id, in sequence number order. */
  private final SequencedMap<String, Long> seqNosById = new LinkedHashMap<>();

  PreparedDocuments(ShardId shardId, RecordEncoder encoder, DocumentLookup applied) {
    this.shardId = shardId;
    this.encoder = encoder;
    this.applied = applied;
  }

  void addRecord(RecordBatch record) {
    recordsByFirstSeqNo.put(record.firstSeqNo(), record);
  }

  void addOperation(@Nullable String explicitId, long seqNo) {
    if (explicitId != null) {
      seqNosById.putLast(explicitId, seqNo);
    }
  }

  void removeApplied() {
    long appliedEnd = applied.getAppliedEnd();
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
    return new StoredDocument(
        operation.resolveId(shardId, record),
        seqNo,
        record.term(),
        operation.version(),
        encoder.readSource(operation));
  }
}
