package dev.convoy.server.store;

import dev.convoy.model.CorruptDataException;
import dev.convoy.protocol.store.ObjectKey;

/**
 * An object that a commit needs is missing, or its content does not match its key. After a denied
 * read it only may be missing, which justifies another upload but no deletion.
 */
public final class DamagedObjectException extends CorruptDataException {
  private final String objectName;
  private final boolean isProven;

  DamagedObjectException(ObjectKey key, String problem) {
    this(key, problem, true);
  }

  private DamagedObjectException(ObjectKey key, String problem, boolean isProven) {
    super("object [" + key + "] " + problem);
    this.objectName = key.getName();
    this.isProven = isProven;
  }

  static DamagedObjectException ofDeniedRead(ObjectKey key) {
    return new DamagedObjectException(key, "is missing, or access to it is denied", false);
  }

  /**
   * Returns whether the store has answered that an object is missing or corrupt. A download that
   * fails in this way has left every intact file of its commit, and no file of another.
   */
  public static boolean isProvenCauseOf(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof DamagedObjectException damage) {
        return damage.isProven;
      }
    }
    return false;
  }

  String getObjectName() {
    return objectName;
  }
}
