package dev.convoy.server.metadata.client;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.config.NodeConfig;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transport addresses of this cluster's controllers. The configuration gives the first ones.
 * The cluster state and the controllers' own messages add and move them. Thread-safe.
 */
public final class ControllerDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerDirectory.class);

  /** An address stays while it sends messages, so two processes of one name cannot alternate. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Set<String> configuredNames;
  private final Map<String, Long> lastMessageNanosByName = new HashMap<>();
  private volatile SortedMap<String, String> addresses;

  /** With no configured controller, this node is the only one. */
  public ControllerDirectory(NodeConfig config) {
    SortedMap<String, String> configured = new TreeMap<>();
    config.controllers().forEach(entry -> configured.put(entry.name(), entry.address()));
    if (configured.isEmpty()) {
      configured.put(config.nodeName(), config.transport().advertisedAddress());
    }
    configuredNames = Set.copyOf(configured.keySet());
    addresses = Collections.unmodifiableSortedMap(configured);
  }

  public Set<String> getConfiguredNames() {
    return configuredNames;
  }

  /** Returns addresses by name. Configured controllers are listed even if Raft excludes them. */
  public SortedMap<String, String> getAddresses() {
    return addresses;
  }

  /** Records that node {@code name} sent a message from {@code address}. */
  public void recordMessage(String name, String address) {
    if (addresses.containsKey(name)) {
      recordControllerMessage(name, address);
    }
  }

  /** As {@link #recordMessage}, for a message that only controllers send. */
  public synchronized void recordControllerMessage(String name, String address) {
    moveIfSilent(name, address);
    if (address.equals(addresses.get(name))) {
      lastMessageNanosByName.put(name, System.nanoTime());
    }
  }

  public synchronized void addIfAbsent(String name, String address) {
    if (!addresses.containsKey(name)) {
      moveIfSilent(name, address);
    }
  }

  public synchronized void recordState(ClusterState state) {
    List<String> names = state.cluster().getControllersList();
    for (String name : names.isEmpty() ? configuredNames : names) {
      NodeInfo node = state.nodes().get(name);
      if (node != null) {
        moveIfSilent(name, node.getTransportAddress());
      }
    }
  }

  private void moveIfSilent(String name, String address) {
    Long lastMessageNanos = lastMessageNanosByName.get(name);
    if (!address.equals(addresses.get(name))
        && (lastMessageNanos == null
            || System.nanoTime() - lastMessageNanos > SILENCE_TIMEOUT_NANOS)) {
      LOGGER.info("controller [{}] is now at [{}]", name, address);
      SortedMap<String, String> changed = new TreeMap<>(addresses);
      changed.put(name, address);
      addresses = Collections.unmodifiableSortedMap(changed);
    }
  }
}
