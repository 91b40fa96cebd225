package dev.convoy.server.metadata.client;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.failover.KeyLease;
import dev.convoy.protocol.replication.CopyStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Waits until this node's catalog is current enough for an answer, or fails with 503. The waits
 * rely on the heartbeats, and so cause no work on the controller.
 */
public final class CatalogBarrier {
  public static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration WRITE_LEASE_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration FIRST_CONFIRMATION_TIMEOUT = Duration.ofSeconds(25);
  private static final long POLL_INTERVAL_MILLIS = 20;

  private CatalogBarrier() {}

  /**
   * Precedes the answer that an index does not exist: another node may already have acknowledged a
   * write that created it. Completes once the state holds every index that this cluster created
   * before the call. A follower does not wait, because it may lag its leader anyway.
   */
  public static CompletableFuture<?> waitUntilCurrent(MetadataService metadata, Executor executor) {
    return waitUntilCurrent(metadata, System.nanoTime(), executor);
  }

  static CompletableFuture<?> waitUntilCurrent(
      MetadataService metadata, long sinceNanos, Executor executor) {
    return poll(
        () ->
            metadata.getCatalogFreshAtNanos() >= sinceNanos
                || !Leadership.isLeader(metadata.getState().cluster())
                || failIfControllersAreLost(metadata),
        TIMEOUT,
        executor,
        () ->
            ConvoyException.shardUnavailable(
                "the index is unknown here, and no controller has confirmed that it does not exist"));
  }

  /** Completes once this node holds the catalog lease. */
  static CompletableFuture<?> waitForLease(MetadataService metadata, Executor executor) {
    return poll(metadata::hasCatalogLease, TIMEOUT, executor, CatalogBarrier::createLeaseError);
  }

  /**
   * Returns whether a read with {@code parameters} needs no lease: it promises no freshness, and
   * its answer can be marked {@code incomplete}.
   */
  public static boolean acceptsLastState(ClusterState state, Map<String, String> parameters) {
    return List.of("", "true").contains(parameters.getOrDefault("allow_incomplete", "false"))
        && !parameters.containsKey("max_staleness")
        && !parameters.containsKey("min_checkpoint")
        && state.version() != 0
        && ClusterSettings.findDefaultMaxStaleness(state.cluster()) == null;
  }

  /** As {@link #waitForLease}, but fails once an election has had its time. */
  public static CompletableFuture<?> waitForLeaseBeforeRead(
      MetadataService metadata, Executor executor) {
    return poll(
        () -> metadata.hasCatalogLease() || failIfControllersAreLost(metadata),
        TIMEOUT,
        executor,
        CatalogBarrier::createLeaseError);
  }

  /**
   * Returns whether this is a group's leader without the write lease. It may not have merged its
   * predecessor's changes yet, or have a successor.
   */
  static boolean mayLackGroupChanges(MetadataService metadata) {
    ClusterInfo cluster = metadata.getState().cluster();
    return Leadership.hasGroup(cluster)
        && Leadership.isLeader(cluster)
        && metadata.getWriteLeaseRemainingNanos() <= 0;
  }

  /** Completes once {@link #mayLackGroupChanges} is false. */
  static CompletableFuture<?> waitForGroupChanges(MetadataService metadata, Executor executor) {
    return poll(
        () -> !mayLackGroupChanges(metadata),
        WRITE_LEASE_TIMEOUT,
        executor,
        () ->
            new ConvoyException(
                ErrorCode.WRITES_BLOCKED,
                "cluster [%s] has no write lease, so its catalog may be outdated"
                    .formatted(metadata.getState().cluster().getName())));
  }

  /**
   * As {@link #waitForLease} and {@link #waitForGroupChanges}, for a write. It does not wait for a
   * write lease that was lost, and leaves that refusal to the write if the catalog lease is held.
   */
  public static CompletableFuture<?> waitForLeaseBeforeWrite(
      MetadataService metadata, Duration timeout, Executor executor) {
    return poll(
        () -> {
          boolean hasLease = metadata.hasCatalogLease();
          if (!hasLease && metadata.isWriteLeaseLost()) {
            throw WriteErrors.createLeaseError(metadata.getState().cluster());
          }
          return hasLease && (!mayLackGroupChanges(metadata) || metadata.isWriteLeaseLost());
        },
        timeout,
        executor,
        () ->
            metadata.hasCatalogLease()
                ? WriteErrors.createLeaseError(metadata.getState().cluster())
                : createLeaseError());
  }

  /**
   * Fails if no majority has confirmed the API keys for too long. A node that has just started
   * waits for its first confirmation, which on a leader follows the wait after a boot.
   */
  static CompletableFuture<?> waitForRevocations(MetadataService metadata, Executor executor) {
    return poll(
        () -> {
          long freshAtNanos = metadata.getKeysFreshAtNanos();
          boolean isTooStale =
              KeyLease.hasExpired(metadata.getState().cluster(), freshAtNanos, System.nanoTime());
          if (isTooStale && freshAtNanos != CopyStatus.NEVER) {
            throw createRevocationError(metadata);
          }
          return !isTooStale;
        },
        FIRST_CONFIRMATION_TIMEOUT,
        executor,
        () -> createRevocationError(metadata));
  }

  /** Completes once {@code condition} holds, which is checked first on the calling thread. */
  public static CompletableFuture<?> poll(
      BooleanSupplier condition,
      Duration timeout,
      Executor executor,
      Supplier<ConvoyException> timeoutError) {
    var result = new CompletableFuture<Boolean>();
    long startNanos = System.nanoTime();
    new Runnable() {
      @Override
      public void run() {
        try {
          if (condition.getAsBoolean()) {
            result.complete(true);
          } else if (timeout.compareTo(Duration.ofNanos(System.nanoTime() - startNanos)) < 0) {
            result.completeExceptionally(timeoutError.get());
          } else {
            CompletableFuture.delayedExecutor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, executor)
                .execute(this);
          }
        } catch (ConvoyException refusal) {
          result.completeExceptionally(refusal);
        }
      }
    }.run();
    return result;
  }

  /** Returns false, so that a condition can end with it. */
  private static boolean failIfControllersAreLost(MetadataService metadata) {
    if (metadata.hasLostControllers()) {
      throw createLeaseError();
    }
    return false;
  }

  private static ConvoyException createRevocationError(MetadataService metadata) {
    return new ConvoyException(
        ErrorCode.CREDENTIALS_NOT_LOADED,
        ("no majority of the failover group has confirmed this node's API keys in the"
                + " last %d s, so the API key may be revoked; the admin secret still works")
            .formatted(KeyLease.getDuration(metadata.getState().cluster()).toSeconds()));
  }

  private static ConvoyException createLeaseError() {
    return new ConvoyException(
        ErrorCode.CONTROLLER_NOT_DISCOVERED,
        "this node reaches no majority of the controllers, so its catalog may be outdated");
  }
}
