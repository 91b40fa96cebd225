package dev.convoy.server.store;

import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.config.NodeConfig.ObjectStoreConfig;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.storage.object.S3ObjectStore;
import dev.convoy.storage.object.S3TrafficCounter;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A node's object store clients and background work. Inactive without {@code object_store}. */
public final class StoreModule implements Closeable {
  /** This node's running totals for the store of one cluster. */
  public record StoreTraffic(
      String cluster, long sentBytes, long receivedBytes, long requestCount) {}

  private final String nodeName;
  private final MetadataService metadata;
  private final StoreControl control;
  private final Map<String, S3ObjectStore> clients = new TreeMap<>();
  private final @Nullable ObjectCommitStore commitStore;
  private volatile @Nullable Thread maintenanceThread;

  private StoreModule(
      NodeConfig config,
      Transport transport,
      MetadataService metadata,
      HeapBudgets budgets,
      NodeExecutors executors) {
    this.nodeName = config.nodeName();
    this.metadata = metadata;
    this.control = new StoreControl(config.clusterName(), transport, metadata);
    ObjectStoreConfig localStore = config.objectStore();
    if (localStore == null || !config.holdsData()) {
      commitStore = null;
    } else {
      Map<String, ObjectStoreConfig> stores = new TreeMap<>(config.remoteStores());
      stores.put(config.clusterName(), localStore);
      stores.forEach((cluster, store) -> clients.put(cluster, createClient(store)));
      var downloadSpace =
          new DownloadSpace(
              2 * config.limits().minFreeDisk(), path -> path.toFile().getUsableSpace());
      commitStore =
          new ObjectCommitStore(nodeName, control, clients, downloadSpace, budgets, executors);
    }
  }

  /** Contacts no store, so a node starts while its store is down. */
  public static StoreModule start(
      NodeConfig config,
      Transport transport,
      MetadataService metadata,
      HeapBudgets budgets,
      NodeExecutors executors) {
    return new StoreModule(config, transport, metadata, budgets, executors);
  }

  public static S3ObjectStore createClient(ObjectStoreConfig store) {
    return new S3ObjectStore(
        URI.create(store.endpoint()),
        store.region(),
        store.bucket(),
        store.accessKey(),
        store.secretKey());
  }

  public @Nullable CommitStore getCommitStore() {
    return commitStore;
  }

  /** Starts repair and garbage collection. */
  public void attachShards(ShardService shards) {
    if (commitStore != null) {
      StoreMaintenance maintenance = new StoreMaintenance(nodeName, control, commitStore, shards);
      metadata.addListener(maintenance);
      maintenanceThread =
          Thread.ofVirtual().name("store-maintenance").start(maintenance::runUntilInterrupted);
    }
  }

  public List<StoreTraffic> listTraffic() {
    return clients.entrySet().stream()
        .map(
            client -> {
              S3TrafficCounter traffic = client.getValue().getTraffic();
              return new StoreTraffic(
                  client.getKey(),
                  traffic.getSentBytes(),
                  traffic.getReceivedBytes(),
                  traffic.getRequestCount());
            })
        .toList();
  }

  @Override
  public void close() {
    Thread thread = maintenanceThread;
    if (thread != null) {
      thread.interrupt();
    }
    if (commitStore != null) {
      commitStore.close();
    }
    clients.values().forEach(S3ObjectStore::close);
  }
}
