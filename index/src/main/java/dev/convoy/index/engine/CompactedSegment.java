package dev.convoy.index.engine;

import dev.convoy.index.engine.column.TombstoneIndex;
import dev.convoy.index.engine.segment.SealedSegment;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.rows.Row;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.IdPage;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records in one sealed file: a row for each document, and {@link StoredOrigins} in its engine
 * blocks, in sequence number order. Its last engine block belongs to {@link CompactedPrefix}.
 * Thread-safe.
 */
final class CompactedSegment {
  /** A logged document is about this many times smaller than its source. */
  private static final int COMPRESSION_RATIO = 8;

  final SealedSegment file;
  private final ShardId shardId;
  private volatile @Nullable TombstoneIndex originsIndex;

  CompactedSegment(ShardId shardId, SealedSegment file) {
    this.shardId = shardId;
    this.file = file;
  }

  SegmentName getName() {
    return file.getName();
  }

  /**
   * Returns null unless operation {@code seqNo} wrote a document that was live at the compaction
   * point.
   */
  @Nullable Row findRow(long seqNo) {
    int document = file.findDocument(seqNo);
    return document < 0 ? null : file.readRow(document);
  }

  String resolveId(Row row) {
    String id = row.id();
    return id != null
        ? id
        : new GeneratedId(shardId, row.branch().epoch(), row.branch().incarnation(), row.seqNo())
            .toString();
  }

  @Nullable StoredOrigins findOrigins(String id) {
    if (getOriginsBlockCount() == 0) {
      return null;
    }
    TombstoneIndex index = originsIndex;
    if (index == null) {
      index = TombstoneIndex.build(streamOrigins().map(StoredOrigins::id));
      originsIndex = index;
    }
    return index
        .listCandidates(TombstoneIndex.computeKey(id), 0)
        .mapToObj(
            position ->
                readOrigins((int) position / StoredOrigins.BLOCK_SIZE)
                    .get((int) position % StoredOrigins.BLOCK_SIZE))
        .filter(entry -> entry.id().equals(id))
        .findFirst()
        .orElse(null);
  }

  Stream<StoredOrigins> streamOrigins() {
    return IntStream.range(0, getOriginsBlockCount())
        .mapToObj(this::readOrigins)
        .flatMap(List::stream);
  }

  /** A page ends with the block of origins that it has reached, or earlier. */
  IdPage listIds(long fromSeqNo, int maxBytes) {
    var ids = new TreeMap<Long, String>();
    long end = getName().end();
    int block =
        findFirst(
            getOriginsBlockCount(), index -> readOrigins(index).getLast().seqNo() >= fromSeqNo);
    if (block < getOriginsBlockCount()) {
      readOrigins(block).forEach(entry -> ids.put(entry.seqNo(), entry.id()));
      end = ids.lastKey() + 1;
    }
    long sourceBytes = 0;
    for (long seqNo = file.findNextSeqNo(fromSeqNo);
        seqNo >= 0 && seqNo < end;
        seqNo = file.findNextSeqNo(seqNo + 1)) {
      Row row = Objects.requireNonNull(findRow(seqNo));
      ids.put(seqNo, resolveId(row));
      sourceBytes += row.source().getBytes().length;
      if (sourceBytes >= (long) COMPRESSION_RATIO * maxBytes) {
        end = seqNo + 1;
      }
    }
    return new IdPage(ids.subMap(fromSeqNo, end), end);
  }

  private int getOriginsBlockCount() {
    return file.getEngineBlockCount() - 1;
  }

  private List<StoredOrigins> readOrigins(int block) {
    return StoredOrigins.decodeBlock(file.readEngineBlock(block));
  }

  /** Returns the first index from which {@code condition} holds, or {@code count}. */
  private static int findFirst(int count, IntPredicate condition) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
