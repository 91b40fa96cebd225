package dev.convoy.transport;

import dev.convoy.transport.OutboundConnection.ConnectionKey;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Delays the connections that follow a failed attempt. Thread-safe.
 *
 * <p>The delay grows only while a peer accepts sockets and completes no handshake, since only such
 * attempts cost it CPU time. A stopped or partitioned peer is thus retried at the shortest delay.
 */
final class ReconnectBackoff {
  static final Duration MIN_DELAY = Duration.ofMillis(50);

  /**
   * Followers probe ten times a second, and so many attempts would slow a starved node's takeover.
   */
  private static final Duration MIN_FOLLOWING_DELAY = Duration.ofMillis(400);

  static final Duration MAX_DELAY = Duration.ofMillis(3200);

  /** The backoff of the connections to one address. */
  private record PeerState(Map<ConnectionKey, Duration> delays, CompletableFuture<Boolean> reset) {
    PeerState() {
      this(new ConcurrentHashMap<>(), new CompletableFuture<>());
    }
  }

  private final Map<String, PeerState> statesByAddress = new ConcurrentHashMap<>();

  /** Doubles the delay of {@code key}, whose peer accepted the socket. */
  void recordFailedHandshake(ConnectionKey key) {
    statesByAddress
        .computeIfAbsent(key.address(), _ -> new PeerState())
        .delays
        .merge(
            key,
            MIN_DELAY,
            (delay, _) -> delay.compareTo(MAX_DELAY) < 0 ? delay.multipliedBy(2) : MAX_DELAY);
  }

  /** Ends the backoff of {@code address}, and starts the connections that wait in it. */
  void resetDelays(String address) {
    PeerState state = statesByAddress.remove(address);
    if (state != null) {
      state.reset.complete(true);
    }
  }

  /** Returns the upper bound of the next delay of {@code key}. */
  Duration getDelay(ConnectionKey key) {
    PeerState state = statesByAddress.get(key.address());
    return state == null ? MIN_DELAY : state.delays.getOrDefault(key, MIN_DELAY);
  }

  /** Completes when {@code key} may connect again, which is never before {@link #MIN_DELAY}. */
  CompletableFuture<?> waitUntilDue(ConnectionKey key) {
    PeerState state = statesByAddress.get(key.address());
    CompletableFuture<?> minimum =
        startTimer(
            (key.purpose() == Action.Purpose.FOLLOWING ? MIN_FOLLOWING_DELAY : MIN_DELAY)
                .toNanos());
    if (state == null) {
      return minimum;
    }
    // The jitter separates the peers of one node, whose connections all fail together.
    long maxNanos = getDelay(key).toNanos();
    CompletableFuture<?> timer =
        startTimer(ThreadLocalRandom.current().nextLong(maxNanos / 2, maxNanos));
    return CompletableFuture.allOf(minimum, CompletableFuture.anyOf(timer, state.reset));
  }

  private static CompletableFuture<?> startTimer(long delayNanos) {
    return new CompletableFuture<>().completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS);
  }
}
