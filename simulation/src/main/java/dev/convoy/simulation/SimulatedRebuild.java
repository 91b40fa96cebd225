package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.replication.CopyHost;
import dev.convoy.protocol.replication.RebuildHost;
import dev.convoy.protocol.replication.RebuildRequest;
import dev.convoy.protocol.replication.RecordRequest;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.protocol.store.UploadPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The store and disk steps of one rebuild, each with a random duration. */
final class SimulatedRebuild implements RebuildHost {

  private final SimulatedCopy copy;
  private final NodeProcess node;
  private final World world;
  private final ObjectStore store;
  private final StoreClient client;
  private final long copyId;
  private CopyContents staged = CopyContents.EMPTY;

  /** Rises when a step ends, which voids the other continuations of that step. */
  private long stepCount;

  SimulatedRebuild(SimulatedCopy copy, long copyId) {
    this.copy = copy;
    this.copyId = copyId;
    node = copy.node;
    world = node.world;
    store = node.machine.region.store;
    client = new StoreClient(copy);
  }

  @Override
  public void storeSharedPrefix(RebuildRequest request, Callback<Boolean> callback) {
    Machine source = world.getMachine(request.sourceAddress());
    scheduleStep(
        client.sampleTransferNanos(),
        () -> {
          SimulatedCopy upstream = source.region.findCopy(source.host.name, copy.shardId);
          CopyContents shared;
          try {
            shared =
                copy.getContents()
                    .findReplacement(
                        upstream == null ? CopyContents.EMPTY : upstream.getContents(),
                        () -> requireNonNull(upstream).requestUpload());
          } catch (ConvoyException unmerged) {
            failStep(callback, unmerged.getReason());
            return;
          }
          if (shared == null) {
            completeStep(callback, false);
          } else {
            world.countEvent("rollbacks");
            storeHistory(request, shared, callback, true);
          }
        });
  }

  @Override
  public void importCommit(
      RebuildRequest request, HighWaterMarks requiredMarks, Callback<StoredCommit> callback) {
    readCommit(
        world.getMachine(request.sourceAddress()),
        request.commit(),
        callback,
        history -> {
          try {
            UploadPlan.checkImport(StoreClient.describeCommit(history).build(), requiredMarks);
          } catch (ConvoyException refusal) {
            failStep(callback, refusal.getReason());
            return;
          }
          world.countEvent("cross-region imports");
          storeHistory(request, history, callback, request.commit());
        });
  }

  @Override
  public void stageStoredCommit(Callback<StagedCommit> callback) {
    ShardId source = Restore.findLocalSource(node.getState(), copy.getPlacement());
    if (source != null) {
      StoredCommit commit = copy.getPlacement().getCommit();
      scheduleStep(client.sampleTransferNanos(), () -> stageDeletedShard(source, commit, callback));
      return;
    }
    readCommit(
        node.machine,
        copy.getPlacement().getCommit(),
        callback,
        history -> {
          world.countEvent("bootstraps");
          stageHistory(history, callback);
        });
  }

  /** The model's objects are no files, so nothing is intact of a damaged commit. */
  @Override
  public void stageIntactStoredFiles(Callback<StagedCommit> callback) {
    stageStoredCommit(
        new Callback<>() {
          @Override
          public void onSuccess(StagedCommit result) {
            callback.onSuccess(result);
          }

          @Override
          public void onFailure(String cause) {
            ObjectKey manifestKey =
                ObjectKey.tryParse(copy.getPlacement().getCommit().getManifestKey());
            List<ObjectKey> chunks =
                manifestKey == null ? List.of() : store.findChunkKeys(manifestKey);
            if (store.available && (chunks == null || !chunks.stream().allMatch(store::isIntact))) {
              stageHistory(CopyContents.EMPTY, callback);
            } else {
              callback.onFailure(cause);
            }
          }
        });
  }

  @Override
  public void stageIntactFiles(Callback<StagedCommit> callback) {
    world.countEvent("salvages");
    Disk disk = node.machine.disk;
    scheduleStep(
        node.sampleDiskNanos(),
        () ->
            stageHistory(
                disk.findNewestSetAsideCopy(copy.shardId)
                    .filter(source -> !disk.corruptCopyIds.contains(source.copyId()))
                    .map(
                        source ->
                            new CopyContents(source.flushed(), disk.readSealedEnd(source.copyId())))
                    .orElse(CopyContents.EMPTY),
                callback));
  }

  @Override
  public void extendStagedCommit(List<String> addresses, Callback<StagedCommit> callback) {
    scheduleStep(
        client.sampleTransferNanos(),
        () -> {
          long limit =
              node.machine
                  .disk
                  .findNewestSetAsideCopy(copy.shardId)
                  .map(source -> source.log().getStart())
                  .orElse(0L);
          History history = staged.history();
          for (String address : addresses) {
            Machine holder = world.getMachine(address);
            SimulatedCopy current = holder.region.findCopy(holder.host.name, copy.shardId);
            if (current == null || world.network.isBlocked(holder.host, node.machine.host)) {
              failStep(callback, address + " does not answer");
              return;
            }
            List<CopyContents> sources =
                new ArrayList<>(holder.disk.listIntactSetAsideFiles(copy.shardId));
            sources.add(current.getContents());
            for (CopyContents source : sources) {
              var request = new RecordRequest(copy.shardId, history.getEnd(), history.digest);
              if (history.getEnd() < limit
                  && request.selectRecords(source.readHistory(history.getEnd(), 1)).operationCount()
                      > 0) {
                world.countEvent("extended salvages");
                history = source.history().getPrefix(Math.min(limit, source.history().getEnd()));
              }
            }
          }
          stageHistory(new CopyContents(history, staged.sealedEnd()), callback);
        });
  }

  @Override
  public void replaySavedLog(RecoveredCopy base, Callback<RecoveredCopy> callback) {
    scheduleStep(
        node.sampleDiskNanos(),
        () -> {
          node.machine
              .disk
              .findNewestSetAsideCopy(copy.shardId)
              .ifPresent(source -> source.log().replayInto(base, _ -> true));
          completeStep(callback, base);
        });
  }

  @Override
  public void readReplacedMarks(Callback<HighWaterMarks> callback) {
    scheduleStep(node.sampleDiskNanos(), () -> completeStep(callback, copy.getApplied().marks));
  }

  @Override
  public void install(Callback<CopyHost> callback) {
    node.machine.disk.installCopy(copyId, copy.shardId, staged.history());
    node.machine.disk.sealedEnds.put(copyId, staged.sealedEnd());
    scheduleStep(
        node.sampleDiskNanos(),
        () -> {
          world.scheduler.trace(copy, () -> "is replaced by " + staged);
          completeStep(callback, node.openCopy(copy.shardId, copyId));
        });
  }

  @Override
  public void close() {
    stepCount++;
  }

  private void stageDeletedShard(
      ShardId source, StoredCommit commit, Callback<StagedCommit> callback) {
    Region region = node.machine.region;
    for (Machine holder : region.machines) {
      SimulatedCopy deleted = region.findCopy(holder.host.name, source);
      if (deleted != null
          && !world.network.isBlocked(holder.host, node.machine.host)
          && deleted.getAppliedEnd() == commit.getEnd()
          && deleted.getApplied().digest == commit.getDigest()) {
        world.countEvent("bootstraps from deleted copies");
        world.histories.recordRestored(copy.shardId, deleted.getApplied());
        stageHistory(deleted.getContents(), callback);
        return;
      }
    }
    failStep(callback, "no copy of the deleted shard is reachable");
  }

  private void stageHistory(CopyContents contents, Callback<StagedCommit> callback) {
    staged = contents;
    History history = contents.history();
    completeStep(
        callback,
        new StagedCommit(
            new RecoveredCopy(copy.shardId, copyId, history.getEnd(), history.digest),
            history.marks,
            history.branch.epoch()));
  }

  private <T> void storeHistory(
      RebuildRequest request, CopyContents history, Callback<T> callback, T result) {
    if (!store.available
        || world.network.isBlocked(
            world.getMachine(request.sourceAddress()).host, node.machine.host)) {
      failStep(callback, "the store or the upstream is unreachable");
      return;
    }
    long expectedStepCount = stepCount;
    client.writeCommit(
        request.term(),
        history,
        recorded -> {
          if (stepCount != expectedStepCount) {
            return;
          }
          if (recorded) {
            completeStep(callback, result);
          } else {
            failStep(callback, "the commit was not recorded");
          }
        });
  }

  private void readCommit(
      Machine source,
      StoredCommit lastKnown,
      Callback<?> callback,
      Consumer<CopyContents> nextStep) {
    long expectedStepCount = stepCount;
    client.readCommit(
        source,
        lastKnown,
        history -> {
          if (stepCount == expectedStepCount) {
            history.ifPresentOrElse(
                nextStep, () -> failStep(callback, "the stored commit is unreadable"));
          }
        });
  }

  private <T> void completeStep(Callback<T> callback, T result) {
    node.callReplication(_ -> callback.onSuccess(result));
  }

  private void failStep(Callback<?> callback, String cause) {
    node.callReplication(_ -> callback.onFailure(cause));
  }

  private void scheduleStep(long delayNanos, Runnable step) {
    node.loop.schedule(delayNanos, guardStep(step));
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
}
