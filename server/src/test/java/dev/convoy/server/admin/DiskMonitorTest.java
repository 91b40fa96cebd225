package dev.convoy.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.proto.NodeInfo.DiskLevel;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.runtime.TestRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskMonitorTest {
  @ParameterizedTest
  @CsvSource({
    "NORMAL, 1000, NORMAL",
    "NORMAL, 999, LOW",
    "NORMAL, 99, FULL",
    "FULL, 109, FULL",
    "FULL, 110, LOW",
    "LOW, 1099, LOW",
    "LOW, 1100, NORMAL"
  })
  void changesLevelWithHysteresis(DiskLevel current, long freeBytes, DiskLevel expected) {
    assertThat(DiskMonitor.computeLevel(new NodeConfig.Limits(1, 1000, 100), freeBytes, current))
        .isEqualTo(expected);
  }

  @Test
  void reportsAFullDiskToTheController(@TempDir Path directory) throws IOException {
    String yaml = "{data_dir: ., limits: {low_free_disk: 999999tb, min_free_disk: 999999tb}}";
    var metadata = new ScriptedMetadata("node-0");
    try (var _ =
        new DiskMonitor(
            ConfigParser.parse(yaml, directory), metadata, TestRuntime.createExecutors())) {
      await().atMost(Duration.ofMinutes(1)).until(() -> !metadata.listCommands().isEmpty());
    }
    assertThat(metadata.listCommands().getFirst().getSetDiskLevel().getLevel())
        .isEqualTo(DiskLevel.FULL);
  }
}
