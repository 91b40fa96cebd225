package dev.convoy.model;

import java.util.function.Predicate;

/** Name patterns in which {@code *} stands for any text. */
public final class Wildcards {
  private Wildcards() {}

  public static boolean matches(String pattern, String name) {
    return compilePattern(pattern).test(name);
  }

  /** Like {@link #matches}, for many names. */
  public static Predicate<String> compilePattern(String pattern) {
    String[] literals = pattern.split("\\*", -1);
    return literals.length == 1 ? pattern::equals : name -> matchesLiterals(literals, name);
  }

  /** Matches each literal part at its first occurrence, so no pattern causes backtracking. */
  private static boolean matchesLiterals(String[] literals, String name) {
    if (!name.startsWith(literals[0])) {
      return false;
    }
    int position = literals[0].length();
    for (int i = 1; i < literals.length - 1; i++) {
      int start = name.indexOf(literals[i], position);
      if (start < 0) {
        return false;
      }
      position = start + literals[i].length();
    }
    String suffix = literals[literals.length - 1];
    return name.length() - position >= suffix.length() && name.endsWith(suffix);
  }
}
