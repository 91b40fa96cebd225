package dev.convoy.protocol.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.merge.RecordedOperation;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.protocol.controller.following.ImportedCommits;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.stream.Stream;

/** Answers, on a holder, a leader's request for what it lacks. */
public final class TailExport {
  /** For records that cross regions in their logged encoding. */
  static final int COPY_PAGE_BYTES = 1 << 20;

  /** For records whose documents are decoded, which takes many times their size. */
  static final int DECODED_PAGE_BYTES = 128 << 10;

  /** A step of a merge ends with the document at which it has read this many bytes of sources. */
  public static final int PAGE_SOURCE_BYTES = 1 << 20;

  private final ShardContents contents;
  private final TailRequest request;
  private final LogLineage requester;
  private final SeparateDeletes separateDeletes;
  private final TailResponse.Builder response = TailResponse.newBuilder();
  private long fork;

  private TailExport(ShardContents contents, TailRequest request, SeparateDeletes separateDeletes) {
    this.contents = contents;
    this.separateDeletes = separateDeletes;
    this.request = request;
    this.requester = LogLineage.parse(request.getLineage().toByteArray());
  }

  /** Throws a 503 unless this node's copy holds every write that its cluster can acknowledge. */
  public static TailResponse answerRequest(MergeHost host, TailRequest request) throws IOException {
    ShardId shardId = ShardId.fromKey(request.getKey());
    // An import that has ended by now has left its commit in the state.
    checkImportIncarnation(host.getImportIncarnation(shardId), request);
    ClusterState state = host.getState();
    if (state.cluster().getEpoch() != request.getEpoch()
        || RoleChanges.isPending(state.cluster())) {
      throw ConvoyException.shardUnavailable(
          "the holder has not finished entering epoch " + request.getEpoch());
    }
    ShardPlacement shard =
        state.shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance());
    IndexInfo index =
        state.indices().getOrDefault(shardId.indexUuid(), IndexInfo.getDefaultInstance());
    var export =
        new TailExport(
            host.openPrimary(shardId, shard.getTerm()), request, SeparateDeletes.fromIndex(index));
    export.checkImportIsInstalled(shard.getCommit());
    export.response.setImportedEpoch(shard.getImportedEpoch());
    // The leader may have listed this shard as a tail source just before the unfollow.
    boolean isUnfollowed =
        index.getWasLocal() && !index.hasFollow() && !Leadership.isLeader(state.cluster());
    return export.readTail(request.getForkOnly() || isUnfollowed);
  }

  /**
   * The holder cancels such an import once it has mirrored the requester's catalog. A leader of
   * 0.3.0 names no incarnation, and so waits for every import.
   */
  private static void checkImportIncarnation(long importIncarnation, TailRequest request) {
    if (importIncarnation != 0 && importIncarnation != request.getIncarnation()) {
      throw ConvoyException.shardUnavailable(
          "the holder is importing a commit of incarnation " + importIncarnation);
    }
  }

  /** An import that is installed after the answer would be a tail that no leader requests. */
  private void checkImportIsInstalled(StoredCommit commit) throws IOException {
    if (ImportedCommits.awaitsInstall(commit, contents.getLineage().getEnd(), request.getEpoch())
        && !requester.getMarks().covers(HighWaterMarks.fromCommit(commit))) {
      throw ConvoyException.shardUnavailable(
          "the holder has not installed its imported commit with end " + commit.getEnd());
    }
  }

  private TailResponse readTail(boolean isForkOnly) throws IOException {
    LogLineage own = contents.getLineage();
    findFork(own);
    response.setLineage(ByteString.copyFrom(own.toBytes()));
    if (fork == own.getEnd() || isForkOnly) {
      return response.build();
    }
    boolean mayFastForward = request.getMode() == TailRequest.Mode.FAST_FORWARD_OR_JOIN;
    if (request.getRequestedIdsCount() > 0) {
      addRequestedDocuments();
    } else if (mayFastForward
        && fork == requester.getEnd()
        && !response.getFork().getIsCompacted()) {
      addRecords();
    } else if (isOtherIndex()
        || !requester.getMarks().covers(findSiblings(own).renameMarks(own.getMarks()))) {
      addDocuments();
    }
    return response.build();
  }

  private boolean isOtherIndex() {
    return request.getMode() == TailRequest.Mode.JOIN_OTHER_INDEX;
  }

  private void findFork(LogLineage own) throws IOException {
    fork = isOtherIndex() ? 0 : own.findFork(requester);
    if (request.hasMaxForkEnd()) {
      fork = Math.clamp(request.getMaxForkEnd(), 0, fork);
    }
    long historyStart = contents.getHistoryStart();
    // Only two histories of one epoch can put the fork inside a record.
    while (fork >= historyStart && contents.readHistory(fork, 0) == null) {
      fork--;
    }
    if (contents.getHistoryStart() != historyStart) {
      throw ConvoyException.shardUnavailable("the log was compacted during the request");
    }
    response.getForkBuilder().setEnd(fork).setIsCompacted(fork < historyStart);
    if (fork >= historyStart) {
      response.getForkBuilder().setDigest(contents.readPage(fork, 0).digestBefore());
    }
  }

  private SiblingBranches findSiblings(LogLineage own) throws IOException {
    return SiblingBranches.find(
        own, requester, fork, contents.readPage(Math.max(fork, contents.getHistoryStart()), 0));
  }

  private void addRequestedDocuments() throws IOException {
    var records = new ArrayList<DocumentRecord>();
    long sourceBytes = 0;
    try (RecordSnapshot snapshot = contents.acquireRecords()) {
      while (records.size() < request.getRequestedIdsCount() && sourceBytes < PAGE_SOURCE_BYTES) {
        records.add(snapshot.findRecord(request.getRequestedIds(records.size())));
        sourceBytes += records.getLast().countSourceBytes();
      }
    }
    records.forEach(record -> response.addDocuments(record.toMessage()));
    addTimeRanges(records.stream());
  }

  private void addRecords() throws IOException {
    RecordBatch page = contents.readPage(fork, COPY_PAGE_BYTES).batch();
    response
        .setFirstSeqNo(fork)
        .setScannedEnd(page.end())
        .setRecords(ByteString.copyFrom(page.bytes()));
    if (request.getIsBackingIndex()) {
      try (RecordSnapshot snapshot = contents.acquireRecords()) {
        addTimeRanges(snapshot.listIds(page).stream().map(snapshot::findRecord));
      }
    }
  }

  private void addDocuments() throws IOException {

    boolean isReplaced =
        request.hasScannedDigest()
            && !contents.hasPrefix(request.getScannedEnd(), request.getScannedDigest());
    long firstSeqNo = isReplaced ? fork : Math.max(fork, request.getNextSeqNo());
    try (RecordSnapshot snapshot = contents.acquireRecords()) {
      LogLineage own = snapshot.getLineage();
      SiblingBranches siblings = findSiblings(own);
      long nextSeqNo = addUncoveredDocuments(snapshot, siblings, firstSeqNo);
      response
          .setLineage(ByteString.copyFrom(own.toBytes()))
          .setMarks(ByteString.copyFrom(siblings.renameMarks(own.getMarks()).toBytes()))
          .setFirstSeqNo(firstSeqNo)
          .setNextSeqNo(nextSeqNo)
          .setScannedEnd(own.getEnd())
          .setScannedDigest(contents.readPage(own.getEnd(), 0).digestBefore())
          .setHasMore(nextSeqNo < own.getEnd());
    }
  }

  /** Returns the first operation that the response does not cover, which may be inside a record. */
  private long addUncoveredDocuments(
      RecordSnapshot snapshot, SiblingBranches siblings, long firstSeqNo) {
    IdPage page = snapshot.listIds(firstSeqNo, DECODED_PAGE_BYTES);
    HighWaterMarks covered = isOtherIndex() ? HighWaterMarks.EMPTY : requester.getMarks();
    var records = new ArrayList<DocumentRecord>();
    var visitedIds = new HashSet<String>();
    long nextSeqNo = page.end();
    long previousSeqNo = firstSeqNo;
    long sourceBytes = 0;
    for (var operation : page.idsBySeqNo().entrySet()) {
      if (sourceBytes >= PAGE_SOURCE_BYTES) {
        nextSeqNo = operation.getKey();
        break;
      }
      if (!visitedIds.add(operation.getValue())) {
        continue;
      }
      DocumentRecord record = siblings.renameOrigins(readRecord(snapshot, operation.getValue()));
      if (record.origins().lifetime().survivorUuid() != 0) {
        // The requester may lack both copies.
        ByteString source = snapshot.findRemovedSource(snapshot.findRecord(record.id()));
        record = new DocumentRecord(record.id(), record.origins(), record.version(), source);
      }
      sourceBytes += record.countSourceBytes();
      // A spared version is the only sign of a dropped delete, which the requester may lack.
      if (!isCovered(record.origins(), covered)
          || hasUncoveredOperation(record, covered)
          || separateDeletes.mayBeSpared(record)) {
        records.add(record);
        response.addSeqNoGaps(operation.getKey() - previousSeqNo);
        previousSeqNo = operation.getKey();
      }
    }
    records.forEach(record -> response.addDocuments(record.toMessage()));
    addTimeRanges(records.stream());
    return nextSeqNo;
  }

  /**
   * A removal has no origin of its own, so no mark shows whether the requester has it. Neither has
   * the version of a displaced operation, once that operation is compacted.
   */
  static boolean isCovered(DocumentOrigins origins, HighWaterMarks marks) {
    if (origins.versioning() != null && origins.findExternalVersion() == null) {
      return false;
    }
    return !origins.isRemoved() && origins.streamAllOrigins().allMatch(marks::covers);
  }

  /** An operation without an effect on the document can still refuse an external version. */
  private static boolean hasUncoveredOperation(DocumentRecord record, HighWaterMarks marks) {
    return !record
        .operations()
        .streamOperations()
        .map(RecordedOperation::origin)
        .allMatch(marks::covers);
  }

  /** The join of a plain index needs the operations, and no event. */
  private DocumentRecord readRecord(RecordSnapshot snapshot, String id) {
    if (request.getIsBackingIndex()) {
      return snapshot.findRecord(id);
    }
    DocumentRecord record = snapshot.findRecordWithOperations(id);
    return record.withOrigins(record.origins().withEvent(EventVersion.NONE));
  }

  private void addTimeRanges(Stream<DocumentRecord> records) {
    var ranges = new TimeRanges.Builder();
    records
        .map(record -> record.origins().event())
        .filter(EventVersion::isPresent)
        .forEach(event -> ranges.add(event.timestampMillis()));
    response.setTimeRanges(ranges.build());
  }
}
