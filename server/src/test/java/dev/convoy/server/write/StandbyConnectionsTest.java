package dev.convoy.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbyConnectionsTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  private final List<String> writeAddresses = new ArrayList<>();
  private final List<String> probeAddresses = new ArrayList<>();
  private final StandbyConnections connections =
      new StandbyConnections(
          "node-5",
          (address, action) ->
              (action == Action.SHARD_WRITE ? writeAddresses : probeAddresses).add(address));

  @Test
  void connectsToTheLiveVotersOnceTheSetHasStarted() {
    ClusterState state = createState(StandbyConnections.MIN_NODE_COUNT);

    sendWrite(state, Duration.ZERO);
    sendWrite(state, StandbyConnections.MIN_DELAY.minusNanos(1));
    assertThat(writeAddresses).doesNotContain("host:0", "host:1");
    assertThat(probeAddresses).isEmpty();

    sendWrite(state, StandbyConnections.MAX_DELAY);
    sendWrite(state, StandbyConnections.MAX_DELAY.plusSeconds(1));
    assertThat(writeAddresses).containsOnlyOnce("host:0", "host:1").doesNotContain("host:2");
    assertThat(probeAddresses).containsExactly("host:0", "host:1");
  }

  @Test
  void connectsToEveryLiveDataNodeOneAtATime() {
    ClusterState state = createState(StandbyConnections.MIN_NODE_COUNT);

    // All of these writes precede MIN_DELAY, so only the sweep connects.
    for (int step = 0; step < 20; step++) {
      sendWrite(state, StandbyConnections.SWEEP_INTERVAL.multipliedBy(step).dividedBy(2));
      assertThat(writeAddresses).hasSize(step / 2 + 1);
    }

    assertThat(writeAddresses)
        .startsWith("host:6")
        .doesNotHaveDuplicates()
        .doesNotContain("host:2", "host:3");
  }

  @Test
  void veryLargeClusterConnectsOnlyToVoters() {
    ClusterState state = createState(StandbyConnections.MAX_SWEPT_NODE_COUNT + 1);

    sendWrite(state, Duration.ZERO);
    sendWrite(state, StandbyConnections.MAX_DELAY);

    assertThat(writeAddresses).containsExactly("host:0", "host:1");
  }

  @Test
  void smallClusterOpensNoConnection() {
    ClusterState state = createState(StandbyConnections.MIN_NODE_COUNT - 1);

    sendWrite(state, Duration.ZERO);
    sendWrite(state, StandbyConnections.MAX_DELAY);

    assertThat(writeAddresses).isEmpty();
    assertThat(probeAddresses).isEmpty();
  }

  private void sendWrite(ClusterState state, Duration time) {
    connections.onWriteSent(state, "node-0", SHARD_ID, time.toNanos());
  }

  /** The shard's third voter is dead, and the next node holds no data. */
  private static ClusterState createState(int nodeCount) {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder().setVersion(1);
    for (int number = 0; number < nodeCount; number++) {
      delta.addNodes(
          NodeInfo.newBuilder()
              .setName("node-" + number)
              .setTransportAddress("host:" + number)
              .setHoldsData(number != 3)
              .setAlive(number != 2));
    }
    delta.addShards(
        ShardPlacement.newBuilder()
            .setKey(SHARD_ID.toKey())
            .setPrimary("node-0")
            .addAllVoters(List.of("node-0", "node-1", "node-2")));
    return ClusterState.EMPTY.apply(delta.build());
  }
}
