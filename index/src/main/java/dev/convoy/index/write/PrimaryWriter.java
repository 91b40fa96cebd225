package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.ShardWriter.MappingUpdateRequired;
import dev.convoy.index.ShardWriter.Preparation;
import dev.convoy.index.ShardWriter.Prepared;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.Operation.Kind;
import dev.convoy.index.document.Origin;
import dev.convoy.index.document.ParsedDocument;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.WriteResult.Failure;
import dev.convoy.model.WriteResult.Outcome;
import dev.convoy.model.WriteResult.Success;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Implements the semantics of index, create, update and delete on a primary. The coordinator has
 * checked the syntax of ids and options.
 */
public final class PrimaryWriter implements ShardWriter {

  private static final Failure ROLLED_OVER =
      new Failure(
          new ConvoyException(ErrorCode.INDEX_ROLLED_OVER, "the backing index was rolled over"));

  private final ShardId shardId;
  private final long epoch;
  private final long term;
  private final RecordEncoder encoder;
  private final PreparedDocuments preparedDocuments;
  private long preparedEnd;

  /** {@code decoder} must have scanned exactly the applied records. */
  public PrimaryWriter(
      ShardId shardId, long epoch, long term, RecordDecoder decoder, DocumentLookup lookup) {
    this.shardId = shardId;
    this.epoch = epoch;
    this.term = term;
    this.encoder = new RecordEncoder(decoder);
    this.preparedDocuments = new PreparedDocuments(shardId, encoder, lookup);
    this.preparedEnd = lookup.getAppliedEnd();
  }

  @Override
  public Preparation prepare(RequestId requestId, List<WriteItem> items, IndexInfo index)
      throws IOException {
    RecordPlan plan = startPlan(index);
    var results = new ArrayList<WriteResult>(items.size());
    for (WriteItem item : items) {
      try {
        results.add(planItem(plan, item, index));
      } catch (ConvoyException e) {
        results.add(new Failure(e));
      }
    }
    if (mapFieldsLocally(plan, index)) {
      return prepare(requestId, items, index);
    }
    return finishPlan(plan, requestId, results, RecordResults.encodeAttachment(results));
  }

  @Override
  public List<WriteResult> recoverResults(RecordBatch record, List<WriteItem> items) {
    List<WriteResult> results = RecordResults.recoverResults(record);
    if (results.size() != items.size()) {
      throw new IllegalStateException(
          "the record at seqNo %d of shard %s has %d results, but the retry has %d items"
              .formatted(record.firstSeqNo(), shardId, results.size(), items.size()));
    }
    return results;
  }

  @Override
  public Prepared prepareFastForward(RecordBatch records) {
    if (records.firstSeqNo() != preparedEnd) {
      return new Prepared(null, List.of());
    }
    preparedDocuments.removeApplied();
    encoder.skipRecords(records);
    for (RecordCursor record = records.openCursor(); record.next(); ) {
      preparedDocuments.addRecord(record.copyRecord());
      Operation.forEachInRecord(
          record, operation -> preparedDocuments.addOperation(operation.id(), operation.seqNo()));
    }
    preparedEnd = records.end();
    return new Prepared(records, List.of());
  }

  @Override
  public Preparation prepareReapply(
      List<ForeignOperation> operations, Set<Origin> recordedConflicts, IndexInfo index)
      throws IOException {
    // Drops the encoder's statistics, so that the record depends on the log alone.
    encoder.skipRecords(RecordBatch.empty(preparedEnd));
    return planReapply(operations, recordedConflicts, index);
  }

  private Preparation planReapply(
      List<ForeignOperation> operations, Set<Origin> recordedConflicts, IndexInfo index)
      throws IOException {
    RecordPlan plan = startPlan(index);
    var results = new ArrayList<WriteResult>(operations.size());
    boolean hasFailure = false;
    for (ForeignOperation operation : operations) {
      try {
        results.add(
            recordedConflicts.contains(operation.origin())
                ? ReapplyRules.planNoop(plan, operation)
                : ReapplyRules.planOperation(plan, operation));
      } catch (ConvoyException conflict) {
        results.add(new Failure(conflict));
        hasFailure = true;
      }
    }
    if (mapFieldsLocally(plan, index)) {
      return planReapply(operations, recordedConflicts, index);
    }
    return hasFailure
        ? new Prepared(null, results)
        : finishPlan(plan, RequestId.INTERNAL, results, new byte[0]);
  }

  @Override
  public @Nullable StoredDocument findDocument(String id) throws IOException {
    return preparedDocuments.findDocument(id);
  }

  @Override
  public long getPreparedEnd() {
    return preparedEnd;
  }

  private RecordPlan startPlan(IndexInfo index) {
    preparedDocuments.removeApplied();
    return new RecordPlan(encoder, preparedDocuments, index, epoch, term, preparedEnd);
  }

  /**
   * After a fast-forward the log can hold an object where the catalog has a leaf field. The catalog
   * cannot take that object's new properties, so this shard maps them alone.
   */
  private boolean mapFieldsLocally(RecordPlan plan, IndexInfo index) {
    Mapping required = plan.getRequiredMapping();
    if (required == null) {
      return false;
    }
    Mapping catalog = Mapping.parse(index.getMappingJson());
    boolean isLocal = catalog.mergeDynamic(required).equals(catalog);
    if (isLocal) {
      encoder.mergeMapping(required, index.getMappingVersion());
    }
    return isLocal;
  }

  private Preparation finishPlan(
      RecordPlan plan, RequestId requestId, List<WriteResult> results, byte[] attachment) {
    Mapping requiredMapping = plan.getRequiredMapping();
    if (requiredMapping != null) {
      return new MappingUpdateRequired(requiredMapping.toJson());
    }
    RecordBatch record = plan.encodeRecord(requestId, attachment);
    if (record != null) {
      preparedEnd = record.end();
    }
    return new Prepared(record, results);
  }

  private WriteResult planItem(RecordPlan plan, WriteItem item, IndexInfo index)
      throws IOException {
    String id = item.id();
    StoredDocument current = null;
    if (id != null) {
      checkNotReserved(id);
      current = plan.findDocument(id);
      checkPreconditions(item, id, current);
      if (item.type() == WriteItem.Type.CREATE && index.getRolledOverMillis() != 0) {
        return ROLLED_OVER;
      }
    }
    return switch (item.type()) {
      case CREATE, INDEX -> {
        var document = plan.parseSource(item.buffer(), item.sourceOffset(), item.sourceLength());
        yield plan.addOperation(Kind.INDEX, id, current, document, null);
      }
      case UPDATE -> planUpdate(plan, item, current);
      case DELETE -> plan.addOperation(Kind.DELETE, id, current, null, null);
    };
  }

  private Success planUpdate(RecordPlan plan, WriteItem item, @Nullable StoredDocument current) {
    UpdateBody body = UpdateBody.parse(item);
    byte[] source = current == null ? body.getUpsertSource() : body.applyTo(current.source());
    if (source != null) {
      ParsedDocument document = plan.parseSource(source, 0, source.length);
      return plan.addOperation(Kind.INDEX, item.id(), current, document, null);
    }
    if (current == null) {
      throw new ConvoyException(
          ErrorCode.DOCUMENT_MISSING, "[" + item.id() + "]: document missing");
    }
    return new Success(
        Outcome.NOOP, epoch, current.primaryTerm(), current.seqNo(), current.version());
  }

  private void checkNotReserved(String id) {

    GeneratedId generated = GeneratedId.parse(id, shardId.indexUuid());
    if (generated != null
        && (generated.epoch() > epoch
            || (generated.epoch() == epoch
                && generated.term() >= term
                && generated.seqNo() >= preparedEnd))) {
      throw createValidationError("id [" + id + "] is reserved for a later generated id");
    }
  }

  private static void checkPreconditions(
      WriteItem item, String id, @Nullable StoredDocument current) {
    if (item.type() == WriteItem.Type.CREATE && current != null) {
      throw createConflict(
          id, "document already exists (current version [" + current.version() + "])");
    }
    if (item.ifSeqNo() == WriteItem.UNCONDITIONAL
        || (current != null
            && current.seqNo() == item.ifSeqNo()
            && current.primaryTerm() == item.ifPrimaryTerm())) {
      return;
    }
    String actual =
        current == null
            ? "but no document was found"
            : "current document has seqNo [%d] and primary term [%d]"
                .formatted(current.seqNo(), current.primaryTerm());
    throw createConflict(
        id,
        "required seqNo [%d], primary term [%d]. %s"
            .formatted(item.ifSeqNo(), item.ifPrimaryTerm(), actual));
  }

  static ConvoyException createConflict(String id, String cause) {
    return new ConvoyException(
        ErrorCode.VERSION_CONFLICT, "[" + id + "]: version conflict, " + cause);
  }

  static ConvoyException createValidationError(String cause) {
    return new ConvoyException(
        ErrorCode.REQUEST_VALIDATION, "Validation Failed: 1: " + cause + ";");
  }
}
