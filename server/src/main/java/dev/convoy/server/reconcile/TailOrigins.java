package dev.convoy.server.reconcile;

import dev.convoy.index.document.LogLineage;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.Origin;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.proto.TailResponseOrBuilder;

/**
 * Names the operations of a source's tail, alike on the source and on the requester.
 *
 * <p>If both logs have records of an epoch after their fork, that epoch has two histories: its
 * leader was restored from an old disk, or two clusters were promoted to it. The source's history
 * then counts as an epoch of its own, whose number every cluster that holds it derives alike.
 */
record TailOrigins(LogLineage requester, TailResponseOrBuilder response) {
  /** Above every epoch that a promotion starts. */
  private static final long MIN_DERIVED_EPOCH = 1L << 40;

  Origin getOrigin(RecordCursor record, Operation operation) {
    Origin loggedOrigin = operation.origin();
    if (loggedOrigin != null) {
      return loggedOrigin;
    }
    long epoch = record.epoch();
    if (requester.getRecordEnd(epoch) > response.getFork().getEnd()) {
      epoch += MIN_DERIVED_EPOCH + (response.getBranchDigest() >>> 24);
    }
    return new Origin(epoch, operation.seqNo());
  }
}
