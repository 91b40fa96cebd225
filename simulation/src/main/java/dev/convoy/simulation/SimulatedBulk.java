package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.BulkWrite;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.protocol.write.WriteAccess;
import dev.convoy.protocol.write.WriteDetours;
import dev.convoy.protocol.write.WriteHost;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Hosts one {@link BulkWrite} on a node. If the node dies, the client gets no answer. */
final class SimulatedBulk implements WriteHost {
  /** A few events, so that some requests take several steps. */
  private static final int MAX_STEP_BYTES = 300;

  private final NodeProcess node;
  private final World world;
  private final BulkWrite bulk;
  private final @Nullable LeaseGrant callerLease;
  private final BooleanSupplier isCallerFinished;

  /** The node's state when the request finished, or null before that. */
  private @Nullable ClusterState finalState;

  SimulatedBulk(NodeProcess node, List<BulkItem> items, Consumer<CheckpointToken> completion) {
    this(node, items, null, () -> false, completion);
  }

  /** {@code isCallerFinished} is whether the follower that forwarded the items has given up. */
  SimulatedBulk(
      NodeProcess node,
      List<BulkItem> items,
      @Nullable LeaseGrant callerLease,
      BooleanSupplier isCallerFinished,
      Consumer<CheckpointToken> completion) {
    this.node = node;
    this.callerLease = callerLease;
    this.isCallerFinished = isCallerFinished;
    world = node.world;
    var timeout =
        Duration.ofNanos(
            world.scheduler.sampleNanos(100 * Scheduler.MILLISECOND, 5 * Scheduler.SECOND));
    var request = new BulkWrite.Request(items, WriteAccess.UNRESTRICTED, timeout, MAX_STEP_BYTES);
    bulk =
        new BulkWrite(
            this,
            world.shipper.getCoordinator(node),
            request,
            token -> {
              finalState = getState();
              completion.accept(token);
            });
  }

  void start() {
    bulk.start();
    scheduleProgressCheck();
  }

  @Override
  public ClusterState getState() {
    return node.getState();
  }

  @Override
  public long getNowNanos() {
    return node.loop.getNanoTime();
  }

  @Override
  public RequestLeases getLeases() {
    return node.requestLeases;
  }

  @Override
  public @Nullable LeaseGrant getCallerLease() {
    return callerLease;
  }

  @Override
  public void sendRenewal(
      String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
    new SimulatedRenewals(node).sendRenewal(address, renewal, callback);
  }

  @Override
  public boolean isWriteLeaseLost() {
    return node.metadata.isWriteLeaseLost();
  }

  @Override
  public int drawRandomInt() {
    return world.scheduler.random.nextInt();
  }

  @Override
  public Function<WriteItem, OptionalLong> getTimestampParser(IndexInfo index) {
    return item -> {
      world.countEvent("creates compared with time ranges");
      return EventShipper.findMillis(item.buffer());
    };
  }

  @Override
  public void sendWrites(
      NodeInfo primary,
      List<ShardWrite> writes,
      Duration timeout,
      Consumer<List<ShardWriteResponse>> callback) {
    Machine machine = world.getMachine(primary.getTransportAddress());
    Scheduler scheduler = world.scheduler;
    var answer = new CompletableFuture<List<ShardWriteResponse>>();
    var _ = answer.thenAccept(responses -> node.loop.schedule(0, () -> callback.accept(responses)));
    List<ShardWriteResponse> lostResponses =
        Collections.nCopies(writes.size(), new ShardWriteResponse.Retry(true));
    WriteDetours.Request request =
        node.detours.startRequest(primary, () -> answer.complete(lostResponses));
    node.loop.schedule(timeout.toNanos(), () -> request.finish(false));
    NodeInfo relay = request.getRelay();
    if (relay != null) {
      world.countEvent("relayed writes");
    }
    BiConsumer<List<ShardWriteResponse>, ClockTime> responder =
        (responses, clockReading) ->
            node.detours.sendResponse(
                machine,
                relay,
                () -> {
                  node.requestLeases.recordReading(primary.getTransportAddress(), clockReading);
                  request.finish(true);
                  answer.complete(responses);
                });
    boolean isDisturbed = world.faultsStarted && scheduler.sampleBoolean(0.1);
    if (isDisturbed && scheduler.random.nextBoolean()) {
      // The connection breaks.
      node.loop.schedule(Scheduler.MILLISECOND, () -> answer.complete(lostResponses));
    }
    // A request that waits for a worker can be overtaken by its retry.
    long queueNanos =
        isDisturbed ? scheduler.sampleNanos(Scheduler.MILLISECOND, Scheduler.SECOND) : 0;
    Consumer<NodeProcess> handler =
        remote -> remote.loop.schedule(queueNanos, () -> submitWrites(remote, writes, responder));
    node.detours.sendRequest(machine, relay, runOnce(() -> machine.execute(handler)));
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    node.loop.schedule(delay.toNanos(), task);
  }

  private void scheduleProgressCheck() {
    node.loop.schedule(
        100 * Scheduler.MILLISECOND,
        () -> {
          if (finalState == null) {
            bulk.checkProgress();
            scheduleProgressCheck();
          }
        });
  }

  private void submitWrites(
      NodeProcess remote,
      List<ShardWrite> writes,
      BiConsumer<List<ShardWriteResponse>, ClockTime> responder) {
    Map<ShardId, ShardWriteResponse> responses = new HashMap<>();
    for (ShardWrite write : writes) {
      Consumer<ShardWriteResponse> collector =
          response -> {
            responses.put(write.shardId(), response);
            if (responses.size() == writes.size()) {
              responder.accept(
                  writes.stream()
                      .map(sent -> requireNonNull(responses.get(sent.shardId())))
                      .toList(),
                  remote.requestLeases.readClock());
            }
          };
      SimulatedCopy copy = remote.copies.get(write.shardId());
      SimulatedWriter writer = copy == null ? null : copy.requestWriter();
      if (writer == null) {
        collector.accept(new ShardWriteResponse.Retry(false));
      } else {
        submitCheckedWrite(writer, write, collector);
      }
    }
  }

  private void submitCheckedWrite(
      SimulatedWriter writer, ShardWrite write, Consumer<ShardWriteResponse> responder) {
    boolean isLate =
        isCallerFinished.getAsBoolean()
            || (finalState != null
                && finalState.cluster().getEpoch() == writer.primary.epoch
                && finalState.findIndex(write.shardId().indexUuid()) != null);
    if (isLate) {
      world.countEvent("writes that arrive after their answer");
    }
    var isLoggedLate = new AtomicBoolean();
    long earlierEnd = writer.getLoggedEnd();
    writer.primary.submitWrite(
        write,
        response -> {
          Invariant.ANSWERED_WRITES_ARE_FINAL.check(
              !(isLoggedLate.get() && response instanceof ShardWriteResponse.Committed),
              () -> "%s was logged after its client got an answer".formatted(write));
          responder.accept(response);
        });
    isLoggedLate.set(isLate && writer.getLoggedEnd() > earlierEnd);
  }

  /** The transport delivers a request at most once, unlike the simulated network. */
  static Runnable runOnce(Runnable delivery) {
    var wasDelivered = new AtomicBoolean();
    return () -> {
      if (!wasDelivered.getAndSet(true)) {
        delivery.run();
      }
    };
  }
}
