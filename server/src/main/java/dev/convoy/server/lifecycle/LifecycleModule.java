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
import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's lifecycle health checks, deletion log and clock monitor. */
public final class LifecycleModule implements Closeable {
  private static final int LARGE_INDEX_COUNT = 10_000;

  /**
   * A check visits every index, and most new states only record an upload. The references are weak,
   * so that it retains no earlier catalog.
   */
  private record PolicyCheck(
      WeakReference<?> indices,
      WeakReference<?> resources,
      long checkedAtNanos,
      @Nullable String problem) {
    @SuppressWarnings("ReferenceEquality") // A state shares the maps that it does not change.
    boolean covers(ClusterState state) {
      return resources.get() == state.resources()
          && (indices.get() == state.indicesByName() || mayReuseForOtherIndices(state));
    }

    /** Every rollover changes the indices, and a scan of many takes too long for each scrape. */
    private boolean mayReuseForOtherIndices(ClusterState state) {
      return state.indices().size() >= LARGE_INDEX_COUNT
          && System.nanoTime() - checkedAtNanos < TimeUnit.MINUTES.toNanos(1);
    }
  }

  private final MetadataService metadata;
  private final ClockMonitor clocks;
  private final ScheduledExecutorService scheduler;
  private volatile @Nullable PolicyCheck policyCheck;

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
    PolicyCheck check = policyCheck;
    if (check == null || !check.covers(state)) {
      var policies = new LifecyclePolicies(state);
      check =
          new PolicyCheck(
              new WeakReference<>(state.indicesByName()),
              new WeakReference<>(state.resources()),
              System.nanoTime(),
              state
                  .indexTable()
                  .selectByOutline(outline -> policies.findProblem(outline) != null)
                  .map(policies::findProblem)
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null));
      policyCheck = check;
    }
    return check.problem;
  }
}
