package dev.convoy.protocol.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.io.IOException;
import java.util.List;

/**
 * Deletes from one shard of a hidden index the documents that were deleted in the index into which
 * it is merged, so that compaction erases them in both.
 */
public final class HiddenIndexErasure {
  private final MergeHost host;
  private final ShardId shardId;
  private final long term;

  /**
   * The target's erasure state at the last scan. It changes at a first delete, and with a
   * compaction.
   */
  private List<Long> checkedState = List.of(0L, 0L);

  public HiddenIndexErasure(MergeHost host, ShardId shardId, long term) {
    this.host = host;
    this.shardId = shardId;
    this.term = term;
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
    List<Long> targetState = List.of(target.getGarbageSinceMillis(), target.getCollectedStart());
    if (targetState.equals(checkedState)) {
      next.run();
      return;
    }
    erasePages(
        0,
        () -> {
          checkedState = targetState;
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
      new ConflictErasure(host, versions)
          .findErasedEntries(
              erased ->
                  host.runOnWriter(
                      shardId,
                      term,
                      writer -> planDeletes(writer, erased),
                      _ -> erasePages(page.end(), next)));
    }
  }

  /**
   * The tombstone takes the version's own origin, so a repeated merge changes nothing in the
   * target.
   */
  private static int planDeletes(MergeWriter writer, List<Conflict> erased) {
    for (Conflict version : erased) {
      DocumentRecord current = writer.findRecord(version.documentId());
      DocumentOrigins deletion = DocumentOrigins.NONE.applyDelete(version.version());
      writer.putRecord(RecordJoin.applyDelete(current, deletion));
    }
    return erased.size();
  }
}
