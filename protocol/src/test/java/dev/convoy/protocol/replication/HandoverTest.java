package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandoverTest {
  private static final ShardId SHARD = new ShardId(1, 0);

  private final TestNetwork network = new TestNetwork(ReplicationSettings.DEFAULT);
  private final TestNetwork.TestNode primary = network.addNode("primary");
  private final TestNetwork.TestNode successor = network.addNode("successor");

  @Test
  void successorIsNominatedAsSoonAsItHasTheWholeLog() {
    var index = IndexInfo.newBuilder().setUuid(1).setName("events").setShardCount(1);
    var placement = ShardPlacement.newBuilder().addAllVoters(List.of("primary", "successor"));
    primary.joinCluster("home", index, placement);
    successor.joinCluster("home", index, placement);
    network.advanceTime(Duration.ofSeconds(2));
    primary.updateShards(shard -> shard.setPreferredPrimary("successor"));

    // The tick that stops the writes finds a record which the successor has yet to receive.
    for (int seqNo = 0; !primary.replication.isHandoverPending(); seqNo++) {
      assertThat(listNominees()).isEmpty();
      primary.replication.append(SHARD, createRecord(seqNo));
      network.advanceTime(ReplicationNode.TICK_INTERVAL);
    }

    assertThat(listNominees()).containsExactly("successor");
  }

  private List<String> listNominees() {
    return primary.reports.stream()
        .map(ShardReport.class::cast)
        .filter(ShardReport::hasNominatePrimary)
        .map(ShardReport::getNominatePrimary)
        .toList();
  }

  private static RecordBatch createRecord(long seqNo) {
    var body = new ByteWriter(0);
    body.writeByteArray(new byte[10]);
    return RecordBatch.ofRecord(seqNo, 1, 1, 1, new RequestId(1, seqNo), body);
  }
}
