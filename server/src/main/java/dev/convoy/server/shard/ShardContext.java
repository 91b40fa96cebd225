package dev.convoy.server.shard;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.directory.TermDirectory;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.engine.segment.encoding.PagePool;
import dev.convoy.index.engine.segment.encoding.VerifiedCache;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.CopyStatus;
import dev.convoy.server.copy.DiskSpace;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.WriteStageTimers;
import dev.convoy.server.packing.FramePacking;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.runtime.PendingTakeover;
import dev.convoy.server.runtime.TakeoverGrace;
import dev.convoy.server.store.CommitStore;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The services that the copies of one node share. It has no mutable state of its own. */
final class ShardContext {
  private static final int MAX_ROUTINE_UPLOADS = 32;

  final String nodeName;
  final DataDirectory directory;
  final Transport transport;
  final MetadataService metadata;
  final @Nullable CommitStore commitStore;
  final ProtocolLoop loop;
  final HeapBudgets budgets;
  final EngineResources engineResources;
  final ExecutorService writeWorkers;
  final ExecutorService workers;
  final ExecutorService idCheckers;
  final ExecutorService flushers;
  final ExecutorService rebuilders;
  final ExecutorService mergers;
  final ExecutorService compactors;
  final MemoryAccounting memory;
  final ProtocolAccess protocol;
  final FramePacking packing;
  final TermDirectory terms;
  final WriteStageTimers writeStages;
  final TakeoverGrace takeoverGrace;
  final PendingTakeover pendingTakeover;

  /**
   * Uploads that are due wait in their copies and not in the store, so that they can be deferred.
   */
  final Semaphore routineUploadPermits = new Semaphore(MAX_ROUTINE_UPLOADS);

  final CopyRegistry copies = new CopyRegistry();
  final CopyLeftovers leftovers = new CopyLeftovers(this);
  final DeletedShardErasure deletedShards = new DeletedShardErasure(this);
  final ActivationWaiters activationWaiters = new ActivationWaiters(Duration.ofMillis(100));

  final DiskSpace diskSpace = new DiskSpace();

  /** Most shards get a few events at a time, so one task applies the records of all of them. */
  final BatchingExecutor applies;

  /** Completes callers' futures, whose continuations must not run on the protocol loop. */
  final BatchingExecutor completions;

  /**
   * Completes futures with brief continuations on the loop itself, outside the protocol's calls.
   */
  final BatchingExecutor shortCompletions;

  ShardContext(
      String nodeName,
      DataDirectory directory,
      Transport transport,
      MetadataService metadata,
      @Nullable CommitStore commitStore,
      ProtocolLoop loop,
      HeapBudgets budgets,
      NodeExecutors executors)
      throws IOException {
    this.nodeName = nodeName;
    this.pendingTakeover =
        new PendingTakeover(
            () -> metadata.getState().cluster(),
            () -> budgets.isProductionSize() ? metadata.getCatalogFreshAtNanos() : CopyStatus.NEVER,
            System.nanoTime());
    this.takeoverGrace =
        new TakeoverGrace(
            () ->
                budgets.isProductionSize()
                    && commitStore != null
                    && commitStore.getPacer().isNodeWritten(),
            System.nanoTime());
    this.directory = directory;
    this.transport = transport;
    this.metadata = metadata;
    this.commitStore = commitStore;
    this.loop = loop;
    this.budgets = budgets;

    VerifiedCache.configureCaches(budgets.verifiedCacheBytes);
    PagePool.configurePool(PagePool.selectCapacityBytes(budgets.heapBytes));
    engineResources =
        budgets.createEngineResources(
            capability -> capability.isActive(metadata.getState().cluster()));
    engineResources.setLockWaitListener(executors::reportLockWait);
    terms =
        new TermDirectory(
            directory.getTermsDirectory(),
            budgets.termBufferBytes,
            shardId -> metadata.getState().indices().get(shardId.indexUuid()));
    writeWorkers = executors.writeWorkers;
    workers = executors.shardWorkers;
    idCheckers = executors.idCheckers;
    flushers = executors.flushers;
    rebuilders = executors.rebuilders;
    mergers = executors.mergers;
    compactors = executors.compactors;
    memory = new MemoryAccounting(budgets);
    writeStages = executors.getWriteStages();
    protocol = new ProtocolAccess(loop);
    packing =
        new FramePacking(
            transport::send,
            executors.createFixedPool("packer", 1),
            this::findDecoder,
            budgets.packingBytes,
            System::nanoTime,
            executors::areCoresSaturated,
            writeStages);
    applies = new BatchingExecutor(loop, workers);
    shortCompletions = new BatchingExecutor(loop, Runnable::run);
    completions = new BatchingExecutor(loop, executors.requestWorkers);
  }

  /** Opens the commit in {@code path}, which need not exist. Blocks. */
  ShardIndex openIndex(Path path, ShardId shardId) throws IOException {
    loop.checkOtherThread();
    return ShardEngine.open(path, shardId, getSourceId(shardId), engineResources);
  }

  /** Returns the id that the files of {@code shardId} carry, once the node has a cluster state. */
  ShardId getSourceId(ShardId shardId) {
    return metadata.getState().getSourceId(shardId);
  }

  private @Nullable RecordDecoder findDecoder(ShardId shardId) {
    HostedCopy copy = copies.find(shardId);
    return copy == null ? null : copy.getIndex().findLoadedDecoder();
  }
}
