package dev.convoy.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cli.emulator.EmulatorConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterLayoutTest {
  @ParameterizedTest
  @CsvSource({"1,1", "2,2", "3,3", "3,55", "1,249"})
  void assignsDistinctPortsWithinOneThousandOfTheBase(int regionCount, int nodesPerRegion) {
    var layout = new ClusterLayout(regionCount, nodesPerRegion, 9200);
    EmulatorConfig config = new ConfigGenerator(layout).generateEmulatorConfig();
    List<Integer> ports = new ArrayList<>(List.of(config.controlPort()));
    config.hosts().forEach(host -> ports.add(host.port()));
    config.listeners().forEach(listener -> ports.add(listener.port()));
    for (String region : layout.listRegions()) {
      layout.listNodes(region).forEach(node -> ports.add(layout.getHttpPort(node)));
    }
    assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port >= 9200 && port <= 10_199);
  }

  @Test
  void rejectsMoreNodesThanThePortRangeHolds() {
    assertThatThrownBy(() -> new ClusterLayout(3, 56, 9200))
        .hasMessage("--nodes must be between 1 and 55 with --regions 3, got 56");
  }

  @Test
  void concurrentReservationsDoNotOverlap() {
    try (var first = PortReservation.reserve(3, 3);
        var second = PortReservation.reserve(3, 3)) {
      int portCount = first.getLayout().getControlPort() - first.getLayout().basePort() + 1;
      assertThat(Math.abs(second.getLayout().basePort() - first.getLayout().basePort()))
          .isGreaterThan(portCount);
    }
  }
}
