package dev.convoy.index.document;

import com.google.protobuf.ByteString;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.LogLineage;
import dev.convoy.model.Origin;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.DocumentView;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.FieldPath;
import dev.convoy.model.merge.OperationSet;
import dev.convoy.model.merge.RecordedOperation;
import dev.convoy.model.merge.RecordedOperation.Kind;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives the record of one id from its operations. The write path therefore looks up neither
 * tombstones nor origins, and an update stores only the paths that it sets.
 */
public final class RecordFold {
  private final DocumentRecord initial;
  private final DocumentSource documents;
  private final boolean tracksAllOperations;
  private DocumentOrigins origins;
  private long version;
  private @Nullable Operation lastDocument;

  /**
   * Unless it tracks all operations: empty, or a join's set and the updates since, without values.
   */
  private OperationSet operationSet;

  private RecordFold(
      DocumentRecord initial, DocumentSource documents, boolean tracksAllOperations) {
    this.initial = initial;
    this.documents = documents;
    this.tracksAllOperations = tracksAllOperations;
    origins = initial.origins();
    version = initial.version();
    operationSet = selectOperations(initial);
  }

  /**
   * Returns {@code initial} after {@code operations}.
   *
   * @param operations in log order. They may omit a document that a put has replaced, but with
   *     {@code tracksAllOperations} only if that put has no external version.
   * @param lineage covers the operations
   * @param tracksAllOperations whether the result is for {@link
   *     DocumentView#findRecordWithOperations}
   */
  public static DocumentRecord applyOperations(
      DocumentRecord initial,
      Iterator<Operation> operations,
      LogLineage lineage,
      DocumentSource documents,
      boolean tracksAllOperations) {
    var fold = new RecordFold(initial, documents, tracksAllOperations);
    operations.forEachRemaining(
        operation -> fold.addOperation(operation, findOrigin(operation, lineage)));
    var record = new DocumentRecord(initial.id(), fold.origins, fold.version, fold.readSource());
    return fold.operationSet.isEmpty() ? record : record.withOperations(fold.operationSet);
  }

  /** Returns the origins of an id whose only operation is a put at {@code origin}. */
  public static DocumentOrigins createPut(Origin origin, Consumer<FieldVisitor> visitValues) {
    var visitor = new TimestampVisitor(origin);
    visitValues.accept(visitor);
    return DocumentOrigins.NONE.applyPut(origin, visitor.event);
  }

  private void addOperation(Operation operation, Origin origin) {
    MergeSection section = operation.readMergeSection();
    version = Math.max(version, operation.version());
    if (section instanceof MergeSection.Joined(DocumentOrigins joined, OperationSet joinedSet)) {
      origins = joined;
      operationSet =
          selectOperations(
              new DocumentRecord(initial.id(), joined, version, ByteString.EMPTY, joinedSet));
    } else {
      if (!(section instanceof MergeSection.Replay)) {
        boolean isTracked =
            tracksAllOperations
                || (!operationSet.isEmpty() && section instanceof MergeSection.Update);
        operationSet =
            isTracked
                ? operationSet.appendOperation(
                    describeOperation(operation, section, origin), this::readSource)
                : OperationSet.EMPTY;
      }
      origins = computeOrigins(operation, section, origin);
    }
    lastDocument = operation.kind() == Operation.Kind.INDEX ? operation : lastDocument;
  }

  private OperationSet selectOperations(DocumentRecord record) {
    if (tracksAllOperations) {
      return record.listOperations();
    }
    return record.operations().isEmpty() ? OperationSet.EMPTY : record.operations().eraseValues();
  }

  private ByteString readSource() {
    if (!origins.isLive()) {
      return ByteString.EMPTY;
    }
    return lastDocument == null
        ? initial.source()
        : ByteString.copyFrom(documents.readSource(lastDocument));
  }

  private static RecordedOperation describeOperation(
      Operation operation, @Nullable MergeSection section, Origin origin) {
    boolean isDelete = operation.kind() == Operation.Kind.DELETE;
    if (section instanceof MergeSection.Versioned versioned) {
      return RecordedOperation.createExternal(
          origin, !isDelete, new ExternalVersion(operation.version(), versioned.allowsEqual()));
    }
    if (section instanceof MergeSection.Update(List<FieldPath> paths)) {
      Kind kind = operation.kind() == Operation.Kind.NOOP ? Kind.NOOP : Kind.UPDATE;
      return RecordedOperation.createInternal(origin, kind, operation.version(), paths);
    }
    return RecordedOperation.createInternal(
        origin, isDelete ? Kind.DELETE : Kind.PUT, operation.version(), List.of());
  }

  private DocumentOrigins computeOrigins(
      Operation operation, @Nullable MergeSection section, Origin origin) {
    if (section instanceof MergeSection.Update(List<FieldPath> paths)) {
      return origins.applyUpdate(origin, paths);
    }
    if (section instanceof MergeSection.Replay) {
      return origins.applyReplay(origin);
    }
    if (section instanceof MergeSection.Versioned(boolean allowsEqual, Origin firstPut)) {
      return origins.applyVersioned(
          origin,
          operation.kind() == Operation.Kind.INDEX,
          new ExternalVersion(operation.version(), allowsEqual),
          firstPut);
    }
    boolean isEventChange = section instanceof MergeSection.EventChange;
    if (operation.kind() == Operation.Kind.DELETE) {
      return isEventChange ? origins.applyEventDelete(origin) : origins.applyDelete(origin);
    }
    // A backing index logs a no-op update as a put of the current source.
    EventVersion event = origins.event().withOrigin(origin);
    if (operation.kind() == Operation.Kind.INDEX) {
      var visitor = new TimestampVisitor(origin);
      documents.visitValues(operation, visitor);
      event = visitor.event;
    }
    return isEventChange
        ? origins.applyEventUpdate(origin, event)
        : origins.applyPut(origin, event);
  }

  /**
   * The first release gave a second history of an epoch a number above every real epoch. Such an
   * origin would follow all later writes, so the operation's position takes its place.
   */
  private static Origin findOrigin(Operation operation, LogLineage lineage) {
    var position = new Origin(lineage.getBranch(operation.seqNo()), operation.seqNo());
    Origin reapplied = operation.reappliedOrigin();
    return reapplied == null || reapplied.isAfter(position) ? position : reapplied;
  }

  private static final class TimestampVisitor implements FieldVisitor {
    private final Origin origin;
    EventVersion event = EventVersion.NONE;

    TimestampVisitor(Origin origin) {
      this.origin = origin;
    }

    @Override
    public void visitLong(MappedField field, long value) {
      if (!event.isPresent() && field.name().equals(Mapping.TIMESTAMP_FIELD)) {
        event = new EventVersion(origin, value);
      }
    }

    @Override
    public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {}

    @Override
    public void visitText(MappedField field, byte[] bytes, int offset, int length) {}

    @Override
    public void visitGeoPoint(MappedField field, int latitude, int longitude) {}
  }
}
