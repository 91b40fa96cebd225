package dev.convoy.index.engine;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardStatistics;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.document.LogLineage;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.segment.SegmentContent;
import dev.convoy.index.engine.segment.SegmentWriter;
import dev.convoy.index.engine.tail.TailIndexer;
import dev.convoy.index.write.DocumentLookup;
import dev.convoy.index.write.PrimaryWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's history and search index: immutable segment files followed by a memory tail. The files
 * are mapped on first use, and unmapped again when the shard is idle.
 *
 * <p>Lock order: merge, flush, indexing, state. {@link #apply} takes only the state lock, which is
 * held across I/O only to load the shard.
 */
public final class ShardEngine implements ShardIndex, DocumentLookup {
  /** About 5 ms of indexing. */
  private static final int MAX_SEARCH_BACKLOG = 2048;

  private final ShardId shardId;
  private final ShardDirectory directory;
  private final LoadedShardLimiter limiter;
  private final Object mergeLock = new Object();
  private final Object flushLock = new Object();

  private final ViewCache searchViews = new ViewCache(TailIndexer.Scope.ALL_FIELDS);

  /** Separate, so that a primary's id lookups neither index other fields nor wait for a flush. */
  private final ViewCache lookupViews = new ViewCache(TailIndexer.Scope.IDS);

  private final ReentrantLock stateLock = new ReentrantLock();
  private final DecoderReference decoder = new DecoderReference();
  private @Nullable LoadedShard loadedShard;

  /** What the shard reported when it was unloaded. */
  private volatile @Nullable IdleSummary idleSummary;

  /** Increases when the cached views become outdated. */
  private long stateVersion;

  private boolean isRecentlyUsed;

  private boolean isClosed;
  private boolean hasApplyFailed;
  private volatile long appliedEnd;
  private volatile boolean shouldFlush;

  /** The end of the newest view for searches, or -1 if there has been none. */
  private volatile long searchableEnd = -1;

  private record IdleSummary(long end, long digest, ShardStatistics statistics) {}

  /**
   * The newest view of one scope, guarded by the state lock. The monitor is the scope's indexing
   * lock. It is held from capturing a tail until it is indexed, so no indexer gets ahead of a
   * capture.
   */
  private static final class ViewCache {
    final TailIndexer.Scope scope;
    @Nullable ShardView view;

    ViewCache(TailIndexer.Scope scope) {
      this.scope = scope;
    }

    @Nullable ShardSnapshot acquireSnapshot(LoadedShard shard) {
      if (view == null) {
        return null;
      }
      shard.getSegments().forEach(Segment::retain);
      return view.openSnapshot();
    }
  }

  private record Merge(List<Segment> sources, SegmentWriter.@Nullable Purge purge) {}

  private record RetainedHistory(History history, @Nullable Segment segment) {}

  private ShardEngine(ShardId shardId, ShardDirectory directory, LoadedShardLimiter limiter) {
    this.shardId = shardId;
    this.directory = directory;
    this.limiter = limiter;
    this.appliedEnd = directory.getEnd();
  }

  /** Opens the last commit by listing {@code directory}, which the first flush creates. */
  public static ShardEngine open(Path directory, ShardId shardId) throws IOException {
    return open(directory, shardId, LoadedShardLimiter.PROCESS_WIDE);
  }

  static ShardEngine open(Path directory, ShardId shardId, LoadedShardLimiter limiter)
      throws IOException {
    return new ShardEngine(shardId, ShardDirectory.open(directory), limiter);
  }

  @Override
  public long getAppliedEnd() {
    return appliedEnd;
  }

  @Override
  public void apply(RecordBatch batch) {
    if (batch.firstSeqNo() != appliedEnd) {
      throw new IllegalArgumentException(
          "batch starts at %d but shard %s has applied end %d"
              .formatted(batch.firstSeqNo(), shardId, appliedEnd));
    }
    if (batch.operationCount() == 0) {
      return;
    }
    try {
      updateShard(
          shard -> {
            // Stays set if a malformed record leaves the decoder and the tail half updated.
            hasApplyFailed = true;
            shard.applyBatch(batch);
            hasApplyFailed = false;
            appliedEnd = batch.end();
          });
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public ShardWriter openWriter(long epoch, long term) {
    try {
      return new PrimaryWriter(shardId, epoch, term, readShard(LoadedShard::getDecoder), this);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public ShardSnapshot.@Nullable StoredDocument findDocument(String id) throws IOException {
    try (ShardSnapshot snapshot = acquireScopedSnapshot(lookupViews)) {
      long seqNo = snapshot.findSeqNo(id);
      return seqNo < 0 ? null : snapshot.readDocument(seqNo);
    }
  }

  @Override
  public LogLineage getLineage() throws IOException {
    return readShard(shard -> shard.getDecoder().getLineage());
  }

  @Override
  public ShardSnapshot acquireSnapshot() throws IOException {
    ShardSnapshot snapshot = acquireScopedSnapshot(searchViews);
    if (snapshot.getEnd() > searchableEnd) {
      searchableEnd = snapshot.getEnd();
    }
    return snapshot;
  }

  @Override
  public boolean shouldRefresh() {
    return searchableEnd >= 0
        && appliedEnd - Math.max(searchableEnd, getFlushedEnd()) >= MAX_SEARCH_BACKLOG;
  }

  @Override
  public @Nullable HistorySlice readHistory(long fromSeqNo, int maxBytes) throws IOException {
    if (fromSeqNo < 0 || fromSeqNo > appliedEnd) {
      return null;
    }
    IdleSummary summary = idleSummary;
    if (summary != null && summary.end == fromSeqNo) {
      return new HistorySlice(summary.digest, RecordBatch.empty(fromSeqNo));
    }
    RetainedHistory retained = readShard(shard -> retainHistory(shard, fromSeqNo));
    try {
      return retained.history.readSlice(fromSeqNo, maxBytes);
    } finally {
      if (retained.segment != null) {
        retained.segment.release();
      }
    }
  }

  @Override
  public long getUnflushedBytes() {
    stateLock.lock();
    try {
      return loadedShard == null ? 0 : loadedShard.getUnflushedBytes();
    } finally {
      stateLock.unlock();
    }
  }

  @Override
  public boolean shouldFlush() {
    return shouldFlush;
  }

  @Override
  public long getFlushedEnd() {
    return directory.getEnd();
  }

  @Override
  public void flush() throws IOException {
    synchronized (flushLock) {
      if (getFlushedEnd() == appliedEnd) {
        return;
      }
      // Tails that a failed flush froze go first, so retries on a full disk freeze no more.
      flushFrozenTails();
      updateShard(LoadedShard::freezeTail);
      flushFrozenTails();
    }
  }

  @Override
  public void merge() throws IOException {
    if (directory.listSegments().size() >= MergeSelector.MIN_SOURCE_COUNT) {
      runMerges(MergeSelector::selectMerge);
    }
  }

  @Override
  public void forceMerge(int maxSegmentCount) throws IOException {
    flush();
    runMerges(segments -> MergeSelector.selectForcedMerge(segments, maxSegmentCount));
  }

  @Override
  public @Nullable CommitFiles acquireCommit() throws IOException {
    return getFlushedEnd() == 0
        ? null
        : readShard(shard -> directory.pinCommit(shard.getFlushedDigest()));
  }

  @Override
  public ShardStatistics getStatistics() throws IOException {
    IdleSummary summary = idleSummary;
    return summary != null ? summary.statistics : readShard(LoadedShard::computeStatistics);
  }

  /** Waits for a running flush or merge and discards the tail. Open snapshots stay usable. */
  @Override
  public void close() {
    stateLock.lock();
    try {
      isClosed = true;
      idleSummary = null;
      unloadShard();
    } finally {
      stateLock.unlock();
    }
    limiter.removeEngine(this);
    synchronized (mergeLock) {
      synchronized (flushLock) {
        directory.close();
      }
    }
  }

  /** Unloads the shard if it is flushed and was not used since the previous call. Never blocks. */
  boolean tryUnload() {
    if (!stateLock.tryLock()) {
      return false;
    }
    try {
      boolean isIdle = !isRecentlyUsed && !hasApplyFailed && getFlushedEnd() == appliedEnd;
      isRecentlyUsed = false;
      if (isIdle && loadedShard != null) {
        idleSummary =
            new IdleSummary(
                appliedEnd, loadedShard.getFlushedDigest(), loadedShard.computeStatistics());
        unloadShard();
      }
      return isIdle;
    } finally {
      stateLock.unlock();
    }
  }

  private void unloadShard() {
    if (loadedShard != null) {
      loadedShard.getSegments().forEach(Segment::release);
    }
    loadedShard = null;
    invalidateView();
  }

  private void invalidateView() {
    searchViews.view = null;
    lookupViews.view = null;
    stateVersion++;
  }

  /** Calls {@code action} under the state lock, after loading the shard if necessary. */
  private <T extends @Nullable Object> T readShard(Function<LoadedShard, T> action)
      throws IOException {
    stateLock.lock();
    try {
      return action.apply(loadShard());
    } finally {
      stateLock.unlock();
    }
  }

  private void updateShard(Consumer<LoadedShard> action) throws IOException {
    stateLock.lock();
    try {
      LoadedShard shard = loadShard();
      invalidateView();
      action.accept(shard);
      if (shouldFlush != shard.shouldFlush()) {
        shouldFlush = shard.shouldFlush();
      }
    } finally {
      stateLock.unlock();
    }
  }

  private LoadedShard loadShard() throws IOException {
    if (isClosed) {
      throw ConvoyException.shardUnavailable("this copy of shard " + shardId + " is closed");
    }
    if (hasApplyFailed) {
      throw new CorruptDataException(
          "shard " + shardId + " failed to apply the batch at " + appliedEnd);
    }
    isRecentlyUsed = true;
    if (loadedShard == null) {
      loadedShard = LoadedShard.load(directory, shardId, decoder);
      idleSummary = null;
      limiter.registerEngine(this, loadedShard.getSegments().size());
    }
    return loadedShard;
  }

  private ShardSnapshot acquireScopedSnapshot(ViewCache cache) throws IOException {
    ShardSnapshot snapshot = this.<@Nullable ShardSnapshot>readShard(cache::acquireSnapshot);
    return snapshot != null ? snapshot : acquireNewSnapshot(cache);
  }

  private ShardSnapshot acquireNewSnapshot(ViewCache cache) throws IOException {
    synchronized (cache) {
      ShardCapture capture;
      long version;
      stateLock.lock();
      try {
        capture = loadShard().captureState();
        capture.segments().forEach(Segment::retain);
        version = stateVersion;
      } finally {
        stateLock.unlock();
      }
      try {
        ShardView view = capture.createView(shardId, cache.scope);
        cacheView(cache, view, version);
        return view.openSnapshot();
      } catch (RuntimeException failure) {
        capture.segments().forEach(Segment::release);
        throw failure;
      }
    }
  }

  private void cacheView(ViewCache cache, ShardView view, long version) {
    stateLock.lock();
    try {
      if (version == stateVersion) {
        cache.view = view;
      }
    } finally {
      stateLock.unlock();
    }
  }

  private static RetainedHistory retainHistory(LoadedShard shard, long seqNo) {
    Segment segment = shard.findSegment(seqNo);
    if (segment == null) {
      return new RetainedHistory(shard.getTailHistory(seqNo), null);
    }
    segment.retain();
    return new RetainedHistory(segment.getHistory(), segment);
  }

  private void flushFrozenTails() throws IOException {
    for (LoadedShard.FrozenTail frozen : readShard(LoadedShard::listFrozenTails)) {
      RecordDecoder pinnedDecoder = readShard(LoadedShard::getDecoder);
      ColumnSet columns;
      synchronized (searchViews) {
        columns =
            frozen
                .tail()
                .getIndexer(searchViews.scope)
                .indexHistory(frozen.history(), pinnedDecoder);
      }
      var content =
          new SegmentContent(
              frozen.history(),
              columns,
              0,
              frozen.tail().copyReplacedSeqNos(),
              frozen.decoderState());
      directory.prepareFirstSegment();
      commitSegment(List.of(content), null, LoadedShard::addFlushedSegment);
    }
  }

  private void runMerges(
      Function<List<MergeSelector.Candidate>, MergeSelector.@Nullable Range> selector)
      throws IOException {
    synchronized (mergeLock) {
      while (true) {
        Merge merge = this.<@Nullable Merge>readShard(shard -> startMerge(shard, selector));
        if (merge == null) {
          return;
        }
        try {
          List<SegmentContent> contents = merge.sources.stream().map(Segment::readContent).toList();
          commitSegment(contents, merge.purge, LoadedShard::addMergedSegment);
        } finally {

          merge.sources.forEach(Segment::release);
        }
        directory.deleteObsoleteFiles();
      }
    }
  }

  private static @Nullable Merge startMerge(
      LoadedShard shard,
      Function<List<MergeSelector.Candidate>, MergeSelector.@Nullable Range> selector) {
    // Purging a document whose deletion is not durable would lose it in a crash.
    SeqNoSet deletions = shard.getFlushedDeletions();
    List<MergeSelector.Candidate> candidates =
        shard.getSegments().stream()
            .map(segment -> MergeSelector.Candidate.of(segment, deletions))
            .toList();
    MergeSelector.Range range = selector.apply(candidates);
    if (range == null) {
      return null;
    }
    boolean hasDeletions =
        candidates.subList(range.from(), range.to()).stream()
            .anyMatch(MergeSelector.Candidate::hasDeletions);
    List<Segment> sources = shard.getSegments().subList(range.from(), range.to());
    sources.forEach(Segment::retain);
    return new Merge(
        sources,
        hasDeletions ? new SegmentWriter.Purge(deletions::contains, shard.getFlushedEnd()) : null);
  }

  private void commitSegment(
      List<SegmentContent> contents,
      SegmentWriter.@Nullable Purge purge,
      BiConsumer<LoadedShard, Segment> install)
      throws IOException {
    Segment segment = SegmentWriter.writeSegment(directory.getPath(), shardId, contents, purge);
    try {
      updateShard(
          shard -> {
            segment.retain();
            install.accept(shard, segment);
            directory.replaceSegments(shard.getSegments().stream().map(Segment::getName).toList());
            limiter.registerEngine(this, shard.getSegments().size());
          });
    } finally {
      segment.release();
    }
  }
}
