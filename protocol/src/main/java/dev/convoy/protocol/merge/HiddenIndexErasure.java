package dev.convoy.protocol.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.merge.RecordedOperation;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.Completeness;
import java.io.IOException;
import java.util.List;

/**
 * Deletes from one shard of a hidden index the documents that were deleted in the index into which
 * it is merged, so that compaction erases them in both. It waits until the target has joined them,
 * because their versions can refuse the target's deletes and puts.
 */
public final class HiddenIndexErasure {
  private final MergeHost host;
  private final ShardId shardId;
  private final long term;

  /**
   * The target's erasure state at the last scan. It changes at a first delete, with a compaction,
   * and once the target is complete.
   */
  private List<Long> checkedState = List.of();

  private long sweptTargetStart;

  /** Whether the current scan has left a document whose delete is not final yet. */
  private boolean hasDeferredDelete;

  public HiddenIndexErasure(MergeHost host, ShardId shardId, long term) {
    this.host = host;
    this.shardId = shardId;
    this.term = term;
  }

  /** Returns a position of the target's log below which every delete has been repeated here. */
  public long getSweptTargetStart() {
    return sweptTargetStart;
  }

  public void eraseDocuments(MergeHost.Continuation next) throws IOException {
    ClusterState state = host.getState();
    long targetUuid =
        state
            .indices()
            .getOrDefault(shardId.indexUuid(), IndexInfo.getDefaultInstance())
            .getMergedInto();
    ShardPlacement target =
        state
            .shards()
            .getOrDefault(
                new ShardId(targetUuid, shardId.shard()), ShardPlacement.getDefaultInstance());
    IndexInfo targetIndex =
        state.indices().getOrDefault(targetUuid, IndexInfo.getDefaultInstance());
    List<Long> targetState =
        List.of(
            target.getGarbageSinceMillis(),
            target.getCollectedStart(),
            Completeness.mayLackWrites(state.cluster(), targetIndex) ? 0L : 1L);
    boolean hasNoGarbage = target.getGarbageSinceMillis() == 0 && target.getCollectedStart() == 0;
    boolean isJoinPending =
        target.getTailSourcesList().stream()
            .anyMatch(source -> source.getIndexUuid() == shardId.indexUuid());
    if (hasNoGarbage || isJoinPending || targetState.equals(checkedState)) {
      next.run();
      return;
    }
    hasDeferredDelete = false;
    erasePages(
        0,
        () -> {
          checkedState = targetState;
          sweptTargetStart = hasDeferredDelete ? 0 : target.getCollectedStart();
          next.run();
        });
  }

  private void erasePages(long fromSeqNo, MergeHost.Continuation next) throws IOException {
    try (RecordSnapshot snapshot = host.openPrimary(shardId, term).acquireRecords()) {
      if (fromSeqNo == snapshot.getLineage().getEnd()) {
        next.run();
        return;
      }
      IdPage page = snapshot.listIds(fromSeqNo, TailExport.DECODED_PAGE_BYTES);
      List<Conflict> versions =
          page.idsBySeqNo().values().stream()
              .distinct()
              .map(snapshot::findRecord)
              .filter(DocumentRecord::isLive)
              .map(
                  record ->
                      Conflict.create(
                          shardId, DocumentRecord.createAbsent(record.id()), record.origins(), ""))
              .toList();
      var erasure = new ConflictErasure(host, versions);
      erasure.findErasedEntries(
          erased -> {
            hasDeferredDelete |= erasure.hasDeferredDelete();
            host.runOnWriter(
                shardId,
                term,
                writer -> planDeletes(writer, erased),
                _ -> erasePages(page.end(), next));
          });
    }
  }

  private static int planDeletes(MergeWriter writer, List<Conflict> erased) {
    for (Conflict version : erased) {
      DocumentRecord current = writer.findRecord(version.documentId());
      if (current.isLive()
          && current
              .origins()
              .streamOrigins()
              .noneMatch(origin -> origin.isAfter(version.version()))) {
        writer.putRecord(createTombstone(current, version.version()));
      }
    }
    return erased.size();
  }

  /**
   * The tombstone takes the origin and the version of the document's last operation, so it deletes
   * and refuses nothing in the target that the document did not.
   */
  static DocumentRecord createTombstone(DocumentRecord document, Origin lastOrigin) {
    DocumentOrigins origins = document.origins();
    ExternalVersion version = document.findDocumentVersion();
    return document.withOrigins(
        version == null
            ? origins.applyDelete(lastOrigin)
            : origins.applyVersioned(
                lastOrigin, false, new ExternalVersion(version.value(), true)));
  }

  /**
   * Returns whether {@code hidden} may be the tombstone of an erasure whose document {@code target}
   * has joined. Such a tombstone is no client's operation, and one of release 0.4.0 has a version
   * that nobody acknowledged, so a repeated join skips it.
   *
   * @param joinedMarks the operations that the target's shard has seen
   */
  static boolean mayBeErased(
      DocumentRecord hidden, DocumentRecord target, HighWaterMarks joinedMarks) {
    Origin origin = hidden.origins().base();
    return !hidden.isLive()
        && joinedMarks.covers(origin)
        && (target.origins().base().isAfter(origin)
            || target
                .listOperations()
                .streamOperations()
                .anyMatch(
                    operation ->
                        operation.origin().equals(origin)
                            && operation.kind() != RecordedOperation.Kind.DELETE));
  }
}
