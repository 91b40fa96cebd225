package dev.convoy.server.read.local;

import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Counts the work of one node's reads. See journal/read-coordination.md. Thread-safe. */
public final class ReadMetrics {
  private final LongAdder[] counts =
      Stream.generate(LongAdder::new).limit(Counter.values().length).toArray(LongAdder[]::new);

  /** One unit of work. The first six are those of a coordinator. */
  public enum Counter {
    ATTEMPTS,
    LOCAL_REQUESTS,
    REMOTE_REQUESTS,
    HEDGES,
    FAILOVERS,
    /** Shards for which a node was selected one by one. */
    ROUTED_SHARDS,
    /** Copies whose state and freshness were checked one by one. */
    CHECKED_SHARDS,
    OPENED_SHARDS,
    /** Shards that were visited because their stream or one of its copies had changed. */
    RESCANNED_SHARDS,
    /** Reads that an I/O thread began and a search thread repeated. */
    RESTARTS
  }

  public void increment(Counter counter) {
    add(counter, 1);
  }

  @SuppressWarnings("EnumOrdinal")
  public void add(Counter counter, int amount) {
    counts[counter.ordinal()].add(amount);
  }

  @SuppressWarnings("EnumOrdinal")
  public long getCount(Counter counter) {
    return counts[counter.ordinal()].sum();
  }

  /** Passes the name and the value of each counter to {@code registry}. */
  public void registerCounters(BiConsumer<String, LongSupplier> registry) {
    for (Counter counter : Counter.values()) {
      registry.accept(
          "convoy.read." + counter.name().toLowerCase(Locale.ROOT).replace('_', '.'),
          () -> getCount(counter));
    }
  }
}
