package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LogRetentionTest implements LogRetention.Host {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  private final TestNetwork network = new TestNetwork(ReplicationSettings.DEFAULT);
  private final TestNetwork.TestNode node = network.addNode("a");
  private final LogRetention retention =
      new LogRetention(node.replication, this, 1 << 20, Long.MAX_VALUE);
  private long currentSegment;
  private long oldestSegment;
  private int flushRequestCount;
  private int erasureCount;

  @Test
  void erasureWaitsForTheFlushesThatItStartsAndRunsOncePerMinute() {
    appendRecord();
    retention.requestErasure(() -> erasureCount++);
    runFor(5);
    assertThat(flushRequestCount).isPositive();
    assertThat(oldestSegment).isZero();
    assertThat(erasureCount).isZero();

    node.flushedEnd = 1;
    retention.requestErasure(() -> erasureCount++);
    runFor(50);
    assertThat(oldestSegment).isOne();
    assertThat(erasureCount).isOne();
    runFor(10);
    assertThat(erasureCount).isEqualTo(2);
  }

  @Test
  void hourlyErasureStopsOnceNothingIsLogged() {
    appendRecord();
    node.flushedEnd = 1;
    runFor(3 * 3600);
    assertThat(oldestSegment).isOne();
  }

  @Override
  public void startSegment() {
    currentSegment++;
  }

  @Override
  public long getCurrentSegment() {
    return currentSegment;
  }

  @Override
  public void deleteSegmentsBefore(long segment) {
    oldestSegment = segment;
  }

  @Override
  public void startFlush(ShardId shardId) {
    flushRequestCount++;
  }

  private void appendRecord() {
    node.joinCluster(
        "home",
        IndexInfo.newBuilder().setUuid(1).setShardCount(1),
        ShardPlacement.newBuilder().addVoters("a"));
    runFor(1);
    node.replication.append(
        SHARD_ID, RecordBatch.ofRecord(0, 1, 1, 1, new RequestId(1, 1), new ByteWriter(0)));
    runFor(1);
  }

  private void runFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      network.advanceTime(Duration.ofSeconds(1));
      retention.startSegmentIfDue();
      retention.deleteObsoleteSegments();
    }
  }
}
