package dev.convoy.index.engine;

import static java.util.Objects.requireNonNull;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.CompactionSpec;
import dev.convoy.index.MalformedRecordException;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardStatistics;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.segment.CommitVerifier;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.segment.SegmentContent;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.engine.tail.TailIndexer;
import dev.convoy.index.write.DocumentLookup;
import dev.convoy.index.write.PrimaryWriter;
import dev.convoy.model.CompactionStatus;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.merge.RecordSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's history and search index: immutable segment files followed by a memory tail. The files
 * are mapped on first use, and unmapped again when the shard is idle.
 *
 * <p>Lock order: column, merge, flush, update, view cache, state. The state lock is held across I/O
 * only to load the shard. A snapshot of an unchanged shard takes no lock.
 */
public final class ShardEngine implements ShardIndex, DocumentLookup {
  /** Under a millisecond of indexing, in the units of {@link #estimateIndexingCost}. */
  private static final int MAX_SEARCH_BACKLOG = 256;

  private static final int SMALL_OPERATION_BYTES = 48;

  private final ShardId shardId;
  private final ShardId sourceId;
  private final ShardDirectory directory;
  private final EngineResources resources;
  private final SegmentRewriter rewriter;
  private final DictionaryAccount dictionaries;
  private final OmittedColumns omittedColumns;

  /** Visible so that a test can suspend a merge. */
  final Object mergeLock = new Object();

  /** Searches wait here for omitted columns, and so not for the merges that follow their build. */
  private final Object columnLock = new Object();

  private final Object flushLock = new Object();

  /** Held to apply records and to change the segments, so the search view outlasts an apply. */
  private final ReentrantLock updateLock;

  private final ViewCache searchViews;

  /** Separate, so that a primary's id lookups neither index other fields nor wait for a flush. */
  private final ViewCache lookupViews;

  private final ReentrantLock stateLock;
  private final DecoderReference decoder = new DecoderReference();

  /** Written under the state lock. */
  private volatile @Nullable LoadedShard loadedShard;

  /** What the shard reported when it was unloaded. */
  private volatile @Nullable IdleSummary idleSummary;

  private volatile boolean isRecentlyUsed;
  private volatile boolean isSearched;

  private volatile boolean isClosed;

  /** Set if a record left the decoder and the tail half updated. */
  private @Nullable RuntimeException applyFailure;

  private volatile long appliedEnd;
  private volatile long unflushedBytes;
  private volatile boolean shouldFlush;

  /** The sum of {@link #estimateIndexingCost} over the applied batches. */
  private volatile long appliedCost;

  private record IdleSummary(
      long end,
      long digest,
      ShardStatistics statistics,
      CompactionStatus compaction,
      LogLineage lineage) {}

  private record RetainedHistory(History history, @Nullable Segment segment) {}

  private ShardEngine(
      ShardId shardId, ShardId sourceId, ShardDirectory directory, EngineResources resources) {
    this.shardId = shardId;
    this.sourceId = sourceId;
    this.directory = directory;
    this.resources = resources;
    this.updateLock = new ReportingLock(resources);
    this.stateLock = new ReportingLock(resources);
    this.dictionaries = new DictionaryAccount(resources.dictionaries);
    this.omittedColumns = new OmittedColumns(resources.omittedColumnCost);
    this.searchViews =
        new ViewCache(shardId, sourceId, this::getErasedEnd, TailIndexer.Scope.ALL_FIELDS);
    this.lookupViews = new ViewCache(shardId, sourceId, this::getErasedEnd, TailIndexer.Scope.IDS);
    this.appliedEnd = directory.getEnd();
    this.rewriter = new SegmentRewriter(this, sourceId, directory, resources);
  }

  /** Opens an engine outside a node. It shares no limit with another engine. */
  public static ShardEngine open(Path directory, ShardId shardId) throws IOException {
    return open(directory, shardId, new EngineResources(Long.MAX_VALUE, Long.MAX_VALUE));
  }

  /** Opens the last commit by listing {@code directory}, which the first flush creates. */
  public static ShardEngine open(Path directory, ShardId shardId, EngineResources resources)
      throws IOException {
    return open(directory, shardId, shardId, resources);
  }

  /** Opens a shard whose files and generated ids carry {@code sourceId}. */
  public static ShardEngine open(
      Path directory, ShardId shardId, ShardId sourceId, EngineResources resources)
      throws IOException {
    return new ShardEngine(shardId, sourceId, ShardDirectory.open(directory), resources);
  }

  /** Like {@link #open}, without file system access. {@code directory} must not exist. */
  public static ShardEngine createEmpty(
      Path directory, ShardId shardId, ShardId sourceId, EngineResources resources) {
    return new ShardEngine(shardId, sourceId, ShardDirectory.createEmpty(directory), resources);
  }

  @Override
  public ShardId getSourceId() {
    return sourceId;
  }

  @Override
  public @Nullable RecordDecoder findLoadedDecoder() {
    return decoder.findLoadedDecoder();
  }

  @Override
  public long getAppliedEnd() {
    return appliedEnd;
  }

  @Override
  public void apply(RecordBatch batch) {
    applyBatch(batch, /* limitsBacklog= */ false);
  }

  @Override
  public void applyAndIndex(RecordBatch batch) {
    applyBatch(batch, /* limitsBacklog= */ true);
  }

  @Override
  public ShardWriter openWriter(long epoch, long term) {
    try {
      return new PrimaryWriter(
          sourceId, epoch, term, readShard(this::addWriter), this, resources.writeLimits);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void releaseWriter() {
    dictionaries.removeWriter();
  }

  private RecordDecoder addWriter(LoadedShard shard) {
    RecordDecoder current = shard.getDecoder();
    dictionaries.addWriter(current);
    return current;
  }

  @Override
  public ShardSnapshot.@Nullable StoredDocument findDocument(String id) throws IOException {
    try (ShardSnapshot snapshot = acquireLookupSnapshot()) {
      long seqNo = snapshot.findSeqNo(id);
      return seqNo < 0 ? null : snapshot.readDocument(seqNo);
    }
  }

  @Override
  public LogLineage getLineage() throws IOException {
    IdleSummary summary = idleSummary;
    return summary != null ? summary.lineage : readShard(LoadedShard::getLineage);
  }

  @Override
  public RecordSnapshot acquireRecords() throws IOException {
    return acquireLookupSnapshot();
  }

  @Override
  public ShardSnapshot acquireSnapshot() throws IOException {
    // The term directory reads every empty write index.
    if (!isSearched && appliedEnd > 0) {
      isSearched = true;
      omittedColumns.requireColumns();
    }
    ShardSnapshot snapshot;
    while ((snapshot = tryAcquireSnapshot(searchViews)) == null) {
      buildColumns();
    }
    return snapshot;
  }

  @Override
  public boolean isSnapshotCheap() {
    return searchViews.hasView() && getSearchBacklog() <= 8 * MAX_SEARCH_BACKLOG;
  }

  @Override
  public boolean isLookupCheap() {
    return loadedShard != null && getHistoryStart() == 0;
  }

  @Override
  public boolean pollSearched() {
    boolean wasSearched = isSearched;
    if (wasSearched) {
      isSearched = false;
    }
    return wasSearched;
  }

  @Override
  public @Nullable HistorySlice readHistory(long fromSeqNo, int maxBytes) throws IOException {
    long end = appliedEnd;
    if (fromSeqNo < getHistoryStart() || fromSeqNo > end) {
      return null;
    }
    IdleSummary summary = idleSummary;
    if (summary != null && summary.end == fromSeqNo) {
      return new HistorySlice(summary.digest, RecordBatch.empty(fromSeqNo));
    }
    RetainedHistory retained =
        this.<@Nullable RetainedHistory>readShard(
            shard -> fromSeqNo < getHistoryStart() ? null : retainHistory(shard, fromSeqNo));
    if (retained == null) {
      return null;
    }
    try {
      HistorySlice slice = retained.history.readSlice(fromSeqNo, maxBytes);
      // The tail holds a batch before the applied end advances.
      return slice == null || slice.batch().end() <= end
          ? slice
          : new HistorySlice(slice.digestBefore(), slice.batch().slice(fromSeqNo, end));
    } finally {
      if (retained.segment != null) {
        retained.segment.release();
      }
    }
  }

  @Override
  public long getUnflushedBytes() {
    return unflushedBytes;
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
    flushTails(/* mayOmitColumns= */ false);
  }

  @Override
  public void flushHistory() throws IOException {
    flushTails(/* mayOmitColumns= */ true);
  }

  @Override
  public boolean lacksColumns() {
    return !omittedColumns.isEmpty();
  }

  @Override
  public void buildColumns() throws IOException {
    // A forced merge of a stream also reaches its empty write index.
    if (appliedEnd > 0) {
      omittedColumns.requireColumns();
      synchronized (columnLock) {
        rewriter.buildColumns();
      }
    }
  }

  private void flushTails(boolean mayOmitColumns) throws IOException {
    synchronized (flushLock) {
      if (getFlushedEnd() == appliedEnd) {
        return;
      }
      // Tails that a failed flush froze go first, so retries on a full disk freeze no more.
      flushFrozenTails(mayOmitColumns);
      updateShard(LoadedShard::freezeTail);
      flushFrozenTails(mayOmitColumns);
    }
  }

  @Override
  public void merge() throws IOException {
    if (lacksColumns()) {
      buildColumns();
    }
    rewriter.merge(/* isWide= */ false);
  }

  @Override
  public void mergeLazily() throws IOException {
    if (omittedColumns.areColumnsRequired()) {
      merge();
    } else {
      rewriter.merge(/* isWide= */ true);
    }
  }

  @Override
  public void forceMerge(int maxSegmentCount) throws IOException {
    rewriter.forceMerge(maxSegmentCount);
  }

  @Override
  public void compact(CompactionSpec spec) throws IOException {
    rewriter.compact(spec);
    resources.erasureListener.accept(shardId);
  }

  @Override
  public void installCompacted(List<Path> paths) throws IOException {
    rewriter.installCompacted(paths);
    resources.erasureListener.accept(shardId);
  }

  @Override
  public long getHistoryStart() {
    return directory.getHistoryStart();
  }

  @Override
  public boolean hasCompactedSources() {
    return directory.hasCompactedSources();
  }

  @Override
  public CompactionStatus getCompactionStatus() throws IOException {
    IdleSummary summary = idleSummary;
    return summary != null ? summary.compaction : readShard(LoadedShard::computeCompactionStatus);
  }

  @Override
  public void verifyFiles(IntConsumer progressListener) throws IOException {
    IOException firstFailure = null;
    for (SegmentName name : directory.listSegments()) {
      try {
        CommitVerifier.verifyFile(
            name.resolvePath(directory.getPath()), bytes -> progressListener.accept(bytes.length));
      } catch (IOException | CorruptDataException failure) {
        // A file is deleted only after it has left the list.
        if (isClosed || !directory.listSegments().contains(name)) {
          continue;
        }
        if (!(failure instanceof IOException mayPass) || failure instanceof NoSuchFileException) {
          throw failure;
        }
        // A file that cannot be opened must not hide damage to a later one.
        firstFailure = firstFailure == null ? mayPass : firstFailure;
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  @Override
  public @Nullable CommitFiles acquireCommit() throws IOException {
    return getFlushedEnd() == 0
        ? null
        : readShard(
            shard ->
                directory.pinCommit(
                    shard.getFlushedDigest(), shard.getFlushedLineage().getMarks()));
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
      releaseWriter();
      idleSummary = null;
      omittedColumns.countSegments(List.of());
      unloadShard();
    } finally {
      stateLock.unlock();
    }
    resources.loadedShards.removeEngine(this);
    resources.erasureListener.accept(shardId);
    synchronized (mergeLock) {
      synchronized (flushLock) {
        directory.close();
      }
    }
  }

  /** Unloads the shard if it is flushed and was not used since the previous call. Never blocks. */
  public boolean tryUnload() {
    if (!stateLock.tryLock()) {
      return false;
    }
    try {
      boolean isIdle =
          !isRecentlyUsed
              && applyFailure == null
              && !searchViews.isInUse()
              && (loadedShard == null || loadedShard.isFlushed());
      isRecentlyUsed = false;
      if (isIdle && loadedShard != null) {
        idleSummary =
            new IdleSummary(
                appliedEnd,
                loadedShard.getFlushedDigest(),
                loadedShard.computeStatistics(),
                loadedShard.computeCompactionStatus(),
                loadedShard.getLineage());
        unloadShard();
      }
      return isIdle;
    } finally {
      stateLock.unlock();
    }
  }

  private void unloadShard() {
    if (loadedShard != null) {
      loadedShard.close();
    }
    loadedShard = null;
    unflushedBytes = 0;
    invalidateViews();
  }

  private void invalidateViews() {
    searchViews.invalidateView();
    lookupViews.invalidateView();
  }

  private void applyBatch(RecordBatch batch, boolean limitsBacklog) {
    if (batch.firstSeqNo() != appliedEnd) {
      throw new IllegalArgumentException(
          "batch starts at %d but shard %s has applied end %d"
              .formatted(batch.firstSeqNo(), shardId, appliedEnd));
    }
    if (batch.operationCount() == 0) {
      return;
    }
    updateLock.lock();
    try {
      // Until the applied end advances, searches take this view and leave the indexers alone.
      ShardSnapshot previous =
          limitsBacklog && getSearchBacklog() + estimateIndexingCost(batch) > MAX_SEARCH_BACKLOG
              ? tryAcquireSnapshot(searchViews)
              : null;
      if (previous != null) {
        previous.close();
        appendBatch(batch);
        requireNonNull(tryCreateSnapshot(searchViews)).close();
      } else {
        appendBatch(batch);
      }
      appliedEnd = batch.end();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      updateLock.unlock();
    }
  }

  private void appendBatch(RecordBatch batch) throws IOException {
    updateShard(
        shard -> {
          // Restoring the decoder reads a file, whose failure is not the record's.
          RecordDecoder pinnedDecoder = shard.pinDecoder();
          try {
            shard.applyBatch(batch, pinnedDecoder);
          } catch (RuntimeException failure) {
            applyFailure = failure;
          }
          checkNoApplyFailure();
          appliedCost = Math.addExact(appliedCost, estimateIndexingCost(batch));
        });
  }

  /** Returns whether a search view has indexed any applied operation. */
  boolean hasIndexedTail() {
    return searchViews.getIndexedCost() > 0;
  }

  /** Returns an upper bound of the indexing cost that the next snapshot pays. */
  long getSearchBacklog() {
    return appliedCost - searchViews.getIndexedCost();
  }

  /** Returns the number of small operations that take as long to index as {@code batch}. */
  private static int estimateIndexingCost(RecordBatch batch) {
    return Math.max(batch.operationCount(), batch.bytes().length / SMALL_OPERATION_BYTES);
  }

  static int estimateIndexingCost(History history) {
    return Math.max(history.operationCount(), history.byteCount() / SMALL_OPERATION_BYTES);
  }

  /** Calls {@code action} under the state lock, after loading the shard if necessary. */
  <T extends @Nullable Object> T readShard(Function<LoadedShard, T> action) throws IOException {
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
      action.accept(shard);
      unflushedBytes = shard.getUnflushedBytes();
      if (shouldFlush != shard.shouldFlush()) {
        shouldFlush = shard.shouldFlush();
      }
    } finally {
      stateLock.unlock();
    }
  }

  void checkOpen() {
    if (isClosed) {
      throw ConvoyException.shardUnavailable("this copy of shard " + shardId + " is closed");
    }
  }

  private LoadedShard loadShard() throws IOException {
    checkOpen();
    checkNoApplyFailure();
    isRecentlyUsed = true;
    if (loadedShard == null) {
      loadedShard = LoadedShard.load(directory, sourceId, decoder, dictionaries, resources);
      idleSummary = null;
      omittedColumns.countSegments(loadedShard.getSegments());
      resources.loadedShards.registerEngine(this, loadedShard);
    }
    return loadedShard;
  }

  private void checkNoApplyFailure() {
    if (applyFailure instanceof UnsupportedFormatException unsupported) {
      throw unsupported;
    }
    if (applyFailure != null) {
      throw new MalformedRecordException(
          "shard " + shardId + " failed to apply the batch at " + appliedEnd, applyFailure);
    }
  }

  private ShardSnapshot acquireLookupSnapshot() throws IOException {
    return requireNonNull(tryAcquireSnapshot(lookupViews));
  }

  /** Returns null if {@code cache} needs columns that a segment lacks. */
  private @Nullable ShardSnapshot tryAcquireSnapshot(ViewCache cache) throws IOException {
    if (!isRecentlyUsed) {
      isRecentlyUsed = true;
    }
    long minEnd = appliedEnd;
    ShardSnapshot snapshot = cache.findSnapshot(minEnd);
    if (snapshot != null) {
      return snapshot;
    }
    resources.reportLockWait(cache.flushingThread);
    synchronized (cache) {
      snapshot = cache.findSnapshot(minEnd);
      return snapshot != null ? snapshot : tryCreateSnapshot(cache);
    }
  }

  private @Nullable ShardSnapshot tryCreateSnapshot(ViewCache cache) throws IOException {
    ViewCache.Capture capture =
        this.<ViewCache.@Nullable Capture>readShard(
            shard ->
                cache.needsColumns() && lacksColumns()
                    ? null
                    : cache.captureState(shard, appliedCost));
    if (capture == null) {
      return null;
    }
    ShardSnapshot snapshot = cache.createSnapshot(capture);
    // The new columns may exceed the tail's estimate.
    stateLock.lock();
    try {
      unflushedBytes = loadedShard == null ? 0 : loadedShard.getUnflushedBytes();
    } finally {
      stateLock.unlock();
    }
    return snapshot;
  }

  private static RetainedHistory retainHistory(LoadedShard shard, long seqNo) {
    Segment segment = shard.findSegment(seqNo);
    if (segment == null) {
      return new RetainedHistory(shard.getTailHistory(seqNo), null);
    }
    segment.retain();
    return new RetainedHistory(segment.getHistory(), segment);
  }

  private ColumnSet selectColumns(LoadedShard.FrozenTail frozen, boolean mayOmitColumns) {
    if (frozen.tail().hasExplicitIds()) {
      omittedColumns.requireColumns();
    }
    if (mayOmitColumns && omittedColumns.mayOmitColumns(estimateIndexingCost(frozen.history()))) {
      return new ColumnSet.Omitted(frozen.tail().getDocumentCount());
    }
    synchronized (searchViews) {
      searchViews.flushingThread = Thread.currentThread();
      try {
        return frozen
            .tail()
            .getIndexer(TailIndexer.Scope.ALL_FIELDS)
            .indexHistory(frozen.history(), frozen.decoder());
      } finally {
        searchViews.flushingThread = null;
      }
    }
  }

  private void flushFrozenTails(boolean mayOmitColumns) throws IOException {
    for (LoadedShard.FrozenTail frozen : readShard(LoadedShard::listFrozenTails)) {
      ColumnSet columns = selectColumns(frozen, mayOmitColumns);
      var content =
          new SegmentContent(
              frozen.history(),
              columns,
              0,
              frozen.history().end(),
              frozen.tail().copyReplacedSeqNos(),
              frozen.decoderState());
      directory.prepareFirstSegment();
      rewriter.commitSegment(List.of(content), null, LoadedShard::addFlushedSegment);
    }
  }

  void replaceFiles(Consumer<LoadedShard> change) throws IOException {
    updateLock.lock();
    try {
      updateShard(
          shard -> {
            invalidateViews();
            change.accept(shard);
            omittedColumns.countSegments(shard.getSegments());
            directory.replaceSegments(shard.listFileNames());
            resources.loadedShards.registerEngine(this, shard);
          });
    } finally {
      updateLock.unlock();
    }
  }

  /** Rises before the erasure listener is called. */
  private long getErasedEnd() {
    return isClosed ? Long.MAX_VALUE : getHistoryStart();
  }
}
