package dev.convoy.server.snapshot;

import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.store.CommitStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A node's background work for undelete, snapshots and restores, and its monitors. */
public final class SnapshotModule implements Closeable {
  private final List<Closeable> components = new ArrayList<>();

  /** Without {@code store}, the node takes no snapshot into a repository, and restores none. */
  public SnapshotModule(
      NodeConfig config,
      RepositoryClients clients,
      MetadataService metadata,
      ShardService shards,
      @Nullable CommitStore store,
      PrimaryClient primaries,
      NodeExecutors executors,
      MonitorRegistry monitor) {
    metadata.addListener(
        (state, delta) -> {
          if (delta.getRemovedRepositoriesCount() > 0) {
            clients.retainClients(state.repositories().values());
          }
        });
    if (store != null) {
      var worker =
          new RepositoryWorker(config.nodeName(), metadata, primaries, store, clients, executors);
      metadata.addListener((state, _) -> worker.startAttempts(state));
      worker.startAttempts(metadata.getState());
      components.add(worker);
    }
    if (config.holdsData()) {
      var worker =
          new SnapshotWorker(config.nodeName(), metadata, shards, store, clients, executors);
      components.add(worker);
      monitor.addHealthCheck(Repositories.HEALTH_CHECK, worker::findRestoreProblem);
    }
    monitor.addHealthCheck(
        Repositories.HEALTH_CHECK,
        () ->
            Repositories.findReporter(metadata.getState()).equals(config.nodeName())
                ? Repositories.findProblem(metadata.getState())
                : null);
    monitor.addGauge(
        "convoy.snapshot.age.seconds",
        () ->
            Repositories.findSuccessAgeMillis(metadata.getState()).stream()
                .mapToDouble(millis -> millis / 1e3)
                .findAny()
                .orElse(Double.NaN));
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(components);
  }
}
