package dev.convoy.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbyConnectionsTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  private final List<String> addresses = new ArrayList<>();
  private final StandbyConnections connections = new StandbyConnections(addresses::add);

  @Test
  void connectsToTheLiveVotersOnceTheSetHasStarted() {
    ClusterState state = createState(StandbyConnections.MIN_NODE_COUNT);

    sendWrite(state, Duration.ZERO);
    sendWrite(state, StandbyConnections.MIN_DELAY.minusNanos(1));
    assertThat(addresses).isEmpty();

    sendWrite(state, StandbyConnections.MAX_DELAY);
    sendWrite(state, StandbyConnections.MAX_DELAY.plusSeconds(1));
    assertThat(addresses).containsExactly("host:0", "host:1");
  }

  @Test
  void smallClusterOpensNoConnection() {
    ClusterState state = createState(StandbyConnections.MIN_NODE_COUNT - 1);

    sendWrite(state, Duration.ZERO);
    sendWrite(state, StandbyConnections.MAX_DELAY);

    assertThat(addresses).isEmpty();
  }

  private void sendWrite(ClusterState state, Duration time) {
    connections.onWriteSent(state, "node-0", SHARD_ID, time.toNanos());
  }

  /** The shard's third voter is dead. */
  private static ClusterState createState(int nodeCount) {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder().setVersion(1);
    for (int number = 0; number < nodeCount; number++) {
      delta.addNodes(
          NodeInfo.newBuilder()
              .setName("node-" + number)
              .setTransportAddress("host:" + number)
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
