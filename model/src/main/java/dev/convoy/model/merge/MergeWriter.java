package dev.convoy.model.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.RecordBatch;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans one append of a merge on a primary, between two client writes. The view includes every
 * operation that the primary has logged, and none of the planned ones. Each id is put at most once.
 */
public interface MergeWriter extends DocumentView {
  /** Returns the branch in which the primary logs. */
  Branch getBranch();

  /** Returns whether the catalog has every field of the mappings in {@code records}, unchanged. */
  boolean agreesWithMapping(RecordBatch records);

  /** Plans another log's records unchanged, and nothing else. They must continue this log. */
  void appendUnchanged(RecordBatch records);

  /**
   * Plans to replace the record of an id, origins included. A value that violates the shard's
   * mapping stays in the source and is not indexed.
   *
   * @return the reason for the first such value, or null
   * @throws dev.convoy.model.ConvoyException if the source exceeds a limit, or is an event without
   *     a valid timestamp
   */
  @Nullable String putRecord(DocumentRecord record);

  /** Like {@link #putRecord}, for a put that gets its origin in {@link #getBranch}. */
  @Nullable String putDocument(String id, ByteString source);

  /** Like {@link #putDocument}, with a {@code version} that the id's record accepts. */
  @Nullable String putVersionedDocument(String id, ByteString source, ExternalVersion version);

  /** Plans to raise the shard's marks, after the operations planned so far. */
  void putMarks(HighWaterMarks marks);

  /** Plans a reset as the record's last operation. Its end can become a compaction point. */
  void putReset();

  /**
   * Returns the paths of the values that the planned puts leave unindexed. The empty path stands
   * for a document that was refused as a whole.
   */
  default Set<String> listUnindexedPaths() {
    return Set.of();
  }

  /** Drops everything that was planned. */
  void discard();
}
