package dev.convoy.cli.bench.deployment;

import dev.convoy.cli.bench.load.Topology;
import dev.convoy.cli.local.ClusterSecurity;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A running system under test. Closing it stops the processes that it started. */
public interface Deployment extends AutoCloseable {
  /** The classes of process whose resource use is reported separately. */
  enum ProcessClass {
    NODE,
    STORE,
    EMULATOR
  }

  /** A process on this machine. */
  record LocalProcess(String name, ProcessClass processClass, ProcessHandle handle) {}

  /** Running totals. NaN means that the deployment cannot count them. */
  record NetworkCounters(
      double crossZoneBytes,
      double crossRegionBytes,
      double objectStoreBytes,
      double bulkCount,
      double primaryRequestCount,
      double messageCount) {
    public static final NetworkCounters UNKNOWN =
        new NetworkCounters(Double.NaN, Double.NaN, Double.NaN, Double.NaN, Double.NaN, Double.NaN);
  }

  Topology getTopology();

  default Optional<ClusterSecurity> getSecurity() {
    return Optional.empty();
  }

  /** Sends SIGKILL to a node and waits until it has exited. */
  default void killNode(String name) {
    throw new UnsupportedOperationException("cannot kill node " + name);
  }

  /** Starts a killed node on its old data and waits until it answers HTTP. */
  default void restartNode(String name) {
    throw new UnsupportedOperationException("cannot restart node " + name);
  }

  /** Restarts every node, with none of its files in the page cache. */
  default void restartCold() {
    throw new UnsupportedOperationException("cannot restart the nodes");
  }

  default Map<String, String> getIndexSettings() {
    return Map.of();
  }

  /** Includes killed processes, whose CPU time still counts. */
  default List<LocalProcess> listProcesses() {
    return List.of();
  }

  default List<Path> listDataDirectories(ProcessClass processClass) {
    return List.of();
  }

  /** Returns whether some copy has yet to enter its node's term directory. */
  default boolean hasUnindexedCopies() {
    return false;
  }

  default NetworkCounters readNetworkCounters() {
    return NetworkCounters.UNKNOWN;
  }

  @Override
  default void close() {}
}
