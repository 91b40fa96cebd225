package dev.convoy.server.reconcile;

import dev.convoy.index.document.Operation;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.PrimaryLookupResponse.Document;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.server.write.BulkItem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps one copy of a create that a recovered tail holds and that its client also retried on
 * another leader. The copy of the later epoch stays, because that is the one the client was told
 * about. An instance serves the attempts of one shard and term.
 */
final class DuplicateRemoval {
  private final NodeServices node;
  private final long indexUuid;
  private long checkedEnd;
  private boolean needsFence;

  /**
   * The operations from {@code startSeqNo} on are checked. The tail must be committed.
   *
   * @param needsFence whether this leader imported any of them
   */
  DuplicateRemoval(NodeServices node, long indexUuid, long startSeqNo, boolean needsFence) {
    this.node = node;
    this.indexUuid = indexUuid;
    this.checkedEnd = startSeqNo;
    this.needsFence = needsFence;
  }

  /** Continues where an earlier call failed. */
  void removeDuplicates(PrimaryAccess primary) throws IOException {
    if (listOverlappingIndices(node.metadata().getState()).isEmpty()) {
      return;
    }
    for (long end = primary.getIndex().getAppliedEnd(); checkedEnd < end; ) {
      RecordBatch page =
          HistoryReads.readPage(primary.getIndex(), checkedEnd, HistoryReads.PAGE_BYTES).batch();
      Set<String> ids = listClientIds(page);
      if (!ids.isEmpty()) {
        fenceCreatesInFlight();
        ClusterState state = node.metadata().getState();
        for (IndexInfo other : listOverlappingIndices(state)) {
          resolveDuplicates(state, other, ids);
        }
      }
      checkedEnd = page.end();
    }
  }

  private Set<String> listClientIds(RecordBatch page) {
    Set<String> ids = new HashSet<>();
    for (RecordCursor record = page.openCursor(); record.next(); ) {
      Operation.forEachInRecord(
          record,
          operation -> {
            String id = operation.kind() == Operation.Kind.INDEX ? operation.id() : null;
            if (id != null && GeneratedId.parse(id, indexUuid) == null) {
              ids.add(id);
            }
          });
    }
    return ids;
  }

  /**
   * A create that checked this shard before the tail arrived may still be on its way to the write
   * index. After a rollover it is either visible there, or refused and checked again.
   */
  private void fenceCreatesInFlight() {
    if (!needsFence) {
      return;
    }
    ClusterState state = node.metadata().getState();
    IndexInfo index = getIndex(state, indexUuid);

    // After this read barrier, whichever rollover replaces the write index follows the import.
    // Shards that recover together therefore share one.
    node.submitCommand(Command.newBuilder().setReportShards(ShardReports.getDefaultInstance()));
    StreamInfo stream = getStream(node.metadata().getState(), index);
    var rollover =
        Rollover.newBuilder()
            .setStream(stream.getName())
            .setExpectedWriteIndex(stream.getIndexUuidsList().getLast())
            .setForRecovery(true);
    node.submitCommand(Command.newBuilder().setRollover(rollover));
    needsFence = false;
  }

  /**
   * Returns the generations of other epochs that took writes within the retry window of this one.
   */
  private List<IndexInfo> listOverlappingIndices(ClusterState state) {
    IndexInfo index = getIndex(state, indexUuid);
    return getStream(state, index).getIndexUuidsList().stream()
        .map(uuid -> getIndex(state, uuid))
        .filter(other -> other.getOrigin().getEpoch() != index.getOrigin().getEpoch())
        .filter(other -> RetryWindow.areCheckedById(state, index, other))
        .toList();
  }

  private void resolveDuplicates(ClusterState state, IndexInfo other, Set<String> ids)
      throws IOException {
    IndexInfo index = getIndex(state, indexUuid);
    var otherDocuments = PrimaryLookup.findDocuments(node, state, other, ids);
    var ownDocuments = PrimaryLookup.findDocuments(node, state, index, otherDocuments.keySet());
    if (index.getOrigin().getEpoch() < other.getOrigin().getEpoch()) {
      deleteEarlierCopies(index, ownDocuments, otherDocuments);
    } else {
      deleteEarlierCopies(other, otherDocuments, ownDocuments);
    }
  }

  private void deleteEarlierCopies(
      IndexInfo index, Map<String, Document> earlierCopies, Map<String, Document> laterCopies) {
    var conflicts = new ArrayList<Conflict>();
    var deletes = new ArrayList<BulkItem>();
    for (Document earlier : earlierCopies.values()) {
      String id = earlier.getId();
      Document later = laterCopies.get(id);
      if (later == null) {
        continue;
      }
      if (!later.getSource().equals(earlier.getSource())) {
        conflicts.add(
            new Conflict(
                DocumentRouting.selectShard(index, id),
                "duplicate-"
                    + earlier.getSeqNo()
                    + "-"
                    + Integer.toHexString(Arrays.hashCode(earlier.toByteArray())),
                id,
                earlier.getSource().toByteArray(),
                "a later backing index holds another document with this id"));
      }
      deletes.add(
          new BulkItem(
              index.getName(),
              new WriteItem(
                  WriteItem.Type.DELETE,
                  id,
                  earlier.getSeqNo(),
                  earlier.getPrimaryTerm(),
                  new byte[0],
                  0,
                  0)));
    }
    ConflictStream.recordConflicts(node, conflicts);
    node.writeItems(deletes);
    if (deletes.stream().anyMatch(delete -> delete.getResult() instanceof WriteResult.Failure)) {
      throw ConvoyException.shardUnavailable(
          "a duplicate in [" + index.getName() + "] changed during its removal");
    }
  }

  /** Returns a stream without generations for a plain index. */
  private static StreamInfo getStream(ClusterState state, IndexInfo index) {
    return state.streams().getOrDefault(index.getStream(), StreamInfo.getDefaultInstance());
  }

  private static IndexInfo getIndex(ClusterState state, long uuid) {
    IndexInfo index = state.indices().get(uuid);
    if (index == null) {
      throw ConvoyException.indexNotFound(ShardId.formatUuid(uuid));
    }
    return index;
  }
}
