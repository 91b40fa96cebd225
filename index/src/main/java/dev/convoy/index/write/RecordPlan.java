package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.document.MergeSection;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.OperationHeader;
import dev.convoy.index.document.ParsedDocument;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.Branch;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult.Success;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexWriter;
import org.jspecify.annotations.Nullable;

/**
 * The validated operations of one record. Nothing outside the plan changes before {@link
 * #encodeRecord}, so a plan that needs a mapping update is simply dropped.
 */
final class RecordPlan {
  private static final int ESTIMATED_OPERATION_BYTES = 64;
  private static final byte[] NO_ATTACHMENT = new byte[0];

  /** The total length of the sources that the planned updates produce, and of their paths. */
  long updatedSourceBytes;

  /** The sum of {@link ParsedDocument#getIndexedBytes} over the planned documents. */
  long indexedBytes;

  /** The limit for each document. A merged tail has none, since its writes were acknowledged. */
  long maxIndexedBytes = Long.MAX_VALUE;

  /** If present, the error of every source that has an unmapped field. */
  @Nullable ConvoyException newFieldRefusal;

  /** The errors of items that will run again. Later items of their ids fail with them. */
  final Map<String, ConvoyException> retryableErrorsById = new HashMap<>();

  private final RecordEncoder encoder;
  private final PreparedDocuments preparedDocuments;
  private final IndexInfo index;
  private final Branch branch;
  private final long firstSeqNo;
  private final Mapping initialMapping;
  private final List<PlannedOperation> operations = new ArrayList<>();
  private final Map<String, PlannedOperation> operationsById = new HashMap<>();
  private final Map<String, Long> maxVersionsById = new HashMap<>();
  private Mapping mapping;
  private long documentCapacity;

  RecordPlan(
      RecordEncoder encoder,
      PreparedDocuments preparedDocuments,
      IndexInfo index,
      Branch branch,
      long documentCapacity) {
    this.encoder = encoder;
    this.preparedDocuments = preparedDocuments;
    this.index = index;
    this.branch = branch;
    this.documentCapacity = documentCapacity;
    this.firstSeqNo = preparedDocuments.getLineage().getEnd();
    this.initialMapping = encoder.updateMapping(index);
    this.mapping = initialMapping;
  }

  Branch getBranch() {
    return branch;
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
            id,
            planned.seqNo,
            branch.incarnation(),
            planned.header.version(),
            planned.document.copySource());
  }

  /** Returns the highest version among the planned operations of {@code id}, or null. */
  @Nullable Long findPlannedVersion(String id) {
    return maxVersionsById.get(id);
  }

  /** Returns the version of a write over {@code replaced} for which the client chose none. */
  static long computeNextVersion(@Nullable StoredDocument replaced) {
    return replaced == null ? 1 : replaced.version() + 1;
  }

  /** Validates a source, or throws a 400. */
  ParsedDocument parseSource(byte[] buffer, int offset, int length) {
    return parseSource(buffer, offset, length, mapping, /* skipsViolations= */ false);
  }

  /** Like {@link #parseSource}, with the dynamic templates that {@code item} names. */
  ParsedDocument parseItem(WriteItem item) {
    Mapping base =
        item.dynamicTemplates().isEmpty()
            ? mapping
            : mapping.preferTemplates(item.dynamicTemplates());
    if (!base.equals(mapping)) {
      // Only the new fields may enter the index's mapping, and not the preferred templates.
      base =
          mapping.mergeDynamic(
              encoder
                  .parseSource(
                      item.buffer(),
                      item.sourceOffset(),
                      item.sourceLength(),
                      base,
                      index,
                      maxIndexedBytes,
                      false)
                  .getMapping());
    }
    return parseSource(
        item.buffer(),
        item.sourceOffset(),
        item.sourceLength(),
        base,
        /* skipsViolations= */ false);
  }

  /** Parses a source that another cluster has acknowledged under its own mapping. */
  ParsedDocument parseMergedSource(byte[] source) {
    return parseSource(source, 0, source.length, mapping, /* skipsViolations= */ true);
  }

  private ParsedDocument parseSource(
      byte[] buffer, int offset, int length, Mapping base, boolean skipsViolations) {
    if (documentCapacity <= 0) {
      throw ConvoyException.illegalArgument(
          "Number of documents in the shard cannot exceed [" + IndexWriter.MAX_DOCS + "]");
    }
    ParsedDocument document =
        encoder.parseSource(buffer, offset, length, base, index, maxIndexedBytes, skipsViolations);
    if (newFieldRefusal != null && !document.getMapping().equals(mapping)) {
      throw newFieldRefusal;
    }
    return document;
  }

  /**
   * Adds a put or a delete.
   *
   * @param replaced the result of {@link #findDocument}
   */
  Success addOperation(
      Operation.Kind kind,
      @Nullable String id,
      @Nullable StoredDocument replaced,
      @Nullable ParsedDocument document,
      long version,
      @Nullable MergeSection section) {
    long replacedSeqNo = replaced == null ? Operation.NO_SEQ_NO : replaced.seqNo();
    var header = new OperationHeader(kind, id, version, replacedSeqNo, section);
    var operation = new PlannedOperation(firstSeqNo + operations.size(), header, document);
    operations.add(operation);
    if (id != null) {
      operationsById.put(id, operation);
      maxVersionsById.merge(id, version, Math::max);
    }
    if (document != null) {
      mapping = document.getMapping();
      documentCapacity--;
      indexedBytes += document.getIndexedBytes();
    }
    return new Success(
        RecordResults.deriveOutcome(kind, replacedSeqNo),
        branch.epoch(),
        branch.incarnation(),
        operation.seqNo,
        version);
  }

  /** Adds an operation that leaves {@code document} its sequence number and version. */
  void addNoop(@Nullable StoredDocument document, @Nullable MergeSection section) {
    addNoop(document, document == null ? 1 : document.version(), section);
  }

  /** As the other overload. It raises the version of the id's record to {@code recordVersion}. */
  void addNoop(
      @Nullable StoredDocument document, long recordVersion, @Nullable MergeSection section) {
    var header =
        new OperationHeader(
            Operation.Kind.NOOP,
            document == null ? null : document.id(),
            recordVersion,
            Operation.NO_SEQ_NO,
            section);
    operations.add(new PlannedOperation(firstSeqNo + operations.size(), header, null));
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
      preparedDocuments.addOperation(
          operation.header.kind(), operation.header.id(), operation.seqNo);
      if (operation.header.mergeSection() instanceof MergeSection.Marks(HighWaterMarks marks)) {
        preparedDocuments.addMarks(marks);
      }
    }
    var record =
        RecordBatch.ofNextRecord(
            preparedDocuments.getLineage(), operations.size(), branch, requestId, body);
    preparedDocuments.addRecord(record);
    return record;
  }

  private record PlannedOperation(
      long seqNo, OperationHeader header, @Nullable ParsedDocument document) {}
}
