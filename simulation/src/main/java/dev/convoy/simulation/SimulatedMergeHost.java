package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.protocol.merge.Conflict;
import dev.convoy.protocol.merge.MergeHost;
import dev.convoy.protocol.merge.RecordLookup;
import dev.convoy.protocol.merge.TailExport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the attempts of merges on a node, one at a time. Starting one abandons the previous one. */
final class SimulatedMergeHost implements MergeHost {
  private static final long STEP_TIMEOUT_NANOS = 2 * Scheduler.SECOND;

  private final NodeProcess node;
  private final World world;

  /** Rises with every step, which voids duplicated and late responses. */
  private long stepCount;

  private long deadlineNanos;

  SimulatedMergeHost(NodeProcess node) {
    this.node = node;
    world = node.world;
  }

  boolean isIdle() {
    return world.scheduler.getNowNanos() >= deadlineNanos;
  }

  void runStep(Continuation step) {
    stepCount++;
    deadlineNanos = 0;
    try {
      step.run();
    } catch (ConvoyException refusal) {
      world.scheduler.trace(node.machine, () -> "ends a merge attempt: " + refusal.getReason());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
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
  public ShardContents openPrimary(ShardId shardId, long term) {
    return getPrimary(shardId, term).getContents();
  }

  @Override
  public long getImportIncarnation(ShardId shardId) {
    SimulatedCopy copy = node.copies.get(shardId);
    return copy == null ? 0 : copy.getStatus().getImportIncarnation();
  }

  @Override
  public long getFollowerEnd(ShardId shardId) {
    return requireNonNull(node.copies.get(shardId)).getStatus().getFollowerEnd();
  }

  @Override
  public <T> void runOnWriter(
      ShardId shardId, long term, Function<MergeWriter, T> step, Callback<T> next) {
    SimulatedCopy copy = getPrimary(shardId, term);
    SimulatedWriter writer = copy.requestWriter();
    SimulatedRecord plan = writer == null ? null : writer.startRecord();
    if (writer == null || plan == null) {
      throw ConvoyException.shardUnavailable(copy + " takes no writes");
    }
    T result = step.apply(plan);
    plan.createRecords(RequestId.INTERNAL).forEach(writer::appendRecord);
    Consumer<T> guarded = guardStep(next);
    runOnceApplied(copy, writer, writer.getLoggedEnd(), () -> guarded.accept(result));
  }

  @Override
  public void fetchTail(String address, TailRequest request, Callback<TailResponse> next) {
    sendRequest(
        address,
        (remote, responder) -> responder.accept(TailExport.answerRequest(remote, request)),
        next);
  }

  @Override
  public void requestRecords(String address, RecordRequest request, Callback<RecordResponse> next) {
    sendRequest(
        address,
        (remote, responder) -> RecordLookup.answerRequest(remote, request, responder),
        next);
  }

  @Override
  public void submitCommand(Command command, Continuation next) {
    Consumer<Command> guarded = guardStep(_ -> next.run());
    node.metadata.submitCommand(command, () -> guarded.accept(command));
  }

  @Override
  public void recordConflicts(List<Conflict> conflicts, Continuation next) {
    Consumer<List<Conflict>> guarded =
        guardStep(
            _ -> {
              conflicts.forEach(_ -> world.countEvent("conflict entries"));
              conflicts.forEach(world.documents::recordConflict);
              next.run();
            });
    node.loop.schedule(20 * Scheduler.MILLISECOND, () -> guarded.accept(conflicts));
  }

  private SimulatedCopy getPrimary(ShardId shardId, long term) {
    SimulatedCopy copy = node.copies.get(shardId);
    if (copy == null || !copy.getStatus().isSettledPrimary(term, copy.getAppliedEnd())) {
      throw ConvoyException.shardUnavailable(shardId + " has no settled primary in term " + term);
    }
    return copy;
  }

  private void runOnceApplied(SimulatedCopy copy, SimulatedWriter writer, long end, Runnable next) {
    node.loop.schedule(
        20 * Scheduler.MILLISECOND,
        () -> {
          if (writer.equals(copy.getWriter())) {
            if (copy.getAppliedEnd() >= end) {
              next.run();
            } else {
              runOnceApplied(copy, writer, end, next);
            }
          }
        });
  }

  private <T> void sendRequest(String address, Handler<T> handler, Callback<T> next) {
    Machine machine = world.getMachine(address);
    Consumer<T> guarded = guardStep(next);
    Callback<T> responder =
        response -> world.network.send(machine.host, node.loop, () -> guarded.accept(response));
    Consumer<NodeProcess> answer =
        process -> {
          var remote = new SimulatedMergeHost(process);
          remote.runStep(() -> handler.answerRequest(remote, responder));
        };
    world.network.send(node.machine.host, machine.host, () -> machine.execute(answer));
  }

  private <T> Consumer<T> guardStep(Callback<T> next) {
    long expectedStepCount = stepCount;
    deadlineNanos = world.scheduler.getNowNanos() + STEP_TIMEOUT_NANOS;
    return result -> {
      if (stepCount == expectedStepCount) {
        runStep(() -> next.accept(result));
      }
    };
  }

  @FunctionalInterface
  private interface Handler<T> {
    void answerRequest(MergeHost remote, Callback<T> responder) throws IOException;
  }
}
