package dev.convoy.model;

import java.util.regex.Pattern;

/** Decides which indices and streams a pattern of an API key or of a follow scope grants. */
public final class AccessPatterns {
  public static final String CONFLICT_STREAM = "convoy-conflicts";

  private static final String RECOVERED_MARKER = "-recovered-";
  private static final Pattern RECOVERED_SUFFIXES =
      Pattern.compile("(" + RECOVERED_MARKER + "[0-9a-f]{16}-e[0-9]+)+$");

  private AccessPatterns() {}

  /**
   * The conflict stream holds sources of every index, so no wildcard but {@code *} grants it. A
   * merge that renames an index must not change who may use it, so the suffix counts only for a
   * pattern that names it.
   */
  public static boolean grantsName(String pattern, String name) {
    String originalName = getOriginalName(name);
    if (originalName.equals(CONFLICT_STREAM)) {
      return pattern.equals("*") || pattern.equals(originalName) || pattern.equals(name);
    }
    return Wildcards.matches(pattern, originalName)
        || (pattern.contains(RECOVERED_MARKER) && Wildcards.matches(pattern, name));
  }

  /** Returns {@code name} without the suffixes that merges appended to it. */
  public static String getOriginalName(String name) {
    return name.contains(RECOVERED_MARKER)
        ? RECOVERED_SUFFIXES.matcher(name).replaceFirst("")
        : name;
  }
}
