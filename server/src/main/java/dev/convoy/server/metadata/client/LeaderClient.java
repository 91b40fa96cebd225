package dev.convoy.server.metadata.client;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds one cluster's Raft leader and sends requests to it. Callers retry. Thread-safe. */
public final class LeaderClient {
  public static final Duration RETRY_DELAY = Duration.ofMillis(25);
  private static final long HEDGE_DELAY_MILLIS = 300;

  private final Transport transport;
  private final List<String> seeds;
  private final Set<Attempt> attempts = ConcurrentHashMap.newKeySet();
  private List<String> controllerAddresses = List.of();
  private @Nullable String currentAddress;
  private String confirmedAddress = "";
  private int rotation;

  public LeaderClient(Transport transport, List<String> seeds) {
    this.transport = transport;
    this.seeds = seeds;
  }

  /** Returns whether {@code failure} means that the request did not get a leader's answer. */
  public static boolean isRetryable(Throwable failure) {
    return failure instanceof TransportException
        || (failure instanceof ConvoyException error
            && error.hasCode(ErrorCode.NOT_CONTROLLER_LEADER));
  }

  /** Returns the known addresses, the presumed leader's first. */
  public synchronized List<String> listAddresses() {
    return Stream.concat(Stream.ofNullable(currentAddress), listCandidates().stream())
        .distinct()
        .toList();
  }

  /** Makes one attempt. It fails early if another address turns out to be the leader. */
  public CompletableFuture<byte[]> request(Action action, byte[] payload, Duration timeout) {
    return request(action, _ -> payload, timeout);
  }

  /** As {@link #request}, with a payload that depends on the receiver's address. */
  public CompletableFuture<byte[]> request(
      Action action, Function<String, byte[]> encodePayload, Duration timeout) {
    return sendAttempt(
        address -> transport.request(address, action, encodePayload.apply(address), timeout),
        List.of());
  }

  /**
   * As {@link #request}, for an idempotent request. While the presumed leader is silent, the other
   * controllers get the request repeatedly, so that its successor answers soon after the election.
   */
  public CompletableFuture<byte[]> requestWithHedging(
      Action action, byte[] payload, Duration timeout) {
    return sendAttempt(
        address -> transport.request(address, action, payload, timeout), getControllerAddresses());
  }

  private CompletableFuture<byte[]> sendAttempt(
      Function<String, CompletableFuture<byte[]>> sender, List<String> hedgeAddresses) {
    String address = selectAddress();
    if (address == null) {
      return CompletableFuture.failedFuture(
          new TransportException("no seed address is configured", false));
    }
    var result = new CompletableFuture<byte[]>();
    var attempt = new Attempt(address, result);
    attempts.add(attempt);
    Async.addCallbacks(
        sender.apply(address),
        response -> completeAttempt(attempt, address, response),
        failure -> {
          if (attempts.remove(attempt) && isRetryable(failure)) {
            recordFailure(address, (ConvoyException) failure);
          }
          result.completeExceptionally(failure);
        });
    for (String hedgeAddress : hedgeAddresses) {
      if (!hedgeAddress.equals(address)) {
        scheduleHedge(attempt, hedgeAddress, sender);
      }
    }
    return result;
  }

  private void scheduleHedge(
      Attempt attempt, String address, Function<String, CompletableFuture<byte[]>> sender) {
    Async.addCallbacks(
        attempt
            .result()
            .thenApply(_ -> false)
            .completeOnTimeout(true, HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS),
        isPending -> {
          if (isPending) {
            Async.addCallbacks(
                sender.apply(address),
                response -> completeAttempt(attempt, address, response),
                _ -> scheduleHedge(attempt, address, sender));
          }
        },
        _ -> {});
  }

  private void completeAttempt(Attempt attempt, String leaderAddress, byte[] response) {
    if (attempts.remove(attempt)) {
      setLeader(leaderAddress);
    }
    attempt.result().complete(response);
  }

  public void setLeader(String leaderAddress) {
    synchronized (this) {
      if (leaderAddress.equals(currentAddress) && leaderAddress.equals(confirmedAddress)) {
        return;
      }
      currentAddress = leaderAddress;
      confirmedAddress = leaderAddress;
    }
    for (Attempt attempt : List.copyOf(attempts)) {
      if (!attempt.address().equals(leaderAddress) && attempts.remove(attempt)) {
        attempt
            .result()
            .completeExceptionally(
                new TransportException(
                    "[" + attempt.address() + "] is no longer the controller leader", true));
      }
    }
  }

  /** Remembers the cluster's controllers, which stay reachable when the seed nodes are gone. */
  public synchronized void setControllerAddresses(List<String> addresses) {
    controllerAddresses = List.copyOf(addresses);
  }

  /** Returns to the seeds. Call it if a node of another cluster has answered. */
  public synchronized void discardLearnedAddresses() {
    controllerAddresses = List.of();
    currentAddress = null;
  }

  /**
   * Leaves the current address if it is in {@code foreignAddresses}, which another cluster of the
   * same name lists as its controllers. Any other candidate may be next, because that cluster also
   * lists the controllers from which it has merely received a message.
   */
  public synchronized void skipAddresses(List<String> foreignAddresses) {
    List<String> others =
        listCandidates().stream().filter(address -> !address.equals(currentAddress)).toList();
    if (!others.isEmpty() && currentAddress != null && foreignAddresses.contains(currentAddress)) {
      currentAddress = others.get(ThreadLocalRandom.current().nextInt(others.size()));
    }
  }

  private synchronized List<String> getControllerAddresses() {
    return controllerAddresses;
  }

  private synchronized @Nullable String selectAddress() {
    if (currentAddress == null) {
      // Responses reorder the candidates, and a rotation over changing orders can skip one for
      // good.
      List<String> candidates = listCandidates().stream().sorted().toList();
      currentAddress =
          candidates.isEmpty()
              ? null
              : candidates.get(Math.floorMod(rotation++, candidates.size()));
    }
    return currentAddress;
  }

  private synchronized void recordFailure(String address, ConvoyException failure) {
    if (!address.equals(currentAddress)) {
      return;
    }
    currentAddress = null;
    NotLeaderResponse response = NotLeaderResponse.fromError(failure);
    if (response != null && !response.controllerAddresses().isEmpty()) {
      controllerAddresses = response.controllerAddresses();
      currentAddress =
          controllerAddresses.getFirst().equals(address) ? null : controllerAddresses.getFirst();
    }
  }

  private List<String> listCandidates() {
    return Stream.concat(controllerAddresses.stream().sorted(), seeds.stream()).distinct().toList();
  }

  private record Attempt(String address, CompletableFuture<byte[]> result) {}
}
