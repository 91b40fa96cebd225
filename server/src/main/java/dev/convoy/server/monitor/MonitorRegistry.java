package dev.convoy.server.monitor;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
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
  private final Map<String, HealthCheck> healthChecks = new ConcurrentHashMap<>();

  public MonitorRegistry(String clusterName, String nodeName) {
    meters.config().commonTags("cluster", clusterName, "node", nodeName);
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
    healthChecks.put(name, check);
    addGauge("convoy.health.problem", () -> check.findProblem() == null ? 0 : 1, "check", name);
  }

  /** Returns the description of each current problem by the name of its check. */
  public SortedMap<String, String> listProblems() {
    SortedMap<String, String> problems = new TreeMap<>();
    healthChecks.forEach(
        (name, check) -> {
          String problem = check.findProblem();
          if (problem != null) {
            problems.put(name, problem);
          }
        });
    return problems;
  }

  /** A condition that needs an operator's attention. */
  @FunctionalInterface
  public interface HealthCheck {
    /** Returns a sentence that names the cause, or null if there is no problem. */
    @Nullable String findProblem();
  }
}
