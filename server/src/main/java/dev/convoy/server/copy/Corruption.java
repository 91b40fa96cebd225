package dev.convoy.server.copy;

import dev.convoy.index.MalformedRecordException;
import dev.convoy.model.CorruptDataException;
import java.nio.file.NoSuchFileException;
import org.apache.lucene.index.CorruptIndexException;

/** Tells damaged files, which justify replacing a copy, from failures that may pass. */
public final class Corruption {
  private Corruption() {}

  public static boolean isCauseOf(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      // The files are intact, and every copy holds the same record.
      if (cause instanceof MalformedRecordException) {
        return false;
      }
      if (cause instanceof CorruptDataException
          || cause instanceof CorruptIndexException
          || cause instanceof NoSuchFileException
          // The JVM reports an unreadable mapped page in this way.
          || cause instanceof InternalError) {
        return true;
      }
    }
    return false;
  }
}
