package dev.convoy.model.merge;

import dev.convoy.model.LogLineage;

/** The records of a shard after exactly the log that {@link #getLineage} describes. */
public interface DocumentView {
  LogLineage getLineage();

  /** Returns the record of an explicit or generated id. */
  DocumentRecord findRecord(String id);

  /**
   * Like {@link #findRecord}, with the complete {@link OperationSet} that the join of a plain index
   * needs. It can take time in the number of the id's writes since the last compaction.
   */
  default DocumentRecord findRecordWithOperations(String id) {
    return findRecord(id);
  }
}
