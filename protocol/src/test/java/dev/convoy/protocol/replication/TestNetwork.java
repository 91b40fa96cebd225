package dev.convoy.protocol.replication;

import dev.convoy.model.ClusterState;
import dev.convoy.model.FollowScope;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import dev.convoy.protocol.replication.message.Sender;
import dev.convoy.protocol.replication.message.SourceFrame;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Real {@link ReplicationNode}s whose hosts do no I/O. They hold the shards of the index with UUID
 * 1.
 */
final class TestNetwork {

  private final Map<String, TestNode> nodes = new LinkedHashMap<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final Queue<DelayedDelivery> delayedDeliveries = new ArrayDeque<>();
  private final ReplicationSettings settings;
  private long nowNanos;

  private record DelayedDelivery(long dueNanos, Runnable task) {}

  TestNetwork(ReplicationSettings settings) {
    this.settings = settings;
  }

  TestNode addNode(String name) {
    return new TestNode(name);
  }

  TestNode getNode(String name) {
    return nodes.get(name);
  }

  long getNowNanos() {
    return nowNanos;
  }

  void advanceTime(Duration duration) {
    for (long endNanos = nowNanos + duration.toNanos(); nowNanos < endNanos; ) {
      nowNanos += ReplicationNode.TICK_INTERVAL.toNanos();
      nodes.values().forEach(node -> node.replication.tick());
      while (!delayedDeliveries.isEmpty() && delayedDeliveries.element().dueNanos <= nowNanos) {
        deliveries.add(delayedDeliveries.remove().task);
      }
      do {
        while (!deliveries.isEmpty()) {
          deliveries.remove().run();
        }
        nodes.values().forEach(TestNode::flushAndSync);
      } while (!deliveries.isEmpty());
    }
  }

  /** A node whose address is its name. */
  final class TestNode {
    final String name;
    final ReplicationNode replication;
    final List<ReplicationEvent> events = new ArrayList<>();
    final List<Object> reports = new ArrayList<>();
    boolean isDiskStalled;
    boolean isDiskFull;
    boolean isStoreDown;
    boolean dropsSentFrames;
    boolean isHostIdle;

    /** All delayed nodes must have the same value. */
    Duration sendDelay = Duration.ZERO;

    int deletedCopyCount;
    int copyIdReadCount;
    int sentFrameCount;
    int sentSpanCount;
    FollowScope followScope = FollowScope.UNLIMITED;

    /** The marks of a copy that is rebuilt, and those of its replacement. */
    HighWaterMarks ownMarks = HighWaterMarks.EMPTY;

    HighWaterMarks stagedMarks = HighWaterMarks.EMPTY;
    long stagedEnd;
    long stagedEpoch;
    int appliedCount;
    long appliedEnd;
    long flushedEnd;

    /** The status of the copy that was created last. */
    CopyStatus copyStatus = new CopyStatus();

    private ClusterState state = ClusterState.EMPTY;
    private byte[] lastFrame = {};
    private long lastTicket;

    TestNode(String name) {
      this.name = name;
      replication = new ReplicationNode(name, 1, settings, createHost(ReplicationHost.class));
      nodes.put(name, this);
    }

    void joinCluster(String cluster, IndexInfo.Builder index, ShardPlacement.Builder placement) {
      var registration =
          MetadataDelta.newBuilder()
              .setVersion(1)
              .setCluster(
                  ClusterInfo.newBuilder()
                      .setName(cluster)
                      .setUuid(cluster)
                      .setFeatureLevel(FeatureLevel.LATEST.getNumber()));
      for (String voter : placement.getVotersList()) {
        registration.addNodes(NodeInfo.newBuilder().setName(voter).setTransportAddress(voter));
      }
      state = ClusterState.EMPTY;
      applyDelta(registration);
      var creation = MetadataDelta.newBuilder().setVersion(2).addIndices(index);
      placement.setTerm(1).setPrimary(placement.getVoters(0));
      IntStream.range(0, index.getShardCount())
          .forEach(shard -> creation.addShards(placement.setKey(new ShardId(1, shard).toKey())));
      applyDelta(creation);
    }

    void setCompletionId(long completionId) {
      ClusterInfo.Builder cluster = state.cluster().toBuilder();
      cluster.getLeadershipBuilder().setLineage("lineage").setCompletionId(completionId);
      applyDelta(MetadataDelta.newBuilder().setVersion(state.version() + 1).setCluster(cluster));
    }

    /** Applies the catalog of a leader that booted in {@code incarnation}. */
    void setBaseIncarnation(long incarnation) {
      ClusterInfo.Builder cluster = state.cluster().toBuilder();
      cluster.getLeadershipBuilder().setBaseIncarnation(incarnation);
      applyDelta(MetadataDelta.newBuilder().setVersion(state.version() + 1).setCluster(cluster));
    }

    /** Freezes the index with empty logs. */
    void freezeIndex() {
      updateIndex(index -> FrozenLogs.closeIndex(index).clearUnconfirmedShards().setFreezeId(1));
    }

    void updateIndex(UnaryOperator<IndexInfo.Builder> update) {
      IndexInfo.Builder index = update.apply(state.indices().get(1L).toBuilder());
      applyDelta(
          MetadataDelta.newBuilder()
              .setBaseVersion(state.version())
              .setVersion(state.version() + 1)
              .addIndices(index));
    }

    /** Adds the node's entry if the state lacks it. */
    void updateNode(String nodeName, UnaryOperator<NodeInfo.Builder> update) {
      NodeInfo info =
          state.nodes().getOrDefault(nodeName, NodeInfo.newBuilder().setName(nodeName).build());
      applyDelta(
          MetadataDelta.newBuilder()
              .setBaseVersion(state.version())
              .setVersion(state.version() + 1)
              .addNodes(update.apply(info.toBuilder())));
    }

    void setUpstream(int shard, String address) {
      ShardPlacement.Builder placement = state.shards().get(new ShardId(1, shard)).toBuilder();
      placement.getUpstreamBuilder().setTransportAddress(address);
      applyDelta(
          MetadataDelta.newBuilder()
              .setBaseVersion(state.version())
              .setVersion(state.version() + 1)
              .addShards(placement));
    }

    void startTerm(long term, String primary) {
      updateShards(shard -> shard.setTerm(term).setPrimary(primary));
    }

    void updateShards(UnaryOperator<ShardPlacement.Builder> update) {
      var delta =
          MetadataDelta.newBuilder()
              .setBaseVersion(state.version())
              .setVersion(state.version() + 1);
      state.shards().values().forEach(shard -> delta.addShards(update.apply(shard.toBuilder())));
      applyDelta(delta);
    }

    /** Applies the deletion of the index and its return with the same UUID as one change. */
    void replacePlacements() {
      long version = state.version() + 2;
      var delta = MetadataDelta.newBuilder().setBaseVersion(state.version()).setVersion(version);
      state
          .shards()
          .values()
          .forEach(
              shard ->
                  delta.addShards(shard.toBuilder().setTerm(version).setCreatedVersion(version)));
      applyDelta(delta);
    }

    /** Returns the copies that a boot would find in a checkpoint of the log. */
    List<RecoveredCopy> replayCheckpoint() {
      replication.writeCheckpoint();
      var replay = new LogReplay(_ -> true);
      replay.replay(lastFrame);
      return replay.listCopies();
    }

    private void applyDelta(MetadataDelta.Builder delta) {
      state = state.apply(delta.build());
      replication.onStateChanged(state, delta.build(), CopyStatus.NEVER);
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
      return lastFrame.length;
    }

    /** Each host has its own status, which matters for a {@link CopyHost}. */
    private <T> T createHost(Class<T> type) {
      var status = new CopyStatus();
      return type.cast(
          Proxy.newProxyInstance(
              type.getClassLoader(),
              new Class<?>[] {type},
              (proxy, method, arguments) -> {
                if (method.getName().equals("sendFromSource")) {
                  sentSpanCount += ((SourceFrame) arguments[2]).spans().size();
                }
                return method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : handleCall(method, arguments, status);
              }));
    }

    @SuppressWarnings("unchecked")
    private boolean completeStep(Object[] arguments, Object result) {
      return deliveries.add(
          () -> ((RebuildHost.Callback<Object>) arguments[arguments.length - 1]).onSuccess(result));
    }

    private boolean failStep(Object[] arguments) {
      return deliveries.add(
          () -> ((RebuildHost.Callback<?>) arguments[0]).onFailure("the store is down"));
    }

    private Object handleCall(Method method, Object[] arguments, CopyStatus status) {
      return switch (method.getName()) {
        case "getNanoTime" -> nowNanos;
        case "getWallTimeMillis" -> 0L;
        case "getCopyId" -> {
          copyIdReadCount++;
          yield 0L;
        }
        case "getAppliedEnd" -> appliedEnd;
        case "getFlushedEnd" -> flushedEnd;
        case "hasWriteLease" -> true;
        case "isCongested" -> false;
        case "isIdle" -> isHostIdle;
        case "isDiskFull" -> isDiskFull;
        case "onEvent" -> events.add((ReplicationEvent) arguments[0]);
        case "delete" -> deletedCopyCount++;
        case "createRebuildHost" -> createHost(RebuildHost.class);
        case "storeSharedPrefix" -> completeStep(arguments, true);
        case "stageStoredCommit", "stageIntactStoredFiles" ->
            isStoreDown
                ? failStep(arguments)
                : completeStep(
                    arguments,
                    new RebuildHost.StagedCommit(
                        new RecoveredCopy(new ShardId(1, 0), 0, stagedEnd, 0),
                        stagedMarks,
                        stagedEpoch));
        case "readReplacedMarks" -> completeStep(arguments, ownMarks);
        case "install" -> completeStep(arguments, createHost(CopyHost.class));
        case "getStatus" -> {
          copyStatus = status;
          yield status;
        }
        case "createCopy" -> createHost(CopyHost.class);
        case "apply" -> appliedCount += ((RecordBatch) arguments[0]).operationCount();
        case "writeLog" -> {
          lastFrame = (byte[]) arguments[0];
          lastTicket = (long) arguments[1];
          yield null;
        }
        case "send" -> {
          sentFrameCount++;
          var sender = new Sender(name, name, (boolean) arguments[1], followScope);
          ReplicationNode receiver = nodes.get((String) arguments[0]).replication;
          Runnable delivery = () -> receiver.onFrame(sender, (byte[]) arguments[2]);
          yield dropsSentFrames
              || (sendDelay.isZero()
                  ? deliveries.add(delivery)
                  : delayedDeliveries.add(
                      new DelayedDelivery(nowNanos + sendDelay.toNanos(), delivery)));
        }
        case "report" -> reports.addAll((List<?>) arguments[0]);
        case "close",
            "setAside",
            "stopWrites",
            "startWrites",
            "acknowledgeWrites",
            "onCommitStalled" ->
            null;
        default -> throw new UnsupportedOperationException(method.getName());
      };
    }
  }
}
