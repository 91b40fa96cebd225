package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.model.LogLineage;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.DocumentView;
import dev.convoy.model.merge.RecordSnapshot;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The records of the ids before the log record that is being planned. It opens them on demand. */
final class LoggedRecords implements AutoCloseable {
  private final PreparedDocuments prepared;
  private final DocumentLookup lookup;
  private final long epoch;
  private @Nullable RecordSnapshot snapshot;
  private @Nullable DocumentView view;

  LoggedRecords(PreparedDocuments prepared, DocumentLookup lookup, long epoch) {
    this.prepared = prepared;
    this.lookup = lookup;
    this.epoch = epoch;
  }

  /** A join logs a former leader's version in this epoch, so the position alone does not decide. */
  boolean isOfCurrentEpoch(StoredDocument document) throws IOException {
    LogLineage lineage = prepared.getLineage();
    if (document.seqNo() >= lineage.getEnd()) {
      return true;
    }
    if (lineage.getBranch(document.seqNo()).epoch() != epoch) {
      return false;
    }
    return findRecord(document.id())
        .origins()
        .streamOrigins()
        .anyMatch(origin -> origin.branch().epoch() == epoch);
  }

  DocumentRecord findRecord(String id) throws IOException {
    if (view == null) {
      snapshot = lookup.acquireRecords();
      view = prepared.createView(snapshot);
    }
    return view.findRecord(id);
  }

  @Override
  public void close() throws IOException {
    if (snapshot != null) {
      snapshot.close();
    }
  }
}
