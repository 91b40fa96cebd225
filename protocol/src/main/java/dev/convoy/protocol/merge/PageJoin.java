package dev.convoy.protocol.merge;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.MergeWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins one page of a holder's records into a primary's. Nothing is logged until every conflict
 * that the page causes is in the conflict stream.
 */
final class PageJoin {
  private final ShardId shardId;
  private final List<DocumentRecord> records;
  private final HighWaterMarks holderMarks;
  private final HighWaterMarks marksToLog;
  private final boolean storesNewWrites;
  private final Set<String> recordedKeys = new HashSet<>();

  /**
   * Creates the join of one page.
   *
   * @param marksToLog what the shard covers once it has this page
   * @param storesNewWrites whether documents get new origins and tombstones have no effect
   */
  PageJoin(
      ShardId shardId,
      List<DocumentRecord> records,
      HighWaterMarks holderMarks,
      HighWaterMarks marksToLog,
      boolean storesNewWrites) {
    this.shardId = shardId;
    this.records = records;
    this.holderMarks = holderMarks;
    this.marksToLog = marksToLog;
    this.storesNewWrites = storesNewWrites;
  }

  void joinPage(MergeHost host, long term, MergeHost.Continuation next) {
    host.runOnWriter(
        shardId,
        term,
        this::planPage,
        conflicts -> {
          if (conflicts.isEmpty()) {
            next.run();
            return;
          }
          conflicts.forEach(conflict -> recordedKeys.add(conflict.key()));
          host.recordConflicts(conflicts, () -> joinPage(host, term, next));
        });
  }

  /** Returns the conflicts that must be recorded first. If there are any, it plans nothing. */
  private List<Conflict> planPage(MergeWriter writer) {
    HighWaterMarks ownMarks = writer.getLineage().getMarks();
    var found = new ArrayList<@Nullable Conflict>();
    for (DocumentRecord offered : records) {
      DocumentRecord own = writer.findRecord(offered.id());
      if (!storesNewWrites) {
        planJoin(writer, own, offered, ownMarks, found);
      } else if (offered.isLive() && !ownMarks.covers(marksToLog)) {
        found.add(planNewWrite(writer, own, offered));
      }
    }
    if (!ownMarks.covers(marksToLog)) {
      writer.putMarks(marksToLog);
    }
    var unrecorded = new ArrayList<Conflict>();
    for (Conflict conflict : found) {
      if (conflict != null && !recordedKeys.contains(conflict.key())) {
        unrecorded.add(conflict);
      }
    }
    if (!unrecorded.isEmpty()) {
      writer.discard();
    }
    return unrecorded;
  }

  private void planJoin(
      MergeWriter writer,
      DocumentRecord own,
      DocumentRecord offered,
      HighWaterMarks ownMarks,
      List<@Nullable Conflict> conflicts) {
    DocumentRecord joined = RecordJoin.joinRecords(own, offered);
    try {
      putIfChanged(writer, own, joined);
      conflicts.add(RecordJoin.findConflict(shardId, own, joined, holderMarks));
      conflicts.add(RecordJoin.findConflict(shardId, offered, joined, ownMarks));
    } catch (ConvoyException invalid) {
      // The holder's deletes hold even though its document cannot be stored.
      DocumentRecord remainder = RecordJoin.applyLastDelete(own, offered);
      putIfChanged(writer, own, remainder);
      DocumentRecord rejected = RecordJoin.applyLastDelete(offered, own);
      if (rejected.isLive()) {
        conflicts.add(Conflict.create(shardId, rejected, rejected.origins(), invalid.getReason()));
      }
    }
  }

  private @Nullable Conflict planNewWrite(
      MergeWriter writer, DocumentRecord own, DocumentRecord offered) {
    try {
      writer.putDocument(offered.id(), offered.source());
    } catch (ConvoyException invalid) {
      return Conflict.create(shardId, offered, offered.origins(), invalid.getReason());
    }
    // The key must not change while clients keep writing the id, or the page would never be logged.
    return own.isLive()
        ? Conflict.create(shardId, own, own.origins(), "a joining cluster wrote the document")
            .withKey(Conflict.computeKey(offered.origins()))
        : null;
  }

  private static void putIfChanged(MergeWriter writer, DocumentRecord own, DocumentRecord result) {
    if (!result.origins().equals(own.origins())) {
      writer.putRecord(result);
    }
  }
}
