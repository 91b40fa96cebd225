package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.store.ObjectKey;
import java.util.List;

/** Stores the final commits of deleted shards, and copies those of restores, on one node. */
record SimulatedSnapshotWorker(NodeProcess node) {
  /** Starts some of the due jobs, without regard to those that still run. */
  void startJobs() {
    String nodeName = node.machine.host.name;
    DeletedSnapshot.listDueUploads(node.getState(), nodeName).forEach(this::storeFinalCommit);
    for (Restore.CopyTask task : Restore.listTasks(node.getState(), nodeName)) {
      node.loop.schedule(
          node.world.scheduler.sampleNanos(MILLISECOND, 3 * SECOND), () -> copyCommit(task));
    }
  }

  private void storeFinalCommit(ShardPlacement placement) {
    SimulatedCopy copy = node.copies.get(ShardId.fromKey(placement.getKey()));
    if (copy != null
        && copy.getStatus().isSettledPrimary(placement.getTerm(), copy.getAppliedEnd())) {
      copy.flush();
      copy.requestUpload();
      // The report does not wait for the upload, so the controller has to check it.
      submitCommand(
          DeletedSnapshot.createFinalReport(
              placement, StoreClient.describeCommit(copy.getContents()).build()));
    }
  }

  private void copyCommit(Restore.CopyTask task) {
    ObjectStore store = node.machine.region.store;
    if (!store.available || !task.isPending(node.getState())) {
      return;
    }
    ObjectKey sourceKey = ObjectKey.parse(task.source().getManifestKey());
    ObjectStore.Manifest manifest = store.findManifest(sourceKey);
    if (manifest == null || !manifest.chunks().stream().allMatch(store::isIntact)) {
      submitCommand(Restore.createFailureCommand(task.restoreId(), "an object is damaged"));
      return;
    }
    List<ObjectKey> chunks =
        manifest.chunks().stream().map(chunk -> task.createKey(chunk.contentHash())).toList();
    chunks.forEach(store::putChunk);
    ObjectKey manifestKey = task.createKey(sourceKey.contentHash());
    store.putManifest(manifestKey, new ObjectStore.Manifest(manifest.contents(), chunks));
    node.world.histories.recordRestored(task.shardId(), manifest.contents().history());
    submitCommand(task.createReport(manifestKey));
  }

  private void submitCommand(SnapshotCommand.Builder command) {
    node.metadata.submitCommand(Command.newBuilder().setSnapshot(command).build(), () -> {});
  }
}
