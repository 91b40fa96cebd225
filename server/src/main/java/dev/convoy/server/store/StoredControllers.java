package dev.convoy.server.store;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ControllerAddresses;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.storage.object.ObjectStore;
import dev.convoy.storage.object.S3ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the controllers of a cluster that has changed them in the object store. A controller whose
 * disk and configuration both predate that change learns from it that it is not alone. Not
 * thread-safe.
 */
final class StoredControllers {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredControllers.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_BYTES = 1 << 16;

  private final ObjectStore store;
  private @Nullable ControllerAddresses storedAddresses;

  StoredControllers(ObjectStore store) {
    this.store = store;
  }

  /**
   * Returns the stored addresses by name if {@code config} makes this node the only controller, and
   * otherwise none. Returns null if the store does not answer within {@link #READ_TIMEOUT}.
   *
   * @param clusterUuid the original UUID of the disk's cluster, or "" for an empty disk
   */
  static @Nullable Map<String, String> readIfOnlyController(NodeConfig config, String clusterUuid) {
    NodeConfig.ObjectStoreConfig storeConfig = config.objectStore();
    if (storeConfig == null
        || clusterUuid.isEmpty()
        || !config.controllers().stream()
            .allMatch(entry -> entry.name().equals(config.nodeName()))) {
      return Map.of();
    }
    try (S3ObjectStore client = StoreModule.createClient(storeConfig)) {
      var read = new FutureTask<>(() -> readAddresses(client, clusterUuid));
      Thread.ofVirtual().name("store-controllers").start(read);
      try {
        return read.get(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).getAddressesByNameMap();
      } finally {
        read.cancel(true);
      }
    } catch (ExecutionException | TimeoutException failure) {
      LOGGER.debug("could not read the stored controllers", failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return null;
  }

  /** Stores the controllers of {@code state} if they differ from the stored ones. Blocks. */
  void updateAddresses(ClusterState state) throws IOException {
    ControllerAddresses.Builder builder = ControllerAddresses.newBuilder();
    for (String name : state.cluster().getControllersList()) {
      NodeInfo node = state.nodes().get(name);
      if (node != null) {
        builder.putAddressesByName(name, node.getTransportAddress());
      }
    }
    ControllerAddresses addresses = builder.build();
    if (addresses.equals(storedAddresses)) {
      return;
    }
    String clusterUuid = Boots.getOriginalUuid(state.cluster());
    if (!addresses.equals(readAddresses(store, clusterUuid))) {
      store.putObject(formatKey(clusterUuid), addresses.toByteArray());
    }
    storedAddresses = addresses;
  }

  private static ControllerAddresses readAddresses(ObjectStore store, String clusterUuid)
      throws IOException {
    String key = formatKey(clusterUuid);
    byte[] content = store.getObject(key, MAX_BYTES);
    try {
      return ControllerAddresses.parseFrom(content == null ? new byte[0] : content);
    } catch (InvalidProtocolBufferException corruption) {
      LOGGER.warn("ignoring the unreadable object [{}]", key, corruption);
      return ControllerAddresses.getDefaultInstance();
    }
  }

  private static String formatKey(String clusterUuid) {
    return clusterUuid + "/boot-controllers";
  }
}
