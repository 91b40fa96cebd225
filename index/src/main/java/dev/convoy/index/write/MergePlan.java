package dev.convoy.index.write;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.document.MergeSection;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.Operation.Kind;
import dev.convoy.index.document.ParsedDocument;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.Branch;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.DocumentView;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Translates one step of a tail merge into operations. */
final class MergePlan implements MergeWriter {
  private final RecordPlan plan;
  private final IndexInfo index;
  private final DocumentView logged;
  private @Nullable RecordBatch unchangedRecords;
  private final Set<String> unindexedPaths = new HashSet<>();
  private boolean isDiscarded;

  MergePlan(RecordPlan plan, IndexInfo index, DocumentView logged) {
    this.plan = plan;
    this.index = index;
    this.logged = logged;
  }

  @Nullable RecordBatch getUnchangedRecords() {
    return unchangedRecords;
  }

  boolean isDiscarded() {
    return isDiscarded;
  }

  @Override
  public LogLineage getLineage() {
    return logged.getLineage();
  }

  @Override
  public DocumentRecord findRecord(String id) {
    return logged.findRecord(id);
  }

  @Override
  public DocumentRecord findRecordWithOperations(String id) {
    return logged.findRecordWithOperations(id);
  }

  @Override
  public Branch getBranch() {
    return plan.getBranch();
  }

  @Override
  public boolean agreesWithMapping(RecordBatch records) {
    var mappings = new ArrayList<Mapping>();
    for (RecordCursor record = records.openCursor(); record.next(); ) {
      Operation.forEachInRecord(
          record,
          operation -> {
            if (operation.hasMapping()) {
              mappings.add(operation.readMapping());
            }
          });
    }
    return mappings.stream().allMatch(this::agreesWithCatalog);
  }

  @Override
  public void appendUnchanged(RecordBatch records) {
    unchangedRecords = records;
  }

  @Override
  public @Nullable String putRecord(DocumentRecord record) {
    String id = record.id();
    DocumentOrigins origins = record.origins();
    StoredDocument current = findDocument(id);
    long version = selectVersion(record, current);
    var section = new MergeSection.Joined(origins, record.operations());
    // Erasure counts replaced documents, so the values of the operation set need to replace one.
    boolean needsGarbage = record.operations().countValueBytes() > 0;
    byte[] source = record.source().toByteArray();
    if (record.isLive()
        && current != null
        && !needsGarbage
        && Arrays.equals(current.source(), source)
        && (origins.findExternalVersion() == null || current.version() == version)) {
      plan.addNoop(current, Math.max(current.version(), record.version()), section);
      return null;
    }
    ParsedDocument document = record.isLive() ? parseSource(source) : null;
    if (needsGarbage && current == null) {
      plan.addOperation(Kind.INDEX, id, null, parseSource(new byte[] {'{', '}'}), version, section);
      current = findDocument(id);
    }
    plan.addOperation(
        document == null ? Kind.DELETE : Kind.INDEX, id, current, document, version, section);
    if (document == null) {
      return null;
    }
    // A later put stores no origins, so an id's deletes need an operation of their own.
    if (hasOtherDeletes(origins, findRecord(id).origins())) {
      plan.addNoop(findDocument(id), section);
    }
    return document.getViolation();
  }

  /**
   * A changed document gets the next version, unless a client has chosen its versions: a higher one
   * would refuse that client's next write. So would one in a hidden index, when it is joined again.
   */
  private long selectVersion(DocumentRecord record, @Nullable StoredDocument current) {
    return record.origins().versioning() != null
            || index.getMergedInto() != 0
            || (!record.isLive() && index.getStream().isEmpty())
        ? record.version()
        : Math.max(record.version(), RecordPlan.computeNextVersion(current));
  }

  @Override
  public @Nullable String putDocument(String id, ByteString source) {
    ParsedDocument document = parseSource(source.toByteArray());
    StoredDocument current = findDocument(id);
    plan.addOperation(
        Kind.INDEX, id, current, document, RecordPlan.computeNextVersion(current), null);
    return document.getViolation();
  }

  @Override
  public @Nullable String putVersionedDocument(
      String id, ByteString source, ExternalVersion version) {
    ParsedDocument document = parseSource(source.toByteArray());
    var section =
        new MergeSection.Versioned(
            version.allowsEqual(), findRecord(id).origins().findFirstPut(version));
    plan.addOperation(Kind.INDEX, id, findDocument(id), document, version.value(), section);
    return document.getViolation();
  }

  @Override
  public void putMarks(HighWaterMarks marks) {
    plan.addNoop(null, new MergeSection.Marks(marks));
  }

  /** Plans a {@link MergeSection.Reset}, after which nothing may be planned. */
  @Override
  public void putReset() {
    plan.addNoop(null, new MergeSection.Reset());
  }

  @Override
  public Set<String> listUnindexedPaths() {
    return unindexedPaths;
  }

  private ParsedDocument parseSource(byte[] source) {
    try {
      ParsedDocument document = plan.parseMergedSource(source);
      unindexedPaths.addAll(document.listUnindexedPaths());
      return document;
    } catch (ConvoyException refusal) {
      unindexedPaths.add("");
      throw refusal;
    }
  }

  @Override
  public void discard() {
    isDiscarded = true;
  }

  private static boolean hasOtherDeletes(DocumentOrigins joined, DocumentOrigins current) {
    return !joined.lastDelete().equals(current.lastDelete())
        || joined.getUnversionedDelete().isAfter(current.getUnversionedDelete())
        || !joined.lifetime().firstDelete().equals(current.lifetime().firstDelete());
  }

  /** A field that the catalog lacks could get another type from a write to another shard. */
  private boolean agreesWithCatalog(Mapping mapping) {
    Mapping catalog = Mapping.parse(index.getMappingJson());
    try {
      var _ = catalog.merge(mapping);
      // An update that omits `enabled` conflicts with nothing, so each side must be the update.
      var _ = mapping.merge(catalog);
      return catalog.mergeDynamic(mapping).equals(catalog);
    } catch (ConvoyException conflict) {
      return false;
    }
  }

  private @Nullable StoredDocument findDocument(String id) {
    try {
      return plan.findDocument(id);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
