package dev.convoy.server.copy;

import dev.convoy.index.MalformedRecordException;
import dev.convoy.model.CorruptDataException;
import java.nio.file.NoSuchFileException;
import org.apache.lucene.index.CorruptIndexException;

/** Tells damaged files, which justify discarding a copy, from failures that may pass. */
public final class Corruption {
  private Corruption() {}

  public static boolean isCauseOf(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      // Every copy holds such a record. Discarding this one could therefore discard them all.
      if (cause instanceof MalformedRecordException) {
        return false;
      }
      if (cause instanceof CorruptDataException
          || cause instanceof CorruptIndexException
          || cause instanceof NoSuchFileException) {
        return true;
      }
    }
    return false;
  }
}
