package dev.convoy.server.read.local;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.convoy.model.ConvoyException;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bounded number of values, each kept until its {@link Pin#keepAlive} passes without a use. */
public final class ExpiringContexts<V> {
  private static final int MAX_CONTEXT_COUNT = 1_000;

  private final Cache<UUID, Context<V>> contexts;

  private record Context<V>(V value, Duration keepAlive) {}

  /** {@code disposer} receives each value that expires or is removed. */
  public ExpiringContexts(Consumer<V> disposer) {
    contexts =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .scheduler(Scheduler.systemScheduler())
            .expireAfter(Expiry.<UUID, Context<V>>writing((_, context) -> context.keepAlive))
            .removalListener(
                (_, context, cause) -> {
                  if (context != null && cause != RemovalCause.REPLACED) {
                    disposer.accept(context.value);
                  }
                })
            .build();
  }

  /** Adds a value unless {@code pin} has one, or throws a 429. */
  public void addIfAbsent(Pin pin, Supplier<V> factory) {
    contexts
        .asMap()
        .computeIfAbsent(
            pin.id(),
            _ -> {
              if (contexts.estimatedSize() >= MAX_CONTEXT_COUNT) {
                throw ConvoyException.overloaded(
                    "this node already holds ["
                        + MAX_CONTEXT_COUNT
                        + "] scrolls and points in time");
              }
              return new Context<>(factory.get(), pin.keepAlive());
            });
  }

  /** Returns the value and restarts its keep-alive, or throws a 404. */
  public V renew(Pin pin) {
    Context<V> renewed =
        contexts
            .asMap()
            .computeIfPresent(
                pin.id(),
                (_, context) ->
                    new Context<>(
                        context.value,
                        pin.keepAlive().compareTo(context.keepAlive) < 0
                            ? context.keepAlive
                            : pin.keepAlive()));
    if (renewed == null) {
      throw Pin.createMissingError();
    }
    return renewed.value;
  }

  @Nullable V find(UUID id) {
    Context<V> context = contexts.getIfPresent(id);
    return context == null ? null : context.value;
  }

  void forEachValue(Consumer<V> action) {
    contexts.asMap().values().forEach(context -> action.accept(context.value));
  }

  public void remove(UUID id) {
    contexts.invalidate(id);
  }

  void removeAll() {
    contexts.invalidateAll();
  }
}
