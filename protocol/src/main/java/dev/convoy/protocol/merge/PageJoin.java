package dev.convoy.protocol.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.Json;
import dev.convoy.model.LogLineage;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.RecordedOperation;
import dev.convoy.model.merge.Versioning;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.merge.HiddenBranches;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Joins one page of a holder's records into a primary's. The primary's own documents may be far
 * larger than the offered ones, so a page can take several steps.
 */
final class PageJoin {
  private static final System.Logger LOGGER = System.getLogger(PageJoin.class.getName());

  private final TailTask task;
  private final ShardId shardId;
  private final SortedMap<Long, DocumentRecord> records;
  private final HighWaterMarks holderMarks;
  private final LogLineage holder;
  private final HighWaterMarks marksToLog;
  private final @Nullable JoinerProgress progress;
  private final boolean hasRepeatedOrigins;
  private final ReplayGuard replayGuard;

  /** The source without whose deletes the last step could not continue, if any. */
  private @Nullable RemoteShard awaitedSource;

  private ClusterState state = ClusterState.EMPTY;
  private SeparateDeletes separateDeletes = new SeparateDeletes(Branch.NONE);
  private IndexInfo ownIndex = IndexInfo.getDefaultInstance();
  private IndexInfo holderIndex = IndexInfo.getDefaultInstance();

  /**
   * Creates the join of one page.
   *
   * @param records by their positions in the holder's log. Each step removes those that it joined.
   * @param marksToLog what the shard covers once it has this page
   * @param progress present if documents get new origins and tombstones have no effect
   * @param hasRepeatedOrigins whether the two logs may have different operations under one origin
   */
  PageJoin(
      TailTask task,
      SortedMap<Long, DocumentRecord> records,
      LogLineage holder,
      HighWaterMarks holderMarks,
      HighWaterMarks marksToLog,
      @Nullable JoinerProgress progress,
      boolean hasRepeatedOrigins) {
    this.task = task;
    this.shardId = task.shardId();
    this.records = records;
    this.holderMarks = holderMarks;
    this.holder = holder;
    this.marksToLog = marksToLog;
    this.progress = progress;
    this.hasRepeatedOrigins = hasRepeatedOrigins;
    this.replayGuard = new ReplayGuard(task);
  }

  void joinPage(MergeHost host, MergeHost.Continuation next) {
    state = host.getState();
    ownIndex = task.getIndex(state);
    holderIndex = state.indices().getOrDefault(task.sourceShardId().indexUuid(), holderIndex);
    separateDeletes = SeparateDeletes.fromIndex(ownIndex);
    new DisplacingStep<Long>(
            host, shardId, task.term(), (writer, conflicts) -> planStep(writer, conflicts))
        .runStep(
            joinedEnd -> {
              records.headMap(joinedEnd).clear();
              if (records.isEmpty()) {
                next.run();
              } else if (awaitedSource != null) {
                List<String> ids = records.values().stream().map(DocumentRecord::id).toList();
                replayGuard.fetchDeletes(host, awaitedSource, ids, () -> joinPage(host, next));
              } else {
                joinPage(host, next);
              }
            });
  }

  /** Returns the position below which every record is planned. */
  private long planStep(MergeWriter writer, List<@Nullable Conflict> conflicts) {
    awaitedSource = null;
    var forgottenBranches = new ForgottenBranches(state.cluster(), ownIndex);
    HighWaterMarks ownMarks = writer.getLineage().getMarks();
    long storedEnd = progress == null ? 0 : progress.findStoredEnd(ownMarks);
    var nextOrigin = new Origin(writer.getBranch(), writer.getLineage().getEnd());
    HighWaterMarks seenHere = removeSharedBranches(ownIndex, ownMarks, writer.getLineage());
    HighWaterMarks seenByHolder =
        removeSharedBranches(holderIndex, holderMarks, writer.getLineage());
    long sourceBytes = 0;
    for (var entry : records.entrySet()) {
      if (sourceBytes >= TailExport.PAGE_SOURCE_BYTES) {
        if (progress != null) {
          writer.putMarks(progress.computeMarks(entry.getKey()));
        }
        return entry.getKey();
      }
      DocumentRecord offered = entry.getValue();
      DocumentRecord own =
          isPlainIndex()
              ? writer.findRecordWithOperations(offered.id())
              : writer.findRecord(offered.id());
      sourceBytes += own.countSourceBytes();
      if (progress == null) {
        if (task.isFromOtherIndex() && HiddenIndexErasure.mayBeErased(offered, own, seenHere)) {
          continue;
        }
        awaitedSource = replayGuard.findAwaitedSource(state, own, offered);
        if (awaitedSource != null) {
          return entry.getKey();
        }
        DocumentRecord reordered =
            task.isFromOtherIndex() || hasRepeatedOrigins
                ? own
                : forgottenBranches.reorderRecord(own, offered, nextOrigin);
        planJoin(writer, own, reordered, offered, seenHere, seenByHolder, conflicts);
      } else if (offered.isLive() && entry.getKey() >= storedEnd) {
        Branch branch = progress.findBranch();
        if (branch == null) {
          planNewWrite(writer, own, offered, conflicts);
        } else {
          DocumentOrigins put = repeatPut(offered, new Origin(branch, entry.getKey()));
          HighWaterMarks seen = HighWaterMarks.EMPTY.raise(branch, entry.getKey());
          planJoin(writer, own, own, offered.withOrigins(put), ownMarks, seen, conflicts);
        }
      }
    }
    if (!ownMarks.covers(marksToLog)) {
      writer.putMarks(marksToLog);
    }
    return Long.MAX_VALUE;
  }

  /**
   * Two indices count their operations separately. If {@code index} was hidden in a branch, or the
   * join is of two indices that both have records of it, the mark of that branch does not show
   * which versions {@code index} has seen.
   */
  private HighWaterMarks removeSharedBranches(
      IndexInfo index, HighWaterMarks marks, LogLineage own) {
    HighWaterMarks ownEnds = own.getRecordEnds();
    HighWaterMarks holderEnds = holder.getRecordEnds();
    HighWaterMarks result = HighWaterMarks.EMPTY;
    for (var mark : marks.getEnds().entrySet()) {
      boolean isShared =
          task.isFromOtherIndex()
              && ownEnds.getEnd(mark.getKey()) > 0
              && holderEnds.getEnd(mark.getKey()) > 0;
      if (!isShared && !HiddenBranches.containsBranch(index, mark.getKey())) {
        result = result.raise(mark.getKey(), mark.getValue());
      }
    }
    return result;
  }

  /** {@code own} is {@code stored}, possibly with origins from {@link ForgottenBranches}. */
  private void planJoin(
      MergeWriter writer,
      DocumentRecord stored,
      DocumentRecord own,
      DocumentRecord offered,
      HighWaterMarks ownMarks,
      HighWaterMarks offeredMarks,
      List<@Nullable Conflict> conflicts) {
    Predicate<Origin> wasSeenHere = origin -> !hasRepeatedOrigins && ownMarks.covers(origin);
    Predicate<Origin> wasSeenByHolder =
        origin -> !hasRepeatedOrigins && offeredMarks.covers(origin);
    own = replayGuard.applyDeletes(own, offered, separateDeletes);
    offered = replayGuard.applyDeletes(offered, own, separateDeletes);
    own = separateDeletes.limitDelete(own, offered, wasSeenHere);
    offered = separateDeletes.limitDelete(offered, stored, wasSeenByHolder);
    if (!task.isFromOtherIndex()) {
      if (separateDeletes.wasDeleted(own, offered, wasSeenByHolder)) {
        own = own.withOrigins(DocumentOrigins.NONE);
      } else if (separateDeletes.wasDeleted(offered, own, wasSeenHere)) {
        offered = offered.withOrigins(DocumentOrigins.NONE);
      }
    }
    DocumentRecord joined =
        isPlainIndex() ? joinPlainRecords(own, offered) : RecordJoin.joinRecords(own, offered);
    try {
      if (isChanged(stored, joined) || addsOperation(stored, joined, wasSeenHere)) {
        conflicts.add(putRecord(writer, joined));
        conflicts.add(RecordJoin.findFragment(shardId, List.of(own, offered), joined));
      }
      if (hasRepeatedOrigins) {
        conflicts.add(findSourceConflict(own, joined));
        conflicts.add(findSourceConflict(offered, joined));
        return;
      }
      if (RecordJoin.isDeletedUnseen(own, joined, offeredMarks)
          || RecordJoin.isDeletedUnseen(offered, joined, ownMarks)) {
        // A conflict entry would keep the source, which the delete must erase.
        LOGGER.log(
            System.Logger.Level.WARNING,
            "document {0} of [{1}] is removed by a later delete on a cluster that lacked it",
            Json.MAPPER.writeValueAsString(joined.id()),
            ownIndex.getName());
      }
      conflicts.addAll(RecordJoin.listConflicts(shardId, own, joined, offeredMarks));
      DocumentRecord unmoved = VersionJoin.findUnmovedVersion(stored, own, joined);
      if (unmoved != null) {
        conflicts.add(RecordJoin.findConflict(shardId, unmoved, joined, offeredMarks));
      }
      conflicts.addAll(RecordJoin.listConflicts(shardId, offered, joined, ownMarks));
    } catch (ConvoyException invalid) {
      // The holder's deletes hold even though its document cannot be stored.
      DocumentRecord remainder = RecordJoin.applyLastDelete(own, joined);
      if (isChanged(own, remainder)) {
        conflicts.add(putRecord(writer, remainder));
      }
      DocumentRecord rejected = RecordJoin.applyLastDelete(offered, joined);
      if (rejected.isLive()) {
        conflicts.add(Conflict.create(shardId, rejected, rejected.origins(), invalid.getReason()));
      }
    }
  }

  private boolean isPlainIndex() {
    return ownIndex.getStream().isEmpty();
  }

  private DocumentRecord joinPlainRecords(DocumentRecord own, DocumentRecord offered) {
    DocumentRecord joined = VersionJoin.joinRecords(own, offered);
    DocumentOrigins origins = joined.origins();
    // A versioning makes every holder of the record offer it, and so pass on the higher version.
    if (origins.versioning() == null
        && Capability.EXTERNAL_VERSIONS.isActive(state.cluster())
        && isVersionDisplaced(joined, own, offered)) {
      joined =
          joined.withOrigins(origins.withVersioning(new Versioning(null, origins.lastDelete())));
    }
    // Only a third leader's updates can refuse a version without the lower one that it replaced.
    return joined.operations().isEmpty() || mayJoinThirdLeader()
        ? joined
        : joined.withOperations(joined.operations().eraseValues(RecordedOperation::isExternal));
  }

  /** Returns whether {@code joined} has the origins of one side, and the version of the other. */
  private static boolean isVersionDisplaced(
      DocumentRecord joined, DocumentRecord own, DocumentRecord offered) {
    DocumentOrigins lower = (own.version() < offered.version() ? own : offered).origins();
    return own.version() != offered.version()
        && lower.base().equals(joined.origins().base())
        && lower.fields().equals(joined.origins().fields());
  }

  private boolean mayJoinThirdLeader() {
    return ownIndex.getMergedUuidsCount() > (task.isFromOtherIndex() ? 1 : 0)
        || EpochProofs.listUnproven(state.cluster()).stream()
            .anyMatch(epoch -> !epoch.getLeader().equals(task.cluster()));
  }

  /** Compares sources, for logs whose origins do not show that one side had seen a version. */
  private @Nullable Conflict findSourceConflict(DocumentRecord side, DocumentRecord joined) {
    DocumentRecord undeleted = RecordJoin.applyLastDelete(side, joined);
    if (!undeleted.isLive() || undeleted.source().equals(joined.source())) {
      return null;
    }
    return Conflict.create(
            shardId,
            undeleted,
            undeleted.origins(),
            "an unfollowed copy of the index has another version of the document")
        .withKey(Conflict.computeKey(undeleted));
  }

  private void planNewWrite(
      MergeWriter writer,
      DocumentRecord own,
      DocumentRecord offered,
      List<@Nullable Conflict> conflicts) {
    ExternalVersion version = offered.findDocumentVersion();
    boolean isOrderedByVersion = version != null && own.origins().findExternalVersion() != null;
    if (version != null && !own.accepts(version)) {
      if (!isOrderedByVersion) {
        conflicts.add(
            Conflict.create(shardId, offered, offered.origins(), "the id has a higher version"));
      }
      return;
    }
    try {
      conflicts.add(
          reportViolation(
              offered,
              version == null
                  ? writer.putDocument(offered.id(), offered.source())
                  : writer.putVersionedDocument(offered.id(), offered.source(), version)));
    } catch (ConvoyException invalid) {
      conflicts.add(Conflict.create(shardId, offered, offered.origins(), invalid.getReason()));
      return;
    }
    if (own.isLive() && !isOrderedByVersion) {
      // The key must not change while clients keep writing the id, or the page would never be
      // logged.
      conflicts.add(
          Conflict.create(shardId, own, own.origins(), "a joining cluster wrote the document")
              .withKey(Conflict.computeKey(offered.origins())));
    }
  }

  /** Returns the origins of a put of a joiner's document, with its external version. */
  private static DocumentOrigins repeatPut(DocumentRecord offered, Origin origin) {
    ExternalVersion version = offered.findDocumentVersion();
    return version == null
        ? DocumentOrigins.NONE.applyPut(origin, EventVersion.NONE)
        : DocumentOrigins.NONE.applyVersioned(origin, true, version);
  }

  /** The version of a displaced operation must still refuse that operation's redelivery. */
  private boolean isChanged(DocumentRecord own, DocumentRecord joined) {
    return !replayGuard.limitReplayedSource(state, joined).origins().equals(own.origins())
        || (isPlainIndex() && joined.version() > own.version());
  }

  /** An operation without an effect on the document can still refuse one of a later tail. */
  private boolean addsOperation(
      DocumentRecord own, DocumentRecord joined, Predicate<Origin> wasSeenHere) {
    if (!isPlainIndex()) {
      return false;
    }
    Set<Origin> known =
        own.listOperations()
            .streamOperations()
            .map(RecordedOperation::origin)
            .collect(Collectors.toSet());
    return joined
        .operations()
        .streamOperations()
        .map(RecordedOperation::origin)
        .anyMatch(origin -> !known.contains(origin) && !wasSeenHere.test(origin));
  }

  private @Nullable Conflict putRecord(MergeWriter writer, DocumentRecord joined) {
    DocumentRecord result = replayGuard.limitReplayedSource(state, joined);
    return reportViolation(result, writer.putRecord(result));
  }

  /** The entry tells users that a query on the violating field does not find {@code stored}. */
  private @Nullable Conflict reportViolation(DocumentRecord stored, @Nullable String violation) {
    return violation == null
        ? null
        : Conflict.create(
                shardId, stored, stored.origins(), "stored with an unindexed value: " + violation)
            .withKey(Conflict.computeKey(stored));
  }
}
