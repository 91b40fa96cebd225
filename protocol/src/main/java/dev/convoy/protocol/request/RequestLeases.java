package dev.convoy.protocol.request;

import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leases under which one process sends and runs requests that change data. Thread-safe.
 *
 * <p>A request carries an expiry on its receiver's clock. The receiver tests it at the point that
 * orders the change, and refuses an expired request without effect. A sender that got no answer
 * reports a failure only once the lease has ended. The request therefore precedes everything that
 * the client sends afterwards, or has no effect.
 *
 * <p>The sender computes the expiry from the latest clock reading in the receiver's responses. The
 * delay of that response can only make it earlier. Without a reading the receiver refuses, and its
 * refusal has one.
 */
public final class RequestLeases {
  /** Clock rates agree within one part in this number. */
  private static final int CLOCK_RATE_DIVISOR = 20;

  /** Bounds the margin for clock rates by which a reading's age prolongs the sender's wait. */
  private static final long MAX_READING_AGE_NANOS = Duration.ofMinutes(2).toNanos();

  private static final long RESPONSE_TIME_WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  /** A lease covers the transmission of the unanswered requests at 4 MiB/s, before compression. */
  private static final long TRANSMISSION_NANOS_PER_BYTE = 238;

  private final long bootId;
  private final LongSupplier clock;
  private final LongSupplier resumedAtNanos;

  /** By transport address. */
  private final Map<String, Receiver> receivers = new HashMap<>();

  private long latestEndNanos;
  private OptionalLong shutdownNanos = OptionalLong.empty();

  /** A shorter lease lets a failure be reported sooner, and a longer one avoids repetitions. */
  public enum Kind {
    SHARD_WRITE(Duration.ofSeconds(3)),
    /** Is renewed, so an expiry costs no second transmission. */
    LEADER_WRITE(Duration.ofSeconds(1)),
    COMMAND(Duration.ofSeconds(5));

    private final long minDurationNanos;

    Kind(Duration minDuration) {
      minDurationNanos = minDuration.toNanos();
    }
  }

  /** The sender's side of the lease of one request. One thread at a time may use it. */
  public final class Lease {
    private final Kind kind;
    private final Receiver receiver;
    private final long startNanos;
    private final long timeoutNanos;
    private final long transmissionNanos;
    private ClockTime expiry = ClockTime.UNKNOWN;

    /** From the start to the latest expiry, without margins. */
    private long durationNanos;

    /** A time on the sender's clock at which every expiry that was sent has passed. */
    private long endNanos;

    private Lease(
        Kind kind, Receiver receiver, long startNanos, long timeoutNanos, long transmissionNanos) {
      this.kind = kind;
      this.receiver = receiver;
      this.startNanos = startNanos;
      this.timeoutNanos = timeoutNanos;
      this.transmissionNanos = transmissionNanos;
      endNanos = startNanos;
    }

    public ClockTime getExpiry() {
      return expiry;
    }

    public long getAgeNanos() {
      return clock.getAsLong() - startNanos;
    }

    /** Returns for how long the request may still take effect. */
    public long getRemainingNanos() {
      return Math.max(0, endNanos - clock.getAsLong());
    }

    /** Returns whether the request has been outstanding for the whole duration of its lease. */
    public boolean isOutlasted() {
      return durationNanos > 0 && getAgeNanos() >= durationNanos;
    }

    /** Moves the expiry to at least {@code extraNanos} plus the minimum duration from now. */
    public void renew(long extraNanos) {
      extendLease(this, extraNanos, Long.MAX_VALUE);
    }

    /** Call it on a response. A slow one prolongs the next leases of this kind and receiver. */
    public void recordResponse() {
      synchronized (RequestLeases.this) {
        long nowNanos = clock.getAsLong();
        receiver.transmittedAtNanos -= transmissionNanos;
        if (nowNanos - startNanos >= receiver.getSlowestResponseNanos(kind, nowNanos)) {
          receiver.slowestResponses.put(kind, new ResponseTime(nowNanos - startNanos, nowNanos));
        }
      }
    }
  }

  private record ResponseTime(long durationNanos, long atNanos) {}

  private static final class Receiver {
    final Map<Kind, ResponseTime> slowestResponses = new EnumMap<>(Kind.class);
    @Nullable ClockTime reading;

    /** When {@link #reading} arrived. */
    long readAtNanos;

    /** When the unanswered requests will have arrived, at the assumed rate. */
    long transmittedAtNanos;

    Receiver(long nowNanos) {
      transmittedAtNanos = nowNanos;
    }

    long getSlowestResponseNanos(Kind kind, long nowNanos) {
      ResponseTime slowest = slowestResponses.get(kind);
      return slowest != null && nowNanos - slowest.atNanos < RESPONSE_TIME_WINDOW_NANOS
          ? slowest.durationNanos
          : 0;
    }
  }

  /**
   * Creates the leases of one process.
   *
   * @param bootId a random number other than 0
   * @param clock the monotonic clock
   * @param resumedAtNanos changes whenever {@code clock} has stood still
   */
  public RequestLeases(long bootId, LongSupplier clock, LongSupplier resumedAtNanos) {
    this.bootId = bootId;
    this.clock = clock;
    this.resumedAtNanos = resumedAtNanos;
    latestEndNanos = clock.getAsLong();
  }

  /** Creates the leases of a process whose {@code clock} never stands still. */
  public RequestLeases(long bootId, LongSupplier clock) {
    this(bootId, clock, () -> 0);
  }

  public ClockTime readClock() {
    long nowNanos = clock.getAsLong();
    return new ClockTime(bootId + resumedAtNanos.getAsLong(), nowNanos);
  }

  /** Returns whether this process must refuse a request. One without {@code expiry} may run. */
  public boolean hasExpired(@Nullable ClockTime expiry) {
    return expiry != null && readClock().getNanosUntil(expiry) == 0;
  }

  /** Call it with the clock reading in each response from {@code address}. */
  public synchronized void recordReading(String address, ClockTime reading) {
    Receiver receiver = getReceiver(address);
    receiver.reading = reading;
    receiver.readAtNanos = clock.getAsLong();
  }

  /**
   * Returns the lease of a request to {@code address}.
   *
   * @param byteCount the size of a shard write, or else 0
   * @param timeout when the sender stops waiting. The lease ends later only by its margin for clock
   *     rates
   * @param callerExpiry that of the request on whose behalf this one is sent, which bounds the
   *     lease
   */
  public synchronized Lease grantLease(
      Kind kind,
      String address,
      long byteCount,
      Duration timeout,
      @Nullable ClockTime callerExpiry) {
    Receiver receiver = getReceiver(address);
    long nowNanos = clock.getAsLong();
    long transmissionNanos = byteCount * TRANSMISSION_NANOS_PER_BYTE;
    long backlogNanos = Math.max(0, receiver.transmittedAtNanos - nowNanos) + transmissionNanos;
    receiver.transmittedAtNanos = nowNanos + backlogNanos;
    var lease = new Lease(kind, receiver, nowNanos, timeout.toNanos(), transmissionNanos);
    extendLease(
        lease,
        kind == Kind.SHARD_WRITE ? backlogNanos : 0,
        callerExpiry == null ? Long.MAX_VALUE : readClock().getNanosUntil(callerExpiry));
    return lease;
  }

  /** Ends every lease that is granted or renewed from now on within {@code delay}. */
  public synchronized void scheduleShutdown(Duration delay) {
    shutdownNanos = OptionalLong.of(clock.getAsLong() + delay.toNanos());
  }

  /** Returns the time until every lease that this process has granted has ended. */
  public synchronized Duration getTimeUntilAllEnd() {
    return Duration.ofNanos(Math.max(0, latestEndNanos - clock.getAsLong()));
  }

  /** {@code maxNanos} counts from a time after the start of {@code lease}, and includes margins. */
  private synchronized void extendLease(Lease lease, long extraNanos, long maxNanos) {
    long nowNanos = clock.getAsLong();
    Receiver receiver = lease.receiver;
    ClockTime reading = receiver.reading;
    long readingAgeNanos = nowNanos - receiver.readAtNanos;
    if (reading == null || readingAgeNanos > MAX_READING_AGE_NANOS) {
      return;
    }
    long ageMarginNanos = readingAgeNanos / CLOCK_RATE_DIVISOR;
    long leaseAgeNanos = nowNanos - lease.startNanos;
    long limitNanos =
        Math.min(
            maxNanos - leaseAgeNanos,
            shutdownNanos.isPresent() ? shutdownNanos.getAsLong() - nowNanos : Long.MAX_VALUE);
    long expectedNanos =
        lease.kind.minDurationNanos
            + Math.max(extraNanos, 2 * receiver.getSlowestResponseNanos(lease.kind, nowNanos));
    long durationNanos =
        Math.min(
            Math.min(expectedNanos, lease.timeoutNanos - leaseAgeNanos),
            (limitNanos - ageMarginNanos) / (CLOCK_RATE_DIVISOR + 1) * CLOCK_RATE_DIVISOR);
    if (durationNanos <= 0) {
      return;
    }
    lease.expiry =
        new ClockTime(reading.clockId(), reading.nanos() + readingAgeNanos + durationNanos);
    lease.durationNanos = leaseAgeNanos + durationNanos;
    long endNanos = nowNanos + durationNanos + durationNanos / CLOCK_RATE_DIVISOR + ageMarginNanos;
    if (endNanos - lease.endNanos > 0) {
      lease.endNanos = endNanos;
    }
    if (endNanos - latestEndNanos > 0) {
      latestEndNanos = endNanos;
    }
  }

  private Receiver getReceiver(String address) {
    return receivers.computeIfAbsent(address, _ -> new Receiver(clock.getAsLong()));
  }
}
