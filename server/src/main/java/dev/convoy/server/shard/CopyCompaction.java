package dev.convoy.server.shard;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardIndex;
import dev.convoy.model.ClusterState;
import dev.convoy.model.CompactionStatus;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.RunningTime;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.protocol.compaction.CompactionPlanner;
import dev.convoy.protocol.compaction.CompactionStep;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.replication.HistoryDemand;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.WriterTask;
import dev.convoy.server.store.CommitStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Carries out the steps of one copy's {@link CompactionPlanner}. Every method blocks. */
final class CopyCompaction {
  /** Bounds each wait for other nodes, which an isolated primary would never end. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds the delay that one compaction imposes on writes, also while the store is slow. */
  private static final Duration MAX_WRITE_STALL = Duration.ofSeconds(5);

  /** Even the lease of a current follower takes a second or two to pass a reset. */
  private static final Duration NORMAL_WAIT = Duration.ofSeconds(4);

  private static final Duration DEFERRAL_INTERVAL = Duration.ofSeconds(10);

  private final ShardContext context;
  private final HostedCopy copy;
  private final CompactionPlanner planner =
      new CompactionPlanner(CompactionPlanner.MIN_OFFERED_COUNT);
  private final LeaderSealLookup leaderSeal;
  private final ReentrantLock lock = new ReentrantLock(true);
  private volatile String obstacle = "";
  private volatile boolean isProgressing;
  private volatile @Nullable WriteStall stall;

  /** Guarded by {@link #lock}. */
  private long lastProgressNanos = System.nanoTime();

  private record WriteStall(long historyStart, long startNanos) {}

  CopyCompaction(ShardContext context, HostedCopy copy) {
    this.context = context;
    this.copy = copy;
    leaderSeal = new LeaderSealLookup(copy.getShardId());
  }

  /** Returns why the last step could not proceed, or an empty string. */
  String getObstacle() {
    return context.commitStore == null ? "no_object_store" : obstacle;
  }

  /** Never blocks. */
  boolean mayHaveWork() {
    return CompactionPlanner.mayHaveWork(
        context.metadata.getState(),
        context.nodeName,
        copy.getShardId(),
        copy.getIndex().getHistoryStart(),
        copy.getAppliedEnd());
  }

  /**
   * Returns whether clients' writes should wait for a running compaction. A blocked one delays
   * none.
   */
  boolean shouldStallWrites() {
    try {
      CompactionStatus status = isProgressing ? copy.getIndex().getCompactionStatus() : null;
      if (status == null || !CompactionPlanner.isFallingBehind(status)) {
        return false;
      }
      WriteStall current = stall;
      if (current == null || current.historyStart != status.historyStart()) {
        current = new WriteStall(status.historyStart(), System.nanoTime());
        stall = current;
      }
      return System.nanoTime() - current.startNanos < MAX_WRITE_STALL.toNanos();
    } catch (IOException | RuntimeException unreadable) {
      // The write meets the same failure and reports it.
      return false;
    }
  }

  /** Runs the next step, and returns it. A compaction takes one of {@code compactionPermits}. */
  CompactionStep runNextStep(CommitStore store, Semaphore compactionPermits, long forcedEnd)
      throws IOException {
    lock.lock();
    try {
      ClusterState state = context.metadata.getState();
      CompactionStep step = selectStep(state, forcedEnd);
      if (forcedEnd == 0 && isDeferredByTakeover(step)) {
        step =
            new CompactionStep.Sleep(
                RunningTime.getMillis(state.cluster()) + DEFERRAL_INTERVAL.toMillis());
      }
      CompactionSpec.ReferenceFile leaderFile = null;
      if (step instanceof CompactionStep.Compact(long end)) {
        LeaderSealLookup.Result lookup =
            leaderSeal.findLeaderFile(
                store,
                getIndexInfo(),
                copy.getIndex().getCompactionStatus(),
                end,
                forcedEnd > 0,
                System.nanoTime());
        leaderFile = lookup.file();
        if (lookup.delay().isPositive()) {
          step =
              new CompactionStep.Sleep(
                  RunningTime.getMillis(state.cluster()) + lookup.delay().toMillis() + 1);
        }
      }
      if (!(step instanceof CompactionStep.Wait)) {
        isProgressing = !(step instanceof CompactionStep.Sleep);
        if (tryRunStep(step, getTerm(state), store, compactionPermits, leaderFile)) {
          lastProgressNanos = System.nanoTime();
        } else {
          step = new CompactionStep.Wait(CompactionStep.Blocker.COPY);
        }
      }
      if (step instanceof CompactionStep.Wait) {
        isProgressing = System.nanoTime() - lastProgressNanos < NORMAL_WAIT.toNanos();
      }
      obstacle =
          step instanceof CompactionStep.Wait(var blocker)
              ? blocker.name().toLowerCase(Locale.ROOT)
              : "";
      return step;
    } catch (IOException | RuntimeException | InternalError failure) {
      isProgressing = false;
      obstacle = failure.toString();
      throw failure;
    } finally {
      lock.unlock();
    }
  }

  /** An upload is not deferred, because an empty voter may wait for it. */
  private boolean isDeferredByTakeover(CompactionStep step) {
    return (step instanceof CompactionStep.LogReset
            || step instanceof CompactionStep.Compact
            || step instanceof CompactionStep.Install)
        && (context.takeoverGrace.defersWork(System.nanoTime())
            || context.pendingTakeover.defersWork(System.nanoTime()))
        && !getIndexInfo().getStream().isEmpty();
  }

  private CompactionStep selectStep(ClusterState state, long forcedEnd) throws IOException {
    if (!mayHaveWork()) {
      return CompactionPlanner.IDLE;
    }
    if (copy.applier.isStopped()) {
      return new CompactionStep.Wait(CompactionStep.Blocker.COPY);
    }
    ShardIndex index = copy.getIndex();
    var view =
        new CompactionPlanner.Copy(
            copy.getShardId(),
            index.getCompactionStatus(),
            index.getLineage(),
            this::readDemand,
            this::holdsRestorableValues);
    return planner.selectStep(state, context.nodeName, view, forcedEnd);
  }

  private boolean holdsRestorableValues(long end) {
    try (RecordSnapshot records = copy.getIndex().acquireRecords()) {
      return records.holdsRestorableValues(end);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns false if the step must be repeated in a later term, as after an unfreeze. */
  private boolean tryRunStep(
      CompactionStep step,
      long term,
      CommitStore store,
      Semaphore compactionPermits,
      CompactionSpec.@Nullable ReferenceFile leaderFile)
      throws IOException {
    switch (step) {
      case CompactionStep.Sleep _, CompactionStep.Wait _ -> {}
      case CompactionStep.RecordGarbage _ ->
          submitCommand(StoreCommand.newBuilder().setRecordGarbage(true));
      case CompactionStep.OfferSealing _ ->
          submitCommand(StoreCommand.newBuilder().setOfferSealing(term));
      case CompactionStep.LogReset _ -> {
        return tryLogReset(term);
      }
      case CompactionStep.Upload _ -> {
        return tryUpload(store, term);
      }
      case CompactionStep.Compact compact -> compactIndex(compact, compactionPermits, leaderFile);
      case CompactionStep.Collect(String manifestKey) -> {
        store.collectGarbage(copy.getShardId());
        submitCommand(StoreCommand.newBuilder().setRecordCollection(manifestKey));
      }
      case CompactionStep.EndRetention(String manifestKey, long discardedGeneration) -> {
        store.collectGarbage(copy.getShardId());
        submitCommand(
            StoreCommand.newBuilder()
                .setEndRetention(manifestKey)
                .setExpectedDiscardedGeneration(discardedGeneration));
      }
      case CompactionStep.Install _ -> installSealedFiles(store);
    }
    return true;
  }

  private HistoryDemand readDemand() {
    return CompletableFuture.supplyAsync(
            () ->
                Optional.ofNullable(
                    context.protocol.getReplication().findHistoryDemand(copy.getShardId())),
            context.loop)
        .join()
        .orElseThrow(
            () ->
                ConvoyException.shardUnavailable(
                    "shard " + copy.getShardId() + " has no copy here"));
  }

  private boolean tryLogReset(long term) {
    WriterTask task = (writer, index) -> writer.prepareMerge(MergeWriter::putReset, index);
    return switch (waitForCommit(copy.runOnWriter(term, task))) {
      case ShardWriteResponse.Committed committed -> {
        copy.waitUntilApplied(committed.committedEnd(), COMMIT_TIMEOUT).join();
        yield true;
      }
      case ShardWriteResponse.Failed failed -> throw failed.error();
      case ShardWriteResponse.Retry _ -> false;
    };
  }

  private boolean tryUpload(CommitStore store, long term) {
    try {
      copy.maintenance.flushAndStore(store, term).join();
      return true;
    } catch (CompletionException failure) {
      // The controller can refuse the commit before this node has the new term.
      if (getTerm(context.metadata.getState()) != term
          || (failure.getCause() instanceof ConvoyException refusal
              && refusal.hasCode(ErrorCode.VERSION_CONFLICT))) {
        return false;
      }
      throw failure;
    }
  }

  private long getTerm(ClusterState state) {
    return state
        .shards()
        .getOrDefault(copy.getShardId(), ShardPlacement.getDefaultInstance())
        .getTerm();
  }

  private IndexInfo getIndexInfo() {
    return context
        .metadata
        .getState()
        .indices()
        .getOrDefault(copy.getShardId().indexUuid(), IndexInfo.getDefaultInstance());
  }

  private void compactIndex(
      CompactionStep.Compact compact,
      Semaphore permits,
      CompactionSpec.@Nullable ReferenceFile leaderFile)
      throws IOException {
    IndexInfo index = getIndexInfo();
    String sortField = index.getSettingsMap().get(IndexSettings.SORT_FIELD);
    permits.acquireUninterruptibly();
    try {
      copy.maintenance
          .compact(
              new CompactionSpec(compact.end(), sortField, index.getStream().isEmpty(), leaderFile))
          .join();
    } finally {
      permits.release();
    }
    var _ = advanceErasure();
  }

  private void installSealedFiles(CommitStore store) throws IOException {
    Path directory = Files.createTempDirectory(context.directory.getScratchDirectory(), "sealed");
    try {
      store.downloadSealedFiles(copy.getShardId(), directory).join();
      try (Stream<Path> files = Files.list(directory)) {
        copy.maintenance.installCompacted(files.toList()).join();
      }
    } finally {
      IOUtils.rm(directory);
    }
    var _ = advanceErasure();
  }

  /** Also starts to erase from the node's other files what a compaction has dropped. */
  ShardService.ErasureStatus advanceErasure() throws IOException {
    if (Files.exists(context.directory.getRebuildDirectory(copy.getShardId()))) {
      context.leftovers.deleteUnusedDownload(copy.getShardId());
    }
    CompactionStatus status = copy.getIndex().getCompactionStatus();
    boolean isPending =
        status.lastGarbageEnd() > 0 && copy.erasure.advanceErasedEnd() < status.lastGarbageEnd();
    return new ShardService.ErasureStatus(status, isPending, getObstacle());
  }

  private void submitCommand(StoreCommand.Builder command) {
    var _ =
        waitForCommit(
            context.metadata.submit(
                Command.newBuilder().setStore(command.setKey(copy.getShardId().toKey())).build()));
  }

  private static <T> T waitForCommit(CompletableFuture<T> commit) {
    return commit.copy().orTimeout(COMMIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS).join();
  }
}
