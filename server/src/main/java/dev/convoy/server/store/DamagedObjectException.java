package dev.convoy.server.store;

import dev.convoy.model.CorruptDataException;
import dev.convoy.protocol.store.ObjectKey;

/** An object that a commit needs is missing, or its content does not match its key. */
final class DamagedObjectException extends CorruptDataException {
  private final String objectName;

  DamagedObjectException(ObjectKey key, String problem) {
    super("object [" + key + "] " + problem);
    this.objectName = key.getName();
  }

  String getObjectName() {
    return objectName;
  }
}
