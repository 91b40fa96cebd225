package dev.convoy.server.metadata.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The searches of this node between two surveys, by index UUID. Thread-safe. */
public final class SearchCounts {
  private volatile Map<Long, LongAdder> counters = new ConcurrentHashMap<>();

  public void countSearch(long indexUuid) {
    counters.computeIfAbsent(indexUuid, _ -> new LongAdder()).increment();
  }

  /** Returns and resets the counts. A concurrent search may be missed, which no rate notices. */
  Map<Long, Long> takeCounts() {
    Map<Long, LongAdder> taken = counters;
    counters = new ConcurrentHashMap<>();
    Map<Long, Long> counts = new HashMap<>();
    taken.forEach((uuid, counter) -> counts.put(uuid, counter.sum()));
    return counts;
  }
}
