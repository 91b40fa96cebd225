package dev.convoy.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonitorRegistryTest {
  @ParameterizedTest
  @CsvSource({"false, false, 0", "true, false, 1", "false, true, 1", "true, true, 1"})
  void gaugeReportsTheProblemOfAnyCheckWithItsName(
      boolean firstFails, boolean secondFails, double expectedValue) {
    var monitor = new MonitorRegistry("home", "home-0");
    monitor.addHealthCheck("snapshots", () -> firstFails ? "a restore fails" : null);
    monitor.addHealthCheck("snapshots", () -> secondFails ? "a repository fails" : null);
    monitor.addHealthCheck("disk_full", () -> "the disk is full");

    assertThat(
            monitor
                .getMeters()
                .get("convoy.health.problem")
                .tag("check", "snapshots")
                .gauge()
                .value())
        .isEqualTo(expectedValue);
  }
}
