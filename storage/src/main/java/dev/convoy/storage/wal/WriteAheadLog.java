package dev.convoy.storage.wal;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * A node's one log of opaque, checksummed frames, in numbered segments, with group commit.
 *
 * <p>One thread calls {@link #append} and {@link #startSegment}; neither blocks on the disk. {@link
 * #close} makes every appended frame durable. On a full disk frames wait until there is space, and
 * {@link #close} fails.
 */
public interface WriteAheadLog extends Closeable {
  /** Queues a frame. The listener later receives {@code ticket}, or a higher one. */
  default void append(byte[] frame, long ticket) {
    append(frame, ticket, /* syncsPosition= */ false);
  }

  /**
   * With {@code syncsPosition}, the listener is called only after a second sync has recorded the
   * first. Otherwise, damage to the last frames can pass for an interrupted write after a power
   * loss.
   */
  void append(byte[] frame, long ticket, boolean syncsPosition);

  /** Directs later frames to a new segment, and returns its number. */
  long startSegment();

  /** Returns the number of the segment that the next frame goes to. */
  long getCurrentSegment();

  /** Returns how long the current write or fsync has taken, or 0. Any thread may call it. */
  long getWriteWaitNanos();

  /** Deletes the segments below {@code segment}, oldest first, in the background. */
  void deleteSegmentsBefore(long segment);

  /** Replays the segments below the current one in the background, once they are durable. */
  CompletableFuture<?> replaySealedSegments(Replayer replayer);

  /** Receives the frames that survived, in order. */
  @FunctionalInterface
  interface Replayer {
    void replay(long segment, byte[] frame);
  }

  /** Called on the log's thread. */
  interface Listener {
    /** Every frame up to the one with {@code ticket} has been fsynced. */
    void onDurable(long ticket);

    /** A write has begun, or ceased, to wait for disk space. */
    default void onDiskFull(boolean isFull) {}

    /** A write or fsync failed. No later frame becomes durable. */
    void onFailure(IOException failure);
  }
}
