package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.ShardStatistics;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.document.EventTimestamps;
import dev.convoy.index.document.MergeSection;
import dev.convoy.index.document.Operation.Kind;
import dev.convoy.index.document.ParsedDocument;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.Branch;
import dev.convoy.model.ByteOrderMark;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.WriteResult.Failure;
import dev.convoy.model.WriteResult.Outcome;
import dev.convoy.model.WriteResult.Success;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventRules;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexWriter;
import org.jspecify.annotations.Nullable;

/**
 * Implements the semantics of index, create, update and delete on a primary. The coordinator has
 * checked the syntax of ids and options.
 */
public final class PrimaryWriter implements ShardWriter {

  private static final Failure RECORD_FULL =
      new Failure(new ConvoyException(ErrorCode.RECORD_FULL, "the earlier items fill one record"));

  /** Bounds a record, because a small update can rewrite a large source. */
  private static final int MAX_UPDATED_SOURCE_BYTES = 4 << 20;

  private static final int LARGE_SOURCE_BYTES = 256 << 10;

  private final ShardId shardId;
  private final WriteLimits limits;
  private final DocumentLookup lookup;
  private final RecordEncoder encoder;
  private final PreparedDocuments preparedDocuments;
  private Branch branch;
  private FeatureLevel featureLevel = FeatureLevel.LATEST;
  private EventRules eventRules = EventRules.NONE;

  /** {@code decoder} must have scanned exactly the applied records. */
  public PrimaryWriter(
      ShardId shardId,
      long epoch,
      long term,
      RecordDecoder decoder,
      DocumentLookup lookup,
      WriteLimits limits) {
    this.shardId = shardId;
    this.limits = limits;
    this.branch = new Branch(epoch, term);
    this.lookup = lookup;
    this.encoder = new RecordEncoder(decoder);
    this.preparedDocuments = new PreparedDocuments(shardId, encoder, lookup, decoder.getLineage());
  }

  @Override
  public boolean enterBranch(Branch newBranch) {
    boolean isAllowed = getLineage().allowsBranch(newBranch);
    branch = isAllowed ? newBranch : branch;
    return isAllowed;
  }

  @Override
  public void setFeatureLevel(FeatureLevel level) {
    featureLevel = level;
  }

  @Override
  public void setEventRules(EventRules rules) {
    eventRules = rules;
  }

  @Override
  public void removeAppliedRecords() {
    preparedDocuments.removeApplied();
  }

  @Override
  public LogLineage getLineage() {
    return preparedDocuments.getLineage();
  }

  @Override
  public Preparation prepare(RequestId requestId, List<WriteItem> items, IndexInfo index)
      throws IOException {
    return prepareItems(startPlan(index), requestId, items, index);
  }

  @Override
  public Preparation prepareWithoutNewFields(
      RequestId requestId, List<WriteItem> items, IndexInfo index, ConvoyException refusal)
      throws IOException {
    RecordPlan plan = startPlan(index);
    plan.newFieldRefusal = refusal;
    return prepareItems(plan, requestId, items, index);
  }

  private Preparation prepareItems(
      RecordPlan plan, RequestId requestId, List<WriteItem> items, IndexInfo index)
      throws IOException {
    plan.maxIndexedBytes = limits.maxIndexedBytes;
    var results = new ArrayList<WriteResult>(items.size());
    try {
      try (var records = new LoggedRecords(preparedDocuments, lookup, branch.epoch())) {
        for (WriteItem item : items) {
          try {
            results.add(isFull(plan) ? RECORD_FULL : planItem(plan, item, index, records));
          } catch (ConvoyException e) {
            if (e.isRetryable() && item.id() != null) {
              plan.retryableErrorsById.putIfAbsent(item.id(), e);
            }
            results.add(new Failure(e));
          }
        }
      }
      if (mapFieldsLocally(plan, index)) {
        return prepare(requestId, items, index);
      }
      return finishPlan(plan, requestId, results, RecordResults.encodeAttachment(results));
    } finally {
      if (limits.largeUpdateLock.isHeldByCurrentThread()) {
        limits.largeUpdateLock.unlock();
      }
    }
  }

  private boolean isFull(RecordPlan plan) {
    return plan.updatedSourceBytes > MAX_UPDATED_SOURCE_BYTES
        || plan.indexedBytes > limits.maxRecordIndexedBytes;
  }

  @Override
  public List<WriteResult> recoverResults(RecordBatch record, List<WriteItem> items) {
    List<WriteResult> results = RecordResults.recoverResults(record, getLineage());
    if (results.size() != items.size()) {
      throw new IllegalStateException(
          "the record at seqNo %d of shard %s has %d results, but the retry has %d items"
              .formatted(record.firstSeqNo(), shardId, results.size(), items.size()));
    }
    return results;
  }

  @Override
  public Preparation prepareMerge(Consumer<MergeWriter> step, IndexInfo index) throws IOException {
    RecordPlan plan = startPlan(index);
    MergePlan merge;
    try (RecordSnapshot snapshot = lookup.acquireRecords()) {
      merge = new MergePlan(plan, index, preparedDocuments.createView(snapshot));
      step.accept(merge);
    }
    if (merge.isDiscarded()) {
      return new Prepared(null, List.of());
    }
    RecordBatch records = merge.getUnchangedRecords();
    if (records != null) {
      encoder.skipRecords(records);
      preparedDocuments.addMergedRecords(records);
      return new Prepared(records, List.of());
    }
    return mapFieldsLocally(plan, index)
        ? prepareMerge(step, index)
        : finishPlan(plan, RequestId.INTERNAL, List.of(), new byte[0]);
  }

  @Override
  public @Nullable StoredDocument findDocument(String id) throws IOException {
    return preparedDocuments.findDocument(id);
  }

  @Override
  public long getPreparedEnd() {
    return getLineage().getEnd();
  }

  private RecordPlan startPlan(IndexInfo index) throws IOException {
    preparedDocuments.removeApplied();
    if (!branch.isInitialLevel()) {
      encoder.setLevel(featureLevel);
    }
    return new RecordPlan(encoder, preparedDocuments, index, branch, computeDocumentCapacity());
  }

  /** Returns a number of documents that can be added before Lucene refuses to read the shard. */
  private long computeDocumentCapacity() throws IOException {
    long end = getPreparedEnd();
    if (end < IndexWriter.MAX_DOCS / 2) {
      return IndexWriter.MAX_DOCS - end;
    }
    long unappliedCount = end - lookup.getAppliedEnd();
    ShardStatistics statistics = lookup.getStatistics();
    return IndexWriter.MAX_DOCS
        - unappliedCount
        - statistics.documentCount()
        - statistics.deletedCount();
  }

  /**
   * After a region failover the log can hold an object where the catalog has a leaf field. The
   * catalog cannot take that object's new properties, so this shard maps them alone.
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
    return new Prepared(plan.encodeRecord(requestId, attachment), results);
  }

  private WriteResult planItem(
      RecordPlan plan, WriteItem item, IndexInfo index, LoggedRecords records) throws IOException {
    String id = item.id();
    StoredDocument current = null;
    MergeSection section = createEventSection();
    if (id != null) {
      checkNotReserved(id);
      ConvoyException earlierError = plan.retryableErrorsById.get(id);
      if (earlierError != null) {
        throw earlierError;
      }
      current = plan.findDocument(id);
      if ((current != null && eventRules.defersWrite(item, current.seqNo()))
          || (index.getIncomplete() && dependsOnTail(item, current, records))) {
        throw WriteErrors.createOutstandingTailError(id);
      }
      if (index.getIncomplete()
          && current != null
          && item.isReplayOf(current.source())
          && !records.isOfCurrentEpoch(current)) {
        // A record has one replay, and a late delete would restore the source of the earlier one.
        if (!records.findRecord(id).origins().lifetime().replayedSource().isEmpty()) {
          throw WriteErrors.createOutstandingTailError(id);
        }
        plan.addNoop(current, new MergeSection.Replay());
      }
      checkPreconditions(item, id, current);
      if (item.externalVersion() != null) {
        section = checkExternalVersion(plan, id, item.externalVersion(), records);
      }
      if (RetryWindow.isClosedTo(index, item)) {
        return WriteErrors.ROLLED_OVER;
      }
    }
    return switch (item.type()) {
      case CREATE, INDEX -> {
        checkNoByteOrderMark(item);
        var document = plan.parseItem(item);
        document.checkAdmission();
        checkTimestampUnchanged(current, document, index);
        yield addWrite(
            plan,
            item,
            current,
            document,
            current == null && item.externalVersion() == null ? null : section);
      }
      case UPDATE -> planUpdate(plan, item, current, index);
      case DELETE -> addWrite(plan, item, current, null, section);
    };
  }

  /** Adds a put of {@code document}, or a delete if that is null. */
  private static Success addWrite(
      RecordPlan plan,
      WriteItem item,
      @Nullable StoredDocument current,
      @Nullable ParsedDocument document,
      @Nullable MergeSection section) {
    ExternalVersion external = item.externalVersion();
    return plan.addOperation(
        document == null ? Kind.DELETE : Kind.INDEX,
        item.id(),
        current,
        document,
        external == null ? RecordPlan.computeNextVersion(current) : external.value(),
        section);
  }

  /** Returns the section of the accepted operation. */
  private static MergeSection checkExternalVersion(
      RecordPlan plan, String id, ExternalVersion external, LoggedRecords records)
      throws IOException {
    Long planned = plan.findPlannedVersion(id);
    if (planned != null && !external.replaces(planned)) {
      throw external.createConflict(id, planned);
    }
    DocumentRecord logged = records.findRecord(id);
    if (!logged.accepts(external)) {
      throw external.createConflict(id, logged.version());
    }
    return new MergeSection.Versioned(
        external.allowsEqual(), logged.origins().findFirstPut(external));
  }

  private @Nullable MergeSection createEventSection() {
    return eventRules.recordsLifetimes() ? new MergeSection.EventChange() : null;
  }

  /** A backing index logs an update as a put, so that removing a duplicate leaves no fragment. */
  private Success planUpdate(
      RecordPlan plan, WriteItem item, @Nullable StoredDocument current, IndexInfo index) {
    UpdateBody body = UpdateBody.parse(item);
    byte[] source = current == null ? body.getUpsertSource() : applyUpdate(body, current);
    MergeSection section = createEventSection();
    if (!branch.isInitialLevel() && index.getStream().isEmpty()) {
      long pathBytes = body.measurePaths(current == null);
      if (pathBytes > limits.maxPathBytes) {
        throw new ConvoyException(
            ErrorCode.CONTENT_TOO_LONG,
            "the full paths of the updated values take %d bytes; the limit is %d"
                .formatted(pathBytes, limits.maxPathBytes));
      }
      plan.updatedSourceBytes += pathBytes;
      section = new MergeSection.Update(body.listPaths(current == null));
    }
    if (source != null) {
      ParsedDocument document = plan.parseSource(source, 0, source.length);
      document.checkAdmission();
      checkTimestampUnchanged(current, document, index);
      plan.updatedSourceBytes += source.length;
      return addWrite(plan, item, current, document, section);
    }
    if (current == null) {
      throw new ConvoyException(
          ErrorCode.DOCUMENT_MISSING, "[" + item.id() + "]: document missing");
    }
    if (!branch.isInitialLevel()) {
      // A tail may hold an earlier write of other values, which this update must override.
      plan.addNoop(current, section);
    }
    return new Success(
        Outcome.NOOP, branch.epoch(), current.primaryTerm(), current.seqNo(), current.version());
  }

  /** Returns null for a no-op. A source that is already above the limit may only shrink or stay. */
  private byte @Nullable [] applyUpdate(UpdateBody body, StoredDocument current) {
    int currentLength = current.source().length;
    if (currentLength >= LARGE_SOURCE_BYTES && !limits.largeUpdateLock.isHeldByCurrentThread()) {
      limits.largeUpdateLock.lock();
    }
    byte[] source = body.applyTo(current.source());
    if (source != null && source.length > Math.max(currentLength, limits.maxDocumentBytes)) {
      throw new ConvoyException(
          ErrorCode.CONTENT_TOO_LONG,
          "the updated document of %d bytes exceeds the limit of %d bytes"
              .formatted(source.length, limits.maxDocumentBytes));
    }
    return source;
  }

  /**
   * The coordinator has removed one mark. The parser would skip another, and it would be stored.
   */
  private static void checkNoByteOrderMark(WriteItem item) {
    int start = item.sourceOffset();
    if (ByteOrderMark.skipMark(item.buffer(), start, start + item.sourceLength()) != start) {
      throw Mapping.createParsingError(
          "failed to parse: the source starts with more than one byte order mark");
    }
  }

  /** A replay finds an event by its id and the timestamp that it was created with. */
  private static void checkTimestampUnchanged(
      @Nullable StoredDocument current, ParsedDocument replacement, IndexInfo index) {
    if (current == null || index.getStream().isEmpty()) {
      return;
    }
    EventTimestamps timestamps = EventTimestamps.forIndex(index);
    OptionalLong currentMillis =
        timestamps.findMillis(current.source(), 0, current.source().length);
    if (currentMillis.isPresent() && !currentMillis.equals(timestamps.findMillis(replacement))) {
      throw ConvoyException.illegalArgument(
          "[%s]: the [@timestamp] of an event in a data stream cannot change; delete the event and create it again"
              .formatted(current.id()));
    }
  }

  private void checkNotReserved(String id) {

    GeneratedId generated = GeneratedId.parse(id, shardId.indexUuid());
    if (generated != null && mayGenerateLater(generated)) {
      throw createValidationError("id [" + id + "] is reserved for a later generated id");
    }
  }

  private boolean mayGenerateLater(GeneratedId id) {
    if (!branch.isInitialLevel()) {
      return id.term() == branch.incarnation() && id.seqNo() >= getPreparedEnd();
    }
    return id.epoch() > branch.epoch()
        || (id.epoch() == branch.epoch()
            && id.term() >= branch.incarnation()
            && id.seqNo() >= getPreparedEnd());
  }

  private static boolean dependsOnTail(
      WriteItem item, @Nullable StoredDocument current, LoggedRecords records) throws IOException {
    return item.dependsOnTail(
            current == null ? null : current.source(),
            () -> UpdateBody.parse(item).getUpsertSource() != null)
        && (current == null || !records.isOfCurrentEpoch(current));
  }

  private static void checkPreconditions(
      WriteItem item, String id, @Nullable StoredDocument current) {
    if (item.type() == WriteItem.Type.CREATE && current != null) {
      throw WriteErrors.createExistenceConflict(id, current.version());
    }
    if (item.ifSeqNo() == WriteItem.UNCONDITIONAL
        || (current == null
            && item.type() == WriteItem.Type.UPDATE
            && UpdateBody.parse(item).getUpsertSource() == null)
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
