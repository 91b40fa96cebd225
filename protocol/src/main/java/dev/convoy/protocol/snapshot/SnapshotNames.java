package dev.convoy.protocol.snapshot;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Names the snapshots of a policy. */
public final class SnapshotNames {
  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("uuuu.MM.dd", Locale.ROOT).withZone(ZoneOffset.UTC);

  private SnapshotNames() {}

  /** Replaces {@code {now/d}} in a pattern in angle brackets by the date, and appends the id. */
  public static String expandPattern(String pattern, long nowMillis, long id) {
    String name = pattern;
    if (pattern.startsWith("<") && pattern.endsWith(">")) {
      name =
          pattern
              .substring(1, pattern.length() - 1)
              .replace("{now/d}", DATE_FORMAT.format(Instant.ofEpochMilli(nowMillis)));
    }
    if (name.isEmpty() || name.contains("{") || name.contains("}")) {
      throw ConvoyException.illegalArgument(
          "[name] must be a name, or one with {now/d} in angle brackets, but was [%s]"
              .formatted(pattern));
    }
    return name + "-" + ShardId.formatUuid(id);
  }
}
