package dev.convoy.index.engine;

import dev.convoy.index.PinnedSnapshot;
import dev.convoy.index.RetainedMemory;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.document.MergeSection;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordFold;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.TombstoneIndex;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.model.Branch;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state that the snapshots of one applied end share. It starts with one reference,
 * and holds one to each segment until none is left.
 */
final class ShardView {
  private static final int PREFETCH_BYTES = 40;

  /** The readers and attachments of a searched view, per leaf. */
  private static final int LEAF_READER_BYTES = 1024;

  private final ShardId shardId;
  private final List<Leaf> leaves;
  private final ShardCapture capture;
  private final SeqNoSet deletions;
  private final long end;
  private final long segmentHeapBytes;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private volatile @Nullable IndexReader reader;
  private volatile @Nullable Object attachment;
  private volatile @Nullable List<TombstoneIndex> tombstones;

  /** A segment or tail. Its columns lack {@code purgedCount} deleted documents. */
  record Leaf(History history, ColumnSet columns, int purgedCount) {
    boolean hasTombstones() {
      return history.operationCount() > columns.getDocumentCount() + purgedCount;
    }

    TombstoneIndex loadTombstones() {
      return columns instanceof Segment segment
          ? segment.getTombstones()
          : TombstoneIndex.build(history);
    }
  }

  /** {@code leaves} are in sequence number order. */
  ShardView(ShardId shardId, List<Leaf> leaves, ShardCapture capture, long end) {
    this.shardId = shardId;
    this.leaves = leaves;
    this.capture = capture;
    this.deletions = capture.deletions();
    this.end = end;
    long heapBytes = LEAF_READER_BYTES * (leaves.size() + 1L);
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
      capture.segments().forEach(Segment::release);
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
    if (segment == null || !segment.tryRetain()) {
      return null;
    }
    try {
      List<Leaf> newLeaves = new ArrayList<>(leaves);
      newLeaves.set(capture.segments().size(), new Leaf(segment.getSearchHistory(), segment, 0));
      ShardCapture newCapture = capture.replaceOldestTail(segment);
      newCapture.segments().forEach(Segment::retain);
      return new ShardView(shardId, newLeaves, newCapture, end);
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
    listTails().forEach(tail -> parts.add(tail.toRetainedPart()));
    deletions.listParts(parts);
    return parts;
  }

  private IndexReader createReader() {
    var readers = new ArrayList<IndexReader>(leaves.size());
    for (int index = leaves.size() - 1; index >= 0; index--) {
      Leaf leaf = leaves.get(index);
      int maxDoc = leaf.columns.getDocumentCount();
      int deletedCount =
          (int) deletions.countRange(leaf.history.firstSeqNo(), leaf.history.end())
              - leaf.purgedCount;
      if (deletedCount < maxDoc) {
        Bits liveDocs =
            deletedCount == 0
                ? null
                : new LiveDocuments(leaf.columns.getSeqNos(), deletions, maxDoc);
        readers.add(new ColumnLeafReader(leaf.columns, liveDocs, deletedCount));
      }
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

  long getEnd() {
    return end;
  }

  private History getHistory(long seqNo) {
    Objects.checkIndex(seqNo, getEnd());
    int index = leaves.size() - 1;
    while (leaves.get(index).history.firstSeqNo() > seqNo) {
      index--;
    }
    return leaves.get(index).history;
  }

  private static Operation readOperation(History history, long seqNo) {
    var operation = new Operation();
    operation.readAt(history.copyOperation(seqNo), 0, seqNo);
    return operation;
  }

  private Operation readOperation(long seqNo) {
    return readOperation(getHistory(seqNo), seqNo);
  }

  private GeneratedId createGeneratedId(History history, long seqNo) {
    History.Origin header = history.getOrigin(seqNo);
    Branch branch =
        header.epoch() == 0
            ? capture.getLineage().getBranch(seqNo)
            : new Branch(header.epoch(), header.term());
    return new GeneratedId(shardId, branch.epoch(), branch.incarnation(), seqNo);
  }

  private List<TombstoneIndex> getTombstones() {
    List<TombstoneIndex> result = tombstones;
    if (result == null) {
      result = leaves.stream().filter(Leaf::hasTombstones).map(Leaf::loadTombstones).toList();
      tombstones = result;
    }
    return result;
  }

  /** Returns, lazily, what {@link RecordFold} needs. {@code liveSeqNo} may be -1. */
  private Iterator<Operation> iterateOperations(String id, long liveSeqNo) {
    LongStream.Builder seqNos = LongStream.builder();
    for (long seqNo = liveSeqNo; seqNo >= 0; ) {
      seqNos.add(seqNo);
      Operation operation = readOperation(seqNo);
      boolean isUpdate = operation.readMergeSection() instanceof MergeSection.Update;
      seqNo = isUpdate ? operation.replacedSeqNo() : Operation.NO_SEQ_NO;
    }
    long key = getTombstones().isEmpty() ? 0 : TombstoneIndex.computeKey(id);
    // The replaced document gives a tombstone its timestamp.
    getTombstones().stream()
        .flatMapToLong(index -> index.listCandidates(key))
        .mapToObj(this::readOperation)
        .filter(operation -> id.equals(operation.id()))
        .forEach(operation -> seqNos.add(operation.seqNo()).add(operation.replacedSeqNo()));
    return Arrays.stream(seqNos.build().filter(seqNo -> seqNo >= 0).sorted().toArray())
        .mapToObj(this::readOperation)
        .iterator();
  }

  private boolean isLive(GeneratedId id) {
    if (id.seqNo() < 0 || id.seqNo() >= getEnd() || deletions.contains(id.seqNo())) {
      return false;
    }
    History history = getHistory(id.seqNo());
    Operation operation = readOperation(history, id.seqNo());
    return operation.kind() == Operation.Kind.INDEX
        && operation.id() == null
        && createGeneratedId(history, id.seqNo()).equals(id);
  }

  private long findExplicitId(String id) {
    BytesRef term = ColumnSet.computeIdTerm(id);
    for (int index = leaves.size() - 1; index >= 0; index--) {
      ColumnSet columns = leaves.get(index).columns;
      Column column = columns.findColumn(ColumnSet.ID_FIELD);
      InvertedIndex ids = column == null ? null : column.terms();
      int termId = ids == null ? -1 : ids.findTerm(term);
      if (ids != null && termId >= 0) {
        InvertedIndex.Postings postings = ids.getPostings(termId);
        for (int posting = postings.to() - 1; posting >= postings.from(); posting--) {
          long seqNo = columns.getSeqNos().get((int) postings.documents().get(posting));
          if (!deletions.contains(seqNo)
              && id.equals(readOperation(leaves.get(index).history, seqNo).id())) {
            return seqNo;
          }
        }
      }
    }
    return -1;
  }

  private record LiveDocuments(LongArray seqNos, SeqNoSet deletions, int length) implements Bits {
    @Override
    public boolean get(int document) {
      return !deletions.contains(seqNos.get(document));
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
    public LogLineage getLineage() {
      return capture.getLineage();
    }

    @Override
    public DocumentRecord findRecord(String id) {
      return RecordFold.applyOperations(
          DocumentRecord.createAbsent(id),
          iterateOperations(id, findSeqNo(id)),
          capture.getLineage(),
          capture);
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
                ids.put(operation.seqNo(), operation.resolveId(shardId, branch));
              }
            });
      }
      return ids;
    }

    @SuppressWarnings({"EffectivelyPrivate", "UnusedMethod"})
    @Override
    public IdPage listIds(long fromSeqNo, int maxBytes) {
      if (fromSeqNo >= end) {
        return new IdPage(new TreeMap<>(), fromSeqNo);
      }
      History history = getHistory(fromSeqNo);
      int start = history.getOffset(fromSeqNo);
      long pageEnd = fromSeqNo + 1;
      while (pageEnd < Math.min(end, history.end())
          && history.getOffset(pageEnd + 1) - start <= maxBytes) {
        pageEnd++;
      }
      byte[] bytes = history.bytes().copyRange(start, history.getOffset(pageEnd));
      var ids = new TreeMap<Long, String>();
      var operation = new Operation();
      for (long seqNo = fromSeqNo; seqNo < pageEnd; seqNo++) {
        operation.readAt(bytes, history.getOffset(seqNo) - start, seqNo);
        if (operation.hasDocumentId() && !deletions.contains(seqNo)) {
          String id = operation.id();
          ids.put(seqNo, id != null ? id : createGeneratedId(history, seqNo).toString());
        }
      }
      return new IdPage(ids, pageEnd);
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
      History history = getHistory(seqNo);
      Operation operation = readOperation(history, seqNo);
      if (operation.kind() != Operation.Kind.INDEX) {
        throw new IllegalArgumentException(
            "operation " + seqNo + " of shard " + shardId + " is a " + operation.kind());
      }
      GeneratedId generatedId = createGeneratedId(history, seqNo);
      String id = operation.id();
      return new StoredDocument(
          id != null ? id : generatedId.toString(),
          seqNo,
          generatedId.term(),
          operation.version(),
          capture.readSource(operation));
    }

    @Override
    public void prefetchDocuments(long[] seqNos) {
      var histories = new History[seqNos.length];
      Arrays.setAll(histories, i -> getHistory(seqNos[i]));
      int[] offsets = new int[seqNos.length];
      for (int i = 0; i < seqNos.length; i++) {
        offsets[i] = histories[i].getOffset(seqNos[i]);
      }
      for (int i = 0; i < seqNos.length; i++) {
        int to = Math.min(offsets[i] + PREFETCH_BYTES, histories[i].byteCount());
        var _ = histories[i].bytes().copyRange(offsets[i], to);
      }
    }

    @Override
    public long findSeqNo(String id) {
      GeneratedId generatedId = GeneratedId.parse(id, shardId.indexUuid());
      // An update of a document with a generated id indexes that id explicitly.
      return generatedId != null && isLive(generatedId) ? generatedId.seqNo() : findExplicitId(id);
    }

    @Override
    public void close() {
      if (!isClosed.getAndSet(true)) {
        release();
      }
    }
  }
}
