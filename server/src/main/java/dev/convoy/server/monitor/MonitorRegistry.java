package dev.convoy.server.monitor;

import dev.convoy.model.proto.HealthProblem;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's metrics and health checks. Thread-safe. Registered functions run on any thread and
 * must not block. No tag may hold an index or a shard, so that the number of series is bounded.
 */
public final class MonitorRegistry {
  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final List<RegisteredCheck> healthChecks = new CopyOnWriteArrayList<>();
  private final String nodeName;
  private final WriteStageTimers writeStages;

  public MonitorRegistry(String clusterName, String nodeName) {
    this.nodeName = nodeName;
    meters.config().commonTags("cluster", clusterName, "node", nodeName);
    writeStages = new WriteStageTimers(meters);
  }

  public WriteStageTimers getWriteStages() {
    return writeStages;
  }

  public PrometheusMeterRegistry getMeters() {
    return meters;
  }

  public void addCounter(String name, LongSupplier value, String... tags) {
    // Micrometer holds the observed object weakly and the function strongly.
    FunctionCounter.builder(name, this, _ -> (double) value.getAsLong())
        .tags(tags)
        .register(meters);
  }

  public void addGauge(String name, Supplier<Number> value, String... tags) {
    Gauge.builder(name, value).tags(tags).register(meters);
  }

  /**
   * While {@code check} finds a problem, cluster health is at best yellow and lists it, and the
   * gauge {@code convoy_health_problem} with the tag {@code check=name} is 1.
   */
  public void addHealthCheck(String name, HealthCheck check) {
    addCheck(new RegisteredCheck(name, check, Severity.WARNING));
  }

  /** As {@link #addHealthCheck}, for a problem that stops writes and so makes the cluster red. */
  public void addCriticalHealthCheck(String name, HealthCheck check) {
    addCheck(new RegisteredCheck(name, check, Severity.CRITICAL));
  }

  /** As {@link #addHealthCheck}, for a problem that leaves the cluster's status as it is. */
  public void addInformationalHealthCheck(String name, HealthCheck check) {
    addCheck(new RegisteredCheck(name, check, Severity.INFORMATIONAL));
  }

  public List<HealthProblem> listProblems() {
    List<HealthProblem> problems = new ArrayList<>();
    for (RegisteredCheck registered : healthChecks) {
      String reason = registered.check.findProblem();
      if (reason != null) {
        problems.add(
            HealthProblem.newBuilder()
                .setNode(nodeName)
                .setCheck(registered.name)
                .setReason(reason)
                .setCritical(registered.severity == Severity.CRITICAL)
                .setInformational(registered.severity == Severity.INFORMATIONAL)
                .build());
      }
    }
    return problems;
  }

  /** Checks with the same name share one gauge, because Micrometer would ignore a second one. */
  private synchronized void addCheck(RegisteredCheck registered) {
    String name = registered.name;
    boolean hasGauge = healthChecks.stream().anyMatch(other -> other.name.equals(name));
    healthChecks.add(registered);
    if (!hasGauge) {
      addGauge("convoy.health.problem", () -> hasProblem(name) ? 1 : 0, "check", name);
    }
  }

  private boolean hasProblem(String name) {
    return healthChecks.stream()
        .anyMatch(
            registered -> registered.name.equals(name) && registered.check.findProblem() != null);
  }

  private record RegisteredCheck(String name, HealthCheck check, Severity severity) {}

  private enum Severity {
    INFORMATIONAL,
    WARNING,
    CRITICAL
  }

  /** A condition that needs an operator's attention. */
  @FunctionalInterface
  public interface HealthCheck {
    /** Returns a sentence that names the cause, or null if there is no problem. */
    @Nullable String findProblem();
  }
}
