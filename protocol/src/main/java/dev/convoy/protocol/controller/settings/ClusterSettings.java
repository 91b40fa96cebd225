package dev.convoy.protocol.controller.settings;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Quantities;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.store.StoreOwnership;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The supported cluster settings and their defaults. */
public final class ClusterSettings {
  private static final String NODE_LEFT_DELAY =
      "cluster.routing.allocation.node_left.delayed_timeout";
  private static final String CONCURRENT_RECOVERIES =
      "cluster.routing.allocation.node_concurrent_recoveries";
  private static final String REBALANCE = "cluster.routing.rebalance.enable";
  private static final String TARGET_SHARD_RATE = "cluster.rollover.target_shard_write_rate";
  private static final String MAX_SHARDS = "cluster.max_shards";
  private static final String UNDELETE_PERIOD = "cluster.undelete.period";
  private static final String FREEZE_DELAY = "cluster.generation.freeze_delay";
  private static final String FOLLOWER_WRITES = "cluster.follower_writes";
  private static final String BULK_CHECKPOINT = "cluster.bulk_response.include_checkpoint";
  private static final String AUTO_CREATE = "action.auto_create_index";
  private static final String DESTRUCTIVE_REQUIRES_NAME = "action.destructive_requires_name";
  private static final String DEFAULT_MAX_STALENESS = "cluster.search.default_max_staleness";
  private static final String SLOW_SEARCH_THRESHOLD = "cluster.search.slow_log.threshold";
  private static final Pattern SEEDS_KEY = Pattern.compile("cluster\\.remote\\.([\\w-]+)\\.seeds");

  /** Options of Elasticsearch that scripts set to null when they remove a remote cluster. */
  private static final Pattern REMOTE_OPTION_KEY =
      Pattern.compile(
          "cluster\\.remote\\.[\\w-]+\\.(skip_unavailable|mode|proxy_\\w+|node_connections|server_name|transport\\.\\w+)");

  private static final Pattern ADDRESS = Pattern.compile("[^\\s,/]+:(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  /** A write must be repeated before its generation is frozen again. */
  private static final Duration MIN_FREEZE_DELAY = Duration.ofSeconds(1);

  private static final Map<String, Settings.Validator> VALIDATORS =
      Map.ofEntries(
          Map.entry(NODE_LEFT_DELAY, Quantities::parseDuration),
          Map.entry(UNDELETE_PERIOD, Quantities::parseDuration),
          Map.entry(
              FREEZE_DELAY,
              (key, value) -> {
                if (Quantities.parseDuration(key, value).compareTo(MIN_FREEZE_DELAY) < 0) {
                  throw Settings.createError(
                      "setting [%s] must be at least 1s but was [%s]".formatted(key, value));
                }
              }),
          Map.entry(SLOW_SEARCH_THRESHOLD, Quantities::parseDuration),
          Map.entry(DEFAULT_MAX_STALENESS, Quantities::parseDuration),
          Map.entry(CONCURRENT_RECOVERIES, Settings.requireInteger(1, Integer.MAX_VALUE)),
          Map.entry(FOLLOWER_WRITES, Settings.requireOneOf("forward", "reject")),
          Map.entry(StoreOwnership.OWNER_SETTING, (_, uuid) -> Names.checkResourceName(uuid)),
          Map.entry(BULK_CHECKPOINT, Settings.requireOneOf("true", "false")),
          Map.entry(REBALANCE, Settings.requireOneOf("all", "none")),
          Map.entry(TARGET_SHARD_RATE, Settings.requireInteger(1, Integer.MAX_VALUE)),
          Map.entry(MAX_SHARDS, Settings.requireInteger(1, Integer.MAX_VALUE)),
          Map.entry(DESTRUCTIVE_REQUIRES_NAME, Settings.requireOneOf("true", "false")),
          Map.entry(AUTO_CREATE, Settings.requireOneOf("true", "false")));

  private ClusterSettings() {}

  /** Returns the seed addresses of each remote cluster, ordered by cluster name. */
  public static Map<String, List<String>> getRemoteSeeds(ClusterInfo cluster) {
    Map<String, List<String>> seeds = new TreeMap<>();
    cluster
        .getLeadership()
        .getAnnouncedSeedsMap()
        .forEach((name, value) -> seeds.put(name, splitAddresses(value)));
    cluster
        .getSettingsMap()
        .forEach(
            (key, value) -> {
              Matcher matcher = SEEDS_KEY.matcher(key);
              if (matcher.matches()
                  && !value.isBlank()
                  && !matcher.group(1).equals(cluster.getName())) {
                seeds.put(matcher.group(1), splitAddresses(value));
              }
            });
    return seeds;
  }

  /** Returns whether a request may delete indices or streams that it selects by a wildcard. */
  public static boolean isWildcardDeletionAllowed(ClusterInfo cluster) {
    return cluster.getSettingsOrDefault(DESTRUCTIVE_REQUIRES_NAME, "true").equals("false");
  }

  /** Returns the {@code max_staleness} of reads that name none, or null. */
  public static @Nullable Duration findDefaultMaxStaleness(ClusterInfo cluster) {
    String value = cluster.getSettingsOrDefault(DEFAULT_MAX_STALENESS, "");
    return value.isEmpty() ? null : Quantities.parseStoredDuration(DEFAULT_MAX_STALENESS, value);
  }

  /** Returns the duration from which a search is logged, or null if none is. */
  public static @Nullable Duration findSlowSearchThreshold(ClusterInfo cluster) {
    String value = cluster.getSettingsOrDefault(SLOW_SEARCH_THRESHOLD, "");
    return value.isEmpty() ? null : Quantities.parseStoredDuration(SLOW_SEARCH_THRESHOLD, value);
  }

  /** Returns whether the body of a bulk response may have the key {@code _checkpoint}. */
  public static boolean includesBulkCheckpoint(ClusterInfo cluster) {
    return Boolean.parseBoolean(cluster.getSettingsOrDefault(BULK_CHECKPOINT, "true"));
  }

  public static boolean areFollowerWritesForwarded(ClusterInfo cluster) {
    return cluster.getSettingsOrDefault(FOLLOWER_WRITES, "forward").equals("forward");
  }

  /** Returns for how long a deleted stream or index can be restored. */
  public static Duration getUndeletePeriod(ClusterInfo cluster) {
    return Quantities.parseStoredDuration(
        UNDELETE_PERIOD, cluster.getSettingsOrDefault(UNDELETE_PERIOD, "24h"));
  }

  /**
   * Returns how long after its rollover, or after a write has unfrozen it, a generation is frozen.
   */
  public static Duration getFreezeDelay(ClusterInfo cluster) {
    return Quantities.parseStoredDuration(
        FREEZE_DELAY, cluster.getSettingsOrDefault(FREEZE_DELAY, "10m"));
  }

  public static Duration getNodeLeftDelay(ClusterInfo cluster) {
    return Quantities.parseStoredDuration(
        NODE_LEFT_DELAY, cluster.getSettingsOrDefault(NODE_LEFT_DELAY, "1m"));
  }

  public static int getConcurrentRecoveries(ClusterInfo cluster) {
    return Integer.parseInt(cluster.getSettingsOrDefault(CONCURRENT_RECOVERIES, "16"));
  }

  public static boolean isRebalanceEnabled(ClusterInfo cluster) {
    return cluster.getSettingsOrDefault(REBALANCE, "all").equals("all");
  }

  public static int getTargetShardRate(ClusterInfo cluster) {
    return Integer.parseInt(cluster.getSettingsOrDefault(TARGET_SHARD_RATE, "30000"));
  }

  public static int getMaxShardCount(ClusterInfo cluster) {
    return Integer.parseInt(cluster.getSettingsOrDefault(MAX_SHARDS, "200000"));
  }

  public static boolean isAutoCreateEnabled(ClusterInfo cluster) {
    return Boolean.parseBoolean(cluster.getSettingsOrDefault(AUTO_CREATE, "true"));
  }

  public static void update(Transaction transaction, SettingsChange change) {
    change.getUpdatedMap().forEach((key, value) -> getValidator(key).validate(key, value));
    change.getRemovedList().stream()
        .filter(key -> !key.contains("*") && !transaction.getCluster().containsSettings(key))
        .filter(key -> !REMOTE_OPTION_KEY.matcher(key).matches())
        .forEach(ClusterSettings::getValidator);
    Map<String, String> settings =
        Settings.applyChange(transaction.getCluster().getSettingsMap(), change);
    transaction.updateCluster(cluster -> cluster.clearSettings().putAllSettings(settings));
  }

  /** Fails if {@code key} is unknown. */
  private static Settings.Validator getValidator(String key) {
    Settings.Validator validator =
        SEEDS_KEY.matcher(key).matches() ? ClusterSettings::validateSeeds : VALIDATORS.get(key);
    if (validator == null) {
      throw Settings.createError("persistent setting [%s], not recognized".formatted(key));
    }
    return validator;
  }

  private static void validateSeeds(String key, String value) {
    for (String address : splitAddresses(value)) {
      Matcher matcher = ADDRESS.matcher(address);
      if (!matcher.matches() || Integer.parseInt(matcher.group(1)) > MAX_PORT) {
        throw ConvoyException.illegalArgument(
            "setting [%s] must list host:port addresses but contains [%s]".formatted(key, address));
      }
    }
  }

  private static List<String> splitAddresses(String value) {
    return value.isBlank()
        ? List.of()
        : Arrays.stream(value.split(",", -1)).map(String::strip).toList();
  }
}
