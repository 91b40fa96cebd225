package dev.convoy.server.shard;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DiskPosition;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the {@link DiskPosition} in the background after each change that the node's copies depend
 * on: a changed index, a shard's new term, or a new copy. Confined to the protocol loop.
 */
final class PositionRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(PositionRecorder.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ShardContext context;
  private final Executor diskThread;
  private ClusterState state;
  private long maxShardTerm;
  private long recordedCopyId;
  private boolean isOutdated;
  private boolean isWriting;
  private long nextWriteNanos = System.nanoTime();

  /** {@code recorded} is on the disk, and describes {@code state}. */
  PositionRecorder(
      ShardContext context, Executor diskThread, ClusterState state, DiskPosition recorded) {
    this.context = context;
    this.diskThread = diskThread;
    this.state = state;
    maxShardTerm = recorded.getMaxShardTerm();
    recordedCopyId = recorded.getLastCopyId();
  }

  /** Returns the position of a boot that has created no copy yet. */
  static DiskPosition createBootPosition(ClusterState state, long sessionId) {
    return DiskPosition.newBuilder()
        .setPosition(MetadataRollbacks.getPosition(state))
        .setLastCopyId(ProtocolAccess.getCopyIdBase(sessionId))
        .setMaxShardTerm(
            state.shards().values().stream().mapToLong(ShardPlacement::getTerm).max().orElse(0))
        .build();
  }

  /** Call it after the protocol has processed {@code next}. */
  void onStateChanged(ClusterState next, MetadataDelta delta) {
    if (next.version() <= state.version()) {
      return;
    }
    isOutdated |=
        delta.getIndicesCount() > 0
            || !next.cluster().getHistory().equals(state.cluster().getHistory());
    for (ShardPlacement shard : delta.getShardsList()) {
      ShardPlacement previous = state.shards().get(ShardId.fromKey(shard.getKey()));
      isOutdated |= previous == null || previous.getTerm() != shard.getTerm();
      maxShardTerm = Math.max(maxShardTerm, shard.getTerm());
    }
    state = next;
    writeIfOutdated();
  }

  void writeIfOutdated() {
    long lastCopyId = context.protocol.getLastCopyId();
    if (isWriting
        || (!isOutdated && lastCopyId == recordedCopyId)
        || System.nanoTime() - nextWriteNanos < 0) {
      return;
    }
    isWriting = true;
    isOutdated = false;
    recordedCopyId = lastCopyId;
    DiskPosition position = createPosition();
    diskThread.execute(
        () -> {
          boolean isWritten = tryWrite(position);
          context.loop.execute(() -> completeWrite(isWritten));
        });
  }

  /** Blocks. Call it after the loop and the disk thread have ended. */
  void writeFinalPosition() {
    if (isWriting || isOutdated || context.protocol.getLastCopyId() != recordedCopyId) {
      tryWrite(createPosition());
    }
  }

  private DiskPosition createPosition() {
    return DiskPosition.newBuilder()
        .setPosition(MetadataRollbacks.getPosition(context.protocol.getState()))
        .setLastCopyId(context.protocol.getLastCopyId())
        .setMaxShardTerm(maxShardTerm)
        .build();
  }

  private boolean tryWrite(DiskPosition position) {
    try {
      context.directory.writePosition(position);
      return true;
    } catch (IOException failure) {
      LOGGER.warn("cannot update the disk's metadata position yet: {}", failure.toString());
      return false;
    }
  }

  private void completeWrite(boolean isWritten) {
    isWriting = false;
    if (!isWritten) {
      isOutdated = true;
      nextWriteNanos = System.nanoTime() + RETRY_DELAY_NANOS;
    }
  }
}
