package dev.convoy.index.engine.segment;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.segment.encoding.HistoryFormat;
import dev.convoy.index.engine.segment.encoding.PackedArray;
import dev.convoy.index.engine.segment.encoding.SegmentOutput;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Writes the segment files that {@link Segment} reads. A flush is a merge with one source. */
public final class SegmentWriter {
  /** A writer holds one column at a time in the heap. */
  private static final int HEAP_BYTES_PER_VALUE = 40;

  private final Predicate<Capability> isActive;
  private final int maxValueCount;
  private final Semaphore valuePermits;

  /**
   * Taken before {@link #valuePermits} by merges and compactions. A compaction runs for minutes,
   * and neither it nor a rewrite that waits for it may hold up the flushes.
   */
  private final Semaphore rewritePermits;

  /** Concurrent calls of {@link #writeSegment} hold at most {@code heapBytes} together. */
  public SegmentWriter(long heapBytes, Predicate<Capability> isActive) {
    this.isActive = isActive;
    maxValueCount = Math.clamp(heapBytes / HEAP_BYTES_PER_VALUE, 1 << 19, 30_000_000);
    valuePermits = new Semaphore(maxValueCount, true);
    rewritePermits = new Semaphore(getMaxRewrittenValueCount(), true);
  }

  /** Returns the number of values in the largest column that fits the heap budget. */
  public int getMaxValueCount() {
    return maxValueCount;
  }

  /** The same for a merge or a compaction, which leaves a quarter of the budget to flushes. */
  public int getMaxRewrittenValueCount() {
    return maxValueCount / 4 * 3;
  }

  /** Selects the documents that operations below {@code end} replaced or deleted. */
  public record Purge(LongPredicate isDeleted, long end) {}

  /**
   * Durably writes adjacent {@code sources} as one file, which appears atomically, and opens it.
   */
  public Segment writeSegment(
      Path directory, ShardId shardId, List<SegmentContent> sources, @Nullable Purge purge)
      throws IOException {
    long firstSeqNo = sources.getFirst().history().firstSeqNo();
    long end = sources.getLast().history().end();
    Path path = directory.resolve(firstSeqNo + "-" + end + SegmentName.TEMPORARY_SUFFIX);
    var createdPaths = new ArrayList<>(List.of(path));
    long valueCount = sources.stream().mapToLong(SegmentWriter::findMaxValueCount).sum();
    try (var _ = acquirePermits(valueCount, sources.size() > 1 || purge != null);
        var output = new SegmentOutput(path, isActive.test(Capability.SEARCH_INDEXES))) {
      var metadata = new ByteWriter(1024);
      metadata.writeShardId(shardId);
      metadata.writeVarLong(
          sources.stream()
              .mapToLong(SegmentContent::requiredEnd)
              .reduce(purge == null ? end : purge.end, Math::max));
      HistoryFormat.write(sources.stream().map(SegmentContent::history).toList(), output, metadata);
      writeShardState(sources, output, metadata);
      writeColumns(sources, purge, output, metadata);
      boolean endsWithReset = sources.getLast().decoderState().endsWithReset();
      boolean lacksColumns = sources.getFirst().columns() instanceof ColumnSet.Omitted;
      if (endsWithReset || lacksColumns) {
        metadata.writeBoolean(endsWithReset);
      }
      if (lacksColumns) {
        metadata.writeBoolean(true);
      }
      var name = new SegmentName(firstSeqNo, end, output.finishFile(metadata));
      // The temporary name outlives the fsync, which tells a restart whether it must sync again.
      Files.deleteIfExists(name.resolvePath(directory));
      createdPaths.addFirst(Files.createLink(name.resolvePath(directory), path));
      DurableFiles.syncDirectory(directory);
      Files.delete(path);
      return Segment.open(directory, name, shardId);
    } catch (IOException | RuntimeException failure) {
      IOUtils.deleteFilesIgnoringExceptions(createdPaths);
      throw failure;
    }
  }

  /**
   * Writes a sealed file within the same budget, and returns its checksum.
   *
   * @param content is called once the budget has room
   * @param valueCount sums the sources' longest arrays
   * @param blockSourceBytes bounds the sources of one row block. A byte of an array of digits takes
   *     about as much heap as a value of a column.
   */
  public int writeSealedFile(
      Path path, Supplier<SealedContent> content, long valueCount, long blockSourceBytes)
      throws IOException {
    long rowValueCount = Math.min(getMaxRewrittenValueCount(), blockSourceBytes);
    try (var _ = acquirePermits(Math.max(valueCount, rowValueCount), /* isRewrite= */ true)) {
      return SealedSegmentWriter.writeFile(
          path, content.get(), isActive.test(Capability.SEARCH_INDEXES));
    }
  }

  private Closeable acquirePermits(long valueCount, boolean isRewrite) {
    int rewriteCount = isRewrite ? (int) Math.min(getMaxRewrittenValueCount(), valueCount) : 0;
    int permitCount = (int) Math.min(maxValueCount, valueCount);
    // A fair semaphore would queue a request for no permit too.
    if (isRewrite) {
      rewritePermits.acquireUninterruptibly(rewriteCount);
    }
    valuePermits.acquireUninterruptibly(permitCount);
    return () -> {
      valuePermits.release(permitCount);
      rewritePermits.release(rewriteCount);
    };
  }

  private static int findMaxValueCount(SegmentContent source) {
    int maxCount = source.history().operationCount();
    for (String field : source.columns().listFields()) {
      Column column = Objects.requireNonNull(source.columns().findColumn(field));
      int tokenCount =
          column.terms() == null ? 0 : column.terms().getStatistics().sumTotalTermFreq();
      maxCount = Math.max(maxCount, Math.max(tokenCount, column.documents().valueCount()));
    }
    return maxCount;
  }

  private static void writeShardState(
      List<SegmentContent> sources, SegmentOutput output, ByteWriter metadata) throws IOException {
    ShardSnapshot.LoggedMapping mapping = sources.getLast().decoderState().mapping();
    metadata.writeVarLong(mapping.version());
    metadata.writeString(mapping.json());
    byte[] decoderState = sources.getLast().decoderState().bytes();
    var block = new ByteWriter(decoderState.length);
    CompressedBlock.writeTo(block, decoderState, decoderState.length);
    metadata.writeVarLong(output.getPosition());
    output.writeBytes(block.array(), 0, block.length());
    metadata.writeVarLong(output.getPosition());
    long[] replaced =
        sources.stream()
            .flatMapToLong(source -> Arrays.stream(source.replacedSeqNos()))
            .sorted()
            .toArray();
    metadata.writeVarLong(replaced.length);
    PackedArray.write(replaced, replaced.length, output, metadata);
    metadata.writeVarLong(output.getPosition());
  }

  private void writeColumns(
      List<SegmentContent> contents,
      @Nullable Purge purge,
      SegmentOutput output,
      ByteWriter metadata)
      throws IOException {
    if (contents.getFirst().columns() instanceof ColumnSet.Omitted(int documentCount)) {
      metadata.writeVarLong(documentCount);
      metadata.writeBoolean(/* isSorted */ false);
      metadata.writeBoolean(/* hasNextColumn */ false);
      metadata.writeVarLong(/* maxValueCount */ 0);
      metadata.writeVarLong(/* purgedCount */ 0);
      return;
    }
    List<ColumnSet> sources =
        contents.stream()
            .map(SegmentContent::columns)
            .filter(columns -> columns.getDocumentCount() > 0)
            .toList();
    var buffer = new ValueBuffer();
    DocumentOrder order =
        DocumentOrder.compute(sources, purge == null ? null : purge.isDeleted, buffer);
    metadata.writeVarLong(order.documentCount());
    metadata.writeBoolean(order.isSorted());
    var fields = new TreeSet<String>();
    sources.forEach(source -> fields.addAll(source.listFields()));
    var format = new ColumnFormat(output, buffer, order, isActive.test(Capability.SEARCH_INDEXES));
    for (String field : fields) {
      int start = output.getPosition();
      byte[] fieldMetadata =
          format.writeColumn(FieldSources.collect(field, sources, order.documentMaps()));
      if (fieldMetadata != null) {
        metadata.writeBoolean(true);
        metadata.writeString(field);
        metadata.writeVarLong(start);
        metadata.writeVarLong(output.getPosition());
        metadata.writeByteArray(fieldMetadata);
      }
    }
    metadata.writeBoolean(false);
    metadata.writeVarLong(format.getMaxValueCount());
    int indexedCount =
        contents.stream()
            .mapToInt(content -> content.purgedCount() + content.columns().getDocumentCount())
            .sum();
    metadata.writeVarLong((long) indexedCount - order.documentCount());
  }
}
