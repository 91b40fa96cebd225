package dev.convoy.index;

import dev.convoy.model.LogLineage;
import org.jspecify.annotations.Nullable;

/** The documents of a {@link ShardSnapshot}, kept for later searches. Thread-safe. */
public interface PinnedSnapshot extends AutoCloseable {
  /**
   * Returns a snapshot that the caller must close. It supports searches and documents, but not
   * records. Returns null after {@link #close}, and if the pin was given up because its copy closed
   * with a memory tail that the budget could not hold.
   */
  @Nullable ShardSnapshot tryAcquire();

  /** Returns the end of the compacted prefix. The pinned files hold every later version. */
  long getHistoryStart();

  /** Returns the lineage of the log from which the documents come. */
  LogLineage getLineage();

  @Override
  void close();
}
