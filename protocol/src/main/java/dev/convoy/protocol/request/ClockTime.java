package dev.convoy.protocol.request;

import dev.convoy.model.proto.MonotonicTime;

/**
 * A time on the monotonic clock of one process.
 *
 * @param clockId changes when the process restarts or its machine is suspended
 */
public record ClockTime(long clockId, long nanos) {
  /** Has passed on every clock. */
  public static final ClockTime UNKNOWN = new ClockTime(0, 0);

  public static ClockTime fromProto(MonotonicTime time) {
    return new ClockTime(time.getClockId(), time.getNanos());
  }

  public MonotonicTime toProto() {
    return MonotonicTime.newBuilder().setClockId(clockId).setNanos(nanos).build();
  }

  /** Returns the time until {@code expiry}, or 0 if that has passed or is on another clock. */
  public long getNanosUntil(ClockTime expiry) {
    return expiry.clockId == clockId ? Math.max(0, expiry.nanos - nanos) : 0;
  }
}
