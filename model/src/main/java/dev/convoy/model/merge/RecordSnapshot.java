package dev.convoy.model.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.RecordBatch;
import java.io.Closeable;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.SortedMap;

/** An immutable {@link DocumentView} whose ids can be listed in log order. */
public interface RecordSnapshot extends DocumentView, Closeable {
  /**
   * Returns the distinct ids of the operations in {@code records}, a part of this snapshot's log.
   * It may omit an id that a later operation changed.
   */
  default Collection<String> listIds(RecordBatch records) {
    return new LinkedHashSet<>(listIdsBySeqNo(records).values());
  }

  /** Like {@link #listIds}, with an entry for each operation. */
  SortedMap<Long, String> listIdsBySeqNo(RecordBatch records);

  /**
   * Returns the ids of about {@code maxBytes} of the log from any position on, compacted or not. It
   * may omit an id that a later operation changed.
   */
  IdPage listIds(long fromSeqNo, int maxBytes);

  /**
   * Returns the source that {@code removed}, the current record of a removed duplicate, had. It is
   * empty once the removal is compacted.
   */
  ByteString findRemovedSource(DocumentRecord removed);

  /**
   * Returns whether a compaction up to {@code end} could drop values without an external version
   * that a write with one has replaced, or the source of a removed duplicate. A merge restores them
   * if it refuses that write, or lacks the remaining copy. It reads the header of each operation.
   */
  default boolean holdsRestorableValues(long end) {
    return false;
  }
}
