package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.model.CompactionStatus;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.ForkResponse;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.merge.Rollback;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What can still be read from a copy. Its pages are small, so that merges take several. */
record CopyContents(History history, long sealedEnd) implements ShardContents, RecordSnapshot {
  static final CopyContents EMPTY = new CopyContents(History.EMPTY, 0L);

  /** A few records, so that merges take many pages and faults interrupt them. */
  private static final int MAX_PAGE_BYTES = 150;

  /** Pages grow with each multiple of this many operations, so that a long tail ends in time. */
  private static final int OPERATIONS_PER_PAGE_STEP = 300;

  CompactionStatus getCompactionStatus() {
    return new CompactionStatus(
        sealedEnd,
        history.lastResetEnd,
        /* liveCount= */ 0,
        history.garbageCount - history.getPrefix(sealedEnd).garbageCount,
        /* lastGarbageEnd= */ 0,
        history.tombstoneCount,
        /* emptyOperationCount= */ 0);
  }

  /**
   * Returns what a {@link Rollback} replaces this copy by, or null if it needs the stored commit of
   * {@code upstream}. Throws a {@link ConvoyException} while {@code upstream} lacks its tail.
   */
  @Nullable CopyContents findReplacement(CopyContents upstream, Runnable requestUpload) {
    CopyContents[] replacement = {new CopyContents(history.getPrefix(sealedEnd), sealedEnd)};
    Rollback.Replacement target =
        batch -> {
          Invariant.GAP_FREE_PREFIX.check(
              batch.firstSeqNo() == replacement[0].history.getEnd(),
              () ->
                  "a rollback applies seqNo %d to %s"
                      .formatted(batch.firstSeqNo(), replacement[0]));
          replacement[0] = new CopyContents(upstream.history.getPrefix(batch.end()), sealedEnd);
          return replacement[0];
        };
    try {
      Rollback rollback =
          Rollback.plan(
              this,
              request -> {
                ForkResponse response = Rollback.answerRequest(upstream, request.build());
                if (Rollback.needsCurrentCommit(request.build(), response)) {
                  requestUpload.run();
                }
                return response;
              });
      if (rollback == null) {
        return null;
      }
      rollback.buildReplacement(sealedEnd, target);
      return replacement[0];
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public LogLineage getLineage() {
    return history.getLineage();
  }

  @Override
  public long getHistoryStart() {
    return sealedEnd;
  }

  @Override
  public @Nullable HistorySlice readHistory(long fromSeqNo, int maxBytes) {
    return fromSeqNo < sealedEnd ? null : history.readHistory(fromSeqNo, limitPageBytes(maxBytes));
  }

  @Override
  public TimeRangeSet scanTimeRanges(TimeRangeSet excluded) {
    return history.scanTimeRanges(excluded);
  }

  @Override
  public RecordSnapshot acquireRecords() {
    return this;
  }

  @Override
  public DocumentRecord findRecord(String id) {
    return history.findRecord(id);
  }

  @Override
  public ByteString findRemovedSource(DocumentRecord removed) {
    return history.listRecordsFrom(sealedEnd).stream()
        .filter(prefix -> prefix.changes.containsKey(removed.id()))
        .map(prefix -> prefix.getParent().findRecord(removed.id()))
        .filter(
            record -> record.isLive() && record.origins().base().equals(removed.origins().base()))
        .map(DocumentRecord::source)
        .findAny()
        .orElse(ByteString.EMPTY);
  }

  @Override
  public boolean holdsRestorableValues(long end) {
    return history.listRecordsFrom(sealedEnd).stream()
        .filter(prefix -> prefix.getEnd() <= end)
        .flatMap(prefix -> prefix.changes.values().stream())
        .anyMatch(record -> record.origins().isRemoved() && record.origins().event().isPresent());
  }

  @Override
  public SortedMap<Long, String> listIdsBySeqNo(RecordBatch batch) {
    return history.listIdsBySeqNo(batch);
  }

  @Override
  public IdPage listIds(long fromSeqNo, int maxBytes) {
    RecordBatch page =
        requireNonNull(
                history.readHistory(
                    history.getPrefix(fromSeqNo).getEnd(), limitPageBytes(maxBytes)))
            .batch();
    SortedMap<Long, String> ids = listIdsBySeqNo(page).tailMap(fromSeqNo);
    ids.values().removeIf(id -> findRecord(id).origins().equals(DocumentOrigins.NONE));
    return new IdPage(ids, page.end());
  }

  @Override
  public void close() {}

  private int limitPageBytes(int maxBytes) {
    return Math.min(
        maxBytes, MAX_PAGE_BYTES * (int) Math.max(1, history.getEnd() / OPERATIONS_PER_PAGE_STEP));
  }
}
