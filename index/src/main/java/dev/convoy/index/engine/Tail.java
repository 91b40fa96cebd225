package dev.convoy.index.engine;

import dev.convoy.index.RetainedMemory;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.column.TombstoneIndex;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.tail.ColumnSizeEstimator;
import dev.convoy.index.engine.tail.TailHistory;
import dev.convoy.index.engine.tail.TailIndexer;
import dev.convoy.model.RecordCursor;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * Operations that will become one segment. The engine's state lock guards everything but the
 * indexers, the pins and the retirement.
 */
final class Tail {
  private static final int FLUSH_OPERATION_COUNT = 32_768;

  /** A tail that nobody flushes is frozen at these limits, which bound the size of a segment. */
  private static final int FREEZE_OPERATION_COUNT = 4 * FLUSH_OPERATION_COUNT;

  /** The builder and the reader of a column with one value. */
  private static final int EMPTY_COLUMN_BYTES = 1024;

  private static final int FUTURE_SEGMENT_BYTES = 20 << 10;

  private final EngineResources resources;
  private final TailHistory history;
  private final TailIndexer indexer;
  private final TailIndexer idIndexer = TailIndexer.forIds();
  private long[] replacedSeqNos = LongsRef.EMPTY_LONGS;
  private int replacedCount;
  private int publishedReplacedCount;
  private SeqNoSet deletions;
  private int documentCount;
  private final ColumnSizeEstimator columnSize = new ColumnSizeEstimator();
  private int columnCount;
  private boolean endsWithReset;
  private boolean hasExplicitIds;

  private final Set<PinnedView> pins = ConcurrentHashMap.newKeySet();
  private volatile @Nullable TombstoneIndex tombstones;
  private volatile @Nullable Retirement retirement;

  /** {@code segment} is null if the tail was discarded. */
  private record Retirement(@Nullable Segment segment, long heapBytes) {}

  /** {@code deletions} covers the operations before {@code firstSeqNo}. */
  Tail(EngineResources resources, long firstSeqNo, long digestBefore, SeqNoSet deletions) {
    this.resources = resources;
    this.indexer = TailIndexer.forAllFields(resources.maxTailColumnBytes);
    this.history = new TailHistory(firstSeqNo, digestBefore);
    this.deletions = deletions;
  }

  void appendRecord(RecordCursor record, RecordDecoder decoder) {
    decoder.scanRecord(
        record, operation -> addOperation(operation, record.recordOffset(), decoder));
    columnCount = decoder.getColumnCount();
    history.appendRecord(record);
  }

  private void addOperation(Operation operation, int recordOffset, RecordDecoder decoder) {
    history.addOperation(operation.offset() - recordOffset);
    endsWithReset = operation.isReset();
    if (operation.kind() == Operation.Kind.INDEX) {
      documentCount++;
      hasExplicitIds = hasExplicitIds || operation.hasExplicitId();
      columnSize.addDocument(operation, decoder);
    }
    if (operation.replacedSeqNo() >= 0) {
      replacedSeqNos = ArrayUtil.grow(replacedSeqNos, replacedCount + 1);
      replacedSeqNos[replacedCount++] = operation.replacedSeqNo();
    }
  }

  /** Returns the shard's replaced and deleted documents up to the end of this tail. */
  SeqNoSet getDeletions() {
    deletions = deletions.withAll(replacedSeqNos, publishedReplacedCount, replacedCount);
    publishedReplacedCount = replacedCount;
    return deletions;
  }

  /** Replaces the deletions by operations before this tail, as a compaction does. */
  void replaceEarlierDeletions(SeqNoSet earlier) {
    deletions = earlier;
    publishedReplacedCount = 0;
  }

  boolean hasReplacedDocuments() {
    return replacedCount > 0;
  }

  long[] copyReplacedSeqNos() {
    return Arrays.copyOf(replacedSeqNos, replacedCount);
  }

  TailHistory getHistory() {
    return history;
  }

  TailIndexer getIndexer(TailIndexer.Scope scope) {
    return scope == TailIndexer.Scope.IDS ? idIndexer : indexer;
  }

  /** Returns an index that covers at least {@code view}, a prefix of this tail. Needs no lock. */
  TombstoneIndex indexTombstones(History view) {
    TombstoneIndex known = tombstones;
    TombstoneIndex extended = known == null ? TombstoneIndex.build(view) : known.extendTo(view);
    tombstones = extended;
    return extended;
  }

  int getDocumentCount() {
    return documentCount;
  }

  boolean hasExplicitIds() {
    return hasExplicitIds;
  }

  boolean endsWithReset() {
    return endsWithReset;
  }

  boolean isEmpty() {
    return history.getOperationCount() == 0;
  }

  boolean shouldFlush() {
    return hasReachedLimit(FLUSH_OPERATION_COUNT, resources.maxTailBytes / 2);
  }

  boolean shouldFreeze() {
    return hasReachedLimit(FREEZE_OPERATION_COUNT, resources.maxTailBytes);
  }

  /** Counts columns that are not built yet, because one search may build those of every tail. */
  long getHeapBytes() {
    return history.getHeapBytes()
        + EMPTY_COLUMN_BYTES * Math.min(columnCount, columnSize.estimateMaxColumnCount())
        + Math.max(columnSize.getEstimatedBytes(), indexer.getHeapBytes())
        + idIndexer.getHeapBytes();
  }

  void addPin(PinnedView pin) {
    pins.add(pin);
  }

  void removePin(PinnedView pin) {
    pins.remove(pin);
  }

  /**
   * Records that the engine has replaced this tail by {@code segment}, or discarded it if that is
   * null.
   */
  void retire(@Nullable Segment segment) {
    retirement = new Retirement(segment, getHeapBytes());
    pins.forEach(PinnedView::onTailRetired);
    pins.clear();
  }

  @Nullable Segment getFlushedSegment() {
    Retirement current = retirement;
    return current == null ? null : current.segment;
  }

  /** Returns 0 while the engine counts this tail, and its heap afterwards. */
  long getRetiredBytes() {
    Retirement current = retirement;
    return current == null ? 0 : current.heapBytes;
  }

  /**
   * Until its flush, a tail stands for its segment and for the deletions that hide a part of it.
   */
  RetainedMemory.Part toRetainedPart() {
    Retirement current = retirement;
    return current == null
        ? new RetainedMemory.Part(this, FUTURE_SEGMENT_BYTES)
        : new RetainedMemory.Part(current, current.heapBytes);
  }

  private boolean hasReachedLimit(int operationCount, long heapBytes) {
    return history.getOperationCount() >= operationCount
        || history.getByteCount() + columnSize.getEstimatedBytes() >= heapBytes;
  }
}
