package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.FollowScope;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower primary pulls a backlog while the disk of its only backup is stalled. */
class FollowerCreditTest {
  private static final int SHARD_COUNT = 10;
  private static final int RECORDS_PER_SHARD = 200;
  private static final int RECORD_BYTES = 1000;
  private static final int WINDOW_BYTES = 32_000;
  private static final ReplicationSettings SETTINGS =
      new ReplicationSettings(WINDOW_BYTES, 4000, Integer.MAX_VALUE, Integer.MAX_VALUE, 0);

  private final Map<String, TestNode> nodes = new LinkedHashMap<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final TestNode leader = new TestNode("leader");
  private final TestNode primary = new TestNode("primary");
  private final TestNode backup = new TestNode("backup");
  private long nowNanos;

  @BeforeEach
  void stallBackupAndWriteBacklog() {
    var index = IndexInfo.newBuilder().setUuid(1).setName("events").setShardCount(SHARD_COUNT);
    leader.joinCluster("home", index, ShardPlacement.newBuilder().addVoters("leader"));
    index.setFollow(FollowInfo.newBuilder().setRemoteCluster("home"));
    var placement =
        ShardPlacement.newBuilder()
            .addAllVoters(List.of("primary", "backup"))
            .setUpstream(RemoteShard.newBuilder().setCluster("home").setTransportAddress("leader"));
    primary.joinCluster("east", index, placement);
    backup.joinCluster("east", index, placement);
    advanceTime(Duration.ofSeconds(1));

    backup.isDiskStalled = true;
    var body = new ByteWriter(0);
    body.writeByteArray(new byte[RECORD_BYTES]);
    for (int seqNo = 0; seqNo < RECORDS_PER_SHARD; seqNo++) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        leader.replication.append(
            new ShardId(1, shard),
            RecordBatch.ofRecord(seqNo, 1, 1, 1, new RequestId(1, seqNo), body));
      }
    }
  }

  @Test
  void primaryHoldsOneWindowOfUncommittedRecordsAndThenCatchesUp() {
    advanceTime(Duration.ofSeconds(9));

    assertThat(primary.measureCheckpointBytes()).isBetween(WINDOW_BYTES, WINDOW_BYTES * 5 / 4);
    assertThat(primary.appliedCount).isZero();

    backup.isDiskStalled = false;
    advanceTime(Duration.ofSeconds(30));
    assertThat(backup.appliedCount).isEqualTo(SHARD_COUNT * RECORDS_PER_SHARD);
    assertThat(primary.measureCheckpointBytes()).isLessThan(RECORD_BYTES);
  }

  /** A shard without a majority must not stop the other shards of its session for good. */
  @Test
  void creditOfUncommittedRecordsReturnsAfterTenSeconds() {
    advanceTime(Duration.ofSeconds(19));

    assertThat(primary.measureCheckpointBytes()).isBetween(2 * WINDOW_BYTES, WINDOW_BYTES * 5 / 2);
  }

  private void advanceTime(Duration duration) {
    for (long endNanos = nowNanos + duration.toNanos(); nowNanos < endNanos; ) {
      nowNanos += ReplicationNode.TICK_INTERVAL.toNanos();
      nodes.values().forEach(node -> node.replication.tick());
      do {
        while (!deliveries.isEmpty()) {
          deliveries.remove().run();
        }
        nodes.values().forEach(TestNode::flushAndSync);
      } while (!deliveries.isEmpty());
    }
  }

  /** A node whose address is its name, on a network without delay. */
  private final class TestNode {
    final String name;
    final ReplicationNode replication;
    boolean isDiskStalled;
    int appliedCount;
    private int lastFrameBytes;
    private long lastTicket;

    TestNode(String name) {
      this.name = name;
      replication = new ReplicationNode(name, 1, SETTINGS, createHost(ReplicationHost.class));
      nodes.put(name, this);
    }

    void joinCluster(String cluster, IndexInfo.Builder index, ShardPlacement.Builder placement) {
      var registration =
          MetadataDelta.newBuilder()
              .setVersion(1)
              .setCluster(ClusterInfo.newBuilder().setName(cluster).setUuid(cluster));
      for (String voter : placement.getVotersList()) {
        registration.addNodes(NodeInfo.newBuilder().setName(voter).setTransportAddress(voter));
      }
      ClusterState state = ClusterState.EMPTY.apply(registration.build());
      replication.onStateChanged(state, registration.build(), CopyStatus.NEVER);
      var creation = MetadataDelta.newBuilder().setVersion(2).addIndices(index);
      placement.setTerm(1).setPrimary(placement.getVoters(0));
      IntStream.range(0, SHARD_COUNT)
          .forEach(shard -> creation.addShards(placement.setKey(new ShardId(1, shard).toKey())));
      replication.onStateChanged(state.apply(creation.build()), creation.build(), CopyStatus.NEVER);
    }

    void flushAndSync() {
      replication.flush();
      if (!isDiskStalled) {
        replication.onDurable(lastTicket);
        replication.flush();
      }
    }

    /** A checkpoint repeats the records that the node holds and has not committed. */
    int measureCheckpointBytes() {
      replication.writeCheckpoint();
      return lastFrameBytes;
    }

    /** Each host has its own status, which matters for a {@link CopyHost}. */
    private <T> T createHost(Class<T> type) {
      var status = new CopyStatus();
      return type.cast(
          Proxy.newProxyInstance(
              type.getClassLoader(),
              new Class<?>[] {type},
              (_, method, arguments) -> handleCall(method, arguments, status)));
    }

    private Object handleCall(Method method, Object[] arguments, CopyStatus status) {
      return switch (method.getName()) {
        case "getNanoTime" -> nowNanos;
        case "getWallTimeMillis", "getCopyId", "getAppliedEnd" -> 0L;
        case "hasWriteLease" -> true;
        case "isCongested", "isIdle", "isDiskFull" -> false;
        case "getStatus" -> status;
        case "createCopy" -> createHost(CopyHost.class);
        case "apply" -> appliedCount += ((RecordBatch) arguments[0]).operationCount();
        case "writeLog" -> {
          lastFrameBytes = ((byte[]) arguments[0]).length;
          lastTicket = (long) arguments[1];
          yield null;
        }
        case "send" -> {
          var sender = new Sender(name, name, (boolean) arguments[1], FollowScope.UNLIMITED);
          ReplicationNode receiver = nodes.get((String) arguments[0]).replication;
          yield deliveries.add(() -> receiver.onFrame(sender, (byte[]) arguments[2]));
        }
        case "report", "onEvent", "startWrites", "acknowledgeWrites" -> null;
        default -> throw new UnsupportedOperationException(method.getName());
      };
    }
  }
}
