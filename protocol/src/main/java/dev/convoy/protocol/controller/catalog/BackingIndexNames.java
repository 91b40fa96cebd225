package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.Epochs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.settings.Names;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names backing indices so that two branches never produce the same name. */
public final class BackingIndexNames {
  private static final int BRANCH_HASH_BITS = 40;
  private static final Pattern NAME_PATTERN =
      Pattern.compile(
          Pattern.quote(Names.BACKING_INDEX_PREFIX) + "(.+?)-[0-9]{6,}(-e[0-9]+(-[0-9a-z]+)?)?");

  private BackingIndexNames() {}

  /**
   * Returns {@code .ds-STREAM-000007} in the branch that began the catalog, and otherwise that name
   * followed by the epoch's number and a hash of the branch.
   */
  public static String format(String stream, long generation, ClusterInfo cluster) {
    return String.format(
        Locale.ROOT,
        "%s%s-%06d%s",
        Names.BACKING_INDEX_PREFIX,
        stream,
        generation,
        formatSuffix(cluster));
  }

  /** Returns the stream in a result of {@link #format}, and any other {@code name} unchanged. */
  public static String parseStreamName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches() ? matcher.group(1) : name;
  }

  /** Returns {@code name}, of a generation, as it would be in {@code stream}. */
  public static String replaceStreamName(String name, String stream) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return Names.BACKING_INDEX_PREFIX
        + stream
        + (matcher.matches() ? name.substring(matcher.end(1)) : "-" + name);
  }

  private static String formatSuffix(ClusterInfo cluster) {
    long epochNumber = Epochs.getNumber(cluster.getEpoch());
    String branchKey = CatalogMarks.formatKey(CatalogMarks.getBranchStart(cluster));
    if (epochNumber == 1
        && cluster.getCatalog().getSeenVersionsMap().keySet().stream()
            .allMatch(branchKey::equals)) {
      return "";
    }
    long hash =
        UUID.nameUUIDFromBytes(branchKey.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
    return "-e%s-%s"
        .formatted(
            epochNumber,
            Long.toString(hash >>> (Long.SIZE - BRANCH_HASH_BITS), Character.MAX_RADIX));
  }
}
