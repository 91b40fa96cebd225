package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.OperationHeader;
import dev.convoy.index.document.Origin;
import dev.convoy.index.document.ParsedDocument;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteResult.Success;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The validated operations of one record. Nothing outside the plan changes before {@link
 * #encodeRecord}, so a plan that needs a mapping update is simply dropped.
 */
final class RecordPlan {
  private static final int ESTIMATED_OPERATION_BYTES = 64;
  private static final byte[] NO_ATTACHMENT = new byte[0];

  private final RecordEncoder encoder;
  private final PreparedDocuments preparedDocuments;
  private final IndexInfo index;
  private final long epoch;
  private final long term;
  private final long firstSeqNo;
  private final Mapping initialMapping;
  private final List<PlannedOperation> operations = new ArrayList<>();
  private final Map<String, PlannedOperation> operationsById = new HashMap<>();
  private Mapping mapping;

  RecordPlan(
      RecordEncoder encoder,
      PreparedDocuments preparedDocuments,
      IndexInfo index,
      long epoch,
      long term,
      long firstSeqNo) {
    this.encoder = encoder;
    this.preparedDocuments = preparedDocuments;
    this.index = index;
    this.epoch = epoch;
    this.term = term;
    this.firstSeqNo = firstSeqNo;
    this.initialMapping = encoder.updateMapping(index);
    this.mapping = initialMapping;
  }

  /** Returns the live document as of the planned operations. */
  @Nullable StoredDocument findDocument(String id) throws IOException {
    PlannedOperation planned = operationsById.get(id);
    if (planned == null) {
      return preparedDocuments.findDocument(id);
    }
    return planned.document == null
        ? null
        : new StoredDocument(
            id, planned.seqNo, term, planned.header.version(), planned.document.copySource());
  }

  /** Validates a source, or throws a 400. */
  ParsedDocument parseSource(byte[] buffer, int offset, int length) {
    return encoder.parseSource(buffer, offset, length, mapping, index);
  }

  /**
   * Adds an operation.
   *
   * @param replaced the result of {@link #findDocument}
   */
  Success addOperation(
      Operation.Kind kind,
      @Nullable String id,
      @Nullable StoredDocument replaced,
      @Nullable ParsedDocument document,
      @Nullable Origin origin) {
    long version = replaced == null ? 1 : replaced.version() + 1;
    long replacedSeqNo = replaced == null ? Operation.NO_SEQ_NO : replaced.seqNo();
    var header = new OperationHeader(kind, id, version, replacedSeqNo, origin);
    var operation = new PlannedOperation(firstSeqNo + operations.size(), header, document);
    operations.add(operation);
    if (id != null) {
      operationsById.put(id, operation);
    }
    if (document != null) {
      mapping = document.getMapping();
    }
    return new Success(
        RecordResults.deriveOutcome(kind, replacedSeqNo), epoch, term, operation.seqNo, version);
  }

  /** Returns the mapping with the operations' dynamic fields, or null if they add none. */
  @Nullable Mapping getRequiredMapping() {
    return mapping.equals(initialMapping) ? null : mapping;
  }

  /** Returns the record, which the caller must log, or null if there is no operation. */
  @Nullable RecordBatch encodeRecord(RequestId requestId, byte[] attachment) {
    if (operations.isEmpty()) {
      return null;
    }
    var body = new ByteWriter(operations.size() * ESTIMATED_OPERATION_BYTES);
    for (PlannedOperation operation : operations) {
      encoder.encodeOperation(
          operation.seqNo,
          operation.header,
          operation.document,
          operation.seqNo == firstSeqNo ? attachment : NO_ATTACHMENT,
          body);
      preparedDocuments.addOperation(operation.header.id(), operation.seqNo);
    }
    var record = RecordBatch.ofRecord(firstSeqNo, operations.size(), epoch, term, requestId, body);
    preparedDocuments.addRecord(record);
    return record;
  }

  private record PlannedOperation(
      long seqNo, OperationHeader header, @Nullable ParsedDocument document) {}
}
