package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Wildcards;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The state of {@code filter_path} at one position of a document. The parameter holds
 * comma-separated dotted paths with {@code *}, {@code **} and {@code -} exclusions. Each set holds
 * the unmatched suffixes of those paths; an empty suffix is a match.
 */
record PathFilter(Set<List<String>> includes, Set<List<String>> excludes) {
  private static final int MAX_EXPRESSION_LENGTH = 2048;
  private static final List<String> MATCH = List.of();
  private static final PathFilter EVERYTHING = new PathFilter(Set.of(MATCH), Set.of());
  private static final PathFilter NOTHING = new PathFilter(Set.of(), Set.of());

  static void validate(String expression) {
    if (expression.length() > MAX_EXPRESSION_LENGTH) {
      throw ConvoyException.illegalArgument(
          "[filter_path] exceeds " + MAX_EXPRESSION_LENGTH + " characters");
    }
  }

  static PathFilter parse(String expression) {
    Set<List<String>> includes = new HashSet<>();
    Set<List<String>> excludes = new HashSet<>();
    for (String path : expression.strip().split("\\s*,\\s*", -1)) {
      if (path.startsWith("-")) {
        excludes.add(splitPath(path.substring(1)));
      } else if (!path.isEmpty()) {
        includes.add(splitPath(path));
      }
    }
    return new PathFilter(includes.isEmpty() ? EVERYTHING.includes : includes, excludes);
  }

  /** Returns whether a scalar or an empty container at this position is kept. */
  boolean keepsValue() {
    return includes.contains(MATCH);
  }

  /** Returns the state inside the property {@code key}, whose dots separate names too. */
  PathFilter enterProperty(String key) {
    if (excludes.isEmpty() && (includes.isEmpty() || keepsValue())) {
      return this;
    }
    PathFilter filter = this;
    for (String name : splitPath(key)) {
      filter =
          new PathFilter(
              filter.keepsValue() ? EVERYTHING.includes : consumeName(filter.includes, name),
              consumeName(filter.excludes, name));
      if (filter.includes.isEmpty() || filter.excludes.contains(MATCH)) {
        return NOTHING;
      }
    }
    return filter;
  }

  private static Set<List<String>> consumeName(Set<List<String>> suffixes, String name) {
    Set<List<String>> remaining = new HashSet<>();
    for (List<String> suffix : suffixes) {
      int index = 0;
      while (index < suffix.size() && suffix.get(index).equals("**")) {
        index++;
      }
      if (index > 0) {
        remaining.add(suffix);
      }
      if (index == suffix.size()) {
        remaining.add(List.of());
      } else if (Wildcards.matches(suffix.get(index), name)) {
        remaining.add(suffix.subList(index + 1, suffix.size()));
      }
    }
    return remaining;
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("\\.", -1));
  }
}
