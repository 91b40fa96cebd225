package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.model.LogLineage;
import dev.convoy.model.merge.DocumentView;
import dev.convoy.model.merge.RecordSnapshot;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Tells, during the planning of one record, which documents a client wrote in the given epoch. */
final class DocumentEpochs implements AutoCloseable {
  private final PreparedDocuments prepared;
  private final DocumentLookup lookup;
  private final long epoch;
  private @Nullable RecordSnapshot snapshot;
  private @Nullable DocumentView view;

  DocumentEpochs(PreparedDocuments prepared, DocumentLookup lookup, long epoch) {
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
    if (view == null) {
      snapshot = lookup.acquireRecords();
      view = prepared.createView(snapshot);
    }
    return view.findRecord(document.id())
        .origins()
        .streamOrigins()
        .anyMatch(origin -> origin.branch().epoch() == epoch);
  }

  @Override
  public void close() throws IOException {
    if (snapshot != null) {
      snapshot.close();
    }
  }
}
