package dev.convoy.server.lifecycle;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.read.UnindexedReads;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.rest.IndexLookup;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Transport;
import java.io.Closeable;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's lifecycle health checks, deletion log and clock monitor. */
public final class LifecycleModule implements Closeable {
  private final MetadataService metadata;
  private final ClockMonitor clocks;
  private final ScheduledExecutorService scheduler;

  public LifecycleModule(
      NodeConfig config,
      Transport transport,
      MetadataService metadata,
      MonitorRegistry monitor,
      NodeExecutors executors) {
    this.metadata = metadata;
    var deletionLog = new DeletionLog(metadata.getState());
    metadata.addListener(deletionLog);
    monitor.addCounter("convoy.deleted.indices", deletionLog::getDeletedIndexCount);
    monitor.addGauge(
        "convoy.retention.paused.policies",
        () -> new LifecyclePolicies(metadata.getState()).countPausedPolicies());
    monitor.addHealthCheck("lifecycle_policy", this::findPolicyProblem);
    monitor.addHealthCheck("index_template", this::findTemplateProblem);
    monitor.addHealthCheck(
        "split_name", () -> IndexLookup.getSplitNames(metadata.getState()).findProblem());
    monitor.addHealthCheck(
        "unindexed_values", () -> UnindexedReads.findProblem(metadata.getState()));
    monitor.addInformationalHealthCheck(
        "recovered_member",
        () -> IndexLookup.getSplitNames(metadata.getState()).findRecoveredMember());
    clocks = new ClockMonitor(config, transport, metadata, monitor);
    scheduler = executors.createScheduler("clock-monitor");
    var _ =
        scheduler.scheduleWithFixedDelay(
            clocks::pollClocks, 1, ClockMonitor.POLL_INTERVAL.toSeconds(), TimeUnit.SECONDS);
  }

  /** Returns the median of the controllers' wall clocks, or this node's until one has answered. */
  public long getClusterMillis() {
    return clocks.getClusterMillis();
  }

  @Override
  public void close() {
    scheduler.shutdown();
  }

  private @Nullable String findTemplateProblem() {
    return metadata.getState().streams().values().stream()
        .map(StreamInfo::getTemplateProblem)
        .filter(problem -> !problem.isEmpty())
        .findFirst()
        .orElse(null);
  }

  private @Nullable String findPolicyProblem() {
    ClusterState state = metadata.getState();
    var policies = new LifecyclePolicies(state);
    return state
        .indexTable()
        .selectByOutline(outline -> policies.findProblem(outline) != null)
        .map(policies::findProblem)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
