package dev.convoy.protocol.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.merge.RecordedOperation;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.Completeness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Deletes from one shard of a hidden index the documents that were deleted or replaced in the index
 * into which it is merged, so that compaction erases them in both. It waits until the target has
 * joined them, because their versions can refuse the target's deletes and puts.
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

  /** Whether the current scan has left a document whose delete or replacement is not final yet. */
  private boolean hasDeferredDelete;

  public HiddenIndexErasure(MergeHost host, ShardId shardId, long term) {
    this.host = host;
    this.shardId = shardId;
    this.term = term;
  }

  /**
   * Returns a position of the target's log below which every delete and replacement has been
   * repeated here.
   */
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
            isIncomplete(state, targetIndex) ? 0L : 1L);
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

  private boolean isIncomplete(ClusterState state, IndexInfo target) {
    return Completeness.mayLackWrites(state.cluster(), target)
        || state.indices().getOrDefault(shardId.indexUuid(), target).getIncomplete();
  }

  private void erasePages(long fromSeqNo, MergeHost.Continuation next) throws IOException {
    try (RecordSnapshot snapshot = host.openPrimary(shardId, term).acquireRecords()) {
      if (fromSeqNo == snapshot.getLineage().getEnd()) {
        next.run();
        return;
      }
      IdPage page = snapshot.listIds(fromSeqNo, TailExport.DECODED_PAGE_BYTES);
      Map<String, DocumentOrigins> documents = new LinkedHashMap<>();
      page.idsBySeqNo().values().stream()
          .distinct()
          .map(snapshot::findRecord)
          .filter(DocumentRecord::isLive)
          .forEach(record -> documents.put(record.id(), record.origins()));
      eraseDeleted(documents, () -> eraseReplaced(documents, () -> erasePages(page.end(), next)));
    }
  }

  private void eraseDeleted(Map<String, DocumentOrigins> documents, MergeHost.Continuation next)
      throws IOException {
    IndexInfo hidden =
        host.getState().indices().getOrDefault(shardId.indexUuid(), IndexInfo.getDefaultInstance());
    if (hidden.getFromJoiner() && !hidden.hasJoinBranch() && !hidden.getWasJoined()) {
      // The documents have yet to get their place among the target's writes.
      hasDeferredDelete = true;
      next.run();
      return;
    }
    List<Conflict> versions =
        documents.entrySet().stream()
            .map(
                entry ->
                    Conflict.create(
                        shardId,
                        DocumentRecord.createAbsent(entry.getKey()),
                        getOriginsInTarget(hidden, entry.getValue()),
                        ""))
            .toList();
    var erasure = new ConflictErasure(host, versions);
    erasure.findErasedEntries(
        erased -> {
          hasDeferredDelete |= erasure.hasDeferredDelete();
          Map<String, UnaryOperator<DocumentRecord>> changes = new LinkedHashMap<>();
          erased.forEach(
              version ->
                  changes.put(
                      version.documentId(),
                      record ->
                          createTombstone(
                              record,
                              record.origins().streamOrigins().reduce(Origin.NONE, Origin::max))));
          changeDocuments(documents, changes, next);
        });
  }

  /**
   * Returns the origins with which the target's deletes are compared. The target stores a joiner's
   * document as a put in the join branch, after every earlier delete of its id.
   */
  static DocumentOrigins getOriginsInTarget(IndexInfo hidden, DocumentOrigins origins) {
    if (!hidden.getFromJoiner() || !hidden.hasJoinBranch()) {
      return origins;
    }
    var branch =
        new Branch(hidden.getJoinBranch().getEpoch(), hidden.getJoinBranch().getIncarnation());
    return DocumentOrigins.NONE.applyPut(new Origin(branch, 0), EventVersion.NONE);
  }

  /**
   * A replacement is final once the target is complete, and so has written its conflict entries.
   */
  private void eraseReplaced(Map<String, DocumentOrigins> documents, MergeHost.Continuation next)
      throws IOException {
    ClusterState state = host.getState();
    IndexInfo hidden =
        state.indices().getOrDefault(shardId.indexUuid(), IndexInfo.getDefaultInstance());
    IndexInfo target = state.indices().get(hidden.getMergedInto());
    if (documents.isEmpty() || target == null || !ReplacedValues.areComparable(hidden, target)) {
      next.run();
      return;
    }
    if (isIncomplete(state, target)) {
      hasDeferredDelete = true;
      next.run();
      return;
    }
    var targetShardId = new ShardId(target.getUuid(), shardId.shard());
    long collectedStart =
        state
            .shards()
            .getOrDefault(targetShardId, ShardPlacement.getDefaultInstance())
            .getCollectedStart();
    RecordLookup.sendRequests(
        host,
        Map.of(targetShardId, RecordRequest.newBuilder().addAllIds(documents.keySet())),
        responses -> {
          RecordResponse response =
              responses.getOrDefault(targetShardId, RecordResponse.getDefaultInstance());
          var replaced =
              new ReplacedValues(
                  hidden,
                  state.cluster().getEpoch(),
                  Math.max(collectedStart, response.getFollowerEnd()));
          Map<String, UnaryOperator<DocumentRecord>> changes = new LinkedHashMap<>();
          response.getDocumentsList().stream()
              .map(DocumentRecord::fromMessage)
              .forEach(
                  later ->
                      changes.put(
                          later.id(), record -> replaced.eraseValues(record, later.origins())));
          changeDocuments(documents, changes, next);
        });
  }

  /**
   * Applies {@code changes} by id to the documents that still have their {@code scanned} origins.
   */
  private void changeDocuments(
      Map<String, DocumentOrigins> scanned,
      Map<String, UnaryOperator<DocumentRecord>> changes,
      MergeHost.Continuation next)
      throws IOException {
    if (changes.isEmpty()) {
      next.run();
      return;
    }
    host.runOnWriter(
        shardId,
        term,
        writer -> {
          var plannedIds = new ArrayList<String>();
          long sourceBytes = 0;
          for (var change : changes.entrySet()) {
            if (sourceBytes >= TailExport.PAGE_SOURCE_BYTES) {
              break;
            }
            plannedIds.add(change.getKey());
            DocumentRecord current = writer.findRecord(change.getKey());
            if (current.origins().equals(scanned.get(change.getKey()))) {
              DocumentRecord changed = change.getValue().apply(current);
              sourceBytes += current.countSourceBytes();
              if (!changed.equals(current)) {
                writer.putRecord(changed);
              }
            }
          }
          return plannedIds;
        },
        plannedIds -> {
          plannedIds.forEach(changes::remove);
          changeDocuments(scanned, changes, next);
        });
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
