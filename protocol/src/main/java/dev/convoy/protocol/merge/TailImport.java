package dev.convoy.protocol.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.ForkResponse;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.protocol.controller.catalog.Generations;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.read.ReadAdmission;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Commits on a leader's primary the effect of every operation of one holder's log. The holder's
 * marks are logged last and joins are idempotent, so an interrupted import may start again.
 */
final class TailImport {
  private static final System.Logger LOGGER = System.getLogger(TailImport.class.getName());

  private final MergeHost host;
  private final TailTask task;
  private final TailRequest.Builder request = TailRequest.newBuilder();
  private final Set<Branch> offeredBranches = new HashSet<>();
  private boolean hasMappingConflict;
  private boolean areDeletesFenced;

  /**
   * Set once the two logs may have different operations under one origin. Marks then show nothing.
   */
  private boolean hasRepeatedOrigins;

  private LogLineage holder = LogLineage.EMPTY;
  private long holderImportedEpoch;

  /** A time at which the catalog had recorded the start of this import. */
  private OptionalLong flaggedAtNanos = OptionalLong.empty();

  TailImport(MergeHost host, TailTask task) {
    this.host = host;
    this.task = task;
  }

  /** Continues where an earlier attempt failed. */
  void importTail(MergeHost.Continuation next) throws IOException {
    ClusterState state = host.getState();

    LogLineage known = hasRepeatedOrigins ? LogLineage.EMPTY : openPrimary().getLineage();
    request
        .setKey(task.sourceShardId().toKey())
        .setEpoch(task.epoch())
        .setIncarnation(state.cluster().getIncarnation())
        .setLineage(ByteString.copyFrom(known.toBytes()))
        .setMode(selectMode())
        .setIsBackingIndex(!task.getIndex(state).getStream().isEmpty());
    host.fetchTail(task.address(), request.build(), page -> importPage(page, next));
  }

  private TailRequest.Mode selectMode() {
    if (task.isFromOtherIndex()) {
      return TailRequest.Mode.JOIN_OTHER_INDEX;
    }
    return hasMappingConflict || hasRepeatedOrigins || storesNewWrites()
        ? TailRequest.Mode.JOIN
        : TailRequest.Mode.FAST_FORWARD_OR_JOIN;
  }

  /**
   * Only a joiner has an epoch above the leader's, and its origins would follow every later write.
   * An index that is merged into another keeps them until that merge.
   */
  private boolean storesNewWrites() {
    return task.isFromJoiner()
        || hasDeletedRecords()
        || (holder.getLastBranch().epoch() > task.epoch()
            && task.getIndex(host.getState()).getMergedInto() == 0);
  }

  /** Recognizes the log of a joiner's deleted index also on a leader that has not adopted it. */
  private boolean hasDeletedRecords() {
    return !task.isFromOtherIndex()
        && task.getIndex(host.getState()).hasPendingDeletion()
        && createProgress().findStoredEnd(HighWaterMarks.EMPTY) > 0;
  }

  private JoinerProgress createProgress() {
    ShardId source = task.sourceShardId();
    IndexInfo unlisted = IndexInfo.newBuilder().setUuid(source.indexUuid()).build();
    return new JoinerProgress(
        host.getState().indices().getOrDefault(source.indexUuid(), unlisted),
        source.shard(),
        holder);
  }

  /** Returns the record ends of the holder's log if it is a joiner's, and otherwise null. */
  @Nullable HighWaterMarks findJoinedEnds() {
    return storesNewWrites() ? holder.getRecordEnds() : null;
  }

  private void importPage(TailResponse page, MergeHost.Continuation next) throws IOException {
    holder = LogLineage.parse(page.getLineage().toByteArray());
    holderImportedEpoch = page.getImportedEpoch();
    MergeHost.Continuation fetchNext = () -> importTail(next);
    long holderIncarnation = findHolderIncarnation();
    if (!page.getCorruption().isEmpty()) {
      checkLossAccepted(page.getCorruption());
      next.run();
    } else if (revealsRepeatedOrigins(page.getFork())) {
      hasRepeatedOrigins = true;
      request.clear();
      fetchNext.run();
    } else if (!hasPrefix(page.getFork())) {
      searchFork(0, page.getFork().getEnd(), fetchNext);
    } else if (holderIncarnation > host.getState().cluster().getIncarnation()) {
      // Later writes of this leader must order after everything that it merges.
      host.submitCommand(
          task.createReport(ShardReport.newBuilder().setObservedIncarnation(holderIncarnation)),
          fetchNext);
    } else if (mayHavePulledSinceRequest()) {
      // The empty step waits until this primary has applied what the holder can have pulled.
      host.runOnWriter(
          task.shardId(),
          task.term(),
          _ -> true,
          _ -> mergePage(hasHolderLog(page) ? dropOperations(page) : page, next));
    } else {
      mergePage(page, next);
    }
  }

  /** A holder that still follows can pull past the lineage of the request before it answers. */
  private boolean mayHavePulledSinceRequest() {
    return !task.isFromOtherIndex()
        && !storesNewWrites()
        && holder.getLastBranch().epoch() == task.epoch()
        && holder.getEnd() > LogLineage.parse(request.getLineage().toByteArray()).getEnd();
  }

  /** Returns whether the holder's log is a prefix of the primary's current one. */
  private boolean hasHolderLog(TailResponse page) throws IOException {
    ShardContents primary = openPrimary();
    long digest =
        page.getRecords().isEmpty()
            ? page.getScannedDigest()
            : parseRecords(page).extendDigest(page.getFork().getDigest());
    return primary.getLineage().findFork(holder) == holder.getEnd()
        && page.getScannedEnd() > 0
        && primary.hasPrefix(page.getScannedEnd(), digest);
  }

  private static TailResponse dropOperations(TailResponse page) {
    return TailResponse.newBuilder().setFork(page.getFork()).build();
  }

  private static RecordBatch parseRecords(TailResponse page) {
    int operationCount = Math.toIntExact(page.getScannedEnd() - page.getFirstSeqNo());
    return new RecordBatch(page.getFirstSeqNo(), operationCount, page.getRecords().toByteArray());
  }

  private void mergePage(TailResponse page, MergeHost.Continuation next) throws IOException {
    if (!page.getRecords().isEmpty()) {
      prepareCatalog(page, () -> fastForward(page, () -> importTail(next)));
    } else if (page.hasMarks()) {
      prepareCatalog(page, () -> joinPage(page, next));
    } else if (hasOwnTail()) {
      prepareCatalog(page, () -> finishPage(page, next));
    } else {
      finishPage(page, next);
    }
  }

  private void finishPage(TailResponse page, MergeHost.Continuation next) throws IOException {
    if (page.getHasMore()) {
      request
          .setScannedEnd(page.getScannedEnd())
          .setScannedDigest(page.getScannedDigest())
          .setNextSeqNo(page.getNextSeqNo());
      importTail(next);
    } else if (request.getIsBackingIndex() && !storesNewWrites()) {
      new RemovalScan(host, task, this, openPrimary().getLineage(), holder).scanRemainingIds(next);
    } else {
      next.run();
    }
  }

  private void fastForward(TailResponse page, MergeHost.Continuation next) {
    if (page.getFork().getEnd() != LogLineage.parse(request.getLineage().toByteArray()).getEnd()) {
      throw ConvoyException.shardUnavailable("the holder sent the records of a forked log");
    }
    RecordBatch records = parseRecords(page);
    boolean keepsOrigins = !storesNewWrites();
    host.runOnWriter(
        task.shardId(),
        task.term(),
        writer -> {
          boolean agrees = writer.agreesWithMapping(records);
          // A client's write may have taken the position; the next request then finds the fork.
          if (agrees && keepsOrigins && writer.getLineage().getEnd() == records.firstSeqNo()) {
            writer.appendUnchanged(records);
          }
          return agrees;
        },
        agrees -> {
          hasMappingConflict = !agrees;
          next.run();
        });
  }

  private void joinPage(TailResponse page, MergeHost.Continuation next) throws IOException {
    var records = new TreeMap<Long, DocumentRecord>();
    long seqNo = page.getFirstSeqNo();
    for (int i = 0; i < page.getDocumentsCount(); i++) {
      seqNo += page.getSeqNoGaps(i);
      DocumentRecord record = DocumentRecord.fromMessage(page.getDocuments(i));
      boolean keepsSource = OrphanedRemovals.mayNeedSource(host.getState(), record);
      records.put(seqNo, keepsSource ? record : record.withOrigins(record.origins()));
    }
    records.values().stream()
        .flatMap(record -> record.origins().streamAllOrigins())
        .forEach(origin -> offeredBranches.add(origin.branch()));
    HighWaterMarks holderMarks = HighWaterMarks.parse(page.getMarks().toByteArray());
    HighWaterMarks marksToLog =
        page.getHasMore() ? HighWaterMarks.EMPTY : computeFinalMarks(holderMarks);
    JoinerProgress progress = storesNewWrites() ? createProgress() : null;
    if (progress != null) {
      // A covered version only shows a dropped delete, and must not become a new write.
      HighWaterMarks known = LogLineage.parse(request.getLineage().toByteArray()).getMarks();
      records
          .values()
          .removeIf(
              record -> !task.isFromOtherIndex() && TailExport.isCovered(record.origins(), known));
      long storedEnd = progress.findStoredEnd(openPrimary().getLineage().getMarks());
      if (storedEnd > page.getFirstSeqNo()) {
        request.setNextSeqNo(storedEnd).clearScannedDigest();
        importTail(next);
        return;
      }
      marksToLog = marksToLog.union(progress.computeMarks(page.getNextSeqNo()));
    }
    new PageJoin(task, records, holder, holderMarks, marksToLog, progress, hasRepeatedOrigins)
        .joinPage(host, () -> finishPage(page, next));
  }

  /**
   * A leader logs merges into another index in a branch in which it also writes to this one. That
   * branch's mark would claim this shard's operations, and is the origin of no record there.
   */
  private HighWaterMarks computeFinalMarks(HighWaterMarks holderMarks) {
    if (!task.isFromOtherIndex()) {
      return holderMarks.union(holder.getMarks());
    }
    HighWaterMarks marks = HighWaterMarks.EMPTY;
    for (Branch branch : offeredBranches) {
      marks = marks.raise(branch, holderMarks.getEnd(branch));
    }
    return marks;
  }

  /** Records what replayed creates and the removal of duplicates must know of a backing index. */
  void prepareCatalog(TailResponse page, MergeHost.Continuation next) throws IOException {
    ClusterState state = host.getState();
    IndexInfo index = task.getIndex(state);
    if (!index.getStream().isEmpty() && !task.getSource(state).hasRecoveryStart()) {
      var start =
          RemoteShard.newBuilder()
              .setCluster(task.cluster())
              .setRecoveryStart(
                  hasOwnTail() ? page.getFork().getEnd() : openPrimary().getLineage().getEnd());
      host.submitCommand(
          task.createReport(ShardReport.newBuilder().setTailRecoveryStarted(start)),
          () -> prepareCatalog(page, next));
      return;
    }
    checkFlagDelayElapsed(state.cluster(), index);
    if (!areDeletesFenced && !index.getStream().isEmpty() && storesNewWrites()) {
      fenceDeletes(state, index, () -> prepareCatalog(page, next));
      return;
    }
    if (!TimeRanges.covers(index.getTimeRanges(), page.getTimeRanges())) {
      host.submitCommand(
          Generations.createWideningCommand(index.getUuid(), page.getTimeRanges()), next);
    } else {
      next.run();
    }
  }

  /**
   * Waits until the primaries of the stream's other generations have {@code state}, in which their
   * deletes wait for this import. A frozen generation needs a later state to take a delete.
   */
  private void fenceDeletes(ClusterState state, IndexInfo index, MergeHost.Continuation next)
      throws IOException {
    Map<ShardId, RecordRequest.Builder> requests = new TreeMap<>();
    for (IndexInfo other : EventCopy.listOtherGenerations(state, index)) {
      for (int shard = 0; !FrozenLogs.isFrozen(other) && shard < other.getShardCount(); shard++) {
        requests.put(new ShardId(other.getUuid(), shard), RecordRequest.newBuilder());
      }
    }
    RecordLookup.sendRequests(
        host,
        requests,
        _ -> {
          areDeletesFenced = true;
          next.run();
        });
  }

  /** After a switchover or {@code accept_loss}, only the index's flag announces the duplicates. */
  private void checkFlagDelayElapsed(ClusterInfo cluster, IndexInfo index) {
    if (flaggedAtNanos.isEmpty()) {
      flaggedAtNanos = OptionalLong.of(host.getNowNanos());
    }
    if (index.getMayHaveDuplicates()
        && Completeness.isTracked(cluster)
        && !Completeness.mayLackWrites(cluster)
        && host.getNowNanos() - flaggedAtNanos.getAsLong() < ReadAdmission.FLAG_DELAY_NANOS) {
      throw ConvoyException.shardUnavailable(
          "some nodes may not know yet that index [" + index.getName() + "] is incomplete");
    }
  }

  /**
   * Returns the epochs whose operations the holder has lost, if it led them. That excludes an epoch
   * in which the index was in no shared catalog, or after whose start the holder relied on another
   * cluster's copy: it added a deleted index again, or followed once its tail was merged.
   */
  List<Long> listLostEpochs() throws IOException {
    long originEpoch = task.getIndex(host.getState()).getOrigin().getEpoch();
    return listLackingEpochs().stream()
        .filter(epoch -> epoch >= originEpoch && epoch > holderImportedEpoch)
        .toList();
  }

  /** Returns the epochs of which this shard has operations that the holder lacks. */
  private List<Long> listLackingEpochs() throws IOException {
    if (task.isFromOtherIndex()) {
      return List.of();
    }
    HighWaterMarks holderMarks = holder.getMarks();
    return openPrimary().getLineage().getMarks().getEnds().entrySet().stream()
        .filter(mark -> holderMarks.getEnd(mark.getKey()) < mark.getValue())
        .map(mark -> mark.getKey().epoch())
        .distinct()
        .toList();
  }

  /**
   * Returns whether the holder led without earlier operations that this log has. Their events may
   * then be stored twice, although nothing is imported.
   */
  private boolean hasOwnTail() throws IOException {
    long firstLackingEpoch =
        listLackingEpochs().stream().filter(epoch -> epoch > 0).findFirst().orElse(task.epoch());
    return host.getState().cluster().getLeadership().getEpochsList().stream()
        .filter(record -> record.getLeader().equals(task.cluster()))
        .anyMatch(record -> record.getEpoch() >= firstLackingEpoch);
  }

  /** Bisects by digest for the end of the shared prefix, from {@code low} to below {@code high}. */
  private void searchFork(long low, long high, MergeHost.Continuation next) throws IOException {
    if (high - low <= 1) {
      request.setMaxForkEnd(low);
      next.run();
      return;
    }
    long middle = (low + high) >>> 1;
    // The holder answers for its last record boundary at or before the given end.
    host.fetchTail(
        task.address(),
        request.clone().setForkOnly(true).setMaxForkEnd(middle).build(),
        response -> {
          if (hasPrefix(response.getFork())) {
            searchFork(middle, high, next);
          } else {
            searchFork(low, response.getFork().getEnd(), next);
          }
        });
  }

  /**
   * Returns whether the logs may differ in a part that their lineages share. Below {@link
   * FeatureLevel#SAFETY_RULES}, a follower writes an unfollowed index in its leader's branch.
   */
  private boolean revealsRepeatedOrigins(ForkResponse fork) throws IOException {
    long sharedEnd = holder.findFork(LogLineage.parse(request.getLineage().toByteArray()));
    if (task.isFromOtherIndex()
        || sharedEnd == 0
        || holder.getBranch(sharedEnd - 1).isInitialLevel()) {
      return false;
    }
    if (fork.getEnd() < sharedEnd) {
      // One of the holder's records spans a record boundary of this log.
      return true;
    }
    return isCompacted(fork)
        ? Branch.mayRepeatOrigins(task.getIndex(host.getState())) && !storesNewWrites()
        : !hasPrefix(fork);
  }

  /** Below a compaction point, the lineages alone decide. */
  private boolean hasPrefix(ForkResponse fork) throws IOException {
    return fork.getIsCompacted()
        || openPrimary().hasPrefix(fork.getEnd(), fork.getDigest())
        || isCompacted(fork);
  }

  private boolean isCompacted(ForkResponse fork) throws IOException {
    return fork.getIsCompacted() || fork.getEnd() < openPrimary().getHistoryStart();
  }

  private long findHolderIncarnation() {
    return holder.getMarks().getEnds().keySet().stream()
        .filter(branch -> branch.epoch() == task.epoch() && !branch.isInitialLevel())
        .mapToLong(Branch::incarnation)
        .max()
        .orElse(0);
  }

  /** An unreadable tail is skipped only once reads no longer wait for it. */
  void checkLossAccepted(String corruption) {
    ClusterState state = host.getState();
    IndexInfo index = task.getIndex(state);
    boolean isAwaited = Completeness.awaitsCorruptTail(state.cluster(), index);
    String remedy =
        isAwaited
            ? "restore its files, or send POST /_failover/accept_loss"
            : "skipping the rest of its tail";
    LOGGER.log(
        System.Logger.Level.ERROR,
        "the only copy of shard %d of index [%s] in cluster [%s] is corrupt; %s: %s"
            .formatted(
                task.shardId().shard(), index.getName(), task.cluster(), remedy, corruption));
    if (isAwaited) {
      throw ConvoyException.shardUnavailable(corruption);
    }
  }

  private ShardContents openPrimary() {
    return host.openPrimary(task.shardId(), task.term());
  }
}
