package dev.convoy.server.shard;

import dev.convoy.index.ShardIndex;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.replication.CopyHost;
import dev.convoy.protocol.replication.CopyStatus;
import dev.convoy.protocol.replication.RebuildRequest;
import dev.convoy.server.copy.Corruption;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardWrite;
import dev.convoy.server.copy.ShardWriteResponse;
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
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects one copy's index to the replication protocol and to this node's readers and writers. */
final class HostedCopy implements CopyHost, ShardService.LocalCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostedCopy.class);
  private static final int MIN_CATCH_UP_BATCH_BYTES = 128 << 10;
  private static final long SETTLED_STALENESS_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SETTLING_NANOS = TimeUnit.SECONDS.toNanos(30);

  final RecordApplier applier;
  final CopyMaintenance maintenance;

  /** Serializes validation. Not the applier's lock, which may be held to index a whole tail. */
  final ReentrantLock writerLock = new ReentrantLock();

  /** See {@link RetryDetector}. Guarded by {@link #writerLock}. */
  final SequencedSet<RequestId> retriedRequests = new LinkedHashSet<>();

  private final ShardContext context;
  private final ShardId shardId;
  private final long copyId;
  private final ShardIndex index;
  private final long initialEnd;
  private final CopyStatus status = new CopyStatus();
  private final AtomicLong refreshedEnd = new AtomicLong();
  private volatile @Nullable PrimaryWrites writes;
  private volatile boolean deleted;
  private volatile boolean isSettled;
  private volatile @Nullable Long settlingSinceNanos;
  private @Nullable CopyRebuild rebuild;

  /** Creates a copy and publishes it in place of the shard's previous one. */
  static HostedCopy install(ShardContext context, ShardId shardId, long copyId, ShardIndex index) {
    var copy = new HostedCopy(context, shardId, copyId, index);
    context.copies.put(shardId, copy);
    return copy;
  }

  private HostedCopy(ShardContext context, ShardId shardId, long copyId, ShardIndex index) {
    this.context = context;
    this.shardId = shardId;
    this.copyId = copyId;
    this.index = index;
    this.initialEnd = index.getAppliedEnd();
    this.maintenance = new CopyMaintenance(context, this);
    this.applier = new RecordApplier(context, index, this::shouldIndexOnApply, this::reportFailure);
  }

  @Nullable PrimaryWrites getWrites() {
    return writes;
  }

  @Override
  public ShardId getShardId() {
    return shardId;
  }

  @Override
  public ShardIndex getIndex() {
    return index;
  }

  @Override
  public ShardService.State getState() {
    long appliedEnd = index.getAppliedEnd();
    if (applier.isStopped()
        || appliedEnd < refreshedEnd.get()
        || !status.isReadable(appliedEnd)
        || maintenance.isWarmingUp()) {
      return ShardService.State.RECOVERING;
    }
    return status.isStale() ? ShardService.State.STALE : ShardService.State.STARTED;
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
      return CompletableFuture.completedFuture(new ShardWriteResponse.Retry(false));
    }
    var write =
        new ShardWrite(shardId, term, RequestId.INTERNAL, ShardWrite.FIRST_ATTEMPT, List.of());
    var response = new CompletableFuture<ShardWriteResponse>();
    context.workers.execute(
        () -> {
          currentWrites.submit(write, task, response::complete, 0);
          context.loop.wakeUp();
        });
    return response;
  }

  @Override
  public long getStalenessNanos() {
    if (ReadAdmission.isFailoverUnprocessed(
        context.processedState, context.metadata.getState(), shardId.indexUuid())) {
      return Long.MAX_VALUE;
    }
    long freshAtNanos = status.getFreshAtNanos(index.getAppliedEnd());
    return freshAtNanos == CopyStatus.NEVER ? Long.MAX_VALUE : System.nanoTime() - freshAtNanos;
  }

  @Override
  public boolean isSettling() {
    if (isSettled) {
      return false;
    }
    long nowNanos = System.nanoTime();
    long sinceNanos = Objects.requireNonNullElse(settlingSinceNanos, nowNanos);
    settlingSinceNanos = sinceNanos;
    if (getStalenessNanos() <= SETTLED_STALENESS_NANOS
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
        () -> context.getReplication().confirmPrimary(shardId, confirmation::complete));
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
  public void deferReadsUntil(long end) {
    refreshedEnd.accumulateAndGet(end, Math::max);
  }

  @Override
  public CompletableFuture<@Nullable Void> flush() {
    return maintenance.flushAndUpload();
  }

  @Override
  public CompletableFuture<@Nullable Void> forceMerge(int maxSegmentCount) {
    return maintenance.forceMergeAndUpload(maxSegmentCount);
  }

  @Override
  public void reportFailure(Throwable failure) {
    if (deleted) {
      return;
    }
    LOGGER.warn("an operation on shard {} failed", shardId, failure);
    if (Corruption.isCauseOf(failure)) {
      context.loop.execute(this::discardIfReplaceable);
    }
  }

  @Override
  public long getCopyId() {
    return copyId;
  }

  @Override
  public CopyStatus getStatus() {
    return status;
  }

  @Override
  public long getAppliedEnd() {
    return index.getAppliedEnd();
  }

  @Override
  public boolean isIdle() {
    return maintenance.isIdle();
  }

  @Override
  public void apply(RecordBatch batch) {
    applier.enqueue(batch);
    context.scheduleApply(this);
  }

  @Override
  public void readHistory(long fromSeqNo, int maxBytes, Consumer<@Nullable HistorySlice> callback) {
    context.workers.execute(
        () -> {
          try {
            HistorySlice slice = index.readHistory(fromSeqNo, maxBytes);
            context.loop.execute(() -> callback.accept(slice));
          } catch (IOException | RuntimeException failure) {
            reportFailure(failure);
            if (!deleted) {
              CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, context.loop)
                  .execute(() -> readHistory(fromSeqNo, maxBytes, callback));
            }
          }
        });
  }

  @Override
  public void startWrites(long term, long logEnd) {
    writes = new PrimaryWrites(context, this, term, logEnd);
  }

  @Override
  public void stopWrites() {
    Objects.requireNonNull(writes).stop();
    writes = null;
  }

  @Override
  public void acknowledgeWrites(long committedEnd) {
    Objects.requireNonNull(writes).acknowledge(committedEnd);
  }

  @Override
  public void startRebuild(RebuildRequest request) {
    rebuild = CopyRebuild.start(context, shardId, index, request);
  }

  @Override
  public void cancelRebuild() {
    Objects.requireNonNull(rebuild).cancel();
  }

  @Override
  public void delete() {
    deleted = true;
    context.copies.remove(shardId, this);
    applier.stop();
    context.flushers.execute(
        () -> {
          try {
            closeIndex();
            IOUtils.rm(context.directory.getCopyDirectory(shardId, copyId));
          } catch (IOException failure) {
            LOGGER.warn("could not delete copy {} of shard {}", copyId, shardId, failure);
          }
        });
  }

  void closeIndex() throws IOException {
    applier.stop();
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

  private void discardIfReplaceable() {
    ShardPlacement placement = context.metadata.getState().shards().get(shardId);
    if (!deleted
        && placement != null
        && (placement.hasUpstream()
            || !placement.getVotersList().equals(List.of(context.nodeName)))) {
      LOGGER.error("discarding the corrupt copy of shard {}", shardId);
      context.getReplication().onCopyLost(shardId);
    }
  }
}
