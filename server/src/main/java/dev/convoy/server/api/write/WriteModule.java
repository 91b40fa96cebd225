package dev.convoy.server.api.write;

import dev.convoy.model.CheckpointToken;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.write.PreparingSender;
import dev.convoy.server.write.RelayingSender;
import dev.convoy.server.write.RenewalTransport;
import dev.convoy.server.write.TimeRangeReporter;
import dev.convoy.server.write.WriteCoordinator;
import dev.convoy.server.write.WriteForwarder;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Wires the write path of a node. */
public final class WriteModule implements Closeable {
  private final RelayingSender sender;
  private final PreparingSender preparingSender;
  private final WriteCoordinator coordinator;
  private final LeaderForwarder forwarder;
  private final WriteEndpoints endpoints;
  private final TimeRangeReporter reporter;

  /** {@code refresher} completes once the copies in this cluster have reached a checkpoint. */
  public WriteModule(
      String nodeName,
      Transport transport,
      MetadataService metadata,
      ShardService shards,
      Function<CheckpointToken, CompletableFuture<?>> refresher,
      HeapBudgets budgets,
      NodeExecutors executors) {
    var directSender =
        new WriteForwarder(
            nodeName,
            transport,
            shards::write,
            metadata.getRequestLeases(),
            budgets.forwardedWrites);
    sender =
        new RelayingSender(
            nodeName,
            directSender,
            transport,
            metadata::getState,
            metadata.getRequestLeases(),
            budgets.forwardedWrites,
            executors);
    preparingSender =
        new PreparingSender(
            nodeName, sender, transport, metadata::getState, shards, budgets, executors);
    var renewals = new RenewalTransport(transport, metadata.getRequestLeases().received);
    coordinator =
        new WriteCoordinator(nodeName, metadata, preparingSender, renewals, budgets, executors);
    forwarder =
        new LeaderForwarder(
            coordinator, metadata, transport, renewals, refresher, budgets.writeItems, executors);
    endpoints = new WriteEndpoints(coordinator, forwarder, budgets, executors.getWriteStages());
    reporter = new TimeRangeReporter(nodeName, metadata, shards, executors);
  }

  /** Returns the writer for this cluster's own work, which never leaves the cluster. */
  public WriteCoordinator getCoordinator() {
    return coordinator;
  }

  /** Returns the writer for clients' requests. */
  public LeaderForwarder getForwarder() {
    return forwarder;
  }

  /** Blocks for about a second; see {@link BulkWarmUp}. */
  public void warmUp() {
    var _ = BulkWarmUp.runBulks();
    preparingSender.startSampling();
  }

  public void registerRoutes(Router router) {
    endpoints.registerRoutes(router);
  }

  public void registerMetrics(MonitorRegistry monitor) {
    endpoints.registerMetrics(monitor);
    coordinator.registerMetrics(monitor);
    monitor.addCounter("convoy.write.forwarded.items", forwarder::getForwardedItemCount);
    monitor.addGauge("convoy.write.detours", sender::countDetours);
    monitor.addGauge("convoy.unfinished.generations", reporter::getUnfinishedCount);
  }

  @Override
  public void close() {
    reporter.close();
    coordinator.close();
    preparingSender.close();
    sender.close();
  }
}
