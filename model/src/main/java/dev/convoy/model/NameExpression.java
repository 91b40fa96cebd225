package dev.convoy.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The one syntax by which a request names indices, streams, aliases, templates or settings: a
 * comma-separated list of names and {@code *} patterns, or {@code _all}. Parts apply from left to
 * right, and one that starts with {@code -} removes what the earlier ones selected.
 */
public record NameExpression(List<Part> parts) {
  private static final int MAX_PART_COUNT = 2_000;

  /** Date math, cross-cluster and selector syntax use some of these. No name contains any. */
  private static final String UNSUPPORTED_CHARACTERS = " \"\\<|>/?#:";

  /** A name or a pattern, without the sign of an exclusion. */
  public record Part(String pattern, boolean isExclusion) {
    public boolean isWildcard() {
      return pattern.indexOf('*') >= 0;
    }

    public boolean matches(String name) {
      return Wildcards.matches(pattern, name);
    }
  }

  /** Throws a 400 for an expression without a part, or with syntax that is not supported. */
  public static NameExpression parse(String expression) {
    List<Part> parts = new ArrayList<>();
    for (String text : expression.split(",", -1)) {
      if (!text.isBlank()) {
        parts.add(parsePart(text.strip(), parts.isEmpty()));
      }
    }
    if (parts.isEmpty() || parts.size() > MAX_PART_COUNT) {
      throw ConvoyException.illegalArgument(
          "a name expression must have 1 to %d parts but has %d"
              .formatted(MAX_PART_COUNT, parts.size()));
    }
    return new NameExpression(List.copyOf(parts));
  }

  /** Returns whether the last part that matches {@code name} selects it. */
  public boolean selects(String name) {
    return selectsMatching(part -> part.matches(name));
  }

  /** Like {@link #selects}, for an item with several names. {@code isMatch} tests them all. */
  public boolean selectsMatching(Predicate<Part> isMatch) {
    for (Part part : parts.reversed()) {
      if (isMatch.test(part)) {
        return !part.isExclusion;
      }
    }
    return false;
  }

  public boolean selectsByWildcard() {
    return parts.stream().anyMatch(part -> part.isWildcard() && !part.isExclusion);
  }

  /** Returns the selected names that are written out, which a request expects to exist. */
  public List<String> listConcreteNames() {
    return parts.stream()
        .filter(part -> !part.isWildcard() && !part.isExclusion)
        .map(Part::pattern)
        .distinct()
        .filter(this::selects)
        .toList();
  }

  private static Part parsePart(String text, boolean isFirst) {
    // A first part has nothing to exclude from. As in OpenSearch, it is a name that does not exist.
    boolean isExclusion = !isFirst && text.startsWith("-");
    String pattern = isExclusion ? text.substring(1) : text;
    if (pattern.equals("_all")) {
      return new Part("*", isExclusion);
    }
    if (pattern.isEmpty() || pattern.startsWith("_") || pattern.startsWith("+")) {
      throw createError(text, "a name must not be empty or start with '_' or '+'");
    }
    if (pattern.chars().anyMatch(character -> UNSUPPORTED_CHARACTERS.indexOf(character) >= 0)) {
      throw createError(
          text,
          "a name must not contain any of [%s]; date math and remote cluster prefixes are not supported"
              .formatted(UNSUPPORTED_CHARACTERS));
    }
    return new Part(pattern, isExclusion);
  }

  private static ConvoyException createError(String text, String problem) {
    return new ConvoyException(
        ErrorCode.INVALID_INDEX_NAME, "invalid name expression [%s]: %s".formatted(text, problem));
  }
}
