package dev.convoy.server.write;

import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.BulkWrite;
import dev.convoy.protocol.write.CoordinatorState;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.protocol.write.TargetResolution;
import dev.convoy.protocol.write.WriteHost;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates bulks in a cluster state of its own, whose primaries store nothing and accept every
 * item. It shares nothing with the node but the code, which it thereby loads and compiles.
 */
public final class DryRunWriter implements WriteHost {
  private static final int NODE_COUNT = 12;
  private static final Branch BRANCH = new Branch(1, Branch.MIN_INCARNATION);

  private final ClusterState state;
  private final Random random = new Random(1);
  private final CoordinatorState coordinator = new CoordinatorState("node-0", random);
  private final RequestLeases leases = new RequestLeases(1, System::nanoTime);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nextSeqNo;

  public DryRunWriter(List<String> streamNames) {
    var delta =
        MetadataDelta.newBuilder()
            .setVersion(1)
            .setCluster(
                ClusterInfo.newBuilder()
                    .setName("dry-run")
                    .setLeader("dry-run")
                    .setEpoch(BRANCH.epoch())
                    .setFeatureLevel(FeatureLevel.LATEST.getNumber()));
    for (int number = 0; number < NODE_COUNT; number++) {
      delta.addNodes(NodeInfo.newBuilder().setName("node-" + number).setSessionId(1));
    }
    for (String name : streamNames) {
      long uuid = random.nextLong(1, Long.MAX_VALUE);
      String primary = "node-" + random.nextInt(NODE_COUNT);
      delta.addStreams(StreamInfo.newBuilder().setName(name).addIndexUuids(uuid));
      delta.addIndices(
          IndexInfo.newBuilder()
              .setUuid(uuid)
              .setName(".ds-" + name)
              .setStream(name)
              .setShardCount(1));
      delta.addShards(
          ShardPlacement.newBuilder()
              .setKey(new ShardId(uuid, 0).toKey())
              .setTerm(1)
              .setPrimary(primary)
              .addVoters(primary));
    }
    state = ClusterState.EMPTY.apply(delta.build());
  }

  /** Gives every item a result, on the calling thread. */
  public CheckpointToken writeItems(List<BulkItem> items) {
    var options = new WriteOptions(WriteOptions.DEFAULT_TIMEOUT, false, _ -> true);
    var _ = new TargetResolution(state, options).listPreparations(items);
    var token = new CompletableFuture<CheckpointToken>();
    var request = new BulkWrite.Request(items, options, options.timeout(), Long.MAX_VALUE);
    new BulkWrite(this, coordinator, request, token::complete).start();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    return token.resultNow();
  }

  @Override
  public ClusterState getState() {
    return state;
  }

  @Override
  public long getNowNanos() {
    return 0;
  }

  @Override
  public RequestLeases getLeases() {
    return leases;
  }

  @Override
  public void sendRenewal(
      String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
    tasks.add(() -> callback.accept(null));
  }

  @Override
  public boolean isWriteLeaseLost() {
    return false;
  }

  @Override
  public int drawRandomInt() {
    return random.nextInt();
  }

  @Override
  public Function<WriteItem, OptionalLong> getTimestampParser(IndexInfo index) {
    return _ -> OptionalLong.empty();
  }

  @Override
  public void sendWrites(
      NodeInfo node,
      List<ShardWrite> writes,
      Duration timeout,
      Consumer<List<ShardWriteResponse>> callback) {
    List<ShardWriteResponse> responses =
        ShardWriteCodec.decodeRequest(ShardWriteCodec.encodeRequest(writes)).stream()
            .map(this::acceptWrite)
            .toList();
    byte[] payload = ShardWriteCodec.encodeResponses(responses, leases.readClock());
    tasks.add(
        () ->
            callback.accept(
                ShardWriteCodec.decodeResponses(
                    payload,
                    reading -> leases.recordReading(node.getTransportAddress(), reading))));
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    tasks.add(task);
  }

  private ShardWriteResponse acceptWrite(ShardWrite write) {
    List<WriteResult> results = new ArrayList<>();
    while (results.size() < write.items().size()) {
      results.add(
          new WriteResult.Success(
              WriteResult.Outcome.CREATED, BRANCH.epoch(), BRANCH.incarnation(), nextSeqNo++, 1));
    }
    return new ShardWriteResponse.Committed(results, nextSeqNo, BRANCH);
  }
}
