package dev.convoy.index.engine;

import com.google.protobuf.ByteString;
import dev.convoy.index.MalformedRecordException;
import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.document.MergeSection;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.RecordFold;
import dev.convoy.index.engine.ShardView.Leaf;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.TombstoneIndex;
import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.model.Branch;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.OperationSet;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents and records of one view, in its compacted prefix and its history.
 * Thread-safe.
 */
final class RecordReader {
  private static final int PREFETCH_BYTES = 40;

  private final ShardId shardId;
  private final ShardCapture capture;
  private final CompactedPrefix prefix;
  private final long historyStart;
  private final List<Leaf> leaves;
  private final SeqNoSet deletions;
  private final long end;
  private volatile @Nullable List<TombstoneIndex> tombstones;

  RecordReader(ShardId shardId, ShardCapture capture, List<Leaf> leaves, long end) {
    this.shardId = shardId;
    this.capture = capture;
    this.prefix = capture.prefix();
    this.historyStart = prefix.getEnd();
    this.leaves = leaves;
    this.deletions = capture.deletions();
    this.end = end;
  }

  /** Returns the sequence number of the live document with this id, or -1. */
  long findSeqNo(String id) {
    GeneratedId generatedId = GeneratedId.parse(id, shardId.indexUuid());
    // An update of a document with a generated id indexes that id explicitly.
    if (generatedId != null && isLive(generatedId)) {
      return generatedId.seqNo();
    }
    BytesRef term = ColumnSet.computeIdTerm(id);
    long seqNo = -1;
    for (int index = leaves.size() - 1; index >= 0 && seqNo < 0; index--) {
      seqNo = findExplicitId(leaves.get(index).columns(), term, id);
    }
    for (int index = prefix.segments.size() - 1; index >= 0 && seqNo < 0; index--) {
      seqNo = findExplicitId(prefix.segments.get(index).file, term, id);
    }
    return seqNo;
  }

  StoredDocument readDocument(long seqNo) {
    if (seqNo < historyStart) {
      Row row = readRow(seqNo);
      return new StoredDocument(
          prefix.findSegment(seqNo).resolveId(row),
          seqNo,
          row.branch().incarnation(),
          row.version(),
          row.source().getBytes());
    }
    History history = getHistory(seqNo);
    Operation operation = readOperation(history, seqNo);
    if (operation.kind() != Operation.Kind.INDEX) {
      throw createNoDocumentError(seqNo);
    }
    Branch branch = getBranch(history, seqNo);
    return new StoredDocument(
        operation.resolveId(shardId, branch),
        seqNo,
        branch.incarnation(),
        operation.version(),
        capture.readSource(operation));
  }

  Row readRow(long seqNo) {
    if (seqNo < historyStart) {
      Row row = prefix.findSegment(seqNo).findRow(seqNo);
      if (row == null) {
        throw createNoDocumentError(seqNo);
      }
      return row;
    }
    History history = getHistory(seqNo);
    Operation operation = readOperation(history, seqNo);
    return new Row(
        seqNo,
        getBranch(history, seqNo),
        operation.version(),
        operation.id(),
        capture.splitSource(operation));
  }

  /** Adds the document at {@code seqNo}, which must be in the history, to {@code writer}. */
  void copyRow(long seqNo, RowBlockWriter writer) {
    History history = getHistory(seqNo);
    Operation operation = readOperation(history, seqNo);
    RecordDecoder decoder = capture.getDecoder(seqNo);
    try {
      writer.addRow(
          seqNo,
          getBranch(history, seqNo),
          operation.version(),
          operation.id(),
          decoder.openCursor(operation));
    } catch (IndexOutOfBoundsException | CorruptDataException | DateTimeException malformed) {
      throw new MalformedRecordException(
          "failed to decode the source at seqNo " + seqNo, malformed);
    }
  }

  void prefetchDocuments(long[] hitSeqNos) {
    long[] seqNos =
        historyStart == 0
            ? hitSeqNos
            : Arrays.stream(hitSeqNos).filter(seqNo -> seqNo >= historyStart).toArray();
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

  /** See {@link RecordFold#applyOperations} for {@code tracksAllOperations}. */
  DocumentRecord findRecord(String id, boolean tracksAllOperations) {
    long liveSeqNo = findSeqNo(id);
    LongStream.Builder found = LongStream.builder();
    addUpdateChain(liveSeqNo, tracksAllOperations, found);
    // The replaced document gives a tombstone its timestamp.
    streamTombstones(id, 0)
        .forEach(
            operation -> {
              found.add(operation.seqNo());
              addUpdateChain(operation.replacedSeqNo(), tracksAllOperations, found);
            });
    long[] seqNos = found.build().sorted().toArray();
    boolean hasRow = seqNos.length > 0 && seqNos[0] < historyStart;
    return RecordFold.applyOperations(
        readCompactedRecord(id, hasRow ? readRow(seqNos[0]) : null),
        Arrays.stream(seqNos, hasRow ? 1 : 0, seqNos.length)
            .mapToObj(this::readOperation)
            .iterator(),
        capture.getLineage(),
        capture,
        tracksAllOperations);
  }

  ByteString findRemovedSource(DocumentRecord removed) {
    return streamTombstones(removed.id(), 0)
        .filter(
            operation ->
                operation.replacedSeqNo() != Operation.NO_SEQ_NO
                    && operation.readMergeSection()
                        instanceof MergeSection.Joined(DocumentOrigins origins, _)
                    && origins.isRemoved()
                    && origins.base().equals(removed.origins().base()))
        .findAny()
        .map(operation -> ByteString.copyFrom(readDocument(operation.replacedSeqNo()).source()))
        .orElse(ByteString.EMPTY);
  }

  boolean holdsRestorableValues(long toSeqNo) {
    return LongStream.range(historyStart, Math.min(toSeqNo, end))
        .mapToObj(this::readOperation)
        .anyMatch(
            operation ->
                switch (operation.readMergeSection()) {
                  case MergeSection.Joined(DocumentOrigins origins, OperationSet joined) ->
                      (origins.isRemoved() && origins.event().isPresent())
                          || joined
                              .streamOperations()
                              .anyMatch(
                                  hidden -> !hidden.isExternal() && !hidden.values().isEmpty());
                  case MergeSection.Versioned _ -> replacesUnversionedValues(operation);
                  case null, default -> false;
                });
  }

  private boolean replacesUnversionedValues(Operation operation) {
    long seqNo = operation.replacedSeqNo();
    if (seqNo == Operation.NO_SEQ_NO) {
      return false;
    }
    if (seqNo < historyStart) {
      StoredOrigins stored = prefix.findOrigins(Objects.requireNonNull(operation.id()));
      return stored == null || hasUnversionedValues(stored.origins());
    }
    MergeSection replaced = readOperation(seqNo).readMergeSection();
    return replaced instanceof MergeSection.Joined(DocumentOrigins origins, _)
        ? hasUnversionedValues(origins)
        : !(replaced instanceof MergeSection.Versioned);
  }

  private static boolean hasUnversionedValues(DocumentOrigins origins) {
    return origins.findExternalVersion() == null || !origins.fields().isEmpty();
  }

  /** Returns whether no operation after {@code seqNo} has this id. */
  boolean isLastOperation(String id, long seqNo) {
    return streamTombstones(id, seqNo + 1).findAny().isEmpty() && findSeqNo(id) <= seqNo;
  }

  /** Returns false if a later put of this id has no origin but its own. */
  boolean mayHaveBeenDeleted(String id) {
    return streamTombstones(id, 0).findAny().isPresent() || prefix.findOrigins(id) != null;
  }

  IdPage listIds(long fromSeqNo, int maxBytes) {
    if (fromSeqNo < historyStart) {
      return prefix.findSegment(fromSeqNo).listIds(fromSeqNo, maxBytes);
    }
    var ids = new TreeMap<Long, String>();
    long pageEnd =
        fromSeqNo >= end
            ? fromSeqNo
            : visitUnreplacedOperations(
                fromSeqNo,
                maxBytes,
                (operation, branch) ->
                    ids.put(operation.seqNo(), operation.resolveId(shardId, branch)));
    return new IdPage(ids, pageEnd);
  }

  /**
   * Visits a page of the history, apart from replaced documents and operations without an id, and
   * returns its end.
   */
  long visitUnreplacedOperations(
      long fromSeqNo, int maxBytes, BiConsumer<Operation, Branch> visitor) {
    History history = getHistory(fromSeqNo);
    int start = history.getOffset(fromSeqNo);
    long pageEnd = fromSeqNo + 1;
    while (pageEnd < Math.min(end, history.end())
        && history.getOffset(pageEnd + 1) - start <= maxBytes) {
      pageEnd++;
    }
    byte[] bytes = history.bytes().copyRange(start, history.getOffset(pageEnd));
    var operation = new Operation();
    for (long seqNo = fromSeqNo; seqNo < pageEnd; seqNo++) {
      if (!deletions.contains(seqNo)
          && operation.readAt(bytes, history.getOffset(seqNo) - start, seqNo).hasDocumentId()) {
        visitor.accept(operation, getBranch(history, seqNo));
      }
    }
    return pageEnd;
  }

  /** {@code row} may be null if the id's compacted document has been overwritten. */
  private DocumentRecord readCompactedRecord(String id, @Nullable Row row) {
    ByteString source =
        row == null ? ByteString.EMPTY : ByteString.copyFrom(row.source().getBytes());
    StoredOrigins stored = prefix.findOrigins(id);
    if (stored != null) {
      return new DocumentRecord(
          id, stored.origins(), stored.version(), source, stored.operations());
    }
    if (row == null) {
      return DocumentRecord.createAbsent(id);
    }
    var origin = new Origin(capture.getLineage().getBranch(row.seqNo()), row.seqNo());
    return new DocumentRecord(
        id,
        RecordFold.createPut(
            origin, visitor -> row.source().visitValues(prefix.getMapping(), visitor)),
        row.version(),
        source);
  }

  private void addUpdateChain(
      long lastSeqNo, boolean followsVersionedPuts, LongStream.Builder seqNos) {
    for (long seqNo = lastSeqNo; seqNo >= 0; ) {
      seqNos.add(seqNo);
      Operation operation = seqNo < historyStart ? null : readOperation(seqNo);
      MergeSection section = operation == null ? null : operation.readMergeSection();
      seqNo =
          operation != null
                  && (section instanceof MergeSection.Update
                      || section instanceof MergeSection.EventChange
                      || (followsVersionedPuts && section instanceof MergeSection.Versioned))
              ? operation.replacedSeqNo()
              : Operation.NO_SEQ_NO;
    }
  }

  /** Returns the id's deletes and no-op updates in the history. */
  private Stream<Operation> streamTombstones(String id, long fromSeqNo) {
    List<TombstoneIndex> indexes = tombstones;
    if (indexes == null) {
      indexes =
          IntStream.range(0, leaves.size())
              .filter(index -> leaves.get(index).hasTombstones())
              .mapToObj(this::loadTombstones)
              .toList();
      tombstones = indexes;
    }
    long key = indexes.isEmpty() ? 0 : TombstoneIndex.computeKey(id);
    return indexes.stream()
        .flatMapToLong(index -> index.listCandidates(key, fromSeqNo))
        .filter(seqNo -> seqNo < end)
        .mapToObj(this::readOperation)
        .filter(operation -> id.equals(operation.id()));
  }

  private TombstoneIndex loadTombstones(int leafIndex) {
    int tailIndex = leafIndex - capture.segments().size();
    return tailIndex < 0
        ? capture.segments().get(leafIndex).getTombstones()
        : capture.tails().get(tailIndex).tail().indexTombstones(leaves.get(leafIndex).history());
  }

  private boolean isLive(GeneratedId id) {
    long seqNo = id.seqNo();
    if (seqNo < 0 || seqNo >= end || deletions.contains(seqNo)) {
      return false;
    }
    Branch branch;
    if (seqNo < historyStart) {
      Row row = prefix.findSegment(seqNo).findRow(seqNo);
      branch = row != null && row.id() == null ? row.branch() : null;
    } else {
      History history = getHistory(seqNo);
      Operation operation = readOperation(history, seqNo);
      branch =
          operation.kind() == Operation.Kind.INDEX && operation.id() == null
              ? getBranch(history, seqNo)
              : null;
    }
    return branch != null
        && new GeneratedId(shardId, branch.epoch(), branch.incarnation(), seqNo).equals(id);
  }

  private long findExplicitId(ColumnSet columns, BytesRef term, String id) {
    Column column = columns.findColumn(ColumnSet.ID_FIELD);
    InvertedIndex ids = column == null ? null : column.terms();
    int termId = ids == null ? -1 : ids.findTerm(term);
    if (ids != null && termId >= 0) {
      InvertedIndex.Postings postings = ids.getPostings(termId);
      for (int posting = postings.to() - 1; posting >= postings.from(); posting--) {
        long seqNo = columns.getSeqNos().get((int) postings.documents().get(posting));
        if (!deletions.contains(seqNo)
            && id.equals(seqNo < historyStart ? readRow(seqNo).id() : readOperation(seqNo).id())) {
          return seqNo;
        }
      }
    }
    return -1;
  }

  private History getHistory(long seqNo) {
    Objects.checkIndex(seqNo, end);
    int index = leaves.size() - 1;
    while (leaves.get(index).history().firstSeqNo() > seqNo) {
      index--;
    }
    return leaves.get(index).history();
  }

  private Branch getBranch(History history, long seqNo) {
    History.Origin header = history.getOrigin(seqNo);
    return header.epoch() == 0
        ? capture.getLineage().getBranch(seqNo)
        : new Branch(header.epoch(), header.term());
  }

  private static Operation readOperation(History history, long seqNo) {
    return new Operation().readAt(history.copyOperation(seqNo), 0, seqNo);
  }

  private Operation readOperation(long seqNo) {
    return readOperation(getHistory(seqNo), seqNo);
  }

  private IllegalArgumentException createNoDocumentError(long seqNo) {
    return new IllegalArgumentException(
        "operation " + seqNo + " of shard " + shardId + " has no document");
  }
}
