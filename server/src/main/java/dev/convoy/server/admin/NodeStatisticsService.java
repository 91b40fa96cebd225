package dev.convoy.server.admin;

import com.sun.management.OperatingSystemMXBean;
import dev.convoy.model.proto.HealthProblem;
import dev.convoy.model.proto.LinkTraffic;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeStatistics;
import dev.convoy.model.proto.RecoveryStatus;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.Futures;
import dev.convoy.server.store.RecoveryProgress;
import dev.convoy.transport.Action;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Both ends of {@link Action#NODE_STATISTICS}. */
public final class NodeStatisticsService {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final MetadataService metadata;
  private final NodeClient nodes;
  private final Sources sources;

  public NodeStatisticsService(MetadataService metadata, NodeClient nodes, Sources sources) {
    this.metadata = metadata;
    this.nodes = nodes;
    this.sources = sources;
  }

  /** Never fails: a node that did not answer has default statistics. */
  public CompletableFuture<List<NodeReport>> collectReports() {
    return collectReports(_ -> true);
  }

  public CompletableFuture<List<NodeReport>> collectReports(Predicate<String> nodeNames) {
    return Futures.collectResults(
        metadata.getState().nodes().values().stream()
            .filter(node -> nodeNames.test(node.getName()))
            .map(this::requestReport)
            .toList());
  }

  CompletableFuture<List<HealthProblem>> collectProblems() {
    return collectReports()
        .thenApply(
            reports -> reports.stream().flatMap(report -> report.listProblems().stream()).toList());
  }

  public NodeStatistics readLocalStatistics() {
    Runtime runtime = Runtime.getRuntime();
    return NodeStatistics.newBuilder()
        .addAllTraffic(sources.traffic.get())
        .addAllRecoveries(
            sources.recoveries.get().stream().map(NodeStatisticsService::describeRecovery).toList())
        .addAllProblems(sources.problems.get())
        .setHeapUsedBytes(runtime.totalMemory() - runtime.freeMemory())
        .setHeapMaxBytes(runtime.maxMemory())
        .setDiskFreeBytes(sources.disk.getFreeBytes())
        .setDiskTotalBytes(sources.disk.getTotalBytes())
        .setRelease(
            Objects.requireNonNullElse(getClass().getPackage().getImplementationVersion(), ""))
        .setCpuMillis(
            TimeUnit.NANOSECONDS.toMillis(
                ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                    .getProcessCpuTime()))
        .setUptimeMillis(ManagementFactory.getRuntimeMXBean().getUptime())
        .build();
  }

  private CompletableFuture<NodeReport> requestReport(NodeInfo node) {
    return nodes
        .request(node.getName(), Action.NODE_STATISTICS, new byte[0], TIMEOUT)
        .thenApply(payload -> NodeClient.parse(NodeStatistics.parser(), payload))
        .exceptionally(_ -> NodeStatistics.getDefaultInstance())
        .thenApply(statistics -> new NodeReport(node, statistics));
  }

  private static RecoveryStatus describeRecovery(RecoveryProgress progress) {
    return RecoveryStatus.newBuilder()
        .setKey(progress.shardId().toKey())
        .setSourceCluster(progress.sourceCluster())
        .setStage(progress.stage().name().toLowerCase(Locale.ROOT))
        .setElapsedMillis(progress.elapsedMillis())
        .setTotalFiles(progress.totalFiles())
        .setRecoveredFiles(progress.recoveredFiles())
        .setTotalBytes(progress.totalBytes())
        .setRecoveredBytes(progress.recoveredBytes())
        .setLastError(progress.lastError())
        .build();
  }

  /** Where this node's own figures come from. No supplier blocks. */
  public record Sources(
      Supplier<List<LinkTraffic>> traffic,
      Supplier<List<RecoveryProgress>> recoveries,
      DiskMonitor disk,
      Supplier<List<HealthProblem>> problems) {}

  public record NodeReport(NodeInfo node, NodeStatistics statistics) {
    public boolean hasAnswered() {
      return statistics.getHeapMaxBytes() > 0;
    }

    /** A live node that did not answer may have any problem, so that is itself one. */
    List<HealthProblem> listProblems() {
      if (hasAnswered() || !node.getAlive()) {
        return statistics.getProblemsList();
      }
      return List.of(
          HealthProblem.newBuilder()
              .setNode(node.getName())
              .setCheck("unreachable")
              .setReason("the node counts as alive but did not answer the health request")
              .build());
    }
  }
}
