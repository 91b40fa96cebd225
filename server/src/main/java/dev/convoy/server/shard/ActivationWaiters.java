package dev.convoy.server.shard;

import dev.convoy.model.ShardId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Holds writes that arrive before their new shard's primary is active. A coordinator would learn of
 * a refusal only after the request's other shards have committed. Thread-safe.
 */
final class ActivationWaiters {
  private final Duration timeout;
  private final Map<ShardId, CompletableFuture<Boolean>> activations = new ConcurrentHashMap<>();

  ActivationWaiters(Duration timeout) {
    this.timeout = timeout;
  }

  /** Completes once the primary takes writes, or at the latest after the timeout. */
  CompletableFuture<?> waitUntilActive(ShardId shardId, BooleanSupplier isActive) {
    CompletableFuture<Boolean> activation =
        activations.computeIfAbsent(
            shardId,
            _ ->
                new CompletableFuture<Boolean>()
                    .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS));
    // Checked after the registration, so that no activation is missed.
    if (isActive.getAsBoolean()) {
      activation.complete(true);
    }
    return activation.whenComplete((_, _) -> activations.remove(shardId, activation));
  }

  void onActivated(ShardId shardId) {
    CompletableFuture<Boolean> activation = activations.get(shardId);
    if (activation != null) {
      activation.complete(true);
    }
  }
}
