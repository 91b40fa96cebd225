package dev.convoy.server.metadata.client;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Futures that complete when a state version is reached. Thread-safe. */
public final class VersionWaiters {
  private final Set<Runnable> checks = ConcurrentHashMap.newKeySet();
  private volatile long version;

  /** Completes with true once the version reaches {@code minVersion}, or false on a timeout. */
  public CompletableFuture<Boolean> waitUntil(long minVersion, Duration timeout) {
    var waiter = new CompletableFuture<Boolean>();
    Runnable check =
        () -> {
          if (version >= minVersion) {
            waiter.complete(true);
          }
        };
    checks.add(check);
    check.run();
    return waiter
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, _) -> checks.remove(check));
  }

  public void advance(long newVersion) {
    version = newVersion;
    checks.forEach(Runnable::run);
  }
}
