package dev.convoy.cli.bench.deployment;

import static java.util.Objects.requireNonNull;

import dev.convoy.cli.bench.load.Region;
import dev.convoy.cli.bench.load.Topology;
import dev.convoy.cli.emulator.Traffic;
import dev.convoy.cli.local.ClusterManifest;
import dev.convoy.cli.local.ClusterSecurity;
import dev.convoy.cli.local.Installation;
import dev.convoy.cli.local.JvmOptions;
import dev.convoy.cli.local.TemporaryCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Convoy regions behind the link emulator, which counts their bytes. */
public final class ConvoyDeployment implements Deployment {
  private final TemporaryCluster cluster;
  private final ClusterManifest manifest;
  private final List<LocalProcess> processes = new CopyOnWriteArrayList<>();
  private final @Nullable ClusterSecurity security;
  private volatile boolean hasKilledNode;

  /** The nodes come from {@code checkout}, or from this installation if that is null. */
  public ConvoyDeployment(LaunchOptions options, @Nullable Path checkout) {
    Path root = checkout == null ? Installation.findRoot() : checkout.toAbsolutePath();
    cluster =
        new TemporaryCluster(
            options.parentDirectory(),
            options.regionCount(),
            options.nodesPerRegion(),
            Stream.concat(
                    JvmOptions.detectMachine().getFixedHeapOptions(root).stream(),
                    options.nodeJvmOptions().stream())
                .toList());
    System.err.println("Starting Convoy in " + cluster.getCluster().getDirectory());
    if (options.retainsFiles()) {
      cluster.retainFiles();
    }
    if (checkout != null) {
      cluster.getCluster().setNodeInstallation(root);
    }
    security = options.isSecured() ? cluster.getCluster().enableSecurity() : null;
    try {
      cluster.getCluster().up();
    } catch (RuntimeException e) {
      // The error names a log file.
      cluster.retainFiles();
      throw e;
    }
    manifest = cluster.getCluster().readManifest();
    manifest.listMembers().forEach(member -> processes.add(findProcess(member)));
  }

  @Override
  public Optional<ClusterSecurity> getSecurity() {
    return Optional.ofNullable(security);
  }

  @Override
  public void killNode(String name) {
    hasKilledNode = true;
    cluster.getCluster().kill(name);
  }

  @Override
  public void restartNode(String name) {
    cluster.getCluster().start(name);
    processes.add(findProcess(cluster.getCluster().readManifest().getNode(name)));
  }

  @Override
  public void restartCold() {
    manifest.listNodes().forEach(node -> cluster.getCluster().stop(node.name()));
    listDataDirectories(ProcessClass.NODE).forEach(ConvoyDeployment::evictFiles);
    cluster.getCluster().up();
    cluster
        .getCluster()
        .readManifest()
        .listNodes()
        .forEach(node -> processes.add(findProcess(node)));
  }

  @Override
  public Topology getTopology() {
    List<Region> regions =
        manifest.regions().stream()
            .map(
                region ->
                    new Region(
                        region.name(),
                        region.nodes().stream().map(node -> URI.create(node.url())).toList()))
            .toList();
    return new Topology(regions, true, false, "");
  }

  @Override
  public List<LocalProcess> listProcesses() {
    return processes;
  }

  @Override
  public List<Path> listDataDirectories(ProcessClass processClass) {
    return switch (processClass) {
      case NODE -> manifest.listNodes().stream().map(node -> Path.of(node.dataDir())).toList();
      case STORE ->
          manifest.regions().stream().map(region -> Path.of(region.store().dataDir())).toList();
      case EMULATOR -> List.of();
    };
  }

  @Override
  public NetworkCounters readNetworkCounters() {
    Traffic traffic = cluster.getCluster().getTraffic();
    List<String> metrics = readMetrics();
    return new NetworkCounters(
        (double) traffic.crossZoneBytes(),
        (double) traffic.crossRegionBytes(),
        (double) traffic.objectStoreBytes(),
        sumMetric(metrics, "convoy_bulk_requests_total"),
        sumMetric(metrics, "convoy_bulk_primary_requests_total"),
        sumMetric(metrics, "convoy_transport_messages_total"));
  }

  @Override
  public boolean hasUnindexedCopies() {
    return sumMetric(readMetrics(), "convoy_term_directory_uncovered_copies") > 0;
  }

  @Override
  public void close() {
    cluster.close();
  }

  private static LocalProcess findProcess(ClusterManifest.Member member) {
    ProcessClass processClass =
        switch (member) {
          case ClusterManifest.Node _ -> ProcessClass.NODE;
          case ClusterManifest.Store _ -> ProcessClass.STORE;
          case ClusterManifest.Emulator _ -> ProcessClass.EMULATOR;
        };
    return new LocalProcess(
        member.name(), processClass, ProcessHandle.of(requireNonNull(member.pid())).orElseThrow());
  }

  /** Returns no lines after a kill, which resets the node's counters. */
  private List<String> readMetrics() {
    return hasKilledNode
        ? List.of()
        : manifest.listNodes().parallelStream()
            .flatMap(node -> node.createClient().send("GET", "/metrics", null).body().lines())
            .toList();
  }

  private static double sumMetric(List<String> lines, String name) {
    return lines.stream()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  /** GNU dd drops a file from the page cache without privileges. */
  private static void evictFiles(Path directory) {
    try {
      int status =
          new ProcessBuilder(
                  "find",
                  directory.toString(),
                  "-type",
                  "f",
                  "-exec",
                  "sh",
                  "-ec",
                  "for file; do dd if=\"$file\" iflag=nocache count=0 status=none; done",
                  "sh",
                  "{}",
                  "+")
              .inheritIO()
              .start()
              .onExit()
              .join()
              .exitValue();
      if (status != 0) {
        throw new IOException("evicting " + directory + " ended with status " + status);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
