package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.Branch;
import dev.convoy.model.RequestId;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.merge.TailRecovery;
import dev.convoy.protocol.merge.TailTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One writable period of a primary: logs client writes, and the tails of former leaders. */
final class SimulatedWriter {
  final long term;
  final SimulatedPrimary primary;

  private final SimulatedCopy copy;
  private final NodeProcess node;
  private final World world;
  private final long epoch;

  private final long inheritedEnd;

  private final SimulatedMergeHost mergeHost;
  private final Map<TailTask, TailRecovery> recoveries = new HashMap<>();
  private @Nullable History logged;

  SimulatedWriter(SimulatedCopy copy, long term, long inheritedEnd) {
    this.copy = copy;
    this.term = term;
    this.inheritedEnd = inheritedEnd;
    node = copy.node;
    world = node.world;
    mergeHost = new SimulatedMergeHost(node);
    epoch = node.getState().cluster().getEpoch();
    primary = new SimulatedPrimary(copy, this);
  }

  /** Handles a client's write. The client does not retry, so a refusal has no effect. */
  void writeRecord() {
    SimulatedRecord plan = startRecord();
    if (plan != null) {
      world.workload.sampleItems(copy, requireNonNull(logged)).forEach(plan::addItem);
      for (History extended : plan.createRecords(RequestId.INTERNAL)) {
        primary.enqueueAnswer(extended, plan.results, _ -> {});
      }
    }
  }

  /** Returns a plan for the next record, or null if this primary cannot log one now. */
  @Nullable SimulatedRecord startRecord() {
    History log = findWritableLog();
    Branch branch = Branch.of(node.getState().cluster(), term);
    return log != null && branch.epoch() == epoch && log.getLineage().allowsBranch(branch)
        ? new SimulatedRecord(copy, log, branch)
        : null;
  }

  long getLoggedEnd() {
    return logged == null ? inheritedEnd : logged.getEnd();
  }

  void recordAcknowledged(History history) {
    world.countEvent("acknowledged writes");
    world.scheduler.trace(copy, () -> "acknowledges " + history);
    world.histories.recordAcknowledged(copy, history);
    if (!world.faultsStarted) {
      checkMajorityDurable(history);
    }
  }

  void runMerges() {
    List<TailTask> tasks =
        TailTask.listTasks(node.getState(), copy.shardId, node.machine.host.name);
    recoveries.keySet().retainAll(tasks);
    if (!tasks.isEmpty() && mergeHost.isIdle()) {
      TailRecovery recovery =
          recoveries.computeIfAbsent(
              world.scheduler.sampleElement(tasks), task -> new TailRecovery(mergeHost, task));
      mergeHost.runStep(() -> recovery.startAttempt(() -> {}));
    }
  }

  private void checkMajorityDurable(History history) {
    List<String> voters = copy.getPlacement().getVotersList();
    long durableCount =
        voters.stream()
            .flatMap(
                voter ->
                    node
                        .machine
                        .region
                        .getMachine(voter)
                        .disk
                        .createSnapshot()
                        .recoverCopies()
                        .stream())
            .filter(
                recovered ->
                    recovered.getShardId().equals(copy.shardId)
                        && recovered.getEnd() >= history.getEnd())
            .count();
    Invariant.MAJORITY_DURABLE.check(
        durableCount > voters.size() / 2,
        () -> "%s acknowledges %s with %d durable copies".formatted(copy, history, durableCount));
  }

  @Nullable History findWritableLog() {
    if (!equals(copy.getWriter()) || !node.hasWriteLease() || copy.getAppliedEnd() < inheritedEnd) {
      return null;
    }
    if (logged == null) {
      logged = copy.getApplied();
      ShardPlacement current = node.machine.region.getState().shards().get(copy.shardId);
      // A deposed primary may lack writes. It cannot commit any.
      if (current != null && current.getTerm() == term) {
        world.histories.checkHoldsWrites(
            Invariant.ACKNOWLEDGED_WRITES_SURVIVE,
            copy,
            world.reads.selectOwnWrites(node.getState().cluster()),
            world.scheduler.getNowNanos());
      }
    }
    return logged;
  }

  void appendRecord(History extended) {
    logged = extended;
    world.scheduler.trace(copy, () -> "logs " + extended);
    node.callReplication(replication -> replication.append(copy.shardId, extended.lastRecord));
  }
}
