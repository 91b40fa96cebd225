package dev.convoy.simulation;

import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One writable period of a primary: logs client writes, and the tails of former leaders. */
final class SimulatedWriter {
  private final SimulatedCopy copy;
  private final NodeProcess node;
  private final World world;
  private final long epoch;
  private final long term;
  private final long inheritedEnd;
  private final Queue<History> unacknowledged = new ArrayDeque<>();
  private @Nullable History logged;

  SimulatedWriter(SimulatedCopy copy, long term, long inheritedEnd) {
    this.copy = copy;
    this.term = term;
    this.inheritedEnd = inheritedEnd;
    node = copy.node;
    world = node.world;
    epoch = node.getState().cluster().getEpoch();
  }

  /** Handles a client's write. The client does not retry, so a refusal has no effect. */
  void writeRecord() {
    History log = findWritableLog();
    if (log != null) {
      History extended =
          world.histories.createRecord(
              log, epoch, term, world.histories.allocateWriteId(copy.shardId));
      unacknowledged.add(extended);
      appendRecord(extended);
    }
  }

  void acknowledgeWrites(long committedEnd) {
    while (!unacknowledged.isEmpty() && unacknowledged.element().getEnd() <= committedEnd) {
      History history = unacknowledged.remove();
      if (node.hasWriteLease()) {
        world.countEvent("acknowledged writes");
        world.scheduler.trace(copy, () -> "acknowledges " + history);
        world.histories.recordAcknowledged(copy, history);
        if (!world.faultsStarted) {
          checkMajorityDurable(history);
        }
      }
    }
  }

  void requestTails() {
    for (RemoteShard source : copy.getPlacement().getTailSourcesList()) {
      if (source.getCluster().equals(node.machine.region.name)) {
        importTail(source.getCluster(), copy.getApplied());
      } else if (!source.getTransportAddress().isEmpty()) {
        Machine machine = world.getMachine(source.getTransportAddress());
        world.network.send(
            node.machine.host, machine.host, () -> machine.execute(this::answerTailRequest));
      }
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

  private void answerTailRequest(NodeProcess remote) {
    SimulatedCopy source = remote.copies.get(copy.shardId);
    if (source != null
        && remote.getState().cluster().getEpoch() == epoch
        && source
            .getStatus()
            .isSettledPrimary(source.getPlacement().getTerm(), source.getAppliedEnd())) {
      History history = source.getApplied();
      world.network.send(
          remote.machine.host, node.loop, () -> importTail(remote.machine.region.name, history));
    }
  }

  /** Fast-forwards as far as the logs agree, and logs any other missing write again. */
  private void importTail(String cluster, History source) {
    History log = findWritableLog();
    if (log == null) {
      return;
    }
    if (copy.getApplied().containsWrites(source)) {
      node.report(
          List.of(
              ShardReport.newBuilder()
                  .setKey(copy.shardId.toKey())
                  .setTerm(term)
                  .setTailRecovered(cluster)
                  .build()));
      return;
    }
    for (History record : source.listRecordsFrom(0)) {
      if (!log.containsWrite(record.writeId)) {
        boolean extendsLog = record.getParent().equals(log);
        world.countEvent(extendsLog ? "fast-forwarded records" : "reapplied records");
        log = extendsLog ? record : world.histories.createRecord(log, epoch, term, record.writeId);
        appendRecord(log);
      }
    }
  }

  private @Nullable History findWritableLog() {
    if (!equals(copy.getWriter()) || !node.hasWriteLease() || copy.getAppliedEnd() < inheritedEnd) {
      return null;
    }
    if (logged == null) {
      logged = copy.getApplied();
      ShardPlacement current = node.machine.region.getState().shards().get(copy.shardId);
      // A deposed primary may lack writes. It cannot commit any.
      if (current != null && current.getTerm() == term) {
        world.histories.checkHoldsWrites(
            Invariant.ACKNOWLEDGED_WRITES_SURVIVE, copy, epoch, world.scheduler.getNowNanos());
      }
    }
    return logged;
  }

  private void appendRecord(History extended) {
    logged = extended;
    world.scheduler.trace(copy, () -> "logs " + extended);
    node.callReplication(replication -> replication.append(copy.shardId, extended.lastRecord));
  }
}
