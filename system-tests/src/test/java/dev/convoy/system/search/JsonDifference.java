package dev.convoy.system.search;

import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Compares responses, allowing for the rounding of sums and scores. */
final class JsonDifference {
  private static final double RELATIVE_TOLERANCE = 1e-12;
  private static final double SCORE_TOLERANCE = 1e-5;

  private JsonDifference() {}

  /** Describes the first difference below {@code path}. */
  static Optional<String> findDifference(String path, JsonNode expected, JsonNode actual) {
    if (expected.isObject() && actual.isObject()) {
      return Stream.concat(expected.propertyNames().stream(), actual.propertyNames().stream())
          .distinct()
          .flatMap(
              name ->
                  findDifference(path + "/" + name, expected.path(name), actual.path(name))
                      .stream())
          .findFirst();
    }
    if (expected.isArray() && actual.isArray()) {
      return IntStream.range(0, Math.max(expected.size(), actual.size()))
          .boxed()
          .flatMap(i -> findDifference(path + "/" + i, expected.path(i), actual.path(i)).stream())
          .findFirst();
    }
    double tolerance = path.endsWith("_score") ? SCORE_TOLERANCE : RELATIVE_TOLERANCE;
    boolean isEqual =
        (expected.isFloatingPointNumber() && actual.isFloatingPointNumber())
            ? Math.abs(expected.asDouble() - actual.asDouble())
                <= tolerance * Math.max(1, Math.abs(expected.asDouble()))
            : expected.equals(actual);
    return isEqual
        ? Optional.empty()
        : Optional.of("%s: expected %.200s but was %.200s".formatted(path, expected, actual));
  }
}
