package dev.convoy.simulation;

import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.protocol.compaction.CompactionPlanner;
import dev.convoy.protocol.compaction.CompactionStep;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.merge.HiddenIndexErasure;
import dev.convoy.protocol.replication.HistoryDemand;

/** Carries out the steps of one copy's {@link CompactionPlanner}, one at a time. */
final class SimulatedCompaction {
  private final SimulatedCopy copy;
  private final StoreClient store;
  private final NodeProcess node;
  private final CompactionPlanner planner = new CompactionPlanner(1);
  private final SimulatedMergeHost mergeHost;
  private final SimulatedMergeHost erasureHost;
  private boolean isRunning;

  SimulatedCompaction(SimulatedCopy copy, StoreClient store) {
    this.copy = copy;
    this.store = store;
    node = copy.node;
    mergeHost = new SimulatedMergeHost(node);
    erasureHost = new SimulatedMergeHost(node);
  }

  void startNextStep() {
    if (isRunning || !mergeHost.isIdle()) {
      return;
    }
    eraseHiddenDocuments();
    HistoryDemand demand = node.findHistoryDemand(copy.shardId);
    if (demand != null) {
      CopyContents contents = copy.getContents();
      var view =
          new CompactionPlanner.Copy(
              copy.shardId,
              contents.getCompactionStatus(),
              contents.getLineage(),
              () -> demand,
              contents::holdsRestorableValues);
      long forcedEnd =
          node.world.forcesCompactions && node.world.scheduler.sampleBoolean(0.03)
              ? copy.getAppliedEnd()
              : 0;
      runStep(planner.selectStep(node.getState(), node.machine.host.name, view, forcedEnd));
    }
  }

  /** Like a reset, an erasure ends with the writes. Each scan starts anew, as after an election. */
  private void eraseHiddenDocuments() {
    if (copy.getIndex().getMergedInto() == 0
        || node.world.writesEnded
        || !erasureHost.isIdle()
        || !Leadership.isLeader(node.getState().cluster())) {
      return;
    }
    SimulatedWriter writer = copy.getWriter();
    if (writer != null) {
      var erasure = new HiddenIndexErasure(erasureHost, copy.shardId, writer.term);
      erasureHost.runStep(
          () -> erasure.eraseDocuments(() -> node.world.countEvent("scans of hidden indices")));
    }
  }

  private void runStep(CompactionStep step) {
    switch (step) {
      case CompactionStep.Sleep _, CompactionStep.Wait _ -> {}
      case CompactionStep.RecordGarbage _ ->
          submitCommand(StoreCommand.newBuilder().setRecordGarbage(true));
      case CompactionStep.OfferSealing _ -> offerSealing();
      case CompactionStep.LogReset _ -> logReset();
      case CompactionStep.Upload _ -> uploadCommit();
      case CompactionStep.Compact(long end) -> {
        isRunning = true;
        node.loop.schedule(
            store.sampleTransferNanos(),
            () -> {
              isRunning = false;
              node.world.countEvent("compactions");
              copy.installSealed(end);
            });
      }
      case CompactionStep.Collect(String manifestKey) ->
          submitCommand(StoreCommand.newBuilder().setRecordCollection(manifestKey));
      case CompactionStep.EndRetention(String manifestKey, long discardedGeneration) ->
          submitCommand(
              StoreCommand.newBuilder()
                  .setEndRetention(manifestKey)
                  .setExpectedDiscardedGeneration(discardedGeneration));
      case CompactionStep.Install _ -> installSealedFiles();
    }
  }

  private void offerSealing() {
    ShardPlacement before = copy.getPlacement();
    isRunning = true;
    store.submitCommand(
        node.machine,
        StoreCommand.newBuilder().setOfferSealing(before.getTerm()),
        result -> {
          isRunning = false;
          if (before.getPreferredPrimary().isEmpty()
              && !result.orElse(before).getPreferredPrimary().isEmpty()) {
            node.world.countEvent("sealing handovers");
            node.world.sealingHandovers.add(result.orElseThrow());
          }
        });
  }

  /** No reset is logged once the writes have ended, so that the copies can become equal. */
  private void logReset() {
    SimulatedWriter writer = node.world.writesEnded ? null : copy.requestWriter();
    if (writer == null) {
      return;
    }
    mergeHost.runStep(
        () ->
            mergeHost.runOnWriter(
                copy.shardId,
                writer.term,
                plan -> {
                  plan.putReset();
                  return true;
                },
                _ -> node.world.countEvent("resets")));
  }

  private void uploadCommit() {
    if (node.machine.region.store.available) {
      isRunning = true;
      copy.flush();
      store.writeCommit(copy.getPlacement().getTerm(), copy.getContents(), _ -> isRunning = false);
    }
  }

  private void installSealedFiles() {
    isRunning = true;
    store.readCommit(
        node.machine,
        copy.getPlacement().getCommit(),
        result -> {
          isRunning = false;
          result
              .filter(this::sharesSealedPrefix)
              .ifPresent(stored -> copy.installSealed(stored.sealedEnd()));
        });
  }

  private boolean sharesSealedPrefix(CopyContents stored) {
    long end = stored.sealedEnd();
    return end > copy.getHistoryStart()
        && stored.history().getPrefix(end).equals(copy.getApplied().getPrefix(end));
  }

  private void submitCommand(StoreCommand.Builder command) {
    isRunning = true;
    store.submitCommand(node.machine, command, _ -> isRunning = false);
  }
}
