package dev.convoy.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.proto.HealthProblem;
import dev.convoy.model.proto.NodeInfo.DiskLevel;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.copy.DiskSpace;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.runtime.NodeExecutors;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskMonitorTest {
  @Test
  void fullDiskIsReportedAndStopsTheCopies(@TempDir Path directory) throws IOException {
    String yaml = "{data_dir: ., limits: {low_free_disk: 999999tb, min_free_disk: 999999tb}}";
    var metadata = new ScriptedMetadata("node-0");
    var monitor = new MonitorRegistry("home", "node-0");
    var space = new DiskSpace();
    try (var executors = new NodeExecutors(monitor);
        var _ =
            new DiskMonitor(
                ConfigParser.parse(yaml, directory), metadata, space, executors, monitor)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> !metadata.listCommands().isEmpty());
    }
    assertThat(metadata.listCommands().getFirst().getSetDiskLevel().getLevel())
        .isEqualTo(DiskLevel.FULL);
    assertThat(space.isExhausted()).isTrue();
    assertThat(monitor.listProblems()).map(HealthProblem::getCheck).containsExactly("disk_full");
  }
}
