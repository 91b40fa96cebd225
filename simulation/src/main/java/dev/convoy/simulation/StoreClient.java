package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.placement.StoreCommands;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.protocol.store.ReaderPin;
import dev.convoy.protocol.store.UploadPlan;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * One copy's transfers to and from object stores, by a real {@link UploadPlan} and {@link
 * ReaderPin}.
 */
final class StoreClient {
  private static final long COMMAND_TIMEOUT_NANOS = 2 * SECOND;
  private static final long CHUNK_BYTES = 1;

  /** Like merged segments, large chunks outlast many commits and small ones are soon replaced. */
  private static final List<Integer> CHUNK_RECORD_COUNTS = List.of(1, 8, 64);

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

  void requestUpload() {
    lastUploadNanos = -world.scenario.uploadIntervalNanos();
  }

  void uploadIfDue() {
    if (!copy.getStatus().isActivePrimary() || !copy.isStarted() || !store.available) {
      return;
    }
    ShardPlacement placement = copy.getPlacement();
    History flushed = copy.getFlushed();
    long elapsedNanos = world.scheduler.getNowNanos() - lastUploadNanos;
    boolean isDue =
        node.storeMaintenance.needsRepair(copy.shardId)
            ? elapsedNanos > SECOND
                && flushed.getEnd() >= Math.max(1, placement.getCommit().getEnd())
            : elapsedNanos > world.scenario.uploadIntervalNanos()
                && flushed.getEnd() > placement.getCommit().getEnd();
    if (isDue) {
      lastUploadNanos = world.scheduler.getNowNanos();
      writeCommit(placement.getTerm(), new CopyContents(flushed, copy.getSealedEnd()), _ -> {});
    }
  }

  /** Stores {@code contents}, and calls {@code callback} once with whether it was recorded. */
  void writeCommit(long term, CopyContents contents, Consumer<Boolean> callback) {
    UploadPlan plan;
    try {
      plan = UploadPlan.create(node.getState(), copy.shardId, term, node.getState().version());
    } catch (ConvoyException outdatedTerm) {
      callback.accept(false);
      return;
    }
    List<ObjectKey> listedKeys = store.listKeys(plan.getDirectory());
    Map<ObjectKey, Long> sizes = new LinkedHashMap<>();
    listedKeys.forEach(key -> sizes.put(key, CHUNK_BYTES));
    plan.selectReusableObjects(
        sizes,
        Set.copyOf(
            Optional.ofNullable(plan.findBaseManifestKey())
                .map(store::findChunkKeys)
                .orElse(List.of())));
    node.loop.schedule(
        sampleTransferNanos(),
        () -> {
          StoredCommit commit =
              contents.history().getEnd() == 0
                  ? StoredCommit.getDefaultInstance()
                  : putObjects(plan, contents);
          submitCommand(
              node.machine,
              plan.createRecordCommand(commit),
              placement -> {
                node.storeMaintenance.collectGarbage(copy.shardId, listedKeys);
                callback.accept(
                    placement.map(ShardPlacement::getCommit).equals(Optional.of(commit)));
              });
        });
  }

  /**
   * Pins and reads the current commit of the region of {@code source}, and reports any damage.
   * Calls {@code callback} once, with nothing after a failure.
   *
   * @param lastKnown is read without a pin if {@code source} is in another region and does not
   *     answer
   */
  void readCommit(
      Machine source, StoredCommit lastKnown, Consumer<Optional<CopyContents>> callback) {
    if (lastKnown.getEnd() == 0) {
      node.loop.schedule(
          sampleTransferNanos(), () -> callback.accept(Optional.of(CopyContents.EMPTY)));
      return;
    }
    var pin = new ReaderPin(Long.toHexString(world.scheduler.random.nextLong()));
    submitCommand(
        source,
        pin.acquirePin(),
        placement -> {
          Optional<StoredCommit> commit =
              placement
                  .map(pinned -> StoreCommands.getPinnedCommit(pinned, pin.getHolder()))
                  .or(
                      () ->
                          source.equals(node.machine) ? Optional.empty() : Optional.of(lastKnown));
          node.loop.schedule(
              sampleTransferNanos(),
              () -> {
                Optional<CopyContents> contents =
                    commit.flatMap(selected -> readObjects(source, pin, selected));
                pin.releasePin().forEach(command -> submitCommand(source, command, _ -> {}));
                callback.accept(contents);
              });
        });
  }

  long sampleTransferNanos() {
    return world.scheduler.sampleNanos(5 * MILLISECOND, SECOND / 2) + store.transferDelayNanos;
  }

  private StoredCommit putObjects(UploadPlan plan, CopyContents contents) {
    History history = contents.history();
    List<ObjectKey> chunks = new ArrayList<>();
    History prefix = history;
    for (int recordCount : CHUNK_RECORD_COUNTS) {
      while (prefix.getEnd() % recordCount != 0) {
        prefix = prefix.getParent();
      }
      ObjectKey key = plan.findReusableObject(formatHash(prefix.digest), CHUNK_BYTES);
      if (key == null) {
        key = plan.createKey(formatHash(prefix.digest));
        store.putChunk(key);
      }
      chunks.add(key);
    }
    ObjectKey manifestKey =
        plan.createKey(formatHash((chunks.toString() + contents.sealedEnd()).hashCode()));
    store.putManifest(manifestKey, new ObjectStore.Manifest(contents, chunks));
    return describeCommit(contents).setManifestKey(manifestKey.toString()).build();
  }

  static StoredCommit.Builder describeCommit(CopyContents contents) {
    return StoredCommit.newBuilder()
        .setEnd(contents.history().getEnd())
        .setDigest(contents.history().digest)
        .setMarks(ByteString.copyFrom(contents.history().marks.toBytes()))
        .setHistoryStart(contents.getHistoryStart());
  }

  private Optional<CopyContents> readObjects(Machine source, ReaderPin pin, StoredCommit commit) {
    ObjectStore sourceStore = source.region.store;
    ObjectKey manifestKey = ObjectKey.tryParse(commit.getManifestKey());
    if (manifestKey == null || !sourceStore.available) {
      return Optional.empty();
    }
    ObjectStore.Manifest manifest = sourceStore.findManifest(manifestKey);
    for (ObjectKey key : manifest == null ? List.of(manifestKey) : manifest.chunks()) {
      if (!sourceStore.isIntact(key)) {
        world.countEvent("damage reports");
        pin.reportDamage(key.getName()).forEach(command -> submitCommand(source, command, _ -> {}));
        return Optional.empty();
      }
    }
    CopyContents contents = Objects.requireNonNull(manifest).contents();
    History history = contents.history();
    Invariant.BOOTSTRAP_EQUALS_SOURCE.check(
        history.digest == commit.getDigest() && world.histories.isCommitted(copy.shardId, history),
        () -> "%s downloads %s for a commit at end %d".formatted(copy, history, commit.getEnd()));
    return Optional.of(contents);
  }

  /** Calls {@code callback} once: with the placement after the command, or nothing at a timeout. */
  void submitCommand(
      Machine target, StoreCommand.Builder builder, Consumer<Optional<ShardPlacement>> callback) {
    Command command = Command.newBuilder().setStore(builder.setKey(copy.shardId.toKey())).build();
    var completed = new AtomicBoolean();
    Consumer<Optional<ShardPlacement>> completion =
        placement -> {
          if (!completed.getAndSet(true)) {
            callback.accept(placement);
          }
        };
    Consumer<NodeProcess> respond =
        process -> {
          var placement = Optional.ofNullable(process.getState().shards().get(copy.shardId));
          sendMessage(
              target, node.machine, () -> node.loop.execute(() -> completion.accept(placement)));
        };
    node.loop.schedule(COMMAND_TIMEOUT_NANOS, () -> completion.accept(Optional.empty()));
    sendMessage(
        node.machine,
        target,
        () ->
            target.execute(
                process -> process.metadata.submitCommand(command, () -> respond.accept(process))));
  }

  private void sendMessage(Machine source, Machine destination, Runnable delivery) {
    if (source.equals(destination)) {
      delivery.run();
    } else {
      world.network.send(source.host, destination.host, delivery);
    }
  }

  private static String formatHash(long value) {
    return HexFormat.of().toHexDigits(value).repeat(4);
  }
}
