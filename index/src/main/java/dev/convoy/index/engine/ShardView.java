package dev.convoy.index.engine;

import com.google.protobuf.ByteString;
import dev.convoy.index.PinnedSnapshot;
import dev.convoy.index.RetainedMemory;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardSnapshot.LoggedMapping;
import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.document.Operation;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.model.Branch;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiReader;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state that the snapshots of one applied end share. It starts with one reference,
 * and holds one to each segment until none is left.
 */
final class ShardView {

  /** The readers and attachments of a searched view, per leaf. */
  private static final int LEAF_READER_BYTES = 1024;

  final RecordReader records;
  private final ShardId shardId;
  private final ShardId sourceId;
  private final LongSupplier erasedEnd;
  private final List<Leaf> leaves;
  private final ShardCapture capture;
  private final SeqNoSet deletions;
  private final long end;
  private final long segmentHeapBytes;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private volatile @Nullable IndexReader reader;
  private volatile @Nullable Object attachment;

  /**
   * A segment or tail. Its columns lack {@code purgedCount} deleted documents.
   *
   * @param hiddenFields the fields that only documents after the view's end have. The view's
   *     mapping may lack them.
   */
  record Leaf(History history, ColumnSet columns, int purgedCount, Set<String> hiddenFields) {
    Leaf(History history, ColumnSet columns, int purgedCount) {
      this(history, columns, purgedCount, Set.of());
    }

    boolean hasTombstones() {
      int resetCount = columns instanceof Segment segment && segment.endsWithReset() ? 1 : 0;
      return history.operationCount() > columns.getDocumentCount() + purgedCount + resetCount;
    }
  }

  /**
   * @param leaves follow the compacted prefix, in sequence number order
   * @param erasedEnd returns the engine's current history start, or the largest long once it is
   *     closed
   */
  ShardView(
      ShardId shardId,
      ShardId sourceId,
      LongSupplier erasedEnd,
      List<Leaf> leaves,
      ShardCapture capture,
      long end) {
    this.erasedEnd = erasedEnd;
    this.shardId = shardId;
    this.sourceId = sourceId;
    this.leaves = leaves;
    this.capture = capture;
    this.deletions = capture.deletions();
    this.end = end;
    this.records = new RecordReader(sourceId, capture, leaves, end);
    long heapBytes =
        LEAF_READER_BYTES * (leaves.size() + 1L) + capture.prefix().estimateHeapBytes();
    for (Segment segment : capture.segments()) {
      heapBytes += segment.estimateHeapBytes();
    }
    this.segmentHeapBytes = heapBytes;
  }

  /** Returns null if the last reference was released. */
  @Nullable ShardSnapshot tryOpenSnapshot() {
    return referenceCount.updateAndGet(count -> count == 0 ? 0 : count + 1) == 0
        ? null
        : new Snapshot();
  }

  /** Returns whether anything but its creator holds this view. */
  boolean isShared() {
    return referenceCount.get() > 1;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      capture.releaseFiles();
    }
  }

  List<Tail> listTails() {
    return capture.tails().stream().map(ShardCapture.TailView::tail).toList();
  }

  /**
   * Returns a view of the same documents without the oldest tail, or null unless that has a
   * segment.
   */
  @Nullable ShardView tryReplaceFlushedTail() {
    Segment segment = capture.tails().isEmpty() ? null : listTails().getFirst().getFlushedSegment();
    if (segment == null || segment.lacksColumns() || !segment.tryRetain()) {
      return null;
    }
    try {
      List<Leaf> newLeaves = new ArrayList<>(leaves);
      int tailIndex = capture.segments().size();
      Set<String> laterFields = new HashSet<>(segment.listFields());
      leaves.get(tailIndex).columns.listFields().forEach(laterFields::remove);
      newLeaves.set(tailIndex, new Leaf(segment.getHistory(), segment, 0, Set.copyOf(laterFields)));
      ShardCapture newCapture = capture.replaceOldestTail(segment);
      newCapture.retainFiles();
      return new ShardView(shardId, sourceId, erasedEnd, newLeaves, newCapture, end);
    } finally {
      segment.release();
    }
  }

  /** Returns what this view can keep alive. A tail counts at least as its future segment. */
  List<RetainedMemory.Part> listRetainedParts() {
    List<RetainedMemory.Part> parts = new ArrayList<>();
    parts.add(new RetainedMemory.Part(this, LEAF_READER_BYTES * (leaves.size() + 1L)));
    for (Segment segment : capture.segments()) {
      parts.add(new RetainedMemory.Part(segment, segment.estimateHeapBytes()));
    }
    parts.add(new RetainedMemory.Part(capture.prefix(), capture.prefix().estimateHeapBytes()));
    listTails().forEach(tail -> parts.add(tail.toRetainedPart()));
    deletions.listParts(parts);
    return parts;
  }

  private IndexReader createReader() {
    var readers = new ArrayList<IndexReader>(leaves.size());
    for (Leaf leaf : leaves.reversed()) {
      addReader(
          readers,
          leaf.columns,
          leaf.hiddenFields,
          deletions.countRange(leaf.history.firstSeqNo(), leaf.history.end()) - leaf.purgedCount);
    }
    for (CompactedSegment segment : capture.prefix().segments.reversed()) {
      addReader(
          readers,
          segment.file,
          Set.of(),
          deletions.countRange(segment.getName().firstSeqNo(), segment.getName().end()));
    }
    try {
      var result = new MultiReader(readers.toArray(IndexReader[]::new));
      // Lucene creates the context lazily and racily, but searchers compare contexts by identity.
      var _ = result.getContext();
      return result;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  LogLineage getLineage() {
    return capture.getLineage();
  }

  long getHistoryStart() {
    return capture.prefix().getEnd();
  }

  long getEnd() {
    return end;
  }

  private void addReader(
      List<IndexReader> readers, ColumnSet columns, Set<String> hiddenFields, long deletedCount) {
    int maxDoc = columns.getDocumentCount();
    if (deletedCount < maxDoc) {
      LiveDocuments liveDocs = deletedCount == 0 ? null : new LiveDocuments(columns, deletions);
      readers.add(new ColumnLeafReader(columns, liveDocs, (int) deletedCount, hiddenFields));
    }
  }

  private final class Snapshot implements ShardSnapshot {
    private final AtomicBoolean isClosed = new AtomicBoolean();

    @Override
    public ShardId getShardId() {
      return shardId;
    }

    @Override
    public long getEnd() {
      return end;
    }

    @Override
    public long getHistoryStart() {
      return ShardView.this.getHistoryStart();
    }

    @Override
    public boolean mayHoldErasedDocuments() {
      return getHistoryStart() < erasedEnd.getAsLong();
    }

    @Override
    public LogLineage getLineage() {
      return capture.getLineage();
    }

    @Override
    public DocumentRecord findRecord(String id) {
      return records.findRecord(id, /* tracksAllOperations= */ false);
    }

    @Override
    public DocumentRecord findRecordWithOperations(String id) {
      return records.findRecord(id, /* tracksAllOperations= */ true);
    }

    @Override
    public boolean holdsRestorableValues(long end) {
      return records.holdsRestorableValues(end);
    }

    @Override
    public ByteString findRemovedSource(DocumentRecord removed) {
      return records.findRemovedSource(removed);
    }

    @Override
    public SortedMap<Long, String> listIdsBySeqNo(RecordBatch records) {
      var ids = new TreeMap<Long, String>();
      for (RecordCursor record = records.openCursor(); record.next(); ) {
        Branch branch = capture.getLineage().getBranch(record);
        Operation.forEachInRecord(
            record,
            operation -> {
              if (operation.hasDocumentId() && !deletions.contains(operation.seqNo())) {
                ids.put(operation.seqNo(), operation.resolveId(sourceId, branch));
              }
            });
      }
      return ids;
    }

    @Override
    public IdPage listIds(long fromSeqNo, int maxBytes) {
      return records.listIds(fromSeqNo, maxBytes);
    }

    @Override
    public PinnedSnapshot pin(RetainedMemory memory) {
      referenceCount.incrementAndGet();
      return PinnedView.create(ShardView.this, memory);
    }

    @Override
    public long getRetiredBytes() {
      return listTails().stream().mapToLong(Tail::getRetiredBytes).sum();
    }

    @Override
    public long getSegmentHeapBytes() {
      return segmentHeapBytes;
    }

    @Override
    public IndexReader getReader() {
      IndexReader result = reader;
      if (result == null) {
        synchronized (ShardView.this) {
          result = Objects.requireNonNullElseGet(reader, ShardView.this::createReader);
          reader = result;
        }
      }
      return result;
    }

    @Override
    public @Nullable LoggedMapping getMapping() {
      return capture.mapping();
    }

    @Override
    public @Nullable Object getAttachment() {
      return attachment;
    }

    @Override
    public void setAttachment(Object value) {
      attachment = value;
    }

    @Override
    public StoredDocument readDocument(long seqNo) {
      return records.readDocument(seqNo);
    }

    @Override
    public void prefetchDocuments(long[] seqNos) {
      records.prefetchDocuments(seqNos);
    }

    @Override
    public long findSeqNo(String id) {
      return records.findSeqNo(id);
    }

    @Override
    public void close() {
      if (!isClosed.getAndSet(true)) {
        release();
      }
    }
  }
}
