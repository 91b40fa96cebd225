package dev.convoy.index.document;

import com.google.protobuf.ByteString;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.LogLineage;
import dev.convoy.model.Origin;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.FieldPath;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Derives the record of one id from its operations. The write path therefore looks up neither
 * tombstones nor origins, and an update stores only the paths that it sets.
 */
public final class RecordFold {
  private RecordFold() {}

  /**
   * Returns {@code initial} after {@code operations}.
   *
   * @param operations in log order. They may omit a document that a put has replaced.
   * @param lineage covers the operations
   */
  public static DocumentRecord applyOperations(
      DocumentRecord initial,
      Iterator<Operation> operations,
      LogLineage lineage,
      DocumentSource documents) {
    DocumentOrigins origins = initial.origins();
    long version = initial.version();
    Operation lastDocument = null;
    while (operations.hasNext()) {
      Operation operation = operations.next();
      origins = applyOperation(origins, operation, findOrigin(operation, lineage), documents);
      version = Math.max(version, operation.version());
      lastDocument = operation.kind() == Operation.Kind.INDEX ? operation : lastDocument;
    }
    ByteString source = initial.withOrigins(origins).source();
    if (lastDocument != null && origins.isLive()) {
      source = ByteString.copyFrom(documents.readSource(lastDocument));
    }
    return new DocumentRecord(initial.id(), origins, version, source);
  }

  /** Returns the origins of an id whose only operation is a put at {@code origin}. */
  public static DocumentOrigins createPut(Origin origin, Consumer<FieldVisitor> visitValues) {
    var visitor = new TimestampVisitor(origin);
    visitValues.accept(visitor);
    return DocumentOrigins.NONE.applyPut(origin, visitor.event);
  }

  private static DocumentOrigins applyOperation(
      DocumentOrigins origins, Operation operation, Origin origin, DocumentSource documents) {
    MergeSection section = operation.readMergeSection();
    if (section instanceof MergeSection.Joined(DocumentOrigins joined)) {
      return joined;
    }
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
