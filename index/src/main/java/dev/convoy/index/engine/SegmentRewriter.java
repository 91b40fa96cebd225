package dev.convoy.index.engine;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.segment.SegmentContent;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.engine.segment.SegmentWriter;
import dev.convoy.index.engine.tail.TailHistory;
import dev.convoy.index.engine.tail.TailIndexer;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Merges and compacts the segments of one engine, and installs the new files. It follows the
 * engine's lock order, and runs one rewrite at a time. Every method blocks.
 */
record SegmentRewriter(
    ShardEngine engine, ShardId shardId, ShardDirectory directory, EngineResources resources) {
  private record Merge(List<Segment> sources, SegmentWriter.@Nullable Purge purge) {}

  @FunctionalInterface
  private interface PrefixWriter {
    void writeFiles(ShardCapture capture, PrefixFiles files) throws IOException;
  }

  void merge(boolean isWide) throws IOException {
    if (directory.listSegments().size() >= MergeSelector.MIN_SOURCE_COUNT) {
      runMerges(
          shard -> {
            List<MergeSelector.Candidate> candidates =
                listCandidates(shard, Long.MAX_VALUE, shard.getFlushedDeletions());
            return isWide
                ? resources.mergeSelector.selectWideMerge(candidates)
                : resources.mergeSelector.selectMerge(candidates);
          });
    }
  }

  /** Rewrites the segments that have only their history. */
  void buildColumns() throws IOException {
    if (engine.readShard(shard -> shard.getSegments().stream().noneMatch(Segment::lacksColumns))) {
      return;
    }
    synchronized (engine.mergeLock) {
      Segment segment;
      while ((segment =
              engine.<@Nullable Segment>readShard(SegmentRewriter::retainSegmentWithoutColumns))
          != null) {
        resources.columnBuildPermits.acquireUninterruptibly();
        try {
          commitSegment(List.of(indexSegment(segment)), null, LoadedShard::addMergedSegment);
        } finally {
          resources.columnBuildPermits.release();
          segment.release();
        }
        directory.deleteObsoleteFiles();
      }
    }
  }

  private static @Nullable Segment retainSegmentWithoutColumns(LoadedShard shard) {
    Optional<Segment> segment =
        shard.getSegments().stream().filter(Segment::lacksColumns).findFirst();
    segment.ifPresent(Segment::retain);
    return segment.orElse(null);
  }

  private SegmentContent indexSegment(Segment segment) {
    History history = TailHistory.copyToHeap(segment.getHistory());
    return new SegmentContent(
        history,
        TailIndexer.forAllFields(resources.maxTailColumnBytes)
            .indexHistory(history, segment.getDecoder()),
        0,
        segment.getRequiredEnd(),
        segment.readReplacedSeqNos(),
        segment.readDecoderState());
  }

  void forceMerge(int maxSegmentCount) throws IOException {
    engine.flush();
    engine.buildColumns();
    // Later segments and deletions are ignored, or continuous writes would never let it finish.
    long end = engine.getFlushedEnd();
    SeqNoSet deletions = engine.readShard(LoadedShard::getFlushedDeletions);
    runMerges(
        shard ->
            resources.mergeSelector.selectForcedMerge(
                listCandidates(shard, end, deletions), maxSegmentCount));
  }

  void compact(CompactionSpec spec) throws IOException {
    // After this flush, no segment below the end can still appear without columns.
    if (engine.getFlushedEnd() < spec.end()) {
      engine.flush();
    }
    engine.buildColumns();
    replacePrefix(
        spec.end(),
        (capture, files) ->
            new Compactor(shardId, capture, spec, resources, engine::checkOpen).writeFiles(files));
  }

  void installCompacted(List<Path> paths) throws IOException {
    Path source = Objects.requireNonNull(paths.getFirst().getParent());
    List<SegmentName> names =
        paths.stream()
            .map(
                path ->
                    Objects.requireNonNull(SegmentName.parse(String.valueOf(path.getFileName()))))
            .sorted(Comparator.comparingLong(SegmentName::end))
            .toList();
    replacePrefix(
        names.getLast().compactionEnd(),
        (capture, files) -> {
          CompactedPrefix offered = CompactedPrefix.open(source, names, shardId);
          offered.release();
          if (offered.summary.digest() != capture.segments().getLast().getEndDigest()) {
            throw ConvoyException.shardUnavailable(
                "the sealed files " + names + " belong to another history of shard " + shardId);
          }
          for (SegmentName name : names) {
            files.linkFile(
                name.resolvePath(source), name.firstSeqNo(), name.end(), name.checksum());
          }
        });
  }

  void commitSegment(
      List<SegmentContent> contents,
      SegmentWriter.@Nullable Purge purge,
      BiConsumer<LoadedShard, Segment> install)
      throws IOException {
    Segment segment =
        resources.segmentWriter.writeSegment(directory.getPath(), shardId, contents, purge);
    try {
      if (engine.hasIndexedTail()) {
        segment.preloadColumns();
      }
      engine.replaceFiles(
          shard -> {
            segment.retain();
            install.accept(shard, segment);
          });
    } finally {
      segment.release();
    }
  }

  private void runMerges(Function<LoadedShard, MergeSelector.@Nullable Range> selector)
      throws IOException {
    synchronized (engine.mergeLock) {
      List<SegmentName> previousSources = List.of();
      while (true) {
        Merge merge =
            engine.<@Nullable Merge>readShard(shard -> startMerge(shard, selector.apply(shard)));
        if (merge == null) {
          return;
        }
        try {
          List<SegmentName> sources = merge.sources.stream().map(Segment::getName).toList();
          if (sources.equals(previousSources)) {
            throw new CorruptDataException(
                "a merge cannot purge the deletions of segment " + sources);
          }
          previousSources = sources;
          List<SegmentContent> contents = merge.sources.stream().map(Segment::readContent).toList();
          commitSegment(contents, merge.purge, LoadedShard::addMergedSegment);
        } finally {
          merge.sources.forEach(Segment::release);
        }
        directory.deleteObsoleteFiles();
      }
    }
  }

  private static List<Segment> listMergeSources(LoadedShard shard) {
    List<Segment> segments = shard.listMergeableSegments();
    int from = segments.size();
    while (from > 0 && !segments.get(from - 1).lacksColumns()) {
      from--;
    }
    return segments.subList(from, segments.size());
  }

  /** Describes the segments that start below {@code end}. */
  private static List<MergeSelector.Candidate> listCandidates(
      LoadedShard shard, long end, SeqNoSet deletions) {
    return listMergeSources(shard).stream()
        .takeWhile(segment -> segment.getName().firstSeqNo() < end)
        .map(segment -> MergeSelector.Candidate.of(segment, deletions))
        .toList();
  }

  private static @Nullable Merge startMerge(
      LoadedShard shard, MergeSelector.@Nullable Range range) {
    if (range == null) {
      return null;
    }
    // Purging a document whose deletion is not durable would lose it in a crash.
    SeqNoSet deletions = shard.getFlushedDeletions();
    List<Segment> sources = listMergeSources(shard).subList(range.from(), range.to());
    boolean hasDeletions =
        sources.stream()
            .anyMatch(segment -> MergeSelector.Candidate.of(segment, deletions).hasDeletions());
    sources.forEach(Segment::retain);
    return new Merge(
        sources,
        hasDeletions ? new SegmentWriter.Purge(deletions::contains, shard.getFlushedEnd()) : null);
  }

  private void replacePrefix(long end, PrefixWriter writer) throws IOException {
    if (engine.getFlushedEnd() < end) {
      engine.flush();
    }
    synchronized (engine.mergeLock) {
      if (end <= engine.getHistoryStart()) {
        return;
      }
      ShardCapture capture =
          engine.readShard(
              shard -> {
                ShardCapture state = shard.captureReset(end);
                state.retainFiles();
                return state;
              });
      try (var files = new PrefixFiles(directory.getPath(), end)) {
        writer.writeFiles(capture, files);
        CompactedPrefix prefix = files.openPrefix(shardId);
        try {
          engine.replaceFiles(shard -> shard.replacePrefix(prefix));
        } finally {
          prefix.release();
        }
      } finally {
        capture.releaseFiles();
      }
      directory.deleteObsoleteFiles();
    }
  }
}
