package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryAccount;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides from periodic samples of one connection whether its client is too slow. */
final class TransferTimer {
  /** While its memory is contended, a transfer must move this fraction of it per check. */
  private static final int MIN_PROGRESS_DIVISOR = 5;

  /** This many bytes per check are always enough. */
  private static final long SUFFICIENT_PROGRESS_BYTES = 2 << 20;

  /** Closing a connection that holds less frees nothing of use. */
  private static final long MIN_EVICTED_BYTES = 1024;

  private final ConnectionTimeouts timeouts;
  private @Nullable Phase sampledPhase = Phase.IDLE;
  private long sampledBytes;
  private long sampleNanos;
  private long waitStartNanos;

  /** What a connection waits for. */
  enum Phase {
    IDLE,
    HEAD,
    BODY,
    HANDLER,
    RESPONSE
  }

  TransferTimer(ConnectionTimeouts timeouts, long nowNanos) {
    this.timeouts = timeouts;
    this.sampleNanos = nowNanos;
    this.waitStartNanos = nowNanos;
  }

  /** Discards the last sample, because a new request has started. */
  void restart() {
    sampledPhase = null;
  }

  /**
   * Takes a sample, and returns why the connection must end, or null.
   *
   * @param transferredBytes a count that does not decrease within a phase
   * @param memory what the connection holds in this phase
   */
  @Nullable ConvoyException findTimeout(
      Phase phase, long transferredBytes, MemoryAccount memory, long nowNanos) {
    boolean isSamePhase = phase == sampledPhase;
    long progressBytes = transferredBytes - sampledBytes;
    boolean isContended = memory.isContendedSince(sampleNanos);
    sampledPhase = phase;
    sampledBytes = transferredBytes;
    sampleNanos = nowNanos;
    if (!isSamePhase || (progressBytes > 0 && phase != Phase.HEAD)) {
      waitStartNanos = nowNanos;
    }
    if (!isSamePhase || phase == Phase.HANDLER) {
      return null;
    }
    long heldBytes = memory.getHeldBytes();
    if (isContended
        && heldBytes >= MIN_EVICTED_BYTES
        && progressBytes < Math.min(heldBytes / MIN_PROGRESS_DIVISOR, SUFFICIENT_PROGRESS_BYTES)) {
      return ConvoyException.overloaded(
          "the transfer is too slow for the %d bytes that it holds while other requests are refused"
              .formatted(heldBytes));
    }
    Duration timeout =
        switch (phase) {
          case IDLE -> timeouts.idle();
          case RESPONSE -> timeouts.response();
          default -> timeouts.request();
        };
    return nowNanos - waitStartNanos < timeout.toNanos()
        ? null
        : new ConvoyException(
            ErrorCode.REQUEST_TIMEOUT,
            "the transfer made no progress for %d ms".formatted(timeout.toMillis()));
  }
}
