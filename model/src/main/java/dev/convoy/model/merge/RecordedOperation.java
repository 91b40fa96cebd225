package dev.convoy.model.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Origin;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One acknowledged operation of an id, as a member of an {@link OperationSet}.
 *
 * @param version the acknowledged {@code _version}, or {@link #UNKNOWN_VERSION}
 * @param isRefused whether a join has found that an earlier operation refuses its external version
 * @param paths of an update: those that no later update has overwritten
 * @param values a source from which the put, or the {@code paths}, can be read. Empty if erased.
 */
public record RecordedOperation(
    Origin origin,
    Kind kind,
    long version,
    VersionType versionType,
    boolean isRefused,
    List<FieldPath> paths,
    ByteString values) {
  /** Is below every external version, and so refuses none. */
  public static final long UNKNOWN_VERSION = -1;

  private static final int FIELD_MASK = 3;
  private static final int VERSION_TYPE_SHIFT = 2;
  private static final int IS_REFUSED = 16;
  private static final int HAS_VALUES = 32;

  /** The ordinals are stored. */
  public enum Kind {
    DELETE,
    /** An update that left the source and the version unchanged. */
    NOOP,
    UPDATE,
    PUT
  }

  /** The request's {@code version_type}. The ordinals are stored. */
  public enum VersionType {
    INTERNAL,
    EXTERNAL,
    EXTERNAL_GTE
  }

  /** Returns an operation without an external version. */
  public static RecordedOperation createInternal(
      Origin origin, Kind kind, long version, List<FieldPath> paths) {
    return new RecordedOperation(
        origin, kind, version, VersionType.INTERNAL, false, paths, ByteString.EMPTY);
  }

  /** Returns a put, or else a delete, with an external version. */
  public static RecordedOperation createExternal(
      Origin origin, boolean isPut, ExternalVersion version) {
    return new RecordedOperation(
        origin,
        isPut ? Kind.PUT : Kind.DELETE,
        version.value(),
        version.allowsEqual() ? VersionType.EXTERNAL_GTE : VersionType.EXTERNAL,
        false,
        List.of(),
        ByteString.EMPTY);
  }

  static RecordedOperation readFrom(ByteReader input) {
    Origin origin = Origin.readFrom(input);
    int flags = input.readByte();
    Kind kind = Kind.values()[flags & FIELD_MASK];
    int versionType = (flags >> VERSION_TYPE_SHIFT) & FIELD_MASK;
    if (versionType >= VersionType.values().length) {
      throw new CorruptDataException("unknown version type " + versionType);
    }
    long version = input.readVarLong() + UNKNOWN_VERSION;
    var paths = new ArrayList<FieldPath>();
    boolean hasPaths = kind == Kind.UPDATE || kind == Kind.NOOP;
    for (int remaining = hasPaths ? input.readCount() : 0; remaining > 0; remaining--) {
      paths.add(FieldPath.readFrom(input));
    }
    return new RecordedOperation(
        origin,
        kind,
        version,
        VersionType.values()[versionType],
        (flags & IS_REFUSED) != 0,
        paths,
        (flags & HAS_VALUES) == 0 ? ByteString.EMPTY : ByteString.copyFrom(input.readByteArray()));
  }

  @SuppressWarnings("EnumOrdinal")
  void writeTo(ByteWriter output) {
    origin.writeTo(output);
    output.writeByte(
        kind.ordinal()
            | (versionType.ordinal() << VERSION_TYPE_SHIFT)
            | (isRefused ? IS_REFUSED : 0)
            | (values.isEmpty() ? 0 : HAS_VALUES));
    output.writeVarLong(version - UNKNOWN_VERSION);
    if (isUpdate()) {
      output.writeVarLong(paths.size());
      paths.forEach(path -> path.writeTo(output));
    }
    if (!values.isEmpty()) {
      output.writeByteArray(values.toByteArray());
    }
  }

  public boolean isExternal() {
    return versionType != VersionType.INTERNAL;
  }

  /** Returns whether this is an update, changing or not, as opposed to a put or a delete. */
  public boolean isUpdate() {
    return kind == Kind.UPDATE || kind == Kind.NOOP;
  }

  /** Returns whether the operation can contribute values to a document. */
  public boolean setsValues() {
    return !isRefused && (kind == Kind.PUT || !paths.isEmpty());
  }

  public boolean hasSameBranch(RecordedOperation other) {
    return origin.branch().equals(other.origin.branch());
  }

  public @Nullable ExternalVersion findExternalVersion() {
    return isExternal()
        ? new ExternalVersion(version, versionType == VersionType.EXTERNAL_GTE)
        : null;
  }

  RecordedOperation withVersion(long newVersion) {
    return new RecordedOperation(origin, kind, newVersion, versionType, isRefused, paths, values);
  }

  RecordedOperation withPaths(List<FieldPath> newPaths) {
    return new RecordedOperation(origin, kind, version, versionType, isRefused, newPaths, values);
  }

  RecordedOperation withValues(ByteString newValues) {
    return new RecordedOperation(origin, kind, version, versionType, isRefused, paths, newValues);
  }

  RecordedOperation markRefused() {
    return new RecordedOperation(origin, kind, version, versionType, true, paths, ByteString.EMPTY);
  }
}
