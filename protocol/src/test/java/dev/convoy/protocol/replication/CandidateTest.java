package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CandidateTest {
  @Test
  void winnerKeepsTheIncarnationOnlyWithTheFormerPrimarysVote() {
    var network = new TestNetwork(ReplicationSettings.DEFAULT);
    List<String> voters = List.of("a", "b", "c");
    List<TestNetwork.TestNode> nodes = voters.stream().map(network::addNode).toList();
    for (TestNetwork.TestNode node : nodes) {
      node.joinCluster(
          "home",
          IndexInfo.newBuilder().setUuid(1).setShardCount(1),
          ShardPlacement.newBuilder().addAllVoters(voters));
    }
    network.advanceTime(Duration.ofSeconds(1));
    ShardCopy successor = nodes.get(1).replication.node.copies.get(new ShardId(1, 0));

    nodes.subList(1, 3).forEach(node -> node.startTerm(2, "b"));
    network.advanceTime(Duration.ofSeconds(3));
    List<ShardReport> reports = new ArrayList<>();
    successor.getRole().collectReports(true, reports);
    assertThat(successor.isWritable()).isFalse();
    assertThat(reports)
        .map(ShardReport::getKindCase)
        .containsExactly(ShardReport.KindCase.OBSERVED_INCARNATION);

    nodes.getFirst().startTerm(2, "b");
    network.advanceTime(Duration.ofSeconds(1));
    assertThat(successor.isWritable()).isTrue();
  }

  /** Neither a tail source nor an earlier report shows that the stored commit is dispensable. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairDiscardsTheStoredCommitOnlyOnceTheStoreHasShownItsDamage(boolean hasTailSource) {
    var network = new TestNetwork(ReplicationSettings.DEFAULT);
    TestNetwork.TestNode node = network.addNode("a");
    node.isStoreDown = true;
    ShardPlacement.Builder placement =
        ShardPlacement.newBuilder().addVoters("a").setAcceptsDataLoss(true);
    placement.getCommitBuilder().setEnd(500);
    if (hasTailSource) {
      placement.addTailSourcesBuilder().setCluster("home");
    } else {
      placement.addDamagedObjects("manifest");
    }
    node.joinCluster("east", IndexInfo.newBuilder().setUuid(1).setShardCount(1), placement);
    CopyRole candidate = node.replication.node.copies.get(new ShardId(1, 0)).getRole();
    List<ShardReport> reports = new ArrayList<>();

    network.advanceTime(Duration.ofSeconds(30));
    candidate.collectReports(true, reports);
    assertThat(reports).isEmpty();

    node.isStoreDown = false;
    network.advanceTime(Duration.ofSeconds(15));
    candidate.collectReports(true, reports);
    assertThat(reports).map(ShardReport::getKindCase).containsExactly(ShardReport.KindCase.COMMIT);
  }
}
