package dev.convoy.protocol.replication;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The pending calls of {@link ReplicationNode#confirmPrimary}.
 *
 * <p>Calls are numbered, and a voter echoes the highest number that it was sent. One exchange per
 * node pair therefore answers all earlier calls, for every shard.
 */
final class Confirmations {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private final ReplicationHost host;
  private final List<Request> requests = new ArrayList<>();
  private long lastNumber;

  private record Request(
      long number,
      long deadlineNanos,
      ShardCopy copy,
      Primary primary,
      Consumer<OptionalLong> callback) {}

  Confirmations(ReplicationHost host) {
    this.host = host;
  }

  void addRequest(ShardCopy copy, Primary primary, Consumer<OptionalLong> callback) {
    long nowNanos = host.getNanoTime();
    var request = new Request(++lastNumber, nowNanos + TIMEOUT_NANOS, copy, primary, callback);
    if (!tryComplete(request, nowNanos)) {
      primary.requestConfirmation(request.number);
      requests.add(request);
    }
  }

  void completeRequests() {
    long nowNanos = host.getNanoTime();
    requests.removeIf(request -> tryComplete(request, nowNanos));
  }

  private boolean tryComplete(Request request, long nowNanos) {
    boolean eligible = request.primary.equals(request.copy.findActivePrimary());
    boolean confirmed = eligible && request.primary.findConfirmedNumber() >= request.number;
    if (eligible && !confirmed && nowNanos - request.deadlineNanos < 0) {
      return false;
    }
    request.callback.accept(
        confirmed && host.hasWriteLease()
            ? OptionalLong.of(request.copy.log.getCommittedEnd())
            : OptionalLong.empty());
    return true;
  }
}
