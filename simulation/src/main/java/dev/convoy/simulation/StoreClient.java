package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RecordCommit;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;

/** One copy's uploads to the object store. */
final class StoreClient {

  private final SimulatedCopy copy;
  private final NodeProcess node;
  private final World world;
  private final ObjectStore store;
  private long lastUploadNanos;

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

  void recordCommit(long term, StoredCommit base, StoredCommit commit, Runnable callback) {
    RecordCommit.Builder request =
        RecordCommit.newBuilder()
            .setTerm(term)
            .setExpectedManifestKey(base.getManifestKey())
            .setCommit(commit)
            .addAllReplacedObjects(copy.getPlacement().getDamagedObjectsList());
    submitStoreCommand(StoreCommand.newBuilder().setRecordCommit(request), callback);
  }

  void submitStoreCommand(StoreCommand.Builder command, Runnable callback) {
    node.metadata.submitCommand(
        Command.newBuilder().setStore(command.setKey(copy.shardId.toKey())).build(), callback);
  }

  long sampleTransferNanos() {
    return world.scheduler.sampleNanos(5 * MILLISECOND, SECOND / 2);
  }
}
