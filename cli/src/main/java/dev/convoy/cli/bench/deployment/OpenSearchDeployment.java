package dev.convoy.cli.bench.deployment;

import dev.convoy.cli.bench.load.Region;
import dev.convoy.cli.bench.load.Topology;
import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.Polling;
import dev.convoy.cli.local.PortReservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.lucene.util.IOUtils;

/**
 * Three independent OpenSearch clusters on loopback, without injected latency. Every node counts as
 * its own zone, so all transport bytes are cross-zone.
 */
public final class OpenSearchDeployment implements Deployment {
  private final LaunchOptions options;
  private final boolean replicatesSegments;
  private final boolean compresses;
  private final Path directory;
  private final PortReservation ports;
  private final List<Region> regions = new ArrayList<>();
  private final List<LocalProcess> processes = new CopyOnWriteArrayList<>();

  public OpenSearchDeployment(
      LaunchOptions options, Path installation, boolean replicatesSegments, boolean compresses)
      throws IOException {
    this.options = options;
    this.replicatesSegments = replicatesSegments;
    this.compresses = compresses;
    var launcher = new OpenSearchLauncher(installation.toAbsolutePath(), options.nodeJvmOptions());
    directory =
        Files.createTempDirectory(Files.createDirectories(options.parentDirectory()), "opensearch-")
            .toAbsolutePath();
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    System.err.println("Starting OpenSearch in " + directory);
    ports = PortReservation.reserve(options.regionCount(), options.nodesPerRegion());
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    for (String name : LaunchOptions.REGION_NAMES.subList(0, options.regionCount())) {
      regions.add(launchRegion(launcher, name));
    }
    regions.forEach(this::waitUntilFormed);
  }

  private Region launchRegion(OpenSearchLauncher launcher, String region) throws IOException {
    var urls = new ArrayList<URI>();
    int firstPort = ports.getLayout().basePort() + 2 * processes.size();
    for (int index = 0; index < options.nodesPerRegion(); index++) {
      int httpPort = firstPort + 2 * index;
      String name = region + "-" + index;
      Process process =
          launcher.launchNode(
              directory.resolve(name), formatSettings(region, index, httpPort, firstPort + 1));
      processes.add(new LocalProcess(name, ProcessClass.NODE, process.toHandle()));
      urls.add(URI.create("http://127.0.0.1:" + httpPort));
    }
    return new Region(region, urls);
  }

  private String formatSettings(String region, int index, int httpPort, int seedPort) {
    return """
      cluster.name: %1$s
      node.name: %1$s-%2$d
      network.host: 127.0.0.1
      http.port: %3$d
      transport.port: %4$d
      discovery.seed_hosts: ["127.0.0.1:%5$d"]
      cluster.initial_cluster_manager_nodes: [%1$s-0]
      transport.compress: %6$b
      cluster.max_shards_per_node: 100000
      cluster.routing.allocation.disk.threshold_enabled: false
      cluster.routing.allocation.balance.prefer_primary: true
      cluster.routing.allocation.node_concurrent_recoveries: 64
      cluster.routing.allocation.node_initial_primaries_recoveries: 64
      indices.recovery.max_bytes_per_sec: 2gb
      thread_pool.write.queue_size: 200000
      thread_pool.search.queue_size: 20000
      """
        .formatted(region, index, httpPort, httpPort + 1, seedPort, compresses);
  }

  private void waitUntilFormed(Region region) {
    Polling.waitUntil(
        "OpenSearch cluster " + region.name() + " has formed",
        Duration.ofMinutes(5),
        () -> {
          for (LocalProcess process : processes) {
            if (!process.handle().isAlive()) {
              throw new IllegalStateException(
                  "OpenSearch node "
                      + process.name()
                      + " exited; --keep-files retains its output.log");
            }
          }
          return createClient(region).get("/_cluster/health").path("number_of_nodes").asInt()
              == options.nodesPerRegion();
        });
  }

  @Override
  public Topology getTopology() {
    // Searching the receiving node's own copy saves OpenSearch a hop and its cross-zone bytes.
    return new Topology(regions, false, compresses, "?preference=_local");
  }

  @Override
  public Map<String, String> getIndexSettings() {
    return Map.of(
        "index.number_of_shards", "1",
        "index.number_of_replicas", Integer.toString(options.getCopiesPerRegion() - 1),
        "index.refresh_interval", "1s",
        "index.translog.durability", "request",
        "index.replication.type", replicatesSegments ? "SEGMENT" : "DOCUMENT");
  }

  @Override
  public List<LocalProcess> listProcesses() {
    return processes;
  }

  @Override
  public List<Path> listDataDirectories(ProcessClass processClass) {
    return processes.stream()
        .filter(process -> process.processClass() == processClass)
        .map(process -> directory.resolve(process.name(), "data"))
        .toList();
  }

  @Override
  public NetworkCounters readNetworkCounters() {
    double sentBytes =
        regions.stream()
            .flatMap(
                region ->
                    createClient(region).get("/_nodes/stats/transport").path("nodes").valueStream())
            .mapToDouble(node -> node.path("transport").path("tx_size_in_bytes").asDouble())
            .sum();
    return new NetworkCounters(sentBytes, 0, 0, Double.NaN, Double.NaN, Double.NaN);
  }

  @Override
  public synchronized void close() {
    processes.forEach(process -> process.handle().destroyForcibly());
    processes.forEach(process -> process.handle().onExit().join());
    try (ports) {
      if (!options.retainsFiles()) {
        IOUtils.rm(directory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static RestClient createClient(Region region) {
    return new RestClient(region.urls().getFirst().toString());
  }
}
