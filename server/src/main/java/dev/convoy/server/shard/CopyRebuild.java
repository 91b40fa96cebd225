package dev.convoy.server.shard;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.protocol.replication.RebuildRequest;
import dev.convoy.protocol.replication.RecoveredCopy;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.reconcile.PrefixRollback;
import dev.convoy.server.store.CommitStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads a stored commit beside a copy, then swaps the two atomically. */
final class CopyRebuild {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyRebuild.class);

  private final ShardContext context;
  private final ShardId shardId;
  private final Path directory;
  // Confined to the protocol loop, like every step below.
  private CompletableFuture<?> currentStep = CompletableFuture.completedFuture(false);
  private boolean cancelled;

  private CopyRebuild(ShardContext context, ShardId shardId) {
    this.context = context;
    this.shardId = shardId;
    this.directory = context.directory.getRebuildDirectory(shardId);
  }

  static CopyRebuild start(
      ShardContext context, ShardId shardId, ShardIndex index, RebuildRequest request) {
    LOGGER.info(
        "rebuilding shard {} from the stored commit at end {}: {}",
        shardId,
        request.commit().getEnd(),
        request.diverged() ? "its history diverged" : "the history that it needs is not retained");
    var rebuild = new CopyRebuild(context, shardId);
    CompletableFuture<Boolean> rollback = rebuild.storeSharedPrefix(index, request);
    rebuild.runAfter(
        rollback,
        () ->
            rebuild.runAfter(
                rollback.join() ? rollback : rebuild.adoptUpstreamCommit(request),
                rebuild::download));
    return rebuild;
  }

  void cancel() {
    cancelled = true;
    currentStep.cancel(false);
  }

  private CompletableFuture<Boolean> storeSharedPrefix(ShardIndex index, RebuildRequest request) {
    if (!request.diverged() || request.remoteCluster() == null || context.commitStore == null) {
      return CompletableFuture.completedFuture(false);
    }
    return new PrefixRollback(
            context.engineResources,
            context.transport,
            context.commitStore,
            context.directory.getScratchDirectory())
        .storeSharedPrefix(shardId, index, request);
  }

  private CompletableFuture<?> adoptUpstreamCommit(RebuildRequest request) {
    String remoteCluster = request.remoteCluster();
    if (remoteCluster == null) {
      return currentStep;
    }
    if (request.commit().getEnd() > 0) {
      return callStore(
          store -> store.importCommit(shardId, request.term(), remoteCluster, request.commit()));
    }
    ShardReport.Builder clearCommit =
        ShardReport.newBuilder()
            .setKey(shardId.toKey())
            .setTerm(request.term())
            .setCommit(request.commit());
    return context.metadata.submit(
        Command.newBuilder()
            .setReportShards(ShardReports.newBuilder().addReports(clearCommit))
            .build());
  }

  private void download() {
    ShardPlacement placement = context.metadata.getState().shards().get(shardId);
    if (placement == null || placement.getCommit().getEnd() == 0) {
      install(false);
    } else {
      runAfter(callStore(store -> store.download(shardId, directory)), () -> install(true));
    }
  }

  // A restart prefers the highest copy id, so the rename must not race with a cancellation.
  private void install(boolean downloaded) {
    long copyId = context.allocateCopyId();
    Path target = context.directory.getCopyDirectory(shardId, copyId);
    try {
      if (downloaded) {
        DataDirectory.moveDurably(directory, target);
      }
      ShardIndex index = ShardEngine.open(target, shardId, context.engineResources);
      var replacement =
          new RecoveredCopy(shardId, copyId, index.getAppliedEnd(), DiskRecovery.readDigest(index));
      HostedCopy previous = Objects.requireNonNull(context.copies.get(shardId));
      HostedCopy copy = HostedCopy.install(context, shardId, copyId, index);
      if (downloaded) {
        // All copies of a stale follower rebuild together, so those must keep answering.
        copy.maintenance.startPreload(previous.getState() == ShardService.State.RECOVERING);
      }
      context.getReplication().onRebuilt(replacement, copy);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private CompletableFuture<?> callStore(Function<CommitStore, CompletableFuture<?>> operation) {
    return context.commitStore == null
        ? CompletableFuture.failedFuture(new IOException("object_store is not configured"))
        : operation.apply(context.commitStore);
  }

  private void runAfter(CompletableFuture<?> step, Runnable next) {
    currentStep = step;
    var _ = step.whenComplete((_, failure) -> context.loop.execute(() -> resume(failure, next)));
  }

  private void resume(@Nullable Throwable failure, Runnable next) {
    if (cancelled) {
      return;
    }
    if (failure == null) {
      next.run();
    } else {
      LOGGER.warn("the rebuild of shard {} failed and is retried: {}", shardId, failure.toString());
      context.getReplication().onRebuildAborted(shardId);
    }
  }
}
