package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No index of a {@link TestNetwork} ever finishes applying a record. */
class UnappliedRecordTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  @Test
  void failedCopyGetsNoCommittedRecordThatItsNewPrimaryHasNotApplied() {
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
    nodes
        .getFirst()
        .replication
        .append(SHARD_ID, RecordBatch.ofRecord(0, 1, 1, 1, RequestId.INTERNAL, new ByteWriter(0)));
    network.advanceTime(Duration.ofSeconds(1));

    NodeContext failedNode = nodes.getLast().replication.node;
    ShardCopy failed = failedNode.copies.get(SHARD_ID);
    failedNode.damagedShards.restoreDamage(SHARD_ID, new LostLog(1, 1, 1));
    nodes.forEach(node -> node.startTerm(2, "b"));
    failed.handleEvent(
        () ->
            failed.replaceWith(
                new RecoveredCopy(SHARD_ID, 0, 0, 0), failedNode.host.createCopy(SHARD_ID), false));
    network.advanceTime(Duration.ofSeconds(5));

    assertThat(nodes.get(1).replication.node.copies.get(SHARD_ID).isWritable()).isTrue();
    assertThat(failedNode.copies.get(SHARD_ID).log.getEnd()).isZero();
  }
}
