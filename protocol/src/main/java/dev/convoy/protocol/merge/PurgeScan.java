package dev.convoy.protocol.merge;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.Origin;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.TailRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;

/**
 * Ends the merge of a holder that has purged tombstones which the leader never saw. Each document
 * whose id the holder lacks is joined with the holder's horizon.
 */
final class PurgeScan {
  private final MergeHost host;
  private final TailTask task;
  private final TailRequest request;
  private final HighWaterMarks holderMarks;
  private final HighWaterMarks finalMarks;
  private long scannedEnd;

  PurgeScan(
      MergeHost host,
      TailTask task,
      TailRequest request,
      HighWaterMarks holderMarks,
      HighWaterMarks finalMarks) {
    this.host = host;
    this.task = task;
    this.request = request;
    this.holderMarks = holderMarks;
    this.finalMarks = finalMarks;
  }

  /**
   * The horizon comes first, or another holder could restore a document behind an interrupted scan.
   */
  void startScan(MergeHost.Continuation next) {
    HighWaterMarks purges =
        task.isFromOtherIndex() ? HighWaterMarks.EMPTY : Purges.extractPurges(holderMarks);
    joinAbsentIds(List.of(), purges, () -> scanRemainingIds(next));
  }

  private void scanRemainingIds(MergeHost.Continuation next) throws IOException {
    List<String> ids = listNextIds();
    if (ids.isEmpty()) {
      joinAbsentIds(ids, finalMarks, next);
      return;
    }
    host.fetchTail(
        task.address(),
        request.toBuilder().addAllProbedIds(ids).build(),
        response -> {
          LogLineage holder = LogLineage.parse(response.getLineage().toByteArray());
          if (!holder.getMarks().covers(Purges.extractPurges(holderMarks))) {
            throw ConvoyException.shardUnavailable(
                "the holder's copy was replaced during the scan");
          }
          joinAbsentIds(
              response.getAbsentIdsList(), HighWaterMarks.EMPTY, () -> scanRemainingIds(next));
        });
  }

  /**
   * Returns the next documents with an origin that does not follow the horizon, or none at the end.
   */
  private List<String> listNextIds() throws IOException {
    Origin horizon = Purges.findHorizon(holderMarks);
    var ids = new ArrayList<String>();
    try (RecordSnapshot snapshot = host.openPrimary(task.shardId(), task.term()).acquireRecords()) {
      while (ids.isEmpty() && scannedEnd < snapshot.getLineage().getEnd()) {
        IdPage page = snapshot.listIds(scannedEnd, TailExport.DECODED_PAGE_BYTES);
        scannedEnd = page.end();
        for (String id : new LinkedHashSet<>(page.idsBySeqNo().values())) {
          DocumentOrigins origins = snapshot.findRecord(id).origins();
          if (origins.isLive() && !origins.base().isAfter(horizon)) {
            ids.add(id);
          }
        }
      }
    }
    return ids;
  }

  private void joinAbsentIds(
      List<String> ids, HighWaterMarks marksToLog, MergeHost.Continuation next) {
    var records = new TreeMap<Long, DocumentRecord>();
    ids.forEach(id -> records.put((long) records.size(), DocumentRecord.createAbsent(id)));
    new PageJoin(
            task,
            records,
            LogLineage.EMPTY,
            holderMarks,
            marksToLog,
            null,
            /* hasRepeatedOrigins= */ false)
        .joinPage(host, next);
  }
}
