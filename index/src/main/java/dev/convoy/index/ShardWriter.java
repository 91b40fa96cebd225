package dev.convoy.index;

import dev.convoy.model.Branch;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.merge.EventRules;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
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

  /** As {@link #prepare}, but an item that needs a mapping update fails with {@code refusal}. */
  Preparation prepareWithoutNewFields(
      RequestId requestId, List<WriteItem> items, IndexInfo index, ConvoyException refusal)
      throws IOException;

  /**
   * Rebuilds the results of a retried request from the one record that its first attempt logged.
   */
  List<WriteResult> recoverResults(RecordBatch record, List<WriteItem> items) throws IOException;

  /**
   * Prepares what {@code step} plans, without results. After {@link MappingUpdateRequired} the step
   * must run again.
   */
  Preparation prepareMerge(Consumer<MergeWriter> step, IndexInfo index) throws IOException;

  /** Lets tests log documents by the rules of an earlier release, which copies must still apply. */
  void setFeatureLevel(FeatureLevel level);

  /**
   * Logs later operations in {@code branch}.
   *
   * @return false if the log has a later incarnation of that epoch, which this node has yet to
   *     learn
   */
  boolean enterBranch(Branch branch);

  /** Applies {@code rules} to the items of later preparations. */
  void setEventRules(EventRules rules);

  /** Releases the prepared records that the index has applied. Each preparation also does. */
  void removeAppliedRecords();

  /** Returns the lineage as of {@link #getPreparedEnd}. */
  LogLineage getLineage();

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
