package dev.convoy.server.store;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.store.MaintenancePlanner;
import dev.convoy.protocol.store.StoreOwnership;
import dev.convoy.server.config.DiskWatermarks;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.config.NodeConfig.ObjectStoreConfig;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.storage.object.ObjectStore;
import dev.convoy.storage.object.S3ObjectStore;
import dev.convoy.storage.object.S3TrafficCounter;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's object store clients and background work. Inactive without {@code object_store}. */
public final class StoreModule implements Closeable {
  /** This node's running totals for the store of one cluster. */
  public record StoreTraffic(
      String cluster, long sentBytes, long receivedBytes, long requestCount) {
    public static StoreTraffic read(String cluster, S3TrafficCounter traffic) {
      return new StoreTraffic(
          cluster, traffic.getSentBytes(), traffic.getReceivedBytes(), traffic.getRequestCount());
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreModule.class);

  private final String nodeName;
  private final Map<String, MonitoredStore> monitoredStores = new TreeMap<>();
  private final MetadataService metadata;
  private final StoreControl control;
  private final Map<String, S3ObjectStore> clients = new TreeMap<>();
  private final @Nullable ObjectCommitStore commitStore;
  private final @Nullable OwnedStore ownedStore;
  private volatile List<Thread> backgroundThreads = List.of();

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
      ownedStore = null;
    } else {
      Map<String, ObjectStoreConfig> stores = new TreeMap<>(config.remoteStores());
      stores.put(config.clusterName(), localStore);
      stores.forEach(
          (cluster, store) ->
              clients.put(
                  cluster,
                  createClient(
                      store, !cluster.equals(config.clusterName()), new S3TrafficCounter())));
      clients.forEach(
          (cluster, client) ->
              monitoredStores.put(
                  cluster,
                  new MonitoredStore(
                      cluster,
                      client,
                      System::nanoTime,
                      client.getTraffic()::getLastReceiptNanos)));
      var downloadSpace =
          new DownloadSpace(
              2 * DiskWatermarks.measure(config).minFreeBytes(),
              path -> path.toFile().getUsableSpace());
      ownedStore =
          new OwnedStore(
              control,
              Objects.requireNonNull(monitoredStores.get(config.clusterName())),
              System::nanoTime);
      Map<String, ObjectStore> commitStores = new TreeMap<>(monitoredStores);
      commitStores.put(config.clusterName(), ownedStore);
      commitStore =
          new ObjectCommitStore(nodeName, control, commitStores, downloadSpace, budgets, executors);
      Objects.requireNonNull(clients.get(config.clusterName()))
          .setPacer(commitStore.getPacer()::waitAfterTransfer);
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
    return createClient(store, new S3TrafficCounter());
  }

  public static S3ObjectStore createClient(ObjectStoreConfig store, S3TrafficCounter traffic) {
    return createClient(store, /* isRemote= */ false, traffic);
  }

  private static S3ObjectStore createClient(
      ObjectStoreConfig store, boolean isRemote, S3TrafficCounter traffic) {
    return new S3ObjectStore(
        URI.create(store.endpoint()),
        store.region(),
        store.bucket(),
        store.credentials(),
        store.pathStyle(),
        isRemote,
        traffic);
  }

  public @Nullable CommitStore getCommitStore() {
    return commitStore;
  }

  /** Starts repair and garbage collection. */
  public void attachShards(ShardService shards) {
    if (commitStore != null && ownedStore != null) {
      MonitoredStore localStore =
          Objects.requireNonNull(monitoredStores.get(control.getLocalCluster()));
      var maintenance =
          new StoreMaintenance(
              nodeName,
              control,
              commitStore,
              localStore,
              ownedStore::isOwned,
              new BootMarker(metadata, ownedStore),
              new LeaderMarker(metadata, ownedStore),
              shards,
              System::nanoTime);
      metadata.addListener(maintenance);
      backgroundThreads =
          List.of(
              Thread.ofVirtual().name("store-maintenance").start(maintenance::runUntilInterrupted),
              Thread.ofVirtual().name("store-claim").start(() -> pollClaims(ownedStore)));
    }
  }

  public void registerMonitors(MonitorRegistry monitor) {
    if (ownedStore == null) {
      return;
    }
    monitor.addHealthCheck("object_store_owner", ownedStore::findProblem);
    monitoredStores.forEach(
        (cluster, store) ->
            monitor.addCounter(
                "convoy.store.failed.requests", store::getFailureCount, "store", cluster));
    monitor.addHealthCheck(
        "object_store",
        () ->
            monitoredStores.values().stream()
                .map(MonitoredStore::findProblem)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null));
    monitor.addHealthCheck("remote_stores", this::findMissingRemoteStores);
  }

  public List<StoreTraffic> listTraffic() {
    return clients.entrySet().stream()
        .map(client -> StoreTraffic.read(client.getKey(), client.getValue().getTraffic()))
        .toList();
  }

  @Override
  public void close() {
    backgroundThreads.forEach(Thread::interrupt);
    if (commitStore != null) {
      commitStore.close();
    }
    clients.values().forEach(S3ObjectStore::close);
  }

  private void pollClaims(OwnedStore store) {
    var planner = new MaintenancePlanner(nodeName);
    var storedControllers = new StoredControllers(store);
    try {
      while (true) {
        Thread.sleep(StoreOwnership.POLL_INTERVAL);
        try {
          ClusterState state = metadata.getState();
          boolean isSweeper = planner.isSweeper(state);
          store.pollClaim(isSweeper);
          if (isSweeper && store.isOwned()) {
            storedControllers.updateAddresses(state);
          }
        } catch (IOException | RuntimeException failure) {
          // Health reports a failing store or controller.
          LOGGER.debug("could not poll the claim in the object store", failure);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** This cluster may have to bootstrap from its leader or, after a failover, from any member. */
  private @Nullable String findMissingRemoteStores() {
    ClusterInfo cluster = metadata.getState().cluster();
    Set<String> missing = new TreeSet<>(cluster.getFailover().getGroupList());
    missing.add(cluster.getLeader());
    missing.removeIf(name -> name.isEmpty() || clients.containsKey(name));
    return missing.isEmpty()
        ? null
        : "[remote_stores] of node [%s] lacks the clusters %s, so it cannot bootstrap from them"
            .formatted(nodeName, missing);
  }
}
