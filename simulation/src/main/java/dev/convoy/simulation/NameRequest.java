package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.BulkWrite;
import dev.convoy.protocol.write.CoordinatorState;
import dev.convoy.protocol.write.ForwardedWrite;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.protocol.write.TargetRequirement;
import dev.convoy.protocol.write.TargetResolution;
import dev.convoy.protocol.write.WriteAccess;
import dev.convoy.protocol.write.WriteHost;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One bulk to one name, on the path of {@code LeaderForwarder} and {@code WriteCoordinator}. Each
 * item is a step and a forwarded part of its own, and a user may change the name between two of
 * them.
 */
final class NameRequest implements ForwardedWrite.Host {
  private static final int ITEM_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final byte[] SOURCE = "{\"@timestamp\":1}".getBytes(StandardCharsets.UTF_8);

  private final NameSimulation simulation;
  private final Controller receiver;
  private final String name;
  private final RequestLeases leases = new RequestLeases(1, () -> 0);
  private final boolean requiresAlias;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isFirstWrite = true;

  NameRequest(NameSimulation simulation, Controller receiver, String name) {
    this.simulation = simulation;
    this.receiver = receiver;
    this.name = name;
    requiresAlias = simulation.random.nextInt(3) == 0;
  }

  void run() {
    List<BulkItem> items = new ArrayList<>();
    for (int i = 0; i < ITEM_COUNT; i++) {
      long condition = WriteItem.UNCONDITIONAL;
      items.add(
          new BulkItem(
              name,
              new WriteItem(
                  WriteItem.Type.CREATE, null, condition, condition, SOURCE, 0, SOURCE.length)));
      items.getLast().setRequirements(Map.of(TargetRequirement.ALIAS, requiresAlias));
    }
    if (!Leadership.isLeader(getState().cluster())) {
      List<BulkItem> waiting =
          new TargetResolution(getState(), WriteAccess.UNRESTRICTED).listItemsNeedingLeader(items);
      if (!waiting.isEmpty() && !simulation.mirrorLeader(receiver)) {
        return;
      }
    }
    CheckpointToken token = new LocalWrite(receiver).writeItems(items);
    new ForwardedWrite(
            this, ForwardedWrite.listForwardedItems(getState().cluster(), items), 1, token, _ -> {})
        .start();
    runTasks(tasks);
    simulation.checker.checkOneMember(name, items);
  }

  @Override
  public ClusterState getState() {
    return receiver.getState();
  }

  @Override
  public int drawRandomInt() {
    return simulation.random.nextInt();
  }

  @Override
  public RequestLeases getLeases() {
    return leases;
  }

  @Override
  public Duration getResponseTimeout() {
    return TIMEOUT;
  }

  @Override
  public void sendRenewal(
      String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
    tasks.add(() -> callback.accept(null));
  }

  @Override
  public void sendToLeader(
      String address,
      ForwardedWrite.Request request,
      LeaseGrant lease,
      Consumer<ForwardedWrite.Response> callback) {
    Controller leader = simulation.getCluster(getState().cluster().getLeader());
    ForwardedWrite.Response response;
    if (Leadership.isLeader(leader.getState().cluster())) {
      List<BulkItem> items = BulkItem.copyWithoutResults(request.items());
      response = new ForwardedWrite.Answered(items, new LocalWrite(leader).writeItems(items));
    } else {
      response = new ForwardedWrite.Lost("it no longer leads", false);
    }
    tasks.add(() -> callback.accept(response));
  }

  @Override
  public void writeLocally(List<BulkItem> items, Consumer<ForwardedWrite.Response> callback) {
    CheckpointToken token = new LocalWrite(receiver).writeItems(items);
    tasks.add(() -> callback.accept(new ForwardedWrite.Answered(items, token)));
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    tasks.add(task);
  }

  private static void runTasks(Queue<Runnable> queue) {
    while (!queue.isEmpty()) {
      queue.remove().run();
    }
  }

  /** The items on one cluster, whose primaries answer at once. */
  private final class LocalWrite implements WriteHost {
    private final Controller cluster;
    private final Queue<Runnable> responses = new ArrayDeque<>();
    private long nowNanos;
    private final RequestLeases localLeases = new RequestLeases(1, () -> nowNanos);

    LocalWrite(Controller cluster) {
      this.cluster = cluster;
    }

    CheckpointToken writeItems(List<BulkItem> items) {
      ClusterState before = getState();
      new TargetResolution(before, WriteAccess.UNRESTRICTED)
          .listPreparations(items)
          .forEach((target, preparation) -> prepareTarget(target, preparation, items));
      List<CheckpointToken> tokens = new ArrayList<>();
      var bulk =
          new BulkWrite(
              this,
              new CoordinatorState(before.cluster().getName(), simulation.random),
              new BulkWrite.Request(items, WriteAccess.UNRESTRICTED, TIMEOUT, 1),
              tokens::add);
      ClusterState resolved = getState();
      bulk.start();
      runTasks(responses);
      while (tokens.isEmpty()) {
        nowNanos += Scheduler.SECOND;
        bulk.checkProgress();
        runTasks(responses);
      }
      simulation.checker.checkRefusals(resolved, name, requiresAlias, items);
      return tokens.getFirst();
    }

    private void prepareTarget(
        String target, TargetResolution.Preparation preparation, List<BulkItem> items) {
      if (preparation == TargetResolution.Preparation.CONFIRM_CATALOG) {
        return;
      }
      try {
        cluster.execute(preparation.createCommand(target), NameSimulation.NOW_MILLIS);
      } catch (ConvoyException refusal) {
        items.forEach(item -> item.fail(refusal));
        return;
      }
      if (Names.isUsed(getState(), target)) {
        simulation.recordEvent(cluster, "creations by writes", target);
        ClusterState leader = simulation.getCluster(getState().cluster().getLeader()).getState();
        simulation.checker.checkCreation(getState(), leader, target, requiresAlias);
      }
    }

    @Override
    public ClusterState getState() {
      return cluster.getState();
    }

    @Override
    public long getNowNanos() {
      return nowNanos;
    }

    @Override
    public RequestLeases getLeases() {
      return localLeases;
    }

    @Override
    public void sendRenewal(
        String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
      responses.add(() -> callback.accept(null));
    }

    @Override
    public boolean isWriteLeaseLost() {
      return false;
    }

    @Override
    public int drawRandomInt() {
      return simulation.random.nextInt();
    }

    @Override
    public Function<WriteItem, OptionalLong> getTimestampParser(IndexInfo index) {
      return _ -> OptionalLong.of(1);
    }

    @Override
    public void sendWrites(
        NodeInfo node,
        List<ShardWrite> writes,
        Duration timeout,
        Consumer<List<ShardWriteResponse>> callback) {
      List<ShardWriteResponse> answers = writes.stream().map(this::storeWrite).toList();
      responses.add(
          () -> {
            if (simulation.random.nextInt(10) == 0) {
              simulation.changeName(cluster, name);
            }
            callback.accept(answers);
          });
    }

    @Override
    public void scheduleTask(Duration delay, Runnable task) {
      responses.add(task);
    }

    private ShardWriteResponse storeWrite(ShardWrite write) {
      IndexInfo index = requireNonNull(getState().findIndex(write.shardId().indexUuid()));
      if (index.hasPendingDeletion()) {
        return new ShardWriteResponse.Failed(
            ConvoyException.shardUnavailable("a deletion is pending"));
      }
      simulation.recordEvent(
          cluster, "acknowledged writes", "to " + name + " in " + index.getName());
      simulation.checker.recordWrite(getState(), name, index, isFirstWrite);
      isFirstWrite = false;
      var created = new WriteResult.Success(WriteResult.Outcome.CREATED, 1, 1, 0, 1);
      return new ShardWriteResponse.Committed(
          write.items().stream().<WriteResult>map(_ -> created).toList(), 0, null);
    }
  }
}
