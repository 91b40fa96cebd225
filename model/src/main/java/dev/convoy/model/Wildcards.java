package dev.convoy.model;

/** Name patterns in which {@code *} stands for any text. */
public final class Wildcards {
  private Wildcards() {}

  /** Matches each literal part at its first occurrence, so no pattern causes backtracking. */
  public static boolean matches(String pattern, String name) {
    String[] literals = pattern.split("\\*", -1);
    if (literals.length == 1) {
      return pattern.equals(name);
    }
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
