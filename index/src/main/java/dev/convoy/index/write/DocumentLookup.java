package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.ShardStatistics;
import dev.convoy.model.merge.RecordSnapshot;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A writer's view of the applied state. Called by the thread that applies records. */
public interface DocumentLookup {
  /** Returns the sequence number after the last applied operation. Cheap. */
  long getAppliedEnd();

  /** Returns the live document with this explicit or generated id. */
  @Nullable StoredDocument findDocument(String id) throws IOException;

  RecordSnapshot acquireRecords() throws IOException;

  ShardStatistics getStatistics() throws IOException;
}
