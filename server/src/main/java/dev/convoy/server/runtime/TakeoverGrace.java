package dev.convoy.server.runtime;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * The period after a node has taken a write shard over, in which it starts no optional background
 * work. It has a backlog of writes and code to compile, and every inherited shard needs its columns
 * and an upload. See journal/cold-primaries.md. Thread-safe.
 */
public final class TakeoverGrace {
  /** Two periods are at least this far apart too, so repeated takeovers starve no work. */
  static final Duration DURATION = Duration.ofSeconds(30);

  private final BooleanSupplier isNodeWritten;
  private volatile long endNanos;

  public TakeoverGrace(BooleanSupplier isNodeWritten, long nowNanos) {
    this.isNodeWritten = isNodeWritten;
    endNanos = nowNanos - DURATION.toNanos();
  }

  public synchronized void recordTakeover(long nowNanos) {
    if (nowNanos - endNanos >= DURATION.toNanos()) {
      endNanos = nowNanos + DURATION.toNanos();
    }
  }

  public boolean defersWork(long nowNanos) {
    return nowNanos - endNanos < 0 && isNodeWritten.getAsBoolean();
  }
}
