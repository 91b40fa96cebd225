package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.ConflictStreamName;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.OptionalLong;

/**
 * Tells which entries of a restored conflict stream name a deleted index. Absence does not show
 * that, because the index may be restored later. Each deletion after the stream's restore therefore
 * leaves a record without an origin, which is mirrored but never merged.
 */
public final class RestoredConflicts {
  private RestoredConflicts() {}

  /**
   * Returns whether the entries that the conflict stream's {@code generation} has for the absent
   * index {@code uuid} must stay.
   */
  public static boolean awaitsIndex(ClusterState state, IndexInfo generation, long uuid) {
    return generation.getSourceUuid() != 0
        && !state.changes().containsKey(ChangeKeys.forConflictErasure(uuid));
  }

  /** Call it for every deleted index. */
  public static void recordDeletion(Transaction transaction, IndexInfo index) {
    OptionalLong restoredMillis = findRestoredMillis(transaction.getState());
    if (restoredMillis.isEmpty() || !Leadership.isLeader(transaction.getCluster())) {
      return;
    }
    index.getFormerUuidsList().forEach(uuid -> putRecord(transaction, uuid));
    // No restored entry names a later index, which bounds the number of records.
    if (RunningTime.getCreatedMillis(index) <= restoredMillis.getAsLong()) {
      putRecord(transaction, index.getUuid());
    }
  }

  /** Call it when the conflict stream is restored. Earlier deletions do not apply to it. */
  public static void removeRecords(Transaction transaction) {
    transaction.removeChanges(
        List.copyOf(
            CatalogChanges.listKeys(transaction.getState(), ChangeKeys.CONFLICT_ERASURE_PREFIX)));
  }

  /** Returns a running time at or after the restore of the conflict stream, if it had one. */
  private static OptionalLong findRestoredMillis(ClusterState state) {
    List<IndexInfo> generations =
        state
            .streams()
            .getOrDefault(ConflictStreamName.NAME, StreamInfo.getDefaultInstance())
            .getIndexUuidsList()
            .stream()
            .map(uuid -> state.indices().getOrDefault(uuid, IndexInfo.getDefaultInstance()))
            .toList();
    // A restore appends a write index.
    return generations.stream().anyMatch(generation -> generation.getSourceUuid() != 0)
        ? OptionalLong.of(RunningTime.getCreatedMillis(generations.getLast()))
        : OptionalLong.empty();
  }

  private static void putRecord(Transaction transaction, long uuid) {
    transaction.putChange(
        CatalogChange.newBuilder().setKey(ChangeKeys.forConflictErasure(uuid)).build());
  }
}
