package dev.convoy.server.shard;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.directory.CopyCoverage;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.replication.CopyStatus;
import dev.convoy.protocol.write.RetryDetector;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.WriterLock;
import dev.convoy.server.copy.WriterTask;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One copy as this node's readers and writers use it, from any thread. {@link CopyHostAdapter} is
 * its counterpart on the protocol loop.
 */
final class HostedCopy implements ShardService.LocalCopy {

  private static final int MIN_CATCH_UP_BATCH_BYTES = 128 << 10;
  private static final long SETTLED_STALENESS_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SETTLING_NANOS = TimeUnit.SECONDS.toNanos(30);

  final long copyId;
  final CopyStatus status;
  final CopyFailureReporter failures;
  final RecordApplier applier;
  final CopyCompaction compaction;
  final CopyCoverage.Copy termCoverage;
  final CopyMaintenance maintenance;
  final CopyErasure erasure;

  /** Serializes validation. Not the applier's lock, which may be held to index a whole tail. */
  final WriterLock writerLock = new WriterLock(System::nanoTime);

  /** See {@link RetryDetector}. Guarded by {@link #writerLock}. */
  final SequencedSet<RequestId> retriedRequests = new LinkedHashSet<>();

  final ShardContext context;
  private final ShardId shardId;

  private final ShardIndex index;
  private final long initialEnd;

  private final long createdAtNanos = System.nanoTime();
  private final AtomicReference<ReadDeferral> readDeferral =
      new AtomicReference<>(ReadDeferral.NONE);
  private volatile @Nullable PrimaryWrites writes;

  private volatile boolean isSettled;
  private volatile @Nullable Long settlingSinceNanos;

  /** Refreshes have promised the writes below {@code end}, committed before {@code atNanos}. */
  private record ReadDeferral(long end, long atNanos) {
    static final ReadDeferral NONE = new ReadDeferral(0, CopyStatus.NEVER);

    ReadDeferral mergeWith(ReadDeferral other) {
      return new ReadDeferral(Math.max(end, other.end), Math.max(atNanos, other.atNanos));
    }
  }

  HostedCopy(ShardContext context, ShardId shardId, long copyId, ShardIndex index) {
    this.context = context;
    this.shardId = shardId;
    this.copyId = copyId;
    this.status = new CopyStatus(() -> context.copies.markChanged(shardId));
    this.index = index;
    this.initialEnd = index.getAppliedEnd();
    this.failures = new CopyFailureReporter(context, shardId, copyId);
    this.erasure = new CopyErasure(context, shardId, index);
    this.maintenance = new CopyMaintenance(context, this);
    this.termCoverage = context.terms.getCoverage().createCopy(shardId, copyId, index);
    this.compaction = new CopyCompaction(context, this);
    this.applier =
        new RecordApplier(context, index, termCoverage, this::shouldIndexOnApply, failures);
  }

  @Nullable PrimaryWrites getWrites() {
    return writes;
  }

  /** Call it when a request finds no {@link #getWrites writes}, because the index may be frozen. */
  void requestWriter() {
    IndexInfo entry = context.metadata.getState().indices().get(shardId.indexUuid());
    if (entry != null && FrozenLogs.isClosed(entry)) {
      context.loop.execute(() -> context.protocol.getReplication().requestWriter(shardId));
    }
  }

  void setWrites(@Nullable PrimaryWrites newWrites) {
    writes = newWrites;
  }

  long getAppliedEnd() {
    return index.getAppliedEnd();
  }

  @Override
  public ShardId getShardId() {
    return shardId;
  }

  @Override
  public CopyStatus getStatus() {
    return status;
  }

  @Override
  public ShardIndex getIndex() {
    return index;
  }

  @Override
  public ShardService.State getState() {
    long appliedEnd = index.getAppliedEnd();
    if (applier.isStopped()
        || areReadsDeferred(appliedEnd)
        || !status.isReadable(appliedEnd)
        || maintenance.isWarmingUp()) {
      return ShardService.State.RECOVERING;
    }
    return status.isStale() ? ShardService.State.STALE : ShardService.State.STARTED;
  }

  /** A copy that has caught up since the refresh lacks only writes that a failover has lost. */
  private boolean areReadsDeferred(long appliedEnd) {
    ReadDeferral deferral = readDeferral.get();
    if (appliedEnd >= deferral.end) {
      return false;
    }
    return status.getFreshAtNanos(appliedEnd) <= deferral.atNanos
        || !readDeferral.compareAndSet(deferral, ReadDeferral.NONE);
  }

  @Override
  public boolean isActivePrimary() {
    return status.isActivePrimary();
  }

  @Override
  public boolean isSettledPrimary(long term) {
    return status.isSettledPrimary(term, index.getAppliedEnd());
  }

  @Override
  public CompletableFuture<ShardWriteResponse> runOnWriter(long term, WriterTask task) {
    PrimaryWrites currentWrites = writes;
    if (currentWrites == null) {
      requestWriter();
      return CompletableFuture.completedFuture(new ShardWriteResponse.Retry(false));
    }
    var write =
        new ShardWrite(shardId, term, RequestId.INTERNAL, ShardWrite.FIRST_ATTEMPT, List.of());
    var response = new CompletableFuture<ShardWriteResponse>();
    context.workers.execute(
        () -> {
          currentWrites.submit(
              write, task, result -> context.completions.execute(() -> response.complete(result)));
          context.loop.wakeUp();
        });
    return response;
  }

  @Override
  public long getStalenessNanos() {
    if (ReadAdmission.isFailoverUnprocessed(
        context.protocol.getProcessedState(), context.metadata.getState(), shardId.indexUuid())) {
      return Long.MAX_VALUE;
    }
    long freshAtNanos = status.getFreshAtNanos(index.getAppliedEnd());
    return freshAtNanos <= context.metadata.getResumedAtNanos()
            || mayHaveSkippedSource(freshAtNanos)
        ? Long.MAX_VALUE
        : System.nanoTime() - freshAtNanos;
  }

  /**
   * Freshness from before this copy was opened can come from a source that a refresh has skipped.
   * Without freshness, reads check the placement's refreshed writes.
   */
  private boolean mayHaveSkippedSource(long freshAtNanos) {
    return freshAtNanos <= createdAtNanos
        && context
            .metadata
            .getState()
            .shards()
            .getOrDefault(shardId, ShardPlacement.getDefaultInstance())
            .hasRefreshedWrites();
  }

  @Override
  public @Nullable LongSupplier watchIdleState(AtomicLong changeCount) {
    LongSupplier group = status.watchIdleState(changeCount);
    return group != null
            && getState() == ShardService.State.STARTED
            && getStalenessNanos() != Long.MAX_VALUE
            && !isSettling()
        ? group
        : null;
  }

  @Override
  public boolean tryPrepareSearch() {
    boolean lacksColumns = index.lacksColumns();
    if (lacksColumns) {
      maintenance.startColumnBuild();
    }
    return !lacksColumns;
  }

  @Override
  public boolean isSettling() {
    if (isSettled) {
      return context.diskSpace.isExhausted() && getStalenessNanos() > SETTLED_STALENESS_NANOS;
    }
    long nowNanos = System.nanoTime();
    long sinceNanos = Objects.requireNonNullElse(settlingSinceNanos, nowNanos);
    settlingSinceNanos = sinceNanos;
    // All copies of a new shard start as stale as their cluster's catalog, so none is preferable.
    boolean startedWithShard = initialEnd == 0 && status.isReadable(0);
    if (startedWithShard
        || getStalenessNanos() <= SETTLED_STALENESS_NANOS
        || nowNanos - sinceNanos > MAX_SETTLING_NANOS) {
      isSettled = true;
    }
    return !isSettled;
  }

  @Override
  public long getInitialEnd() {
    return initialEnd;
  }

  @Override
  public long getKnownCommittedEnd() {
    return status.getKnownCommittedEnd();
  }

  @Override
  public long getFollowerEnd() {
    return status.getFollowerEnd();
  }

  @Override
  public CompletableFuture<Long> confirmCommittedEnd() {
    var confirmation = new CompletableFuture<OptionalLong>();
    context.loop.execute(
        () ->
            context
                .protocol
                .getReplication()
                .confirmPrimary(
                    shardId, end -> context.completions.execute(() -> confirmation.complete(end))));
    return confirmation.thenApply(
        end ->
            end.orElseThrow(
                () ->
                    ConvoyException.shardUnavailable(
                        "no majority confirmed the primary of shard " + shardId)));
  }

  @Override
  public CompletableFuture<@Nullable Void> waitUntilApplied(long end, Duration timeout) {
    return applier.waitUntilApplied(end, timeout);
  }

  @Override
  public CompletableFuture<@Nullable Void> refresh(long end, Duration timeout) {
    if (!context.diskSpace.isExhausted()) {
      return waitUntilApplied(end, timeout);
    }
    // No records arrive, so the copy leaves reads to the others.
    deferReadsUntil(end);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void deferReadsUntil(long end) {
    readDeferral.accumulateAndGet(
        new ReadDeferral(end, System.nanoTime()), ReadDeferral::mergeWith);
    status.notifyWatcher();
  }

  @Override
  public CompletableFuture<@Nullable IOException> flush() {
    return maintenance.flushAndUpload();
  }

  @Override
  public CompletableFuture<?> forceMerge(int maxSegmentCount) {
    return maintenance.forceMergeAndUpload(maxSegmentCount);
  }

  @Override
  public void reportFailure(Throwable failure) {
    failures.reportReadFailure(failure);
  }

  /** Hides this copy from readers and stops applying. Does not block. */
  void withdraw() {
    context.copies.remove(this);
    failures.stop();
    applier.stop();
    status.notifyWatcher();
  }

  /** Waits for a running apply, flush or merge. */
  void closeIndex() throws IOException {
    context.loop.checkOtherThread();
    failures.stop();
    applier.stop();
    status.notifyWatcher();
    applier.lock.lock();
    try {
      index.close();
    } finally {
      applier.lock.unlock();
    }
  }

  /** A backup that is catching up would otherwise collect a heap full of unindexed tails. */
  private boolean shouldIndexOnApply(RecordBatch batch) {
    return maintenance.isSearchExpected()
        || (writes == null && batch.bytes().length >= MIN_CATCH_UP_BATCH_BYTES);
  }
}
