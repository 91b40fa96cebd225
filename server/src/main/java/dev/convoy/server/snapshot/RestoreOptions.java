package dev.convoy.server.snapshot;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.NameExpression;
import dev.convoy.server.rest.RequestBodies;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The body of {@code _restore}. */
public record RestoreOptions(
    NameExpression indices,
    @Nullable Pattern renamePattern,
    String renameReplacement,
    boolean allowsPartial,
    boolean includesAliases) {
  private static final int MAX_PATTERN_LENGTH = 1_000;
  private static final int MAX_MATCH_STEPS = 1_000_000;

  /** Fails with 400 for an unknown key or an invalid value. */
  public static RestoreOptions parse(JsonNode body) {
    RequestBodies.checkKeys(
        "_restore",
        body,
        "indices",
        "rename_pattern",
        "rename_replacement",
        "partial",
        "include_aliases",
        "include_global_state");
    if (readBoolean(body, "include_global_state", false)) {
      throw ConvoyException.illegalArgument(
          "[include_global_state] must be false, because the snapshot has no global state");
    }
    if (body.hasNonNull("rename_pattern") != body.hasNonNull("rename_replacement")) {
      throw ConvoyException.illegalArgument(
          "[rename_pattern] and [rename_replacement] must be set together");
    }
    JsonNode indices = body.path("indices");
    String expression =
        indices.isArray()
            ? indices
                .valueStream()
                .map(name -> readString("indices", name))
                .collect(Collectors.joining(","))
            : readString("indices", indices);
    return new RestoreOptions(
        NameExpression.parse(expression.isEmpty() ? "*" : expression),
        body.hasNonNull("rename_pattern")
            ? compilePattern(readString("rename_pattern", body.path("rename_pattern")))
            : null,
        readString("rename_replacement", body.path("rename_replacement")),
        readBoolean(body, "partial", false),
        readBoolean(body, "include_aliases", true));
  }

  /** Returns the name under which the stream or index {@code name} is restored. */
  public String renameTarget(String name) {
    if (renamePattern == null) {
      return name;
    }
    try {
      Matcher matcher = renamePattern.matcher(new MeteredText(name));
      var renamed = new StringBuilder();
      // A pattern such as (.*) would match again at the end of the name.
      for (int end = -1; end < name.length() && matcher.find(); end = matcher.end()) {
        matcher.appendReplacement(renamed, renameReplacement);
      }
      return matcher.appendTail(renamed).toString();
    } catch (IllegalArgumentException | IndexOutOfBoundsException invalid) {
      throw ConvoyException.illegalArgument(
          "invalid [rename_replacement]: " + invalid.getMessage());
    }
  }

  private static Pattern compilePattern(String pattern) {
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      throw ConvoyException.illegalArgument(
          "[rename_pattern] exceeds %d characters".formatted(MAX_PATTERN_LENGTH));
    }
    try {
      return Pattern.compile(pattern);
    } catch (PatternSyntaxException invalid) {
      throw ConvoyException.illegalArgument(
          "invalid [rename_pattern]: " + invalid.getDescription());
    }
  }

  private static String readString(String key, JsonNode value) {
    if (value.isMissingNode() || value.isNull()) {
      return "";
    }
    if (!value.isString()) {
      throw ConvoyException.illegalArgument(
          "[%s] must be a string but was %s".formatted(key, value.getNodeType()));
    }
    return value.asString();
  }

  private static boolean readBoolean(JsonNode body, String key, boolean defaultValue) {
    JsonNode value = body.path(key);
    if (!body.hasNonNull(key)) {
      return defaultValue;
    }
    return switch (value.isString() ? value.asString() : value.toString()) {
      case "true" -> true;
      case "false" -> false;
      default -> throw ConvoyException.illegalArgument("[%s] must be true or false".formatted(key));
    };
  }

  /** Bounds the backtracking of a user's pattern. */
  private static final class MeteredText implements CharSequence {
    private final String text;
    private int readCount;

    MeteredText(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      if (++readCount > MAX_MATCH_STEPS) {
        throw ConvoyException.illegalArgument(
            "[rename_pattern] needs more than %d steps for [%s]".formatted(MAX_MATCH_STEPS, text));
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
