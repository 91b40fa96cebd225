package dev.convoy.protocol.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Origin;
import dev.convoy.model.SourceObject;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.OperationSet;
import dev.convoy.model.merge.RecordedOperation;
import dev.convoy.model.merge.RecordedOperation.Kind;
import dev.convoy.model.merge.Versioning;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Joins two records of a plain index. It takes the union of their operations, and repeats the check
 * of each external version in origin order. {@link RecordJoin} then joins what remains.
 */
final class VersionJoin {
  private VersionJoin() {}

  static DocumentRecord joinRecords(DocumentRecord own, DocumentRecord offered) {
    OperationSet ownOperations = own.listOperations();
    OperationSet offeredOperations = offered.listOperations();
    OperationSet union = ownOperations.computeUnion(offeredOperations);
    if (union.streamOperations().noneMatch(RecordedOperation::isExternal)) {
      return RecordJoin.joinRecords(own, offered).withOperations(union);
    }
    union =
        ownOperations
            .attachValues(own.source())
            .computeUnion(offeredOperations.attachValues(offered.source()));
    var check = new VersionCheck();
    union.operations().forEach(check::addOperation);
    OperationSet checked = markRefused(union, check.refused).limitExternalValues();
    // The join takes the source of its first matching side, which should have the client's bytes.
    boolean isOwnFirst = !hasRefusedOperation(own, checked);
    DocumentRecord joined =
        RecordJoin.joinRecords(
            voidRefused(isOwnFirst ? own : offered, checked),
            voidRefused(isOwnFirst ? offered : own, checked));
    long version = Math.max(joined.version(), check.computeCurrentVersion());
    return new DocumentRecord(joined.id(), joined.origins(), version, joined.source())
        .withOperations(checked);
  }

  /**
   * Returns what {@code side} alone would be without the operations that {@code joined} has
   * refused, or null if that restores no values. The other side can displace those too.
   */
  static @Nullable DocumentRecord findRestoredVersion(DocumentRecord side, DocumentRecord joined) {
    return hasRefusedOperation(side, joined.operations())
        ? undoOperations(side, joined.operations()::isRefused)
        : null;
  }

  /**
   * Like {@link #findRestoredVersion}, if {@link ForgottenBranches} has given the last operation of
   * {@code stored} the origin of {@code reordered}. The values that it replaced did not move.
   */
  static @Nullable DocumentRecord findUnmovedVersion(
      DocumentRecord stored, DocumentRecord reordered, DocumentRecord joined) {
    Origin base = stored.origins().base();
    return !base.equals(reordered.origins().base())
            && hasRefusedOperation(reordered, joined.operations())
        ? undoOperations(stored, origin -> origin.branch().equals(base.branch()))
        : null;
  }

  /** Returns null if {@code record} keeps no replaced values. */
  private static @Nullable DocumentRecord undoOperations(
      DocumentRecord record, Predicate<Origin> isRefused) {
    OperationSet operations = record.operations();
    if (operations.countValueBytes() == 0) {
      return null;
    }
    List<Origin> refused =
        operations
            .streamOperations()
            .filter(RecordedOperation::isExternal)
            .map(RecordedOperation::origin)
            .filter(isRefused)
            .toList();
    return voidRefused(record, operations.attachValues(record.source()).markRefused(refused));
  }

  /**
   * Returns whether the put at {@code origin}, which {@code joined} lacks, has lost by its external
   * {@code version} to another such write or to a delete. It is then no conflict. An earlier write
   * that it has replaced, as with {@code external_gte}, does not count.
   */
  static boolean isOrderedByVersion(Origin origin, ExternalVersion version, DocumentRecord joined) {
    return joined
        .listOperations()
        .streamOperations()
        .filter(other -> !other.origin().equals(origin))
        .filter(
            other ->
                origin.isAfter(other.origin())
                    ? !version.replaces(other.version()) || joined.operations().isRefused(origin)
                    : !other.isRefused())
        .anyMatch(
            other ->
                other.isExternal()
                    ? other.version() >= version.value()
                    : other.kind() == Kind.DELETE && other.version() > version.value());
  }

  /**
   * Marks the {@code refused} operations, apart from one that has replaced values which are erased.
   * That one stays in effect, so that the document is always one that clients have written.
   */
  private static OperationSet markRefused(OperationSet union, NavigableSet<Origin> refused) {
    OperationSet checked = union.markRefused(refused);
    Origin replacing =
        checked.listDocumentOperations().stream()
            .filter(operation -> operation.values().isEmpty())
            .findFirst()
            .map(erased -> refused.higher(erased.origin()))
            .orElse(null);
    if (replacing == null) {
      return checked;
    }
    refused.remove(replacing);
    return markRefused(union, refused);
  }

  private static boolean hasRefusedOperation(DocumentRecord side, OperationSet checked) {
    DocumentOrigins origins = side.origins();
    return (origins.findExternalVersion() != null && checked.isRefused(origins.base()))
        || (origins.lastDelete().isAfter(origins.getUnversionedDelete())
            && checked.isRefused(origins.lastDelete()));
  }

  /** Returns {@code side}, or the result of {@code checked} if that refuses a part of it. */
  private static DocumentRecord voidRefused(DocumentRecord side, OperationSet checked) {
    if (!hasRefusedOperation(side, checked)) {
      return side;
    }
    DocumentOrigins origins =
        DocumentOrigins.NONE.withVersioning(new Versioning(null, Origin.NONE));
    for (RecordedOperation operation : checked.operations()) {
      boolean isErased = operation.setsValues() && operation.values().isEmpty();
      if (!operation.isRefused() && !isErased) {
        origins = applyOperation(origins, operation);
      }
    }
    if (origins.base().equals(side.origins().base())) {
      origins = origins.withLifetime(side.origins().lifetime());
    }
    Origin base = origins.base();
    List<RecordedOperation> valued =
        checked
            .streamOperations()
            .filter(operation -> !operation.values().isEmpty() && !base.isAfter(operation.origin()))
            .toList();
    return new DocumentRecord(side.id(), origins, side.version(), buildSource(valued));
  }

  private static DocumentOrigins applyOperation(
      DocumentOrigins origins, RecordedOperation operation) {
    Origin origin = operation.origin();
    ExternalVersion version = operation.findExternalVersion();
    if (version != null) {
      return origins.applyVersioned(
          origin, operation.kind() == Kind.PUT, version, origins.findFirstPut(version));
    }
    return switch (operation.kind()) {
      case PUT -> origins.applyPut(origin, EventVersion.NONE);
      case DELETE -> origins.applyDelete(origin);
      case UPDATE, NOOP -> origins.applyUpdate(origin, operation.paths());
    };
  }

  /** A put without later updates keeps its bytes. */
  private static ByteString buildSource(List<RecordedOperation> operations) {
    if (operations.isEmpty() || !operations.getLast().isUpdate()) {
      return operations.isEmpty() ? ByteString.EMPTY : operations.getLast().values();
    }
    var document = new SourceObject();
    for (RecordedOperation operation : operations) {
      SourceObject values = SourceObject.parse(operation.values().toByteArray());
      if (!operation.isUpdate()) {
        document = values;
      }
      for (var path : operation.paths()) {
        path.copyValue(values, document);
      }
    }
    return ByteString.copyFrom(document.toBytes());
  }

  /**
   * Checks external versions in origin order. It compares acknowledged versions, so the writes
   * without a version of different leaders do not add up.
   */
  private static final class VersionCheck {
    /** The operations that this check refuses, and that were not refused before. */
    final NavigableSet<Origin> refused = new TreeSet<>();

    private long highestVersion = RecordedOperation.UNKNOWN_VERSION;

    /** The last operation with the highest external version. */
    private @Nullable RecordedOperation lastExternal;

    /**
     * A change without a version that follows a put of that version from an earlier branch. Its
     * leader may have lacked that put, and so have acknowledged a version that is not above it.
     */
    private @Nullable RecordedOperation change;

    void addOperation(RecordedOperation operation) {
      ExternalVersion version = operation.findExternalVersion();
      if (version != null) {
        if (!operation.isRefused()
            && (!version.replaces(highestVersion) || repeatsChangedPut(operation))) {
          refused.add(operation.origin());
        }
        if (lastExternal == null || version.value() >= lastExternal.version()) {
          change =
              lastExternal != null && version.value() == lastExternal.version() ? change : null;
          lastExternal = operation;
        }
      } else if (operation.kind() != Kind.NOOP
          && lastExternal != null
          && lastExternal.kind() == Kind.PUT
          && !lastExternal.hasSameBranch(operation)
          && (change == null || !operation.isUpdate())) {
        change = operation;
      }
      highestVersion = Math.max(highestVersion, operation.version());
    }

    /** Returns the version with which a primary refuses what this check would refuse next. */
    long computeCurrentVersion() {
      return change == null || lastExternal == null
          ? highestVersion
          : Math.max(highestVersion, lastExternal.version() + 1);
    }

    /** An update in the put's own branch does not count, because the set keeps only the last. */
    private boolean repeatsChangedPut(RecordedOperation operation) {
      return change != null
          && lastExternal != null
          && lastExternal.version() == operation.version()
          && !(change.isUpdate() && change.hasSameBranch(operation));
    }
  }
}
