package dev.convoy.protocol.controller.settings;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Quantities;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A template's {@code lifecycle}, as the name of a built-in policy. The name holds the retention,
 * so the policy never changes, and it is mirrored, merged and held like any other policy name.
 */
public final class DataRetention {
  private static final String PREFIX = "_retention:";
  private static final String UNLIMITED = "unlimited";
  private static final String KEY = "data_retention";

  private DataRetention() {}

  /** Returns null if {@code template} has no {@code lifecycle}, and "" if it disables one. */
  public static @Nullable String parsePolicyName(JsonNode template) {
    if (!template.has("lifecycle")) {
      return null;
    }
    JsonNode lifecycle = JsonFields.getObject(template, "lifecycle", "enabled", KEY);
    JsonFields.checkOneOf(lifecycle, "enabled", "true", "false");
    if (!lifecycle.isObject() || lifecycle.path("enabled").asString("").equals("false")) {
      return "";
    }
    if (!lifecycle.hasNonNull(KEY)) {
      return PREFIX + UNLIMITED;
    }
    String retention = JsonFields.formatScalar(KEY, lifecycle.path(KEY));
    var _ = Quantities.parseDuration(KEY, retention);
    return PREFIX + retention.strip();
  }

  public static boolean isBuiltIn(String policyName) {
    return policyName.startsWith(PREFIX);
  }

  /** Returns the body of the built-in policy {@code name}, or null if there is none. */
  public static @Nullable String findPolicyJson(String name) {
    if (!isBuiltIn(name)) {
      return null;
    }
    String text = name.substring(PREFIX.length());
    try {
      Duration retention = text.equals(UNLIMITED) ? null : Quantities.parseDuration(KEY, text);
      return """
          {"policy": {"phases": {
            "hot": {"actions": {"rollover": {"max_age": "%s", "max_primary_shard_size": "50gb", "max_primary_shard_docs": 200000000}}}%s}}}
          """
          .formatted(
              selectRolloverAge(retention),
              retention == null
                  ? ""
                  : ", \"delete\": {\"min_age\": \"%dms\", \"actions\": {\"delete\": {}}}"
                      .formatted(retention.toMillis()));
    } catch (ConvoyException malformed) {
      return null;
    }
  }

  private static String selectRolloverAge(@Nullable Duration retention) {
    if (retention == null || retention.compareTo(Duration.ofDays(90)) > 0) {
      return "30d";
    }
    if (retention.compareTo(Duration.ofDays(14)) > 0) {
      return "7d";
    }
    return retention.compareTo(Duration.ofDays(1)) > 0 ? "1d" : "1h";
  }
}
