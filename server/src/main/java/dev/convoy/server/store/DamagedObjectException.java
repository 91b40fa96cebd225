package dev.convoy.server.store;

import dev.convoy.model.CorruptDataException;
import dev.convoy.protocol.store.ObjectKey;
import org.jspecify.annotations.Nullable;

/**
 * An object that a commit needs is missing, or its content does not match its key. After a denied
 * read it only may be missing, which justifies another upload but no deletion.
 */
public final class DamagedObjectException extends CorruptDataException {
  private enum Kind {
    MISSING,
    CORRUPT,
    DENIED
  }

  private final ObjectKey key;
  private final Kind kind;

  DamagedObjectException(ObjectKey key, String problem) {
    this(key, problem, Kind.CORRUPT);
  }

  private DamagedObjectException(ObjectKey key, String problem, Kind kind) {
    super("object [" + key + "] " + problem);
    this.key = key;
    this.kind = kind;
  }

  /** A read cannot tell an archived object from a missing one. */
  static DamagedObjectException ofMissingObject(ObjectKey key) {
    return new DamagedObjectException(key, "is missing or archived", Kind.MISSING);
  }

  static DamagedObjectException ofDeniedRead(ObjectKey key, @Nullable String reason) {
    return new DamagedObjectException(
        key,
        "is missing, or access to it is denied" + (reason == null ? "" : ": " + reason),
        Kind.DENIED);
  }

  /**
   * Returns whether the store has answered that an object is missing or corrupt. A download that
   * fails in this way has left every intact file of its commit, and no file of another.
   */
  public static boolean isProvenCauseOf(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof DamagedObjectException damage) {
        return damage.kind != Kind.DENIED;
      }
    }
    return false;
  }

  String getObjectName() {
    return key.getName();
  }

  ObjectKey getKey() {
    return key;
  }

  boolean isMissing() {
    return kind == Kind.MISSING;
  }
}
