package dev.convoy.system.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Broken promises with their evidence. */
public final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final Map<Promise, List<String>> evidence = new EnumMap<>(Promise.class);

  void add(Promise promise, String description) {
    evidence.computeIfAbsent(promise, _ -> new ArrayList<>()).add(description);
  }

  public Set<Promise> getBrokenPromises() {
    return evidence.keySet();
  }

  @Override
  public String toString() {
    StringBuilder report = new StringBuilder();
    evidence.forEach(
        (promise, descriptions) -> {
          report.append("%n%s: %d violations".formatted(promise, descriptions.size()));
          descriptions.stream()
              .limit(MAX_EXAMPLE_COUNT)
              .forEach(description -> report.append("\n  ").append(description));
        });
    return report.toString();
  }
}
