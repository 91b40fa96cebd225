package dev.convoy.cli.emulator;

/** Serializes the transmissions of all connections that share one direction of a link. */
final class BandwidthLimiter {
  private final double nanosPerByte;
  private long idleAtNanos;

  BandwidthLimiter(long bitsPerSecond, long nowNanos) {
    nanosPerByte = 8e9 / bitsPerSecond;
    idleAtNanos = nowNanos;
  }

  /** Queues a transmission and returns the time at which its last byte is sent. */
  synchronized long reserveTransmission(int byteCount, long nowNanos) {
    long backlogNanos = Math.max(0, idleAtNanos - nowNanos);
    idleAtNanos = nowNanos + backlogNanos + (long) (byteCount * nanosPerByte);
    return idleAtNanos;
  }
}
