package dev.convoy.model.freeze;

import java.util.HashMap;
import java.util.Map;
import org.pcollections.PMap;

/** Collects the changes that one update of a table makes to its number of entries per outline. */
public final class OutlineCounter<T> {
  private final Map<T, Integer> countChanges = new HashMap<>();

  public void addCount(T outline, int countChange) {
    countChanges.merge(outline, countChange, Integer::sum);
  }

  public boolean isEmpty() {
    return countChanges.isEmpty();
  }

  /** The result has no count of 0. */
  public PMap<T, Integer> applyChanges(PMap<T, Integer> counts) {
    for (Map.Entry<T, Integer> change : countChanges.entrySet()) {
      int count = counts.getOrDefault(change.getKey(), 0) + change.getValue();
      counts = count == 0 ? counts.minus(change.getKey()) : counts.plus(change.getKey(), count);
    }
    return counts;
  }
}
