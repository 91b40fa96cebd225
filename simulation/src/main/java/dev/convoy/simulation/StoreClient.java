package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RecordCommit;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.replication.RebuildRequest;
import dev.convoy.protocol.replication.RecoveredCopy;

/** One copy's uploads to the object store, and its rebuilds from there. */
final class StoreClient {
  private static final long REBUILD_TIMEOUT_NANOS = 4 * SECOND;

  private final SimulatedCopy copy;
  private final NodeProcess node;
  private final World world;
  private final ObjectStore store;
  private long lastUploadNanos;

  /** Rises with every step of a rebuild, which voids the other callbacks of that step. */
  private long stepCount;

  StoreClient(SimulatedCopy copy) {
    this.copy = copy;
    node = copy.node;
    world = node.world;
    store = node.machine.region.store;
  }

  void uploadIfDue() {
    if (!copy.getStatus().isActivePrimary() || !copy.isStarted() || !store.available) {
      return;
    }
    ShardPlacement placement = copy.getPlacement();
    History flushed = copy.getFlushed();
    long elapsedNanos = world.scheduler.getNowNanos() - lastUploadNanos;
    boolean isDue =
        store.get(placement.getCommit()) == null
            ? elapsedNanos > SECOND && flushed.getEnd() >= placement.getCommit().getEnd()
            : elapsedNanos > world.scenario.uploadIntervalNanos()
                && flushed.getEnd() > placement.getCommit().getEnd();
    if (isDue) {
      lastUploadNanos = world.scheduler.getNowNanos();
      node.loop.schedule(
          sampleTransferNanos(),
          () ->
              recordCommit(
                  placement.getTerm(), placement.getCommit(), store.put(flushed), () -> {}));
    }
  }

  void startRebuild(RebuildRequest request) {
    world.scheduler.trace(
        copy,
        () ->
            "rebuilds from end %d of %s, diverged %b"
                .formatted(request.commit().getEnd(), request.sourceAddress(), request.diverged()));
    if (request.remoteCluster() == null) {
      startDownload();
    } else {
      Machine source = world.getMachine(request.sourceAddress());
      node.loop.schedule(sampleTransferNanos(), guardStep(() -> importCommit(source, request)));
    }
  }

  void cancelRebuild() {
    stepCount++;
  }

  private void importCommit(Machine source, RebuildRequest request) {
    SimulatedCopy upstream =
        request.diverged() ? source.region.findCopy(source.host.name, copy.shardId) : null;
    History shared =
        upstream == null
            ? History.EMPTY
            : copy.getApplied().findSharedPrefix(upstream.getApplied());
    // A diverged region rolls back to the shared prefix instead of copying files, if it can.
    History history = shared.getEnd() > 0 ? shared : source.region.store.get(request.commit());
    if (history == null
        || !store.available
        || world.network.isBlocked(source.host, node.machine.host)) {
      abortRebuild();
      return;
    }
    world.countEvent(shared.getEnd() > 0 ? "rollbacks" : "cross-region imports");
    StoredCommit imported = history.getEnd() == 0 ? request.commit() : store.put(history);
    node.loop.schedule(REBUILD_TIMEOUT_NANOS, guardStep(this::abortRebuild));
    recordCommit(
        request.term(),
        copy.getPlacement().getCommit(),
        imported,
        guardStep(
            () -> {
              if (copy.getPlacement().getCommit().equals(imported)) {
                startDownload();
              } else {
                abortRebuild();
              }
            }));
  }

  private void startDownload() {
    StoredCommit commit = copy.getPlacement().getCommit();
    node.loop.schedule(sampleTransferNanos(), guardStep(() -> installCommit(commit)));
  }

  private void installCommit(StoredCommit commit) {
    History history = store.get(commit);
    if (history == null) {
      if (store.available) {
        submitStoreCommand(
            StoreCommand.newBuilder().setReportDamage(commit.getManifestKey()), () -> {});
      }
      abortRebuild();
      return;
    }
    Invariant.BOOTSTRAP_EQUALS_SOURCE.check(
        history.digest == commit.getDigest() && world.histories.isCommitted(copy.shardId, history),
        () -> "%s downloads %s for a commit at end %d".formatted(copy, history, commit.getEnd()));
    world.countEvent("bootstraps");
    world.scheduler.trace(copy, () -> "is replaced by " + history);
    SimulatedCopy replacement = node.installCopy(copy.shardId, history);
    var recovered =
        new RecoveredCopy(copy.shardId, replacement.getCopyId(), history.getEnd(), history.digest);
    node.callReplication(replication -> replication.onRebuilt(recovered, replacement));
  }

  private void abortRebuild() {
    world.scheduler.trace(copy, () -> "aborts its rebuild");
    node.callReplication(replication -> replication.onRebuildAborted(copy.shardId));
  }

  private void recordCommit(long term, StoredCommit base, StoredCommit commit, Runnable callback) {
    RecordCommit.Builder request =
        RecordCommit.newBuilder()
            .setTerm(term)
            .setExpectedManifestKey(base.getManifestKey())
            .setCommit(commit)
            .addAllReplacedObjects(copy.getPlacement().getDamagedObjectsList());
    submitStoreCommand(StoreCommand.newBuilder().setRecordCommit(request), callback);
  }

  private void submitStoreCommand(StoreCommand.Builder command, Runnable callback) {
    node.metadata.submitCommand(
        Command.newBuilder().setStore(command.setKey(copy.shardId.toKey())).build(), callback);
  }

  private Runnable guardStep(Runnable step) {
    long expectedStepCount = stepCount;
    return () -> {
      if (stepCount == expectedStepCount) {
        stepCount++;
        step.run();
      }
    };
  }

  private long sampleTransferNanos() {
    return world.scheduler.sampleNanos(5 * MILLISECOND, SECOND / 2);
  }
}
