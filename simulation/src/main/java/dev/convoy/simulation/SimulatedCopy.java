package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static java.util.Objects.requireNonNull;

import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.CopyHost;
import dev.convoy.protocol.replication.CopyStatus;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A shard copy whose index is a {@link History}. It applies, flushes and reads asynchronously. */
final class SimulatedCopy implements CopyHost {
  final NodeProcess node;
  final ShardId shardId;
  final SequencedSet<RequestId> retriedRequests = new LinkedHashSet<>();
  private final World world;
  private final long copyId;
  private final CopyStatus status = new CopyStatus();
  private final StoreClient store;
  final SimulatedCompaction compaction;
  private History applied;
  private History delivered;
  private @Nullable SimulatedWriter writer;
  private boolean deleted;

  SimulatedCopy(NodeProcess node, ShardId shardId, long copyId) {
    this.node = node;
    this.shardId = shardId;
    this.copyId = copyId;
    world = node.world;
    applied = node.machine.disk.readCopy(copyId);
    delivered = applied;
    applied
        .listRecordsFrom(0)
        .forEach(prefix -> prefix.committedRegions.add(node.machine.region.name));
    store = new StoreClient(this);
    compaction = new SimulatedCompaction(this, store);
  }

  long getSealedEnd() {
    return node.machine.disk.readSealedEnd(copyId);
  }

  CopyContents getContents() {
    return new CopyContents(applied, getSealedEnd());
  }

  void flush() {
    node.machine.disk.writeCopy(copyId, shardId, applied);
  }

  void requestUpload() {
    store.requestUpload();
  }

  void installSealed(long sealedEnd) {
    if (!deleted) {
      flush();
      node.machine.disk.sealedEnds.put(copyId, sealedEnd);
      world.scheduler.trace(this, () -> "is sealed up to " + sealedEnd);
    }
  }

  History getApplied() {
    return applied;
  }

  History getFlushed() {
    return node.machine.disk.readCopy(copyId);
  }

  ShardPlacement getPlacement() {
    return node.getState().shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance());
  }

  IndexInfo getIndex() {
    return requireNonNull(node.getState().indices().get(shardId.indexUuid()));
  }

  /** Returns whether the REST API would show this copy as {@code started}. */
  boolean isStarted() {
    return status.isReadable(applied.getEnd()) && !status.isStale();
  }

  /** Returns the true time as of which this copy is fresh, or NEVER. */
  long getFreshAtTrueNanos() {
    long freshAtNanos = status.getFreshAtNanos(applied.getEnd());

    return isStarted() ? node.loop.toTrueNanos(freshAtNanos) : CopyStatus.NEVER;
  }

  @Nullable SimulatedWriter getWriter() {
    return writer;
  }

  /** Returns the writer for a request that is repeated if there is none. */
  @Nullable SimulatedWriter requestWriter() {
    if (writer == null) {
      node.loop.schedule(
          0, () -> node.callReplication(replication -> replication.requestWriter(shardId)));
    }
    return writer;
  }

  void tick() {
    world.reads.checkCopy(this, node.getState());
    boolean usesStore =
        world.undelete != World.Undelete.FROM_COPIES || !UndeleteWorkload.includesIndex(getIndex());
    if (world.scheduler.sampleBoolean(0.1)) {
      flush();
      if (usesStore && world.compactsHistory()) {
        compaction.startNextStep();
      }
    }
    if (usesStore) {
      store.uploadIfDue();
    }
    if (writer != null) {
      writer.runMerges();
      writer.primary.reportTimeRangesIfDue();
      if (world.scheduler.sampleBoolean(0.2)) {
        checkRealtimeRead();
      }
    }
  }

  private void checkRealtimeRead() {
    long requiredEnd =
        world.histories.getAcknowledgedEnd(
            shardId, world.reads.selectOwnWrites(node.getState().cluster()));
    LongConsumer checkEnd =
        end -> {
          world.countEvent("realtime reads");
          Invariant.REALTIME_READ_IS_CURRENT.check(
              end >= requiredEnd,
              () ->
                  "%s confirms end %d after %d was acknowledged".formatted(this, end, requiredEnd));
        };
    node.callReplication(
        replication -> replication.confirmPrimary(shardId, end -> end.ifPresent(checkEnd)));
  }

  @Override
  public long getCopyId() {
    return copyId;
  }

  @Override
  public CopyStatus getStatus() {
    return status;
  }

  @Override
  public long getAppliedEnd() {
    return applied.getEnd();
  }

  @Override
  public long getHistoryStart() {
    return getSealedEnd();
  }

  @Override
  public boolean isIdle() {
    return true;
  }

  @Override
  public void apply(RecordBatch batch) {
    History target = world.histories.recordApplied(this, delivered, batch);
    world.freezes.checkRecords(this, target);
    delivered = target;
    world.scheduler.trace(this, () -> "applies " + target);
    node.loop.schedule(
        sampleIndexDelay(), () -> applied = target.getEnd() > applied.getEnd() ? target : applied);
  }

  @Override
  public void readHistory(long fromSeqNo, int maxBytes, Consumer<@Nullable HistorySlice> callback) {
    world.countEvent("history reads");
    HistorySlice slice =
        fromSeqNo < getHistoryStart() ? null : applied.readHistory(fromSeqNo, maxBytes);
    node.loop.schedule(
        sampleIndexDelay(),
        () -> {
          // Reading a deleted index may fail, and then there is no callback.
          if (!deleted || world.scheduler.random.nextBoolean()) {
            node.callReplication(_ -> callback.accept(slice));
          }
        });
  }

  @Override
  public void startWrites(long term, long logEnd) {
    world.countEvent("writable terms");
    world.scheduler.trace(this, () -> "starts writes in term " + term + " at " + logEnd);
    writer = new SimulatedWriter(this, term, logEnd);
  }

  @Override
  public void stopWrites() {
    requireNonNull(writer).primary.acknowledgements.stop();
    writer = null;
  }

  @Override
  public void acknowledgeWrites(long committedEnd) {
    requireNonNull(writer).primary.acknowledgeUpTo(committedEnd);
  }

  @Override
  public void onCommitStalled(Duration delay) {
    requireNonNull(writer).primary.acknowledgements.onCommitStalled(delay);
  }

  @Override
  public long getFlushedEnd() {
    return getFlushed().getEnd();
  }

  @Override
  public void delete() {
    deleted = true;
    node.copies.remove(shardId, this);
    node.loop.schedule(sampleIndexDelay(), () -> node.machine.disk.deleteCopy(copyId));
  }

  @Override
  public String toString() {
    return node.machine + "/" + shardId;
  }

  private long sampleIndexDelay() {
    return world.scheduler.sampleNanos(MILLISECOND / 10, 50 * MILLISECOND)
        + node.machine.diskDelayNanos;
  }
}
