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
import dev.convoy.model.Origin;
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
import org.jspecify.annotations.Nullable;

/** Translates one step of a tail merge into operations. */
final class MergePlan implements MergeWriter {
  private final RecordPlan plan;
  private final IndexInfo index;
  private final DocumentView logged;
  private @Nullable RecordBatch unchangedRecords;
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
    // A later put stores no origins, so an id's deletes need an operation of their own.
    boolean addsDelete =
        !origins.lastDelete().equals(Origin.NONE)
            && hasOtherDeletes(origins, findRecord(id).origins());
    byte[] source = record.source().toByteArray();
    var section = new MergeSection.Joined(origins);
    // A higher version than the client's would refuse that client's next write.
    boolean isVersioned = origins.versioning() != null;
    long version =
        isVersioned
            ? record.version()
            : Math.max(record.version(), RecordPlan.computeNextVersion(current));
    if (!record.isLive()) {
      plan.addOperation(Kind.DELETE, id, current, null, version, section);
    } else if (current != null
        && Arrays.equals(current.source(), source)
        && (!isVersioned || current.version() == version)) {
      plan.addNoop(current, section);
    } else {
      ParsedDocument document = plan.parseMergedSource(source);
      plan.addOperation(Kind.INDEX, id, current, document, version, section);
      if (addsDelete) {
        plan.addNoop(findDocument(id), section);
      }
      return document.getViolation();
    }
    return null;
  }

  @Override
  public @Nullable String putDocument(String id, ByteString source) {
    ParsedDocument document = plan.parseMergedSource(source.toByteArray());
    StoredDocument current = findDocument(id);
    plan.addOperation(
        Kind.INDEX, id, current, document, RecordPlan.computeNextVersion(current), null);
    return document.getViolation();
  }

  @Override
  public @Nullable String putVersionedDocument(
      String id, ByteString source, ExternalVersion version) {
    ParsedDocument document = plan.parseMergedSource(source.toByteArray());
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
  public void discard() {
    isDiscarded = true;
  }

  private static boolean hasOtherDeletes(DocumentOrigins joined, DocumentOrigins current) {
    return joined.lastDelete().isAfter(current.lastDelete())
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
