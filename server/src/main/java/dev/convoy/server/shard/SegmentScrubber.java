package dev.convoy.server.shard;

import java.io.Closeable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Finds damage to the pages that searches have verified once and now read unchecked. */
final class SegmentScrubber implements Closeable {
  private static final long PASS_INTERVAL_SECONDS = 10;
  private static final long BYTES_PER_SECOND = 8 << 20;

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
        copy.getIndex().reverifyUsedPages(this::limitRate);
      } catch (CancellationException closed) {
        return;
      } catch (RuntimeException | InternalError failure) {
        copy.reportFailure(failure);
      }
    }
  }

  private void limitRate(int byteCount) {
    bytesSincePause += byteCount;
    if (bytesSincePause >= BYTES_PER_SECOND) {
      bytesSincePause = 0;
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      if (thread.isShutdown()) {
        throw new CancellationException();
      }
    }
  }
}
