package dev.convoy.model.merge;

import dev.convoy.model.LogLineage;

/** The records of a shard after exactly the log that {@link #getLineage} describes. */
public interface DocumentView {
  LogLineage getLineage();

  /** Returns the record of an explicit or generated id. */
  DocumentRecord findRecord(String id);
}
