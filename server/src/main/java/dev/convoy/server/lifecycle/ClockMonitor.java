package dev.convoy.server.lifecycle;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClockTimes;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures how far wall clocks are apart. A cluster's time is the median of its controllers'
 * clocks. Every node compares its own clock with that, and every controller compares that with the
 * time of each remote cluster. Metrics, the log and the expiry of API keys use the result.
 */
final class ClockMonitor {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  private static final Logger LOGGER = LoggerFactory.getLogger(ClockMonitor.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final long MAX_READING_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long MAX_OFFSET_SECONDS = 30;

  /** Another clock's time, which is extrapolated with this node's monotonic clock. */
  private record Reading(long wallMillis, long readAtNanos) {
    long getCurrentMillis() {
      return wallMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - readAtNanos);
    }

    boolean isExpired() {
      return System.nanoTime() - readAtNanos > MAX_READING_AGE_NANOS;
    }
  }

  private final NodeConfig config;
  private final Transport transport;
  private final MetadataService metadata;
  private final MonitorRegistry monitor;
  private final Map<String, Reading> readingsByController = new ConcurrentHashMap<>();
  private final Map<String, Reading> readingsByCluster = new ConcurrentHashMap<>();

  // Confined to the polling thread.
  private final Set<String> clustersWithGauge = new HashSet<>();
  private final Set<String> skewedClocks = new HashSet<>();
  private int pollCount;

  ClockMonitor(
      NodeConfig config, Transport transport, MetadataService metadata, MonitorRegistry monitor) {
    this.config = config;
    this.transport = transport;
    this.metadata = metadata;
    this.monitor = monitor;
    monitor.addGauge("convoy.clock.offset.seconds", this::getNodeOffsetSeconds);
    monitor.addHealthCheck("remote_seeds", this::findWrongSeed);
    // The series of the own cluster lets a dashboard find the metric before any remote exists.
    clustersWithGauge.add(config.clusterName());
    monitor.addGauge(
        "convoy.remote.clock.offset.seconds", () -> 0, "remote_cluster", config.clusterName());
    transport.registerRequestHandler(
        Action.CLOCK_READ,
        (_, _) ->
            CompletableFuture.completedFuture(
                ClockTimes.newBuilder()
                    .setNodeMillis(System.currentTimeMillis())
                    .setClusterMillis(getClusterMillis())
                    .build()
                    .toByteArray()));
  }

  /** Logs the offsets that have crossed the limit, and requests new readings. Does not block. */
  void pollClocks() {
    readingsByController.values().removeIf(Reading::isExpired);
    readingsByCluster.values().removeIf(Reading::isExpired);
    logOffsetChange("node [" + config.nodeName() + "]", getNodeOffsetSeconds());
    ClusterState state = metadata.getState();
    ClusterInfo cluster = state.cluster();
    List<String> controllers =
        cluster.getControllersCount() > 0
            ? cluster.getControllersList()
            : config.controllers().stream().map(NodeConfig.Controller::name).toList();
    for (String name : controllers) {
      NodeInfo node = state.nodes().get(name);
      if (node != null) {
        readClock(
            config.clusterName(),
            node.getTransportAddress(),
            ClockTimes::getNodeMillis,
            reading -> readingsByController.put(name, reading));
      }
    }
    if (controllers.contains(config.nodeName())) {
      pollCount++;
      ClusterSettings.getRemoteSeeds(cluster).forEach(this::pollRemoteCluster);
    }
  }

  private void pollRemoteCluster(String name, List<String> seeds) {
    if (clustersWithGauge.add(name)) {
      monitor.addGauge(
          "convoy.remote.clock.offset.seconds",
          () -> getRemoteOffsetSeconds(name),
          "remote_cluster",
          name);
    }
    logOffsetChange("cluster [" + name + "]", getRemoteOffsetSeconds(name));
    readClock(
        name,
        seeds.get(Math.floorMod(pollCount, seeds.size())),
        ClockTimes::getClusterMillis,
        reading -> readingsByCluster.put(name, reading));
  }

  /** The polls keep each controller connected to every seed, so its cluster is known here. */
  private @Nullable String findWrongSeed() {
    for (var remote : ClusterSettings.getRemoteSeeds(metadata.getState().cluster()).entrySet()) {
      for (String seed : remote.getValue()) {
        String actual = transport.findConnectedCluster(seed);
        if (actual != null && !actual.equals(remote.getKey())) {
          return "[cluster.remote.%s.seeds] has [%s], which is a node of cluster [%s]"
              .formatted(remote.getKey(), seed, actual);
        }
      }
    }
    return null;
  }

  /** A failed request yields no reading, and the previous one expires. */
  private void readClock(
      String cluster,
      String address,
      ToLongFunction<ClockTimes> selectMillis,
      Consumer<Reading> consumer) {
    long sentAtNanos = System.nanoTime();
    var _ =
        transport
            .requestFromCluster(cluster, address, Action.CLOCK_READ, new byte[0], REQUEST_TIMEOUT)
            .thenAccept(
                response -> {
                  try {
                    long millis = selectMillis.applyAsLong(ClockTimes.parseFrom(response));
                    consumer.accept(
                        new Reading(millis, sentAtNanos + (System.nanoTime() - sentAtNanos) / 2));
                  } catch (InvalidProtocolBufferException malformed) {
                    LOGGER.debug("malformed clock reading from [{}]", address, malformed);
                  }
                });
  }

  /** Between two middle values, the time nearest to this node's clock is the median. */
  long getClusterMillis() {
    long localMillis = System.currentTimeMillis();
    long[] times =
        readingsByController.values().stream()
            .mapToLong(Reading::getCurrentMillis)
            .sorted()
            .toArray();
    return times.length == 0
        ? localMillis
        : Math.clamp(localMillis, times[(times.length - 1) / 2], times[times.length / 2]);
  }

  private double getNodeOffsetSeconds() {
    return (System.currentTimeMillis() - getClusterMillis()) / 1e3;
  }

  private double getRemoteOffsetSeconds(String cluster) {
    Reading reading = readingsByCluster.get(cluster);
    return reading == null ? 0 : (reading.getCurrentMillis() - getClusterMillis()) / 1e3;
  }

  private void logOffsetChange(String clock, double offsetSeconds) {
    if (Math.abs(offsetSeconds) <= MAX_OFFSET_SECONDS) {
      skewedClocks.remove(clock);
    } else if (skewedClocks.add(clock)) {
      LOGGER.warn(
          "clock skew: the wall clock of {} is {} s {} that of cluster [{}]",
          clock,
          Math.round(Math.abs(offsetSeconds)),
          offsetSeconds > 0 ? "ahead of" : "behind",
          config.clusterName());
    }
  }
}
