package dev.convoy.server.admin;

import dev.convoy.index.PinnedSnapshot;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardStatistics;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CopyRequest;
import dev.convoy.model.proto.CopyResponse;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.metadata.client.CatalogBarrier;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.Futures;
import dev.convoy.transport.Peer;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers {@link CopyClient} for the copies on this node. */
public final class CopyService implements Transport.RequestHandler {
  public static final Duration APPLY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(5);

  /** Below the timeout of {@link CopyClient} for READ_ERASURE. */
  private static final Duration ERASURE_APPLY_TIMEOUT = Duration.ofSeconds(3);

  /** With {@link #ERASURE_APPLY_TIMEOUT}, it stays below the timeout of the request. */
  private static final Duration ERASURE_LISTING_TIMEOUT = Duration.ofSeconds(5);

  private final MetadataService metadata;
  private final ShardService shards;
  private final Executor blockingExecutor;
  private volatile Supplier<Map<ShardId, List<PinnedSnapshot>>> pinnedSnapshots = Map::of;
  private volatile Function<ShardId, CompletableFuture<CopyStatus>> sweeper =
      _ -> CompletableFuture.completedFuture(CopyStatus.getDefaultInstance());

  public CopyService(MetadataService metadata, ShardService shards, Executor blockingExecutor) {
    this.metadata = metadata;
    this.shards = shards;
    this.blockingExecutor = blockingExecutor;
  }

  @Override
  public CompletableFuture<byte[]> handle(Peer sender, byte[] payload) {
    CopyRequest request = NodeClient.parse(CopyRequest.parser(), payload);
    if (request.getOperation() == CopyRequest.Operation.READ_ERASURE
        && request.getTargetsCount() == 0) {
      // The node must have processed each deletion that was acknowledged before the request.
      return CatalogBarrier.waitUntilCurrent(metadata, blockingExecutor)
          .thenCompose(_ -> shards.waitUntilStateIsProcessed())
          .thenApplyAsync(_ -> describeDeletedShards().toByteArray(), blockingExecutor);
    }
    return CompletableFuture.completedFuture(request)
        .thenCompose(this::waitForNewCopies)
        .thenComposeAsync(this::runRequest, blockingExecutor)
        .thenApply(copies -> CopyResponse.newBuilder().addAllCopies(copies).build().toByteArray());
  }

  public void attachSearchContexts(Supplier<Map<ShardId, List<PinnedSnapshot>>> snapshots) {
    pinnedSnapshots = snapshots;
  }

  public void attachSweeper(Function<ShardId, CompletableFuture<CopyStatus>> shardSweeper) {
    sweeper = shardSweeper;
  }

  private CopyResponse describeDeletedShards() {
    ShardService.DeletedShardStatus status = shards.advanceDeletedShardErasure();
    boolean isPinned =
        !metadata.getState().shards().keySet().containsAll(pinnedSnapshots.get().keySet());
    // A forgotten index may have been deleted, or hold deleted documents.
    ClusterState state = metadata.getState();
    boolean hasOrphanedObjects =
        !state
            .indices()
            .keySet()
            .containsAll(state.cluster().getHistory().getOrphanedIndicesList());
    return CopyResponse.newBuilder()
        .setHasDeletedShardFiles(status.hasFiles() || isPinned)
        .setHasDeletedShardObjects(status.hasObjects() || hasOrphanedObjects)
        .build();
  }

  static CopyStatus describeFailure(Throwable failure) {
    return CopyStatus.newBuilder().setError(RestErrors.translate(failure).getReason()).build();
  }

  /** A new shard's copy starts empty and readable, so a refresh must not skip it. */
  private CompletableFuture<CopyRequest> waitForNewCopies(CopyRequest request) {
    if (request.getOperation() != CopyRequest.Operation.WAIT_UNTIL_APPLIED
        || request.getTargetsList().stream()
            .allMatch(target -> shards.findCopy(ShardId.fromKey(target.getKey())) != null)) {
      return CompletableFuture.completedFuture(request);
    }
    return CatalogBarrier.waitUntilCurrent(metadata, blockingExecutor)
        .thenCompose(_ -> shards.waitUntilStateIsProcessed())
        .handle((_, _) -> request);
  }

  private CompletableFuture<List<CopyStatus>> runRequest(CopyRequest request) {
    if (request.getOperation() != CopyRequest.Operation.FORCE_COMPACTION
        && request.getOperation() != CopyRequest.Operation.FINISH_COMPACTION) {
      return runOnCopies(request);
    }
    // A copy takes sealed files only once its node knows the commit that the primary has stored.
    CompletableFuture<List<CopyStatus>> result =
        waitForCurrentState().thenComposeAsync(_ -> runOnCopies(request), blockingExecutor);
    failIfIsolated(result);
    return result;
  }

  /** A compaction may take hours, but cannot finish on a node that reaches no controller. */
  private void failIfIsolated(CompletableFuture<?> result) {
    CompletableFuture.delayedExecutor(
            BARRIER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS, blockingExecutor)
        .execute(
            () -> {
              if (!result.isDone()) {
                var _ = waitForCurrentState().exceptionally(result::completeExceptionally);
                failIfIsolated(result);
              }
            });
  }

  private CompletableFuture<Boolean> waitForCurrentState() {
    return metadata
        .submit(Command.newBuilder().setReportShards(ShardReports.getDefaultInstance()).build())
        .thenApply(_ -> true)
        .orTimeout(BARRIER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(
            _ -> {
              throw ConvoyException.shardUnavailable(
                  "the compaction needs a controller, and none answers");
            });
  }

  private CompletableFuture<List<CopyStatus>> runOnCopies(CopyRequest request) {
    Map<ShardId, List<PinnedSnapshot>> pins =
        request.getOperation() == CopyRequest.Operation.READ_ERASURE
            ? pinnedSnapshots.get()
            : Map.of();
    return Futures.collectResults(
        request.getTargetsList().stream()
            .map(
                target ->
                    CompletableFuture.completedFuture(target)
                        .thenCompose(
                            _ ->
                                request.getOperation() == CopyRequest.Operation.READ_ERASURE
                                    ? readErasure(target, pins)
                                    : runOnCopy(request.getOperation(), target))
                        .exceptionally(CopyService::describeFailure))
            .toList());
  }

  /** The sweep comes first, because its deletes add garbage. */
  private CompletableFuture<CopyStatus> readErasure(
      CopyRequest.Target target, Map<ShardId, List<PinnedSnapshot>> pins) {
    ShardId shardId = ShardId.fromKey(target.getKey());
    CompletableFuture<CopyStatus> sweep = sweeper.apply(shardId);
    return sweep.thenComposeAsync(
        swept ->
            runOnCopy(CopyRequest.Operation.READ_ERASURE, target)
                .thenApply(status -> status.toBuilder().mergeFrom(swept).build())
                .thenApply(status -> addLeftovers(shardId, status, pins))
                .thenCompose(status -> collectLateObjects(shardId, status)),
        sweep.isDone() ? Runnable::run : blockingExecutor);
  }

  /**
   * The store can accept a dead node's upload after the collection that followed a compaction. A
   * primary therefore lists the store again before its shard counts as erased.
   */
  private CompletableFuture<CopyStatus> collectLateObjects(ShardId shardId, CopyStatus status) {
    ShardPlacement placement = metadata.getState().shards().get(shardId);
    if (placement == null
        || !status.getActivePrimary()
        || status.getLastGarbageEnd() == 0
        || placement.getCollectedStart() < status.getLastGarbageEnd()) {
      return CompletableFuture.completedFuture(status);
    }
    return shards
        .collectLateObjects(shardId)
        .orTimeout(ERASURE_LISTING_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .handle(
            (_, failure) ->
                failure == null ? status : status.toBuilder().setIsCollectionPending(true).build());
  }

  private CompletableFuture<CopyStatus> runOnCopy(
      CopyRequest.Operation operation, CopyRequest.Target target) {
    LocalCopy copy = shards.findCopy(ShardId.fromKey(target.getKey()));
    if (copy != null && operation == CopyRequest.Operation.READ_STATE && target.getArgument() > 0) {
      return CompletableFuture.completedFuture(
          CopyStatus.newBuilder()
              .setHasRequestedEnd(copy.getIndex().getAppliedEnd() >= target.getArgument())
              .build());
    }
    if (copy == null || copy.getState() == ShardService.State.RECOVERING) {
      if (copy != null && operation == CopyRequest.Operation.WAIT_UNTIL_APPLIED) {
        copy.deferReadsUntil(target.getArgument());
      }
      return CompletableFuture.completedFuture(
          CopyStatus.newBuilder().setStalenessMillis(-1).build());
    }
    long committedEnd =
        operation == CopyRequest.Operation.READ_ERASURE ? copy.getKnownCommittedEnd() : 0;
    CompletableFuture<?> completion =
        switch (operation) {
          case READ_STATE, READ_CHECKPOINT, READ_STATISTICS ->
              CompletableFuture.completedFuture(copy);
          // A delete is acknowledged before it is applied. After a timeout the copy is pending.
          case READ_ERASURE ->
              copy.waitUntilApplied(committedEnd, ERASURE_APPLY_TIMEOUT)
                  .handleAsync((_, _) -> copy, blockingExecutor);
          case WAIT_UNTIL_APPLIED -> refreshCopy(copy, target);
          case FLUSH -> copy.flush().thenAccept(CopyService::checkUpload);
          case FORCE_MERGE -> copy.forceMerge(Math.toIntExact(target.getArgument()));
          case FORCE_COMPACTION -> compactCopy(copy, /* isForced= */ true);
          case FINISH_COMPACTION -> compactCopy(copy, /* isForced= */ false);
          case UNRECOGNIZED -> throw ConvoyException.illegalArgument("unknown copy operation");
        };
    return completion.thenApply(_ -> describeCopy(operation, copy, committedEnd));
  }

  private static void checkUpload(@Nullable IOException storeError) {
    if (storeError != null) {
      throw ConvoyException.shardUnavailable(
          "the copy is flushed, but its upload failed and will be repeated: "
              + storeError.getMessage());
    }
  }

  private CompletableFuture<?> refreshCopy(LocalCopy copy, CopyRequest.Target target) {
    CompletableFuture<?> applied = copy.refresh(target.getArgument(), APPLY_TIMEOUT);
    return target.getMarks().isEmpty()
        ? applied
        : applied.thenRunAsync(
            () -> checkMarks(copy, HighWaterMarks.parse(target.getMarks().toByteArray())),
            blockingExecutor);
  }

  /** The caller repeats its request until a copy with a forked log has been replaced. */
  private static void checkMarks(LocalCopy copy, HighWaterMarks marks) {
    if (copy.getState() == ShardService.State.RECOVERING) {
      return;
    }
    try {
      if (!copy.getIndex().getLineage().getMarks().covers(marks)) {
        throw ConvoyException.shardUnavailable("the copy has a forked log, which lacks the write");
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A failure is usually an outage of the store, and the node retries the compaction by itself. */
  private CompletableFuture<?> compactCopy(LocalCopy copy, boolean isForced) {
    return shards
        .compactCopy(copy.getShardId(), isForced)
        .exceptionally(
            failure -> {
              throw ConvoyException.shardUnavailable(
                  "the compaction failed: " + failure.getMessage());
            });
  }

  private CopyStatus describeCopy(
      CopyRequest.Operation operation, LocalCopy copy, long committedEnd) {
    long stalenessNanos = copy.getStalenessNanos();
    CopyStatus.Builder status =
        CopyStatus.newBuilder()
            .setState(CopyStatus.State.valueOf(copy.getState().name()))
            .setActivePrimary(copy.isActivePrimary())
            .setKnownCommittedEnd(copy.getKnownCommittedEnd())
            .setStalenessMillis(
                stalenessNanos == Long.MAX_VALUE
                    ? -1
                    : TimeUnit.NANOSECONDS.toMillis(stalenessNanos));
    try {
      if (operation == CopyRequest.Operation.READ_CHECKPOINT) {
        addCheckpoint(copy.getIndex(), status);
      } else if (operation == CopyRequest.Operation.READ_ERASURE) {
        // Read first, so that the erasure status covers at least this end.
        status.setAppliedEnd(copy.getIndex().getAppliedEnd());
        addErasure(shards.readErasureStatus(copy.getShardId()), status);
        if (status.getAppliedEnd() < committedEnd) {
          status.setIsErasurePending(true);
        }
      } else if (operation == CopyRequest.Operation.READ_STATISTICS) {
        ShardStatistics statistics = copy.getIndex().getStatistics();
        status
            .setDocumentCount(statistics.documentCount())
            .setDeletedCount(statistics.deletedCount())
            .setSizeBytes(statistics.sizeBytes())
            .setSegmentCount(statistics.segmentCount());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return status.build();
  }

  private CopyStatus addLeftovers(
      ShardId shardId, CopyStatus status, Map<ShardId, List<PinnedSnapshot>> pins) {
    CopyStatus.Builder builder = status.toBuilder();
    try {
      if (pins.containsKey(shardId)) {
        builder.setPinnedHistoryStart(findPinnedStart(shardId, pins.get(shardId)));
      }
      ShardService.LeftoverStatus leftovers = shards.readLeftovers(shardId);
      return builder
          .setHasFormerCopy(leftovers.hasFormerCopy())
          .setHasUnusedFiles(leftovers.hasUnusedFiles())
          .setIsStoring(leftovers.isStoring())
          .setIsCollectionPending(leftovers.isCollectionPending())
          .build();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Returns the lowest history start of {@code snapshots}, or -1 if one may hold a tail that was
   * rolled back, which no copy counts as garbage.
   */
  private long findPinnedStart(ShardId shardId, List<PinnedSnapshot> snapshots) throws IOException {
    LocalCopy copy = shards.findCopy(shardId);
    HighWaterMarks ends =
        copy == null || copy.getState() == ShardService.State.RECOVERING
            ? HighWaterMarks.EMPTY
            : copy.getIndex().getLineage().getRecordEnds();
    return snapshots.stream()
        .mapToLong(
            pin -> ends.covers(pin.getLineage().getRecordEnds()) ? pin.getHistoryStart() : -1)
        .min()
        .orElseThrow();
  }

  private static void addErasure(
      ShardService.@Nullable ErasureStatus erasure, CopyStatus.Builder status) {
    if (erasure != null) {
      status
          .setIsErasurePending(erasure.isPending())
          .setGarbageCount(erasure.compaction().garbageCount())
          .setLastGarbageEnd(erasure.compaction().lastGarbageEnd())
          .setCompactionObstacle(erasure.obstacle());
    }
  }

  private static void addCheckpoint(ShardIndex index, CopyStatus.Builder status)
      throws IOException {
    long appliedEnd = index.getAppliedEnd();
    HistorySlice slice = index.readHistory(appliedEnd, 0);
    if (slice == null) {
      throw new IOException("no record boundary at the applied end " + appliedEnd);
    }
    status.setAppliedEnd(appliedEnd).setDigest(slice.digestBefore());
  }
}
