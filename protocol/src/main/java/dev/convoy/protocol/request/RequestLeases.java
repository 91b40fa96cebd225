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
 * delay of that response can only make it earlier. Without a reading the lease has expired from the
 * start, until a refusal or the answer to a {@linkplain LeaseRenewer renewal} brings one.
 */
public final class RequestLeases {
  /** Clock rates agree within one part in this number. */
  private static final int CLOCK_RATE_DIVISOR = 20;

  /** Bounds the margin for clock rates by which a reading's age prolongs the sender's wait. */
  private static final long MAX_READING_AGE_NANOS = Duration.ofMinutes(2).toNanos();

  private static final long RESPONSE_TIME_WINDOW_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MIN_RENEWAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** The leases of the requests that this process runs. */
  public final ReceivedLeases received = new ReceivedLeases(this::readClock);

  private final long bootId;
  private final LongSupplier clock;
  private final LongSupplier resumedAtNanos;

  /** By transport address. */
  private final Map<String, Receiver> receivers = new HashMap<>();

  private long lastLeaseId;
  private long latestEndNanos;
  private OptionalLong shutdownNanos = OptionalLong.empty();

  /** A shorter lease lets a failure be reported sooner, and a longer one needs fewer messages. */
  public enum Kind {
    SHARD_WRITE(Duration.ofSeconds(3), Duration.ofSeconds(8)),
    LEADER_WRITE(Duration.ofSeconds(1), Duration.ofSeconds(6)),
    /** Is never renewed, so a repetition's lease must cover any wait in the controller. */
    COMMAND(Duration.ofSeconds(5), Duration.ofSeconds(30));

    private final long minDurationNanos;
    private final long maxDurationNanos;

    Kind(Duration minDuration, Duration maxDuration) {
      minDurationNanos = minDuration.toNanos();
      maxDurationNanos = maxDuration.toNanos();
    }
  }

  /** The sender's side of the lease of one request. One thread at a time may use it. */
  public final class Lease {
    private final Kind kind;
    private final Receiver receiver;
    private final long timeoutNanos;
    private final @Nullable LeaseGrant callerLease;
    private final long startNanos = clock.getAsLong();
    private LeaseGrant grant = new LeaseGrant(++lastLeaseId, ClockTime.UNKNOWN);
    private long durationNanos;

    /** A time on the sender's clock at which every expiry that was sent has passed. */
    private long endNanos = startNanos;

    private Lease(
        Kind kind, Receiver receiver, long timeoutNanos, @Nullable LeaseGrant callerLease) {
      this.kind = kind;
      this.receiver = receiver;
      this.timeoutNanos = timeoutNanos;
      this.callerLease = callerLease;
    }

    public LeaseGrant getGrant() {
      return grant;
    }

    /** Returns for how long the request may still take effect. */
    public long getRemainingNanos() {
      return Math.max(0, endNanos - clock.getAsLong());
    }

    /** Returns whether the request has been outstanding until its latest expiry. */
    public boolean isOutlasted() {
      return durationNanos > 0 && getAgeNanos() >= durationNanos;
    }

    /** Call it on a response. A slow one prolongs the next leases of this kind and receiver. */
    public void recordResponse() {
      synchronized (RequestLeases.this) {
        long nowNanos = clock.getAsLong();
        receiver.lastResponses.put(kind, new ResponseTime(nowNanos - startNanos, nowNanos));
      }
    }

    public void recordReading(ClockTime reading) {
      RequestLeases.this.recordReading(receiver.address, reading);
    }

    String getAddress() {
      return receiver.address;
    }

    long getAgeNanos() {
      return clock.getAsLong() - startNanos;
    }

    /** Returns the time from the start to the latest expiry, without margins. */
    long getDurationNanos() {
      return durationNanos;
    }

    void renew(long extraNanos) {
      extendLease(this, MIN_RENEWAL_NANOS + extraNanos);
    }
  }

  private record ResponseTime(long durationNanos, long atNanos) {}

  private static final class Receiver {
    final String address;
    final Map<Kind, ResponseTime> lastResponses = new EnumMap<>(Kind.class);
    @Nullable ClockTime reading;

    /** When {@link #reading} arrived. */
    long readAtNanos;

    Receiver(String address) {
      this.address = address;
    }

    long getLastResponseNanos(Kind kind, long nowNanos) {
      ResponseTime last = lastResponses.get(kind);
      return last != null && nowNanos - last.atNanos < RESPONSE_TIME_WINDOW_NANOS
          ? last.durationNanos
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
    lastLeaseId = bootId;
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

  /** Call it with the clock reading in each response from {@code address}. */
  public synchronized void recordReading(String address, ClockTime reading) {
    Receiver receiver = receivers.computeIfAbsent(address, Receiver::new);
    receiver.reading = reading;
    receiver.readAtNanos = clock.getAsLong();
  }

  /**
   * Returns the lease of a request to {@code address}.
   *
   * @param timeout when the sender stops waiting. The lease ends later only by its margin for clock
   *     rates
   * @param callerLease that of the request on whose behalf this one is sent, which bounds the lease
   */
  public synchronized Lease grantLease(
      Kind kind, String address, Duration timeout, @Nullable LeaseGrant callerLease) {
    Receiver receiver = receivers.computeIfAbsent(address, Receiver::new);
    var lease = new Lease(kind, receiver, timeout.toNanos(), callerLease);
    long responseNanos = receiver.getLastResponseNanos(kind, lease.startNanos);
    extendLease(lease, kind.minDurationNanos + 2 * responseNanos);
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

  private synchronized void extendLease(Lease lease, long requestedNanos) {
    // Read before the caller's remaining time, which thus counts from now or later.
    long nowNanos = clock.getAsLong();
    ClockTime reading = lease.receiver.reading;
    long readingAgeNanos = nowNanos - lease.receiver.readAtNanos;
    if (reading == null || readingAgeNanos > MAX_READING_AGE_NANOS) {
      return;
    }
    long ageMarginNanos = readingAgeNanos / CLOCK_RATE_DIVISOR;
    long leaseAgeNanos = nowNanos - lease.startNanos;
    long limitNanos =
        Math.min(
            received.getRemainingNanos(lease.callerLease),
            shutdownNanos.isPresent() ? shutdownNanos.getAsLong() - nowNanos : Long.MAX_VALUE);
    long durationNanos =
        Math.min(
            Math.min(
                Math.min(requestedNanos, lease.kind.maxDurationNanos),
                lease.timeoutNanos - leaseAgeNanos),
            (limitNanos - ageMarginNanos) / (CLOCK_RATE_DIVISOR + 1) * CLOCK_RATE_DIVISOR);
    if (durationNanos <= 0) {
      return;
    }
    var expiry =
        new ClockTime(reading.clockId(), reading.nanos() + readingAgeNanos + durationNanos);
    lease.grant = new LeaseGrant(lease.grant.leaseId(), expiry);
    lease.durationNanos = Math.max(lease.durationNanos, leaseAgeNanos + durationNanos);
    long endNanos = nowNanos + durationNanos + durationNanos / CLOCK_RATE_DIVISOR + ageMarginNanos;
    if (endNanos - lease.endNanos > 0) {
      lease.endNanos = endNanos;
    }
    if (endNanos - latestEndNanos > 0) {
      latestEndNanos = endNanos;
    }
  }
}
