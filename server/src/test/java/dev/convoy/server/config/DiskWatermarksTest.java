package dev.convoy.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.NodeInfo.DiskLevel;
import java.io.File;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskWatermarksTest {
  private static final DiskWatermarks WATERMARKS = new DiskWatermarks(1000, 100);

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
    assertThat(WATERMARKS.computeLevel(freeBytes, current)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false, 50, false", "false, 49, true", "true, 54, true", "true, 55, false"})
  void replicationStopsLaterThanWrites(boolean wasExhausted, long freeBytes, boolean expected) {
    assertThat(WATERMARKS.isExhausted(freeBytes, wasExhausted)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "256, 64, 32",
    "10000, 2048, 512",
    "1000000, 100000, 20000",
    "8000000, 204800, 51200"
  })
  void defaultsScaleWithTheDisk(long totalMebibytes, long lowMebibytes, long minMebibytes) {
    assertThat(DiskWatermarks.compute(new NodeConfig.Limits(1, null, null), totalMebibytes << 20))
        .isEqualTo(new DiskWatermarks(lowMebibytes << 20, minMebibytes << 20));
  }

  @Test
  void reservedBlocksAreNotCapacity() {
    var directory =
        new File("data") {
          @Override
          public long getTotalSpace() {
            return 250;
          }

          @Override
          public long getFreeSpace() {
            return 243;
          }

          @Override
          public long getUsableSpace() {
            return 25;
          }
        };

    assertThat(DiskWatermarks.measureCapacity(directory)).isEqualTo(32);
  }
}
