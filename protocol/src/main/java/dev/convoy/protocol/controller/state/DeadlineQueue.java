package dev.convoy.protocol.controller.state;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Keys in the order of their deadlines. A key has at most one deadline. */
public final class DeadlineQueue<K extends Comparable<K>> {
  public static final long NEVER = Long.MAX_VALUE;

  private record Entry<K>(long deadlineMillis, K key) {}

  private final Map<K, Entry<K>> entriesByKey = new HashMap<>();
  private final TreeSet<Entry<K>> entries =
      new TreeSet<>(
          Comparator.<Entry<K>>comparingLong(Entry::deadlineMillis).thenComparing(Entry::key));

  /** Returns the sum, or {@link #NEVER} if the delay is unlimited or the sum overflows. */
  public static long computeDeadline(long startMillis, long delayMillis) {
    return delayMillis >= NEVER - Math.max(0, startMillis) ? NEVER : startMillis + delayMillis;
  }

  /** Replaces the deadline of {@code key}. {@link #NEVER} removes the key. */
  public void setDeadline(K key, long deadlineMillis) {
    Entry<K> previous = entriesByKey.remove(key);
    if (previous != null) {
      entries.remove(previous);
    }
    if (deadlineMillis != NEVER) {
      var entry = new Entry<>(deadlineMillis, key);
      entriesByKey.put(key, entry);
      entries.add(entry);
    }
  }

  /** Returns at most {@code maxCount} keys whose deadline has been reached. They stay queued. */
  public List<K> listDueKeys(long nowMillis, int maxCount) {
    return entries.stream()
        .takeWhile(entry -> entry.deadlineMillis <= nowMillis)
        .limit(maxCount)
        .map(Entry::key)
        .toList();
  }
}
