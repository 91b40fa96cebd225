package dev.convoy.index.engine.segment;

import static dev.convoy.index.engine.segment.SealedSections.UNNAMED;

import dev.convoy.index.engine.block.BlockFile;
import dev.convoy.index.engine.block.BlockList;
import dev.convoy.index.engine.block.Decoded;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.rows.Row;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * An open sealed segment: the live documents of a range of sequence numbers, without history. It
 * starts with one reference, and its file is closed when none is left. Thread-safe.
 *
 * <p>Opening reads only the file's directory. Any other method may block on a read, and throws
 * {@link CorruptDataException} if the block is damaged.
 */
public final class SealedSegment implements ColumnSet {
  /** This object, its channel, and the two columns that a searched shard keeps open. */
  private static final int BASE_HEAP_BYTES = 4096;

  /** A deep page would read rows that it does not return. */
  private static final int MAX_PREFETCHED_HITS = 64;

  private final SegmentName name;
  private final BlockFile file;
  private final SealedSummary summary;
  private final SealedRows rows;
  private final DocumentHints hints;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private SealedSegment(SegmentName name, BlockFile file, ShardId shardId) {
    this.name = name;
    this.file = file;
    summary = SealedSummary.readFrom(file.readHeader(SealedSections.SUMMARY, UNNAMED));
    OtherShardException.checkShard(name, shardId, summary.shardId());
    if (summary.firstSeqNo() != name.firstSeqNo() || summary.end() != name.end()) {
      throw file.createError(
          "expected [%d, %d), found [%d, %d)"
              .formatted(name.firstSeqNo(), name.end(), summary.firstSeqNo(), summary.end()));
    }
    if (summary.documentCount() > name.end() - name.firstSeqNo()) {
      throw file.createError(summary.documentCount() + " documents exceed its sequence numbers");
    }
    rows = new SealedRows(file);
    hints = new DocumentHints(file.getId());
  }

  public static SealedSegment open(Path directory, SegmentName name, ShardId shardId)
      throws IOException {
    return openFile(name.resolvePath(directory), name, shardId);
  }

  static SealedSegment openFile(Path path, SegmentName name, ShardId shardId) throws IOException {
    var file = new BlockFile(path, SealedSections.ALL);
    try {
      return new SealedSegment(name, file, shardId);
    } catch (RuntimeException failure) {
      file.close();
      throw failure instanceof IndexOutOfBoundsException
          ? file.createError("malformed header: " + failure)
          : failure;
    }
  }

  /** Adds a reference. The caller must know that another one is held meanwhile. */
  public void retain() {
    referenceCount.incrementAndGet();
  }

  /** Adds a reference unless the last one has been released. */
  public boolean tryRetain() {
    return referenceCount.updateAndGet(count -> count == 0 ? 0 : count + 1) > 0;
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      IOUtils.closeWhileHandlingException(file);
    }
  }

  public SegmentName getName() {
    return name;
  }

  public long getSizeBytes() {
    return file.getSizeBytes();
  }

  /** Returns the number of reads from the file since it was opened. */
  public long getReadCount() {
    return file.getReadCount();
  }

  /** Excludes the decoded blocks, which one cache bounds for all segments. */
  public long estimateHeapBytes() {
    return BASE_HEAP_BYTES + file.estimateHeapBytes();
  }

  /** Returns the length of the longest array, which determines the heap that a rewrite needs. */
  public int getMaxValueCount() {
    return summary.maxValueCount();
  }

  /** Returns the mapping at the segment's end, with the field ordinals of the log. */
  public Mapping readMapping() {
    return rows.readMapping();
  }

  public Row readRow(int document) {
    return rows.readRow(Objects.checkIndex(document, getDocumentCount()));
  }

  /** Returns the document with {@code seqNo}, or -1. */
  public int findDocument(long seqNo) {
    int hint = hints.findDocument(seqNo);
    if (hint >= 0 && hint < getDocumentCount() && rows.readSeqNo(hint) == seqNo) {
      return hint;
    }
    SeqNoIndex index = getSeqNoIndex();
    int rank = index.findRank(seqNo);
    return rank < index.count() && index.getSeqNo(rank) == seqNo
        ? rows.findDocument((int) index.rowBlocks().get(rank), seqNo)
        : -1;
  }

  /**
   * Returns the smallest sequence number of a document that is at least {@code fromSeqNo}, or -1.
   */
  public long findNextSeqNo(long fromSeqNo) {
    SeqNoIndex index = getSeqNoIndex();
    int rank = index.findRank(fromSeqNo);
    return rank < index.count() ? index.getSeqNo(rank) : -1;
  }

  public int getEngineBlockCount() {
    return listEngineBlocks().blockCount();
  }

  /** Reads one of {@link SealedContent#engineBlocks}, without caching it. */
  public byte[] readEngineBlock(int index) {
    ByteReader block = listEngineBlocks().readBlock(index);
    return Arrays.copyOf(block.array(), block.remaining());
  }

  @Override
  public int getDocumentCount() {
    return summary.documentCount();
  }

  @Override
  public boolean isSortedByTimestamp() {
    return summary.isSortedByTimestamp();
  }

  @Override
  public Object getCacheKey() {
    return hints;
  }

  @Override
  public List<String> listFields() {
    return file.listSectionNames(SealedSections.FIELD);
  }

  @Override
  public @Nullable Column findColumn(String field) {
    if (!file.hasSection(SealedSections.FIELD, field)) {
      return null;
    }
    return file.decodeHeader(
        SealedSections.FIELD,
        field,
        header ->
            new SealedColumnReader(file, rows, hints, getDocumentCount(), field, header)
                .readColumn());
  }

  @Override
  public void prefetchHits(int[] documents, int count) {
    rows.prefetchRows(documents, Math.min(count, MAX_PREFETCHED_HITS));
  }

  SealedRows getRows() {
    return rows;
  }

  private SeqNoIndex getSeqNoIndex() {
    return file.decodeHeader(
        SealedSections.SEQ_NO_INDEX, UNNAMED, header -> SeqNoIndex.read(file, header));
  }

  private BlockList listEngineBlocks() {
    return file.decodeHeader(
        SealedSections.ENGINE_STATE,
        UNNAMED,
        header -> new Decoded<>(BlockList.read(file, header), header.array().length));
  }
}
