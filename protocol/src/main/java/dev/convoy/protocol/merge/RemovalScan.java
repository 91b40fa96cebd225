package dev.convoy.protocol.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.LogLineage;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Ends the import of a backing index's tail. It undoes each orphaned removal whose document the
 * holder still has. Marks cover that document, so it is no part of the tail, and following would
 * erase it. This log may have compacted its source.
 */
final class RemovalScan {
  private final MergeHost host;
  private final TailTask task;
  private final TailImport tailImport;
  private final long end;
  private long scannedEnd;

  /** Scans the operations of {@code own} that {@code holder} lacks. */
  RemovalScan(
      MergeHost host, TailTask task, TailImport tailImport, LogLineage own, LogLineage holder) {
    this.host = host;
    this.task = task;
    this.tailImport = tailImport;
    this.end = holder.getEnd() == 0 ? 0 : own.getEnd();
    this.scannedEnd = own.findFork(holder);
  }

  void scanRemainingIds(MergeHost.Continuation next) throws IOException {
    List<DocumentRecord> removals = listNextRemovals();
    if (removals.isEmpty()) {
      next.run();
      return;
    }
    ClusterState state = host.getState();
    Map<ShardId, RecordRequest.Builder> requests = new TreeMap<>();
    IndexInfo index = task.getIndex(state);
    for (DocumentRecord removal : removals) {
      OrphanedRemovals.listSurvivorIndices(state, index, removal)
          .forEach(other -> RecordLookup.addId(requests, other, removal.id()));
    }
    // Indices freeze during an import, so one that this lookup unfroze could freeze before the
    // retry.
    requests.values().forEach(request -> request.setReadsFrozenLog(true));
    RecordLookup.sendRequests(
        host,
        requests,
        responses ->
            fetchSources(OrphanedRemovals.selectOrphans(state, index, removals, responses), next));
  }

  /** Returns the next removals whose survivor's generation was not deleted, or none at the end. */
  private List<DocumentRecord> listNextRemovals() throws IOException {
    ClusterState state = host.getState();
    List<DocumentRecord> removals = List.of();
    while (removals.isEmpty() && scannedEnd < end) {
      try (RecordSnapshot snapshot =
          host.openPrimary(task.shardId(), task.term()).acquireRecords()) {
        IdPage page = snapshot.listIds(scannedEnd, TailExport.DECODED_PAGE_BYTES);
        scannedEnd = page.end();
        removals =
            page.idsBySeqNo().values().stream()
                .filter(EventCopy.createSharedIdFilter(host.getState(), task.shardId()))
                .distinct()
                .map(snapshot::findRecord)
                .filter(record -> OrphanedRemovals.mayUndo(state, task.getIndex(state), record))
                .toList();
      }
    }
    return removals;
  }

  private void fetchSources(List<DocumentRecord> orphans, MergeHost.Continuation next)
      throws IOException {
    if (orphans.isEmpty()) {
      scanRemainingIds(next);
      return;
    }
    TailRequest request =
        task.createDocumentRequest(orphans.stream().map(DocumentRecord::id).toList());
    host.fetchTail(task.address(), request, page -> storeSources(orphans, page, next));
  }

  private void storeSources(
      List<DocumentRecord> orphans, TailResponse page, MergeHost.Continuation next)
      throws IOException {
    if (!page.getCorruption().isEmpty()) {
      tailImport.checkLossAccepted(page.getCorruption());
    }
    if (page.getDocumentsCount() == 0) {
      // The holder's copy is unreadable, or has been replaced by an empty one.
      next.run();
      return;
    }
    var restorable = new ArrayList<DocumentRecord>();
    for (int i = 0; i < page.getDocumentsCount(); i++) {
      DocumentRecord orphan = orphans.get(i);
      DocumentRecord held = DocumentRecord.fromMessage(page.getDocuments(i));
      if (held.isLive() && held.origins().base().equals(orphan.origins().base())) {
        restorable.add(
            new DocumentRecord(orphan.id(), orphan.origins(), orphan.version(), held.source()));
      }
    }
    MergeHost.Continuation fetchRemainder =
        () -> fetchSources(orphans.subList(page.getDocumentsCount(), orphans.size()), next);
    if (restorable.isEmpty()) {
      fetchRemainder.run();
    } else {
      tailImport.prepareCatalog(
          page, () -> OrphanedRemovals.undoRemovals(host, task, restorable, fetchRemainder));
    }
  }
}
