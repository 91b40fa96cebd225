package dev.convoy.index.engine;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.document.Operation;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.segment.SealedContent;
import dev.convoy.index.engine.segment.SealedSegment;
import dev.convoy.index.engine.segment.SealedSegmentWriter;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.engine.tail.TailIndexer;
import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.model.Branch;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.OperationSet;
import dev.convoy.model.merge.RecordedOperation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the sealed files that replace everything before one reset. */
final class Compactor {
  private static final int PAGE_BYTES = 256 << 10;

  /**
   * The sources of one file of a generation. A plain index has smaller files, because each
   * compaction rewrites those with a changed document.
   */
  private static final long MAX_GENERATION_FILE_BYTES = 1 << 30;

  private final ShardId shardId;
  private final ShardCapture capture;
  private final CompactionSpec spec;
  private final EngineResources resources;
  private final Runnable checkOpen;
  private final RecordReader records;
  private final Segment lastSegment;
  private long tombstoneCount;

  private record Source(SegmentName name, ColumnSet columns, MergeSelector.Candidate size) {}

  /**
   * Creates a compactor of {@code capture}, the state at {@code spec.end()}, whose files the caller
   * retains.
   *
   * @param checkOpen throws once the result is no longer needed
   */
  Compactor(
      ShardId shardId,
      ShardCapture capture,
      CompactionSpec spec,
      EngineResources resources,
      Runnable checkOpen) {
    this.shardId = shardId;
    this.capture = capture;
    this.spec = spec;
    this.resources = resources;
    this.checkOpen = checkOpen;
    this.records =
        capture.createView(shardId, shardId, () -> 0, TailIndexer.Scope.ALL_FIELDS).records;
    this.lastSegment = capture.segments().getLast();
  }

  void writeFiles(PrefixFiles files) throws IOException {
    boolean writesSearchIndexes = resources.isActive(Capability.SEARCH_INDEXES);
    List<Source> sources = listSources(writesSearchIndexes);
    long maxBytes =
        writesSearchIndexes && !spec.keepsAllColumns()
            ? MAX_GENERATION_FILE_BYTES
            : MergeSelector.MAX_SEGMENT_BYTES;
    List<MergeSelector.Candidate> sizes = sources.stream().map(Source::size).toList();

    for (int from = 0; from < sources.size(); ) {
      int to =
          Math.max(
              from + 1,
              resources.mergeSelector.findLargestEnd(sizes, from, Integer.MAX_VALUE, maxBytes));
      SegmentName first = sources.get(from).name;
      long end = sources.get(to - 1).name.end();
      if (to == from + 1 && isUnchanged(first)) {
        tombstoneCount += streamOrigins(first).filter(entry -> !entry.origins().isLive()).count();
        files.linkFile(
            first.resolvePath(files.getDirectory()), first.firstSeqNo(), end, first.checksum());
      } else {
        int checksum = writeFile(files.getTemporaryPath(), sources.subList(from, to));
        files.linkFile(files.getTemporaryPath(), first.firstSeqNo(), end, checksum);
        Files.delete(files.getTemporaryPath());
      }
      from = to;
    }
  }

  /** Without the capability, a file's reader may have to rewrite it with all tokens in its heap. */
  private List<Source> listSources(boolean writesSearchIndexes) {
    var sources = new ArrayList<Source>();
    for (CompactedSegment segment : capture.prefix().segments) {
      SealedSegment file = segment.file;
      sources.add(
          new Source(
              file.getName(),
              file,
              new MergeSelector.Candidate(file.getSizeBytes(), file.getMaxValueCount(), false)));
    }
    for (Segment segment : capture.segments()) {
      int valueCount =
          writesSearchIndexes && segment.getMaxValueCount() > segment.getHistory().operationCount()
              ? Math.max(
                  segment.getHistory().operationCount(),
                  SealedSegmentWriter.estimateValueCount(segment))
              : segment.getMaxValueCount();
      sources.add(
          new Source(
              segment.getName(),
              segment,
              new MergeSelector.Candidate(segment.getSizeBytes(), valueCount, false)));
    }
    return sources;
  }

  private boolean isUnchanged(SegmentName name) {
    return name.isSealed()
        && capture.deletions().countRange(name.firstSeqNo(), name.end()) == 0
        && capture
            .prefix()
            .findSegment(name.firstSeqNo())
            .streamOrigins()
            .allMatch(this::isCurrent);
  }

  private int writeFile(Path path, List<Source> sources) throws IOException {
    return resources.segmentWriter.writeSealedFile(
        path,
        () -> createContent(sources),
        sources.stream().mapToLong(source -> source.size.maxValueCount()).sum(),
        computeMaxBlockSourceBytes(sources));
  }

  /** Bounds the sources of a row block without decoding one, or returns the largest long. */
  private long computeMaxBlockSourceBytes(List<Source> sources) {
    var lengths = new LongSummaryStatistics();
    for (Source source : sources) {
      // A sealed file does not record the lengths of its rows.
      if (!(source.columns instanceof Segment segment) || hasLongOperation(segment.getHistory())) {
        return Long.MAX_VALUE;
      }
      for (long seqNo = source.name.firstSeqNo(); seqNo < source.name.end(); ) {
        seqNo =
            records.visitUnreplacedOperations(
                seqNo, PAGE_BYTES, (operation, _) -> lengths.accept(operation.maxSourceLength()));
      }
    }
    return Math.min(
        lengths.getSum(), RowBlockWriter.MAX_SOURCE_BYTES + Math.max(0, lengths.getMax()));
  }

  /** Returns whether the copy of one operation would exceed a page, and so needs a budget. */
  private static boolean hasLongOperation(History history) {
    return LongStream.range(history.firstSeqNo(), history.end())
        .anyMatch(seqNo -> history.getOffset(seqNo + 1) - history.getOffset(seqNo) > PAGE_BYTES);
  }

  private SealedContent createContent(List<Source> sources) {
    long end = sources.getLast().name.end();
    List<ColumnSet> columns =
        sources.stream()
            .map(Source::columns)
            .filter(source -> source.getDocumentCount() > 0)
            .toList();
    // The blocks take about 15 bytes of heap per entry.
    List<byte[]> blocks =
        sources.stream()
            .flatMap(source -> streamOrigins(source.name))
            .gather(Gatherers.windowFixed(StoredOrigins.BLOCK_SIZE))
            .map(this::encodeOrigins)
            .collect(Collectors.toCollection(ArrayList::new));
    blocks.add(end == spec.end() ? encodeSummary() : new byte[0]);
    return new SealedContent(
        shardId,
        sources.getFirst().name.firstSeqNo(),
        end,
        lastSegment.getDecoder().getMapping(),
        columns,
        capture.deletions()::contains,
        new SourceRows(columns),
        spec.sortField(),
        spec.keepsAllColumns(),
        blocks.iterator(),
        sources.getFirst().name.firstSeqNo() == 0 && end == spec.end()
            ? spec.referenceFile()
            : null);
  }

  private final class SourceRows implements SealedContent.RowSource {
    private final List<ColumnSet> sources;

    /** By source. Opening them takes a lookup by name. */
    private final List<LongArray> seqNos;

    SourceRows(List<ColumnSet> sources) {
      this.sources = sources;
      seqNos = sources.stream().map(ColumnSet::getSeqNos).toList();
    }

    @Override
    public Row readRow(int sourceIndex, int document) {
      checkOpen.run();
      return sources.get(sourceIndex) instanceof SealedSegment file
          ? file.readRow(document)
          : records.readRow(seqNos.get(sourceIndex).get(document));
    }

    @Override
    public @Nullable Row copyRow(int sourceIndex, int document, RowBlockWriter writer) {
      if (sources.get(sourceIndex) instanceof SealedSegment) {
        return SealedContent.RowSource.super.copyRow(sourceIndex, document, writer);
      }
      checkOpen.run();
      records.copyRow(seqNos.get(sourceIndex).get(document), writer);
      return null;
    }
  }

  private byte[] encodeOrigins(List<StoredOrigins> entries) {
    checkOpen.run();
    tombstoneCount += entries.stream().filter(entry -> !entry.origins().isLive()).count();
    return StoredOrigins.encodeBlock(entries);
  }

  private byte[] encodeSummary() {
    long lastGarbageEnd =
        capture.segments().stream()
            .filter(Segment::hasReplacedDocuments)
            .mapToLong(segment -> segment.getName().end())
            .max()
            .orElse(capture.prefix().summary.lastGarbageEnd());
    return new CompactedPrefix.Summary(
            lastSegment.getEndDigest(), lastGarbageEnd, tombstoneCount, lastSegment.getMapping())
        .encodeBlock(lastSegment.getDecoder().createSuccessor());
  }

  /** Returns the entries of the ids whose last operation lies in {@code source}. */
  private Stream<StoredOrigins> streamOrigins(SegmentName source) {
    if (source.isSealed()) {
      return capture
          .prefix()
          .findSegment(source.firstSeqNo())
          .streamOrigins()
          .filter(this::isCurrent);
    }
    return Stream.of(source)
        .mapMulti(
            (_, consumer) -> {
              for (long seqNo = source.firstSeqNo(); seqNo < source.end(); ) {
                seqNo =
                    records.visitUnreplacedOperations(
                        seqNo,
                        PAGE_BYTES,
                        (operation, branch) -> findOrigins(operation, branch).ifPresent(consumer));
              }
            });
  }

  private Optional<StoredOrigins> findOrigins(Operation operation, Branch branch) {
    String explicitId = operation.id();
    if (operation.isPlainPut() && (explicitId == null || !records.mayHaveBeenDeleted(explicitId))) {
      return Optional.empty();
    }
    String id = operation.resolveId(shardId, branch);
    if (!records.isLastOperation(id, operation.seqNo())) {
      return Optional.empty();
    }
    DocumentRecord record = records.findRecord(id, /* tracksAllOperations= */ false);
    // A hidden index offers a refused operation again at each promotion.
    boolean keepsOperations =
        record.operations().streamOperations().anyMatch(RecordedOperation::isRefused)
            && resources.isActive(Capability.SEALED_OPERATION_SETS);
    var entry =
        new StoredOrigins(
            operation.seqNo(),
            id,
            record.version(),
            record.origins(),
            keepsOperations ? record.operations() : OperationSet.EMPTY);
    boolean isImplied =
        operation.isPlainPut()
            && record.origins().lastDelete().equals(Origin.NONE)
            && record.version() == operation.version();
    return isImplied ? Optional.empty() : Optional.of(entry);
  }

  private boolean isCurrent(StoredOrigins entry) {
    return records.isLastOperation(entry.id(), entry.seqNo());
  }
}
