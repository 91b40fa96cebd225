package dev.convoy.index;

import dev.convoy.index.document.Origin;
import dev.convoy.index.write.ForeignOperation;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Validates writes on a primary and turns them into log records.
 *
 * <p>A writer sees the applied state plus every record that it has prepared. Those records are
 * applied in order later, or a suffix of them is lost and the writer is discarded.
 */
public interface ShardWriter {

  /**
   * Prepares at most one record, with consecutive sequence numbers for the valid items. An invalid
   * item fails alone. The record carries the mapping of {@code index} if the log lacks it.
   */
  Preparation prepare(RequestId requestId, List<WriteItem> items, IndexInfo index)
      throws IOException;

  /**
   * Rebuilds the results of a retried request from the one record that its first attempt logged.
   */
  List<WriteResult> recoverResults(RecordBatch record, List<WriteItem> items) throws IOException;

  /**
   * Prepares another cluster's records unchanged, or nothing unless they start at {@link
   * #getPreparedEnd}. The caller has checked that both logs are equal before them.
   */
  Prepared prepareFastForward(RecordBatch records);

  /**
   * Re-applies operations of a forked log, which this log must lack, under their original ids. Each
   * takes one sequence number and logs its origin. If any result is a failure, nothing is prepared.
   * Writers of equal epoch and term prepare equal records after equal logs.
   *
   * @param recordedConflicts failed earlier and were preserved elsewhere; they change no document
   */
  Preparation prepareReapply(
      List<ForeignOperation> operations, Set<Origin> recordedConflicts, IndexInfo index)
      throws IOException;

  /** Returns the live document with this id as of {@link #getPreparedEnd}. */
  ShardSnapshot.@Nullable StoredDocument findDocument(String id) throws IOException;

  /** Returns the sequence number that the next operation gets. */
  long getPreparedEnd();

  /** The result of {@link #prepare}. */
  sealed interface Preparation {}

  /** One result per item. They hold once the log has committed up to {@link #getPreparedEnd}. */
  record Prepared(@Nullable RecordBatch record, List<WriteResult> results) implements Preparation {}

  /**
   * Nothing was prepared: the controller must first merge these dynamic fields into the mapping.
   */
  record MappingUpdateRequired(String mappingJson) implements Preparation {}
}
