package dev.convoy.protocol.controller.settings;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Quantities;
import dev.convoy.model.Wildcards;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.SettingsChange;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The supported index settings and their defaults. */
public final class IndexSettings {
  public static final String SHARD_COUNT = "index.number_of_shards";
  public static final String REPLICA_COUNT = "index.number_of_replicas";
  public static final String SEARCH_REPLICA_COUNT = "index.number_of_search_replicas";
  public static final String LIFECYCLE_NAME = "index.lifecycle.name";
  public static final String LEASE_PERIOD = "index.retention_lease.period";

  public static final String SORT_FIELD = "index.sort.field";
  public static final String SEAL_DELAY = "index.compaction.seal_delay";
  public static final String ERASURE_DELAY = "index.compaction.erasure_delay";
  public static final String FIELD_LIMIT = "index.mapping.total_fields.limit";
  public static final String DEPTH_LIMIT = "index.mapping.depth.limit";
  private static final String IGNORE_MALFORMED = "index.mapping.ignore_malformed";
  private static final String DEFAULT_FIELD = "index.query.default_field";
  private static final String TIER_PREFERENCE = "index.routing.allocation.include._tier_preference";
  public static final int DEFAULT_VOTER_COUNT = 3;
  public static final int MAX_SHARD_COUNT = 1024;

  /** The settings that a follower may set differently from its leader. */
  public static final List<String> LOCAL_KEYS = List.of(REPLICA_COUNT, SEARCH_REPLICA_COUNT);

  private static final Pattern NORMALIZER_KEY =
      Pattern.compile("index\\.analysis\\.normalizer\\.[^.]+\\.(type|filter|char_filter)");

  private static final int MAX_REPLICA_COUNT = 1024;
  private static final int MAX_RESULT_WINDOW = 1_000_000;
  private static final Settings.Validator POSITIVE = Settings.requireInteger(1, Integer.MAX_VALUE);
  private static final Map<String, Settings.Validator> VALIDATORS =
      Map.ofEntries(
          Map.entry(SHARD_COUNT, Settings.requireInteger(1, MAX_SHARD_COUNT)),
          Map.entry(REPLICA_COUNT, Settings.requireInteger(0, MAX_REPLICA_COUNT)),
          Map.entry(SEARCH_REPLICA_COUNT, Settings.requireInteger(0, MAX_REPLICA_COUNT)),
          Map.entry(LIFECYCLE_NAME, IndexSettings::checkPolicyName),
          Map.entry(LEASE_PERIOD, Quantities::parseDuration),
          Map.entry(SORT_FIELD, IndexSettings::checkSortField),
          Map.entry(SEAL_DELAY, Quantities::parseDuration),
          Map.entry(ERASURE_DELAY, Quantities::parseDuration),
          Map.entry(FIELD_LIMIT, POSITIVE),
          Map.entry(DEPTH_LIMIT, POSITIVE),
          Map.entry("index.max_result_window", Settings.requireInteger(1, MAX_RESULT_WINDOW)),
          Map.entry(DEFAULT_FIELD, Settings.requireOneOf("*")),
          Map.entry(IGNORE_MALFORMED, Settings.requireOneOf("true", "false")),
          // Every node is of one tier.
          Map.entry(TIER_PREFERENCE, (_, _) -> {}),
          // Accepted without effect: writes are always synced, searchable at once and compressed.
          Map.entry(
              "index.refresh_interval",
              (key, value) -> Quantities.parseDuration(key, value.equals("-1") ? "0" : value)),
          Map.entry(
              "index.translog.durability",
              Settings.requireOneOf("request", "async", "REQUEST", "ASYNC")),
          Map.entry("index.translog.sync_interval", Quantities::parseDuration),
          Map.entry("index.translog.flush_threshold_size", Quantities::parseByteSize),
          Map.entry("index.replication.type", Settings.requireOneOf("DOCUMENT", "SEGMENT")),
          Map.entry(
              "index.codec",
              Settings.requireOneOf(
                  "default", "lz4", "best_compression", "zlib", "zstd", "zstd_no_dict")));

  private IndexSettings() {}

  /** Returns the configured replica count, or the default for the registered data nodes. */
  public static int getReplicaCount(ClusterState state, IndexInfo index) {
    if (index.containsSettings(REPLICA_COUNT)) {
      return getConfiguredVoterCount(index) - 1;
    }
    long dataNodeCount =
        state.nodes().values().stream()
            .filter(NodeInfo::getHoldsData)
            .limit(DEFAULT_VOTER_COUNT)
            .count();
    return (int) Math.max(0, dataNodeCount - 1);
  }

  /** Returns whether the rate of its placement group decided the shard count of {@code index}. */
  public static boolean hasAutomaticShardCount(IndexInfo index) {
    return !index.getStream().isEmpty() && !index.containsSettings(SHARD_COUNT);
  }

  public static int getSearchReplicaCount(IndexInfo index) {
    return Integer.parseInt(index.getSettingsOrDefault(SEARCH_REPLICA_COUNT, "0"));
  }

  public static int getConfiguredVoterCount(IndexInfo index) {
    return index.containsSettings(REPLICA_COUNT)
        ? Integer.parseInt(index.getSettingsOrThrow(REPLICA_COUNT)) + 1
        : DEFAULT_VOTER_COUNT;
  }

  /** Replaces each removed pattern by the settings that it matches, and fails if there is none. */
  public static SettingsChange expandRemovals(SettingsChange change) {
    SettingsChange.Builder expanded = change.toBuilder().clearRemoved();
    for (String pattern : change.getRemovedList()) {
      List<String> keys =
          VALIDATORS.keySet().stream()
              .filter(
                  key ->
                      key.equals(pattern)
                          || (Wildcards.matches(pattern, key) && !key.equals(SHARD_COUNT)))
              .sorted()
              .toList();
      if (keys.isEmpty()) {
        throw Settings.createError("unknown setting [%s]".formatted(pattern));
      }
      expanded.addAllRemoved(keys);
    }
    return expanded.build();
  }

  /**
   * Like {@link #checkCapability}, for settings that a request stores. It also refuses a built-in
   * policy, which a node of an earlier level loads but reports as missing. A stored template that
   * names one must still create indices.
   */
  public static void checkRequestedSettings(ClusterInfo cluster, Map<String, String> settings) {
    checkCapability(cluster, settings);
    String policy = settings.getOrDefault(LIFECYCLE_NAME, "");
    if (DataRetention.isBuiltIn(policy) && !Capability.EXPORTED_TEMPLATES.isActive(cluster)) {
      throw Settings.createError(
          "the built-in policy [%s] is available once every node is upgraded".formatted(policy));
    }
  }

  /** Refuses the settings that a node of an earlier feature level could not load. */
  public static void checkCapability(ClusterInfo cluster, Map<String, String> settings) {
    for (String key : settings.keySet()) {
      boolean isNew =
          List.of(IGNORE_MALFORMED, DEFAULT_FIELD, TIER_PREFERENCE).contains(key)
              || NORMALIZER_KEY.matcher(key).matches();
      if (isNew && !Capability.EXPORTED_TEMPLATES.isActive(cluster)) {
        throw Settings.createError(
            "setting [%s] is available once every node is upgraded".formatted(key));
      }
    }
  }

  /** Returns whether only the creation of an index can set {@code key}. */
  public static boolean isStatic(String key) {
    return key.equals(SHARD_COUNT) || NORMALIZER_KEY.matcher(key).matches();
  }

  private static void checkPolicyName(String key, String value) {
    if (DataRetention.findPolicyJson(value) == null) {
      Names.checkResourceName(value);
    }
  }

  private static void checkSortField(String key, String value) {
    if (value.isBlank() || value.contains(",")) {
      throw Settings.createError("[%s] must name one field but was [%s]".formatted(key, value));
    }
  }

  public static void validate(Map<String, String> settings) {
    settings.forEach((key, value) -> getValidator(key).validate(key, value));
  }

  /** Fails on an unknown key, whose null would leave the intended setting in force. */
  public static void checkResetKeys(List<String> keys) {
    keys.forEach(IndexSettings::getValidator);
  }

  private static Settings.Validator getValidator(String key) {
    Matcher normalizer = NORMALIZER_KEY.matcher(key);
    if (normalizer.matches()) {
      // The mapping checks the filters of each normalizer that it uses.
      return switch (normalizer.group(1)) {
        case "type" -> Settings.requireOneOf("custom");
        case "char_filter" -> Settings.requireOneOf("");
        default -> (_, _) -> {};
      };
    }
    Settings.Validator validator = VALIDATORS.get(key);
    if (validator == null) {
      throw Settings.createError("unknown setting [%s]".formatted(key));
    }
    return validator;
  }
}
