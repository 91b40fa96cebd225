package dev.convoy.server.reconcile;

import com.google.protobuf.Message;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.ForkRequest;
import dev.convoy.model.proto.ForkResponse;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.protocol.merge.RecordLookup;
import dev.convoy.protocol.merge.Rollback;
import dev.convoy.protocol.merge.TailExport;
import dev.convoy.protocol.replication.CopyFailurePolicy;
import dev.convoy.server.copy.Corruption;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.write.WriteCoordinator;
import dev.convoy.transport.Action;
import dev.convoy.transport.Peer;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Starts this node's merges and the erasure of conflicts, and answers those of other nodes. */
public final class Reconciler implements Closeable {
  private static final int MAX_PAGES_IN_MEMORY = 64;

  private final String nodeName;
  private final NodeServices node;
  private final RecoveryScheduler scheduler;
  private final ErasureSweeps sweeps;

  /** The size of a page is unknown until it is decoded. */
  private final Semaphore exportPermits;

  private Reconciler(
      String nodeName, NodeServices node, HeapBudgets budgets, NodeExecutors executors) {
    this.exportPermits = new Semaphore(budgets.largeMergePageCount, true);
    this.scheduler = new RecoveryScheduler(nodeName, node, executors);
    this.nodeName = nodeName;
    this.node = node;
    this.sweeps = new ErasureSweeps(nodeName, node);
  }

  public static Reconciler start(
      String nodeName,
      MetadataService metadata,
      ShardService shards,
      Transport transport,
      WriteCoordinator coordinator,
      HeapBudgets budgets,
      NodeExecutors executors,
      MonitorRegistry monitor) {
    var node =
        new NodeServices(
            metadata,
            shards,
            transport,
            new ConflictStream(metadata, coordinator, monitor),
            new Semaphore(MAX_PAGES_IN_MEMORY, true),
            new Semaphore(budgets.largeMergePageCount, true));
    var reconciler = new Reconciler(nodeName, node, budgets, executors);
    reconciler.registerHandler(
        Action.TAIL_FETCH,
        (_, bytes) -> reconciler.answerTailRequest(TailRequest.parseFrom(bytes)));
    reconciler.registerHandler(
        Action.FORK_FETCH,
        (sender, bytes) -> reconciler.answerForkRequest(sender, ForkRequest.parseFrom(bytes)));
    reconciler.registerHandler(
        Action.RECORD_LOOKUP,
        (_, bytes) -> reconciler.answerRecordRequest(RecordRequest.parseFrom(bytes)));
    executors.createVirtualThreadExecutor("conflict-erasure").execute(reconciler.sweeps::runSweeps);
    metadata.addListener(reconciler::onStateChanged);
    ClusterState state = metadata.getState();
    reconciler.onStateChanged(state, state.toSnapshot());
    return reconciler;
  }

  /**
   * Applies the earlier deletes of documents to {@code shardId}, if this node leads it and it holds
   * conflict entries or is hidden. Completes with the fields to add to its erasure status.
   */
  public CompletableFuture<CopyStatus> sweepShard(ShardId shardId) {
    return sweeps.requestSweep(shardId);
  }

  @Override
  public void close() {
    sweeps.close();
    scheduler.close();
  }

  private void onStateChanged(ClusterState state, MetadataDelta delta) {
    scheduler.onStateChanged(state, delta);
    sweeps.trackChanges(delta);
  }

  private TailResponse answerTailRequest(TailRequest request) throws IOException {
    ShardId shardId = ShardId.fromKey(request.getKey());
    LocalCopy copy = node.shards().findCopy(shardId);
    int permitCount = request.getForkOnly() ? 0 : 1;
    exportPermits.acquireUninterruptibly(permitCount);
    try {
      TailResponse page = TailExport.answerRequest(new BlockingMergeHost(node), request);
      return BlockingMergeHost.isLargePage(page) && !request.getAcceptsLargePage()
          ? TailResponse.newBuilder().setIsLargePage(true).build()
          : ResponseCompression.compressTail(page);
    } catch (IOException | RuntimeException | InternalError failure) {
      if (copy == null || failure instanceof ConvoyException) {
        throw failure;
      }
      copy.reportFailure(failure);
      // With several voters this copy is discarded, and another one answers the retry.
      IndexInfo index = node.metadata().getState().indices().get(shardId.indexUuid());
      if (Corruption.isCauseOf(failure)
          && index != null
          && CopyFailurePolicy.isOnlyCopy(getPlacement(shardId), index, nodeName)) {
        return TailResponse.newBuilder().setCorruption(failure.toString()).build();
      }
      throw failure;
    } finally {
      exportPermits.release(permitCount);
    }
  }

  private Message answerForkRequest(Peer sender, ForkRequest request) throws IOException {
    ShardId shardId = ShardId.fromKey(request.getKey());
    sender.followScope().checkIndex(node.metadata().getState(), shardId.indexUuid());
    ShardContents contents =
        new BlockingMergeHost(node).openPrimary(shardId, getPlacement(shardId).getTerm());
    ForkResponse response = Rollback.answerRequest(contents, request);
    LocalCopy copy = node.shards().findCopy(shardId);
    if (copy != null && Rollback.needsCurrentCommit(request, response)) {
      copy.flush().join();
    }
    return ResponseCompression.compressFork(request, response);
  }

  private RecordResponse answerRecordRequest(RecordRequest request) throws IOException {
    var host = new BlockingMergeHost(node);
    return host.computeResult(responder -> RecordLookup.answerRequest(host, request, responder));
  }

  private ShardPlacement getPlacement(ShardId shardId) {
    return node.metadata()
        .getState()
        .shards()
        .getOrDefault(shardId, ShardPlacement.getDefaultInstance());
  }

  private void registerHandler(Action action, BlockingHandler handler) {
    node.transport()
        .registerRequestHandler(
            action,
            (sender, payload) ->
                Blocking.callAsync(() -> handler.answerRequest(sender, payload).toByteArray()));
  }

  @FunctionalInterface
  private interface BlockingHandler {
    Message answerRequest(Peer sender, byte[] payload) throws IOException;
  }
}
