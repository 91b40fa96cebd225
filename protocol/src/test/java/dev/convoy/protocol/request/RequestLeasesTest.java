package dev.convoy.protocol.request;

import static dev.convoy.protocol.request.RequestLeases.Kind.LEADER_WRITE;
import static dev.convoy.protocol.request.RequestLeases.Kind.SHARD_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.protocol.request.RequestLeases.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The receiver's clock has another origin than the sender's, and is 4% slower. */
class RequestLeasesTest {
  private static final String ADDRESS = "receiver:9300";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private long nowNanos;
  private long resumedAtNanos;
  private final RequestLeases sender = new RequestLeases(1, () -> nowNanos);
  private final RequestLeases receiver =
      new RequestLeases(2, () -> nowNanos / 100 * 96 - 77_000_000_000L, () -> resumedAtNanos);

  @Test
  void leaseExpiresAtTheReceiverBeforeItEndsAtTheSender() {
    for (int readingAgeSeconds : List.of(0, 10, 119)) {
      sendReading();
      advanceSeconds(readingAgeSeconds);
      Lease lease = grantLease();
      advanceSeconds(2);
      assertThat(receiver.received.hasExpired(lease.getGrant())).isFalse();

      nowNanos += lease.getRemainingNanos();

      assertThat(receiver.received.hasExpired(lease.getGrant())).isTrue();
    }
  }

  @Test
  void receiverRefusesALeaseWithoutAReadingOfItsCurrentClock() {
    assertThat(receiver.received.hasExpired(grantLease().getGrant())).isTrue();
    sendReading();
    Lease lease = grantLease();

    resumedAtNanos++;

    assertThat(receiver.received.hasExpired(lease.getGrant())).isTrue();
    assertThat(receiver.received.hasExpired(null)).isFalse();
  }

  @Test
  void slowResponseProlongsLeasesUpToALimitUntilItIsOld() {
    Lease slow = grantLease();
    advanceSeconds(8);
    sendReading();
    slow.recordResponse();
    assertThat(getRemainingSeconds(grantLease())).isEqualTo(8);

    advanceSeconds(10);

    assertThat(getRemainingSeconds(grantLease())).isEqualTo(3);
  }

  @Test
  void leaseEndsWithTheCallersLeaseAndAtAShutdown() {
    sendReading();
    advanceSeconds(10);
    var callerLease =
        new LeaseGrant(7, new ClockTime(sender.readClock().clockId(), nowNanos + 1_000_000_000));
    assertThat(sender.grantLease(SHARD_WRITE, ADDRESS, TIMEOUT, callerLease).getRemainingNanos())
        .isBetween(1L, 1_000_000_000L);

    sender.scheduleShutdown(Duration.ofSeconds(2));
    assertThat(receiver.received.hasExpired(grantLease().getGrant())).isFalse();
    advanceSeconds(2);

    assertThat(receiver.received.hasExpired(grantLease().getGrant())).isTrue();
    assertThat(sender.getTimeUntilAllEnd()).isZero();
  }

  @Test
  void renewalsOvertakeARoundTripThatExceedsTheLeaseAndEndWithTheAnswers() {
    Lease lease = sender.grantLease(LEADER_WRITE, ADDRESS, TIMEOUT, null);
    List<Runnable> responses = new ArrayList<>();
    var renewer =
        new LeaseRenewer(
            lease,
            (_, renewal, callback) ->
                responses.add(
                    () -> {
                      ClockTime reading = receiver.received.recordRenewal(renewal);
                      advanceSeconds(2);
                      callback.accept(reading);
                    }));
    renewer.renewIfDue();
    advanceSeconds(2);
    responses.removeFirst().run();
    advanceSeconds(2);
    assertThat(receiver.received.hasExpired(lease.getGrant())).isFalse();

    advanceSeconds(12);
    renewer.renewIfDue();

    assertThat(responses).hasSize(1);
    assertThat(lease.getRemainingNanos()).isZero();
  }

  private void sendReading() {
    sender.recordReading(ADDRESS, receiver.readClock());
  }

  private Lease grantLease() {
    return sender.grantLease(SHARD_WRITE, ADDRESS, TIMEOUT, null);
  }

  private void advanceSeconds(int seconds) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
  }

  private static long getRemainingSeconds(Lease lease) {
    return Duration.ofNanos(lease.getRemainingNanos()).toSeconds();
  }
}
