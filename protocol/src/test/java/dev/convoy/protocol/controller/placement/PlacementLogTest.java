package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.SetNodeDraining;
import dev.convoy.protocol.controller.ControllerFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlacementLogTest {
  private final ControllerFixture cluster = new ControllerFixture("home", 3);
  private String primary;
  private long shardCount;

  @BeforeEach
  void createStreams() {
    cluster.putStreamTemplate("{}");
    cluster.createStreams(90);
    cluster.runUntilStable();
    cluster.getController().takePlacementLog();
    primary = cluster.getState().shards().values().iterator().next().getPrimary();
    shardCount =
        cluster.getState().shards().values().stream()
            .filter(shard -> shard.getPrimary().equals(primary))
            .count();
  }

  @Test
  void failoverHasOneLinePerSuccessor() {
    cluster.setAlive(primary, false);

    assertLines("election", "the primary is unreachable");
    assertThat(cluster.getController().takePlacementLog()).isEmpty();
  }

  @Test
  void handoverHasLinesForItsRequestAndItsElection() {
    cluster.execute(
        Command.newBuilder()
            .setSetNodeDraining(SetNodeDraining.newBuilder().setNode(primary).setDraining(true)));
    cluster.advance(Duration.ofSeconds(1));
    assertLines("handover requested", "the primary is draining");

    cluster.stepPrimaries();
    assertLines("election", "the requested handover");
  }

  private void assertLines(String change, String reason) {
    List<String> lines = cluster.getController().takePlacementLog();
    assertThat(lines)
        .hasSizeBetween(1, 2)
        .allMatch(line -> line.startsWith(change + " for write shards from [" + primary + "] to ["))
        .allMatch(line -> line.contains("]: " + reason + "; shards: "));
    assertThat(lines.stream().mapToLong(line -> Long.parseLong(line.replaceAll(".* ", ""))).sum())
        .isEqualTo(shardCount);
  }
}
