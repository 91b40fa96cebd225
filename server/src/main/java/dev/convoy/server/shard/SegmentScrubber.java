package dev.convoy.server.shard;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Reads all segment files of a node at a low rate. Reads verify what they use, but damage to the
 * rest could otherwise accumulate on every copy of a shard.
 */
final class SegmentScrubber implements Closeable {
  private static final long PASS_INTERVAL_SECONDS = 10;
  private static final long BYTES_PER_SECOND = 8 << 20;

  /** A smaller read counts as this, which bounds the rate at which small files are opened. */
  private static final int MIN_READ_BYTES = 64 << 10;

  private final CopyRegistry copies;
  private final ScheduledExecutorService thread;
  private long bytesSincePause;

  /** Starts at once, and owns {@code thread}. */
  SegmentScrubber(CopyRegistry copies, ScheduledExecutorService thread) {
    this.copies = copies;
    this.thread = thread;
    var _ =
        thread.scheduleWithFixedDelay(
            this::verifyCopies, PASS_INTERVAL_SECONDS, PASS_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void verifyCopies() {
    for (HostedCopy copy : copies.listAll()) {
      try {
        copy.getIndex().verifyFiles(this::limitRate);
      } catch (CancellationException closed) {
        return;
      } catch (IOException | RuntimeException | InternalError failure) {
        copy.reportFailure(failure);
      }
    }
  }

  private void limitRate(int byteCount) {
    bytesSincePause += Math.max(MIN_READ_BYTES, byteCount);
    if (bytesSincePause >= BYTES_PER_SECOND) {
      bytesSincePause = 0;
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      if (thread.isShutdown()) {
        throw new CancellationException();
      }
    }
  }
}
