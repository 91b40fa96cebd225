package dev.convoy.server.admin;

import dev.convoy.model.Epochs;
import dev.convoy.model.proto.LinkTraffic;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.admin.TrafficReport.LinkKind;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.http.HttpServer;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** This node's Prometheus metrics. No label holds an index or shard, so their number is fixed. */
public final class NodeMetrics implements HttpServer.ResponseObserver {
  private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";
  private static final Duration[] LATENCY_BUCKETS =
      LongStream.of(1, 5, 10, 25, 50, 100, 250, 1000, 5000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry;
  private final MonitorRegistry monitor;
  private final Map<ResponseKey, Timer> timers = new ConcurrentHashMap<>();
  private final ShardService shards;
  private final NodeConfig config;
  private final NodeStatisticsService.Sources sources;

  /** The copies at the current scrape, which visits each of them once. */
  private volatile CopySummary copies = new CopySummary(List.of());

  public NodeMetrics(
      NodeConfig config,
      MonitorRegistry monitor,
      MetadataService metadata,
      ShardService shards,
      NodeStatisticsService.Sources sources) {
    this.shards = shards;
    this.config = config;
    this.sources = sources;
    this.monitor = monitor;
    registry = monitor.getMeters();
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    monitor.addGauge("convoy.disk.free.bytes", sources.disk()::getFreeBytes);
    monitor.addGauge("convoy.disk.size.bytes", sources.disk()::getTotalBytes);
    addClusterGauges(metadata);
    addCopyGauges();
  }

  @Override
  public void onResponse(Route route, int status, long elapsedNanos) {
    timers
        .computeIfAbsent(new ResponseKey(route.pattern(), status), this::createTimer)
        .record(elapsedNanos, TimeUnit.NANOSECONDS);
  }

  /** Reads files under {@code /proc}, so it must not run on an I/O thread. */
  public synchronized RestResponse scrape() {
    for (LinkTraffic traffic : sources.traffic().get()) {
      setTrafficCounter("convoy.traffic.bytes", traffic, traffic.getBytes());
      if (traffic.getMessageCount() > 0) {
        setTrafficCounter("convoy.transport.messages", traffic, traffic.getMessageCount());
      }
    }
    copies = new CopySummary(shards.listCopies());
    return RestResponse.ofText(CONTENT_TYPE, registry.scrape());
  }

  private void setTrafficCounter(String name, LinkTraffic traffic, long total) {
    Counter counter =
        Counter.builder(name)
            .tag("kind", LinkKind.classify(config.clusterName(), config.zone(), traffic).toString())
            .tag("peer_cluster", traffic.getCluster())
            .tag("peer_zone", traffic.getZone())
            .tag("purpose", traffic.getPurpose())
            .register(registry);
    counter.increment(total - counter.count());
  }

  private void addClusterGauges(MetadataService metadata) {
    monitor.addGauge("convoy.cluster.state.version", () -> metadata.getState().version());
    monitor.addGauge(
        "convoy.cluster.epoch", () -> Epochs.getNumber(metadata.getState().cluster().getEpoch()));
    monitor.addGauge(
        "convoy.catalog.used.bytes", () -> metadata.getState().catalogSize().getTotalBytes());
    monitor.addGauge("convoy.cluster.nodes", () -> metadata.getState().nodes().size());
    monitor.addGauge(
        "convoy.cluster.live.nodes",
        () -> metadata.getState().nodes().values().stream().filter(NodeInfo::getAlive).count());
    monitor.addGauge("convoy.cluster.writable", () -> metadata.findWriteObstacle() == null ? 1 : 0);
  }

  private void addCopyGauges() {
    for (ShardService.State state : ShardService.State.values()) {
      monitor.addGauge(
          "convoy.copies",
          () -> copies.countsByState.getOrDefault(state, 0),
          "state",
          state.name().toLowerCase(Locale.ROOT));
    }
    monitor.addGauge("convoy.primaries", () -> copies.primaryCount);
    monitor.addGauge(
        "convoy.max.staleness.seconds",
        () -> {
          long nanos = copies.maxStalenessNanos;
          return nanos == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : nanos / 1e9;
        });
  }

  private Timer createTimer(ResponseKey key) {
    return Timer.builder("convoy.http.requests")
        .tag("route", key.pattern)
        .tag("status", Integer.toString(key.status))
        .serviceLevelObjectives(LATENCY_BUCKETS)
        .register(registry);
  }

  private static final class CopySummary {
    final Map<ShardService.State, Integer> countsByState = new EnumMap<>(ShardService.State.class);
    int primaryCount;
    long maxStalenessNanos;

    CopySummary(Collection<? extends LocalCopy> copies) {
      for (LocalCopy copy : copies) {
        ShardService.State state = copy.getState();
        countsByState.merge(state, 1, Integer::sum);
        primaryCount += copy.isActivePrimary() ? 1 : 0;
        if (state == ShardService.State.STARTED) {
          maxStalenessNanos = Math.max(maxStalenessNanos, copy.getStalenessNanos());
        }
      }
    }
  }

  private record ResponseKey(String pattern, int status) {}
}
