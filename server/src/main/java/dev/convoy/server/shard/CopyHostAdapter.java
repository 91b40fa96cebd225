package dev.convoy.server.shard;

import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.CopyHost;
import dev.convoy.protocol.replication.CopyStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the protocol's effects on one {@link HostedCopy}. Confined to the protocol loop. */
final class CopyHostAdapter implements CopyHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyHostAdapter.class);

  private final ShardContext context;
  private final HostedCopy copy;
  private final Runnable applyTask;

  private CopyHostAdapter(ShardContext context, HostedCopy copy) {
    this.context = context;
    this.copy = copy;
    this.applyTask = copy.applier::applyOrDelegate;
  }

  /** Shows {@code copy} to readers, in place of the shard's previous copy. */
  static CopyHost publish(ShardContext context, HostedCopy copy) {
    context.loop.checkCurrentThread();
    context.copies.publish(copy);
    return new CopyHostAdapter(context, copy);
  }

  static CopyHost publishEmptyCopy(ShardContext context, ShardId shardId, long copyId) {
    Path path = context.directory.getCopyDirectory(shardId, copyId);
    return publish(
        context,
        new HostedCopy(
            context,
            shardId,
            copyId,
            ShardEngine.createEmpty(
                path, shardId, context.getSourceId(shardId), context.engineResources)));
  }

  @Override
  public long getCopyId() {
    return copy.copyId;
  }

  @Override
  public CopyStatus getStatus() {
    return copy.status;
  }

  @Override
  public long getAppliedEnd() {
    return copy.getAppliedEnd();
  }

  @Override
  public long getFlushedEnd() {
    return copy.getIndex().getFlushedEnd();
  }

  @Override
  public long getHistoryStart() {
    return copy.getIndex().getHistoryStart();
  }

  @Override
  public boolean isIdle() {
    return copy.maintenance.isIdle();
  }

  @Override
  public void apply(RecordBatch batch) {
    copy.applier.enqueue(batch);
    // The next tick applies several batches together, which saves wake-ups and cache misses.
    if (!copy.maintenance.isUnsearchedBackup() || copy.applier.isApplyUrgent()) {
      context.applies.execute(applyTask);
    }
  }

  @Override
  public void readHistory(long fromSeqNo, int maxBytes, Consumer<@Nullable HistorySlice> callback) {
    context.workers.execute(
        () -> {
          try {
            HistorySlice slice = copy.getIndex().readHistory(fromSeqNo, maxBytes);
            context.loop.execute(() -> callback.accept(slice));
          } catch (IOException | RuntimeException | InternalError failure) {
            copy.reportFailure(failure);
            if (!copy.applier.isStopped()) {
              CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, context.loop)
                  .execute(() -> readHistory(fromSeqNo, maxBytes, callback));
            }
          }
        });
  }

  @Override
  public void startWrites(long term, long logEnd) {
    copy.setWrites(new PrimaryWrites(context, copy, term, logEnd));
  }

  @Override
  public void stopWrites() {
    Objects.requireNonNull(copy.getWrites()).stop();
    copy.setWrites(null);
  }

  @Override
  public void acknowledgeWrites(long committedEnd) {
    Objects.requireNonNull(copy.getWrites()).acknowledge(committedEnd);
  }

  @Override
  public void onCommitStalled(Duration delay) {
    Objects.requireNonNull(copy.getWrites()).onCommitStalled(delay);
  }

  @Override
  public void delete() {
    copy.withdraw();
    ShardId shardId = copy.getShardId();
    // Every bootstrap replaces an empty copy, and the replacement's own erasure covers the log.
    if (copy.getAppliedEnd() > 0 || context.copies.find(shardId) == null) {
      context.leftovers.eraseFormerCopy(shardId);
    }
    context.leftovers.deleteUnusedDownload(shardId);
    Runnable deletionCallback = context.leftovers.trackRemoval(shardId);
    context.flushers.execute(
        () -> {
          context.deletedShards.eraseIfPending(copy);
          try {
            copy.closeIndex();
            context.directory.obsoleteFiles.deleteRecursively(
                context.directory.getCopyDirectory(shardId, copy.copyId));
            deletionCallback.run();
          } catch (IOException failure) {
            LOGGER.warn("could not delete copy {} of shard {}", copy.copyId, shardId, failure);
          }
        });
  }
}
