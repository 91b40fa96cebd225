package dev.convoy.protocol.failover;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Delays a user's deletion of a stream or index until a majority of the group has granted a lease
 * that was requested after the deletion. An isolated leader would otherwise delete the only copy of
 * its tail, although its successor can void the deletion. Thread-safe.
 */
public final class DeletionBarrier {
  /** Together with the wait for a majority of catalogs, shorter than a node's command timeout. */
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final List<Waiter> waiters = new ArrayList<>();

  private record Waiter(long startNanos, Runnable onRelease, Consumer<ConvoyException> onTimeout) {}

  public static boolean appliesTo(ClusterInfo cluster, Command command) {
    return Leadership.hasGroup(cluster)
        && (command.hasDeleteIndex()
            || command.hasDeleteStream()
            || command.getBatch().getCommandsList().stream()
                .anyMatch(part -> appliesTo(cluster, part)));
  }

  /** A later {@link #tick} calls one of the callbacks, which must not block. */
  public synchronized void waitForRenewal(
      long nowNanos, Runnable onRelease, Consumer<ConvoyException> onTimeout) {
    waiters.add(new Waiter(nowNanos, onRelease, onTimeout));
  }

  public synchronized void tick(ClusterInfo cluster, WriteLease lease, long nowNanos) {
    waiters.removeIf(waiter -> completeWaiter(cluster, lease, waiter, nowNanos));
  }

  private static boolean completeWaiter(
      ClusterInfo cluster, WriteLease lease, Waiter waiter, long nowNanos) {
    long expiryNanos = lease.getExpiryNanos(cluster);
    // A lease counts from the send time of its request.
    boolean isRenewed =
        expiryNanos
            > waiter.startNanos() + WriteLease.discountClockDrift(WriteLease.DURATION_NANOS);
    // Without a lease, the controller refuses the command with a more specific error.
    if (isRenewed || expiryNanos <= nowNanos || !Leadership.hasGroup(cluster)) {
      waiter.onRelease().run();
      return true;
    }
    if (nowNanos - waiter.startNanos() < TIMEOUT.toNanos()) {
      return false;
    }
    waiter
        .onTimeout()
        .accept(
            new ConvoyException(
                ErrorCode.CATALOG_NOT_READY,
                "cluster [%s] cannot delete a stream or index: no majority of its failover group renewed its lease within %d s"
                    .formatted(cluster.getName(), TIMEOUT.toSeconds())));
    return true;
  }
}
