package dev.convoy.server.rest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each node's name is its session id. */
class StartupDiversionTest {
  private static final int NODE_COUNT = StartupDiversion.MIN_NODE_COUNT;

  @Test
  void restartedZoneDivertsForAMinute() {
    ClusterState state = createState(NODE_COUNT, node -> node);

    assertThat(listDivertingNodes(state, Duration.ofSeconds(59))).contains(9, 10, 11, 12);
    assertThat(listDivertingNodes(state, Duration.ofSeconds(60))).isEmpty();
  }

  @Test
  void mostNodesTakeWritesAfterAStartOfAll() {
    assertThat(listDivertingNodes(createState(NODE_COUNT, node -> node), Duration.ZERO))
        .containsExactly(8, 9, 10, 11, 12);
  }

  @Test
  void nodeDivertsBeforeItsRegistration() {
    ClusterState state = createState(NODE_COUNT, node -> node.setAlive(node.getSessionId() > 1));

    assertThat(listDivertingNodes(state, Duration.ZERO)).contains(1);
  }

  @Test
  void noNodeDivertsToDeadOrImpairedNodes() {
    ClusterState state =
        createState(
            NODE_COUNT,
            node ->
                node.getSessionId() <= 3
                    ? node.setAlive(false)
                    : node.setImpairment(
                        node.getSessionId() <= 6
                            ? NodeInfo.Impairment.CPU_STEAL
                            : NodeInfo.Impairment.NONE));

    assertThat(listDivertingNodes(state, Duration.ZERO)).isEmpty();
  }

  @Test
  void smallClusterDivertsNothing() {
    assertThat(listDivertingNodes(createState(NODE_COUNT - 1, node -> node), Duration.ZERO))
        .isEmpty();
  }

  private static ClusterState createState(int nodeCount, UnaryOperator<NodeInfo.Builder> update) {
    var delta = MetadataDelta.newBuilder().setVersion(1);
    for (int sessionId = 1; sessionId <= nodeCount; sessionId++) {
      delta.addNodes(
          update.apply(
              NodeInfo.newBuilder()
                  .setName(String.valueOf(sessionId))
                  .setSessionId(sessionId)
                  .setAlive(true)));
    }
    return ClusterState.EMPTY.apply(delta.build());
  }

  private static List<Integer> listDivertingNodes(ClusterState state, Duration timeSinceJoin) {
    return IntStream.rangeClosed(1, state.nodes().size())
        .filter(
            id -> StartupDiversion.shouldDivertClients(state, String.valueOf(id), timeSinceJoin))
        .boxed()
        .toList();
  }
}
