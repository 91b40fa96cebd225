package dev.convoy.server.read.coordinator;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.transport.Action;
import dev.convoy.transport.Peer;
import dev.convoy.transport.Transport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Tells a coordinator that its read on another node is running, so that it hedges stalled reads and
 * not expensive ones. A read reports from its deadline checks. It is therefore silent while it
 * waits for a thread, a core or the disk.
 */
public final class ReadProgress {
  private static final long MIN_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final long MAX_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A read may be silent for this many report intervals. */
  private static final int TIMEOUT_INTERVAL_COUNT = 4;

  private final Transport transport;
  private final Map<Long, Tracker> trackersByReadId = new ConcurrentHashMap<>();

  /** The coordinator's record of one read on one node. Thread-safe. */
  static final class Tracker {
    private final long startNanos;
    private volatile long stallDeadlineNanos;

    Tracker(long startNanos, long initialTimeoutNanos) {
      this.startNanos = startNanos;
      stallDeadlineNanos = startNanos + initialTimeoutNanos;
    }

    /** Returns when the read counts as stalled, unless it reports before. */
    long getStallDeadlineNanos() {
      return stallDeadlineNanos;
    }

    void onReport(long nowNanos) {
      postponeStall(
          nowNanos + TIMEOUT_INTERVAL_COUNT * computeIntervalNanos(nowNanos - startNanos));
    }

    synchronized void postponeStall(long minDeadlineNanos) {
      stallDeadlineNanos = Math.max(stallDeadlineNanos, minDeadlineNanos);
    }
  }

  public ReadProgress(Transport transport) {
    this.transport = transport;
    transport.registerMessageHandler(
        Action.READ_PROGRESS,
        (_, payload) -> {
          Tracker tracker = trackersByReadId.get(new ByteReader(payload).readVarLong());
          if (tracker != null) {
            tracker.onReport(System.nanoTime());
          }
        });
  }

  /** Passes the reports for {@code readId} to {@code tracker} until {@code response} completes. */
  void trackRead(long readId, Tracker tracker, CompletableFuture<?> response) {
    trackersByReadId.put(readId, tracker);
    var _ = response.whenComplete((_, _) -> trackersByReadId.remove(readId));
  }

  /**
   * Returns {@code isCancelled}, which now also reports to {@code coordinator} when that is due.
   */
  BooleanSupplier addReporting(
      BooleanSupplier isCancelled, Peer coordinator, long readId, long receivedNanos) {
    var nextReportNanos = new AtomicLong(receivedNanos + MIN_REPORT_INTERVAL_NANOS);
    return () -> {
      long nowNanos = System.nanoTime();
      long dueNanos = nextReportNanos.get();
      if (nowNanos - dueNanos >= 0
          && nextReportNanos.compareAndSet(
              dueNanos, nowNanos + computeIntervalNanos(nowNanos - receivedNanos))) {
        var output = new ByteWriter(Long.BYTES);
        output.writeVarLong(readId);
        transport.send(coordinator.address(), Action.READ_PROGRESS, output.toByteArray());
      }
      return isCancelled.getAsBoolean();
    };
  }

  /**
   * A long read shares its core with others, and repeating it costs more, so it may pause longer.
   */
  private static long computeIntervalNanos(long ageNanos) {
    return Math.clamp(ageNanos / 8, MIN_REPORT_INTERVAL_NANOS, MAX_REPORT_INTERVAL_NANOS);
  }
}
