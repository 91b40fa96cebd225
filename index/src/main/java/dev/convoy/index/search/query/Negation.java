package dev.convoy.index.search.query;

import dev.convoy.index.mapping.Mapping;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether the clause that is being compiled is negated.
 *
 * <p>A field pattern such as {@code *.id} misses the paths that it matches inside a disabled
 * object. Its own matches are still correct, but its negation would match documents that have such
 * a path.
 */
final class Negation {
  private boolean isActive;

  boolean isActive() {
    return isActive;
  }

  void toggleIf(boolean condition) {
    isActive ^= condition;
  }

  /**
   * Returns a disabled object inside which {@code pattern} can match a path, or null. Throws if
   * there is one and the clause is negated.
   */
  @Nullable String checkPattern(Mapping mapping, String pattern) {
    int wildcardIndex = pattern.indexOf('*');
    if (wildcardIndex < 0 || pattern.equals("*")) {
      return null;
    }
    String objectName =
        mapping.listDisabledObjectNames().stream()
            .filter(name -> name.regionMatches(0, pattern, 0, wildcardIndex))
            .min(String::compareTo)
            .orElse(null);
    if (objectName != null && isActive) {
      throw new NotIndexedException(objectName);
    }
    return objectName;
  }
}
