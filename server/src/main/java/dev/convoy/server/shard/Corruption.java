package dev.convoy.server.shard;

import dev.convoy.model.CorruptDataException;
import java.nio.file.NoSuchFileException;
import org.apache.lucene.index.CorruptIndexException;

/** Tells damaged files, which justify discarding a copy, from failures that may pass. */
final class Corruption {
  private Corruption() {}

  static boolean isCauseOf(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CorruptDataException
          || cause instanceof CorruptIndexException
          || cause instanceof NoSuchFileException) {
        return true;
      }
    }
    return false;
  }
}
