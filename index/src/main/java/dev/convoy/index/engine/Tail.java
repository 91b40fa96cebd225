package dev.convoy.index.engine;

import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.tail.TailHistory;
import dev.convoy.index.engine.tail.TailIndexer;
import dev.convoy.model.RecordCursor;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongsRef;

/**
 * Operations that will become one segment. The engine's state lock guards everything but the
 * indexers.
 */
final class Tail implements Consumer<Operation> {
  private static final int FLUSH_OPERATION_COUNT = 32_768;

  /** A tail that nobody flushes is frozen at these limits, which bound the size of a segment. */
  private static final int FREEZE_OPERATION_COUNT = 4 * FLUSH_OPERATION_COUNT;

  /** The heap that the columns of a small document take, spare array capacity included. */
  private static final int SMALL_DOCUMENT_COLUMN_BYTES = 260;

  private final EngineResources resources;
  private final TailHistory history;
  private final TailIndexer indexer = new TailIndexer(TailIndexer.Scope.ALL_FIELDS);
  private final TailIndexer idIndexer = new TailIndexer(TailIndexer.Scope.IDS);
  private long[] replacedSeqNos = LongsRef.EMPTY_LONGS;
  private int replacedCount;
  private int publishedReplacedCount;
  private SeqNoSet deletions;
  private int documentCount;
  private long estimatedColumnBytes;
  private int recordOffset;

  /** {@code deletions} covers the operations before {@code firstSeqNo}. */
  Tail(EngineResources resources, long firstSeqNo, long digestBefore, SeqNoSet deletions) {
    this.resources = resources;
    this.history = new TailHistory(firstSeqNo, digestBefore);
    this.deletions = deletions;
  }

  void appendRecord(RecordCursor record, RecordDecoder decoder) {
    recordOffset = record.recordOffset();
    decoder.scanRecord(record, this);
    history.appendRecord(record);
  }

  @Override
  public void accept(Operation operation) {
    history.addOperation(operation.offset() - recordOffset);
    if (operation.kind() == Operation.Kind.INDEX) {
      documentCount++;
      estimatedColumnBytes += SMALL_DOCUMENT_COLUMN_BYTES + 2L * operation.largeSourceLength();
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

  long[] copyReplacedSeqNos() {
    return Arrays.copyOf(replacedSeqNos, replacedCount);
  }

  TailHistory getHistory() {
    return history;
  }

  TailIndexer getIndexer(TailIndexer.Scope scope) {
    return scope == TailIndexer.Scope.IDS ? idIndexer : indexer;
  }

  int getDocumentCount() {
    return documentCount;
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
        + Math.max(estimatedColumnBytes, indexer.getHeapBytes())
        + idIndexer.getHeapBytes();
  }

  private boolean hasReachedLimit(int operationCount, long heapBytes) {
    return history.getOperationCount() >= operationCount
        || history.getByteCount() + estimatedColumnBytes >= heapBytes;
  }
}
