package dev.convoy.model.merge;

import dev.convoy.model.RecordBatch;
import java.io.Closeable;
import java.util.Collection;

/** An immutable {@link DocumentView} whose ids can be listed in log order. */
public interface RecordSnapshot extends DocumentView, Closeable {
  /**
   * Returns the distinct ids of the operations in {@code records}, a part of this snapshot's log.
   * It may omit an id that a later operation changed.
   */
  Collection<String> listIds(RecordBatch records);
}
