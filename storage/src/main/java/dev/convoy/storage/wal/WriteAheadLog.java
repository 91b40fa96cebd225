package dev.convoy.storage.wal;

import java.io.Closeable;
import java.io.IOException;

/**
 * A node's one log of opaque, checksummed frames, in numbered segments, with group commit.
 *
 * <p>One thread calls {@link #append} and {@link #startSegment}; neither blocks on the disk. {@link
 * #close} makes every appended frame durable.
 */
public interface WriteAheadLog extends Closeable {
  /** Queues a frame. The listener later receives {@code ticket}, or a higher one. */
  void append(byte[] frame, long ticket);

  /** Directs later frames to a new segment, and returns its number. */
  long startSegment();

  /** Returns the number of the segment that the next frame goes to. */
  long getCurrentSegment();

  /** Deletes the segments below {@code segment}, oldest first, in the background. */
  void deleteSegmentsBefore(long segment);

  /** Receives the frames that survived, in order, while the log opens. */
  @FunctionalInterface
  interface Replayer {
    void replay(long segment, byte[] frame);
  }

  /** Called on the log's thread. */
  interface Listener {
    /** Every frame up to the one with {@code ticket} has been fsynced. */
    void onDurable(long ticket);

    /** A write or fsync failed. No later frame becomes durable. */
    void onFailure(IOException failure);
  }
}
