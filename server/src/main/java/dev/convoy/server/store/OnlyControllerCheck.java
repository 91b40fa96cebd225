package dev.convoy.server.store;

import dev.convoy.model.ClusterState;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import java.io.Closeable;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the object store whether a node that is configured as the only controller has a disk from
 * before others were added. A cluster must start without its store, so the node then runs
 * unconfirmed: it reports that, and repeats the read until it has an answer.
 */
public final class OnlyControllerCheck implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OnlyControllerCheck.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final String PROBLEM =
      "the node runs as the only controller, and the object store has not confirmed that; if its"
          + " disk is from before other controllers were added, its new writes will be set aside";

  private final NodeConfig config;
  private final String clusterUuid;
  private volatile @Nullable Map<String, String> storedAddresses;
  private volatile @Nullable Thread retryThread;

  /** Blocks for the first read. {@code clusterUuid} is the disk's original one, or "". */
  public OnlyControllerCheck(NodeConfig config, String clusterUuid) {
    this.config = config;
    this.clusterUuid = clusterUuid;
    storedAddresses = StoredControllers.readIfOnlyController(config, clusterUuid);
  }

  /** Returns by name the addresses of the controllers that the configuration may lack. */
  public Map<String, String> getStoredAddresses() {
    return Objects.requireNonNullElse(storedAddresses, Map.of());
  }

  /** Calls {@code haltNode} if a later answer names controllers of which the node knows nothing. */
  public void start(
      MetadataService metadata, MonitorRegistry monitor, Consumer<Throwable> haltNode) {
    monitor.addHealthCheck(
        "only_controller",
        () -> storedAddresses == null && isOnlyController(metadata.getState()) ? PROBLEM : null);
    if (storedAddresses == null) {
      LOGGER.warn(PROBLEM);
      retryThread =
          Thread.ofVirtual().name("controller-check").start(() -> repeatRead(metadata, haltNode));
    }
  }

  @Override
  public void close() {
    Thread thread = retryThread;
    if (thread != null) {
      thread.interrupt();
    }
  }

  private void repeatRead(MetadataService metadata, Consumer<Throwable> haltNode) {
    try {
      Map<String, String> addresses = null;
      while (addresses == null) {
        Thread.sleep(RETRY_INTERVAL);
        if (!metadata.getState().cluster().getUuid().isEmpty()) {
          addresses = StoredControllers.readIfOnlyController(config, clusterUuid);
        }
      }
      if (isOnlyController(metadata.getState())
          && !Set.of(config.nodeName()).containsAll(addresses.keySet())) {
        haltNode.accept(
            new IllegalStateException(
                "the object store lists the controllers %s, which this node's disk predates; at its next start the node waits for them"
                    .formatted(addresses.keySet())));
      }
      storedAddresses = addresses;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isOnlyController(ClusterState state) {
    return state.cluster().getControllersList().stream().allMatch(config.nodeName()::equals);
  }
}
