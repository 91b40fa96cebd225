package dev.convoy.server.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Passes writes on, and uses them to prepare this node and its peers for a change of primary. */
public final class PreparingSender implements PrimarySender, Closeable {
  private final String nodeName;
  private final PrimarySender sender;
  private final Supplier<ClusterState> getState;
  private final StandbyConnections connections;
  private final ScheduledExecutorService warmUpThread;
  private final PrimaryWarmUp warmUp;
  private final ReplicatedEventSampler sampler;

  public PreparingSender(
      String nodeName,
      PrimarySender sender,
      Transport transport,
      Supplier<ClusterState> getState,
      ShardService shards,
      HeapBudgets budgets,
      NodeExecutors executors) {
    this.nodeName = nodeName;
    this.sender = sender;
    this.getState = getState;
    connections = new StandbyConnections(nodeName, transport::openConnection);
    warmUpThread = executors.createScheduler("write-warm-up");
    warmUp =
        new PrimaryWarmUp(
            getState,
            shards::isTakeoverPending,
            task -> {
              var _ =
                  warmUpThread.schedule(
                      task, PrimaryWarmUp.SAMPLE_DURATION.toNanos(), TimeUnit.NANOSECONDS);
            });
    sampler = new ReplicatedEventSampler(shards::findCopy, warmUp);
    if (!budgets.isProductionSize()) {
      warmUp.finish();
    }
  }

  /** Lets the warm-up also take the events that this node replicates, until it has finished. */
  public void startSampling() {
    if (!warmUp.isFinished()) {
      var _ =
          warmUpThread.schedule(
              () -> {
                sampler.offerSample(getState.get());
                startSampling();
              },
              PrimaryWarmUp.SAMPLE_DURATION.toNanos() / 2,
              TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public CompletableFuture<List<ShardWriteResponse>> send(
      NodeInfo node, List<ShardWrite> writes, Duration timeout) {
    CompletableFuture<List<ShardWriteResponse>> responses = sender.send(node, writes, timeout);
    ClusterState state = getState.get();
    connections.onWriteSent(state, node.getName(), writes.getFirst().shardId(), System.nanoTime());
    if (!node.getName().equals(nodeName)
        && state.nodes().getOrDefault(nodeName, NodeInfo.getDefaultInstance()).getHoldsData()) {
      warmUp.offerWrites(writes);
    }
    return responses;
  }

  @Override
  public void close() {
    warmUp.finish();
    warmUpThread.shutdown();
  }
}
