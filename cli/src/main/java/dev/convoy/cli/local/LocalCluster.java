package dev.convoy.cli.local;

import static java.util.stream.Collectors.toSet;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.emulator.EmulatorConfig.Host;
import dev.convoy.cli.emulator.LinkConditions;
import dev.convoy.cli.emulator.LinkRule;
import dev.convoy.cli.emulator.Partition;
import dev.convoy.cli.emulator.Traffic;
import dev.convoy.cli.local.ClusterManifest.Member;
import dev.convoy.cli.local.ClusterManifest.Node;
import dev.convoy.model.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Controls the processes and the network of a local cluster. Thread-safe.
 *
 * <p>All state is in the cluster's directory, so any process can control the cluster, which
 * outlives its creator; {@link TemporaryCluster} does not. A {@code target} names a node, a store,
 * a zone, or a region with its store.
 */
public final class LocalCluster {
  private final ClusterDirectory directory;
  private final ClusterLayout layout;
  private final ProcessSupervisor supervisor;

  private LocalCluster(Path root, ClusterLayout layout, List<String> nodeJvmOptions) {
    try {
      // Processes are recognized by this path, so every spelling of it must give the same string.
      directory = new ClusterDirectory(Files.createDirectories(root).toRealPath());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create directory " + root + ": " + e, e);
    }
    this.layout = layout;
    supervisor =
        new ProcessSupervisor(
            directory, layout, new ProcessLauncher(directory, layout, nodeJvmOptions));
  }

  /**
   * Prepares {@code root} for a cluster, or reuses the one in it. Starts nothing.
   *
   * @param nodeJvmOptions override the default JVM options of the nodes that this object starts
   */
  public static LocalCluster create(Path root, ClusterLayout layout, List<String> nodeJvmOptions) {
    LocalCluster cluster = new LocalCluster(root, layout, nodeJvmOptions);
    if (cluster.directory.findManifest().isEmpty()) {
      requireFreePorts(layout);
      cluster.directory.updatePids(layout, _ -> {});
    }
    ClusterLayout existing = cluster.readManifest().layout();
    if (!existing.equals(layout)) {
      throw new IllegalArgumentException(
          "%s holds a cluster with --regions %d --nodes %d --base-port %d, which cannot change"
              .formatted(
                  root, existing.regionCount(), existing.nodesPerRegion(), existing.basePort()));
    }
    return cluster;
  }

  /** Opens the existing cluster in {@code root}. */
  public static LocalCluster open(Path root) {
    return new LocalCluster(root, new ClusterDirectory(root).readManifest().layout(), List.of());
  }

  /** Turns on TLS and authentication. Must precede the first {@link #up}. */
  public ClusterSecurity enableSecurity() {
    var security = new ClusterSecurity(directory.getSecurityDirectory());
    security.generateFiles(layout);
    directory.updatePids(layout, _ -> {});
    return security;
  }

  /** Starts every process that is not running, and returns when the cluster is ready. */
  public void up() {
    supervisor.signalMembers(_ -> true, "CONT");
    supervisor.startMembers(_ -> true);
    RegionSetup setup = new RegionSetup(readManifest(), supervisor);
    setup.waitUntilNodesJoined();
    // Only once: after a failover, home may no longer be the region to follow.
    Path setupMarker = directory.root().resolve("setup-complete");
    if (!Files.exists(setupMarker)) {
      setup.configureFollowing();
      try {
        Files.writeString(setupMarker, "");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    setup.waitUntilWritable();
  }

  /** Stops every process gracefully and keeps the data. */
  public void down() {
    // Nodes need the network and the stores while they shut down.
    supervisor.stopMembers(Node.class::isInstance);
    killAll();
  }

  /** Sends SIGKILL to every process, including the emulator. */
  public void killAll() {
    supervisor.killMembers(_ -> true);
  }

  /** Sends SIGKILL and returns when the processes have exited. */
  public void kill(String target) {
    supervisor.killMembers(resolveTarget(target));
  }

  /** Returns when the processes answer HTTP, which can be before they have joined their cluster. */
  public void start(String target) {
    supervisor.startMembers(resolveTarget(target));
  }

  /** Sends SIGTERM and returns when the processes have exited. */
  public void stop(String target) {
    supervisor.stopMembers(resolveTarget(target));
  }

  /** Makes this object start the node from other jars, such as those of an earlier release. */
  public void setNodeClassPath(String nodeName, String classPath) {
    supervisor.launcher().setNodeClassPath(nodeName, classPath);
  }

  /** Makes this object start all nodes with the jars and JVM options of another installation. */
  public void setNodeInstallation(Path root) {
    supervisor.launcher().setNodeInstallation(root, readManifest().listNodes());
  }

  public void pause(String target) {
    signalTarget(target, "STOP");
  }

  public void resume(String target) {
    signalTarget(target, "CONT");
  }

  /** Silently blocks both directions. If one target contains the other, it means the remainder. */
  public void partition(String first, String second) {
    addPartition(new Partition(first, second, false));
  }

  /** Silently blocks what {@code source} sends to {@code destination}. */
  public void partitionOneWay(String source, String destination) {
    addPartition(new Partition(source, destination, true));
  }

  /** Ends all partitions. Link conditions stay. */
  public void heal() {
    createEmulatorClient().delete("/partitions");
  }

  /** Replaces the conditions that were last set between two targets. */
  public void setLink(String first, String second, LinkConditions conditions) {
    List.of(first, second).forEach(this::resolveTarget);
    createEmulatorClient().put("/links", new LinkRule(first, second, conditions));
  }

  public Traffic getTraffic() {
    return Json.MAPPER.treeToValue(createEmulatorClient().get("/traffic"), Traffic.class);
  }

  public ClusterManifest readManifest() {
    return directory.readManifest();
  }

  public boolean isRunning(Member member) {
    return supervisor.isRunning(member);
  }

  public Path getDirectory() {
    return directory.root();
  }

  public Path getLogFile(String memberName) {
    return directory.getLogFile(memberName);
  }

  Process launchWatchdog() {
    return supervisor.launcher().launchWatchdog();
  }

  private static void requireFreePorts(ClusterLayout layout) {
    int lastPort = layout.getControlPort();
    for (int port = layout.basePort(); port <= lastPort; port++) {
      if (!LoopbackPorts.isFree(port)) {
        throw new IllegalStateException(
            "port %d is in use and the cluster needs %d to %d; choose another --base-port"
                .formatted(port, layout.basePort(), lastPort));
      }
    }
  }

  private void addPartition(Partition partition) {
    List.of(partition.source(), partition.destination()).forEach(this::resolveTarget);
    createEmulatorClient().put("/partitions", partition);
  }

  private void signalTarget(String target, String signalName) {
    if (supervisor.signalMembers(resolveTarget(target), signalName) == 0) {
      throw new IllegalStateException("no process of [" + target + "] is running");
    }
  }

  private Predicate<Member> resolveTarget(String target) {
    Set<String> names =
        new ConfigGenerator(layout)
            .generateEmulatorConfig().selectHosts(target).stream().map(Host::name).collect(toSet());
    return member -> names.contains(member.name());
  }

  private RestClient createEmulatorClient() {
    Member emulator = readManifest().emulator();
    if (!isRunning(emulator)) {
      throw new IllegalStateException("the cluster in " + directory.root() + " is not running");
    }
    return emulator.createClient();
  }
}
