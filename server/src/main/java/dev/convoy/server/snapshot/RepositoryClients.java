package dev.convoy.server.snapshot;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.protocol.snapshot.RepositoryRules;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.config.NodeConfig.ObjectStoreConfig;
import dev.convoy.server.store.CommitRepository;
import dev.convoy.server.store.StoreModule;
import dev.convoy.server.store.StoreModule.StoreTraffic;
import dev.convoy.storage.object.PrefixedStore;
import dev.convoy.storage.object.S3ObjectStore;
import dev.convoy.storage.object.S3TrafficCounter;
import java.io.Closeable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The S3 clients of this node's snapshot repositories. Thread-safe. */
public final class RepositoryClients implements Closeable {
  /** Without an entry of this name, the client is that of {@code object_store}. */
  public static final String DEFAULT_CLIENT = "default";

  /** Stands for the cluster of a repository that is not at the endpoint of the node's own store. */
  private static final String OTHER_LOCATION = "_repository";

  private record Bucket(String client, String name) {}

  private final NodeConfig config;
  private final Map<Bucket, S3ObjectStore> clients = new HashMap<>();

  /** Outlives the clients, so that no total falls when a repository is removed. */
  private final Map<String, S3TrafficCounter> trafficByCluster = new HashMap<>();

  public RepositoryClients(NodeConfig config) {
    this.config = config;
  }

  /** Contacts no server. Fails with 400 if the node lacks the client. */
  public synchronized RepositoryReader openReader(SnapshotRepository.Location location) {
    ObjectStoreConfig client = config.snapshotClients().get(location.getClient());
    if (client == null && location.getClient().equals(DEFAULT_CLIENT)) {
      client = config.objectStore();
    }
    if (client == null) {
      throw ConvoyException.illegalArgument(
          "[snapshot_clients] of node [%s] has no client [%s]"
              .formatted(config.nodeName(), location.getClient()));
    }
    ObjectStoreConfig bucket = client.withBucket(location.getBucket());
    S3ObjectStore store =
        clients.computeIfAbsent(
            new Bucket(location.getClient(), location.getBucket()),
            _ -> StoreModule.createClient(bucket, getTrafficCounter(bucket)));
    return new RepositoryReader(
        new CommitRepository(new PrefixedStore(store, RepositoryRules.formatPrefix(location))));
  }

  public synchronized List<StoreTraffic> listTraffic() {
    return trafficByCluster.entrySet().stream()
        .map(entry -> StoreTraffic.read(entry.getKey(), entry.getValue()))
        .toList();
  }

  private S3TrafficCounter getTrafficCounter(ObjectStoreConfig bucket) {
    ObjectStoreConfig own = config.objectStore();
    return trafficByCluster.computeIfAbsent(
        own != null && own.endpoint().equals(bucket.endpoint())
            ? config.clusterName()
            : OTHER_LOCATION,
        _ -> new S3TrafficCounter());
  }

  /** Closes the clients of all other buckets than those of {@code repositories}. */
  public synchronized void retainClients(Collection<SnapshotRepository> repositories) {
    Set<Bucket> usedBuckets =
        repositories.stream()
            .map(SnapshotRepository::getLocation)
            .map(location -> new Bucket(location.getClient(), location.getBucket()))
            .collect(Collectors.toSet());
    for (Bucket bucket : List.copyOf(clients.keySet())) {
      if (!usedBuckets.contains(bucket)) {
        requireNonNull(clients.remove(bucket)).close();
      }
    }
  }

  @Override
  public void close() {
    retainClients(List.of());
  }
}
