package dev.convoy.protocol.controller.lifecycle;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Quantities;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.protocol.controller.settings.JsonFields;
import dev.convoy.protocol.controller.settings.Settings;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The rollover and delete actions of an ILM policy. An absent limit is {@link Long#MAX_VALUE}.
 *
 * @param problem why the stored policy is invalid, or null
 */
public record LifecyclePolicy(
    long maxAgeMillis,
    long maxDocuments,
    long maxSizeBytes,
    long maxShardDocuments,
    long maxShardSizeBytes,
    long retentionMillis,
    @Nullable String problem) {
  private static final long UNLIMITED = Long.MAX_VALUE;
  static final LifecyclePolicy NONE =
      new LifecyclePolicy(UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, null);

  /** Fails with status 400 unless a request may store {@code json}. */
  public static void validate(String json) {
    JsonNode phases = parsePhases(json);
    parseRollover(phases);
    parseRetentionMillis(phases);
    // set_priority orders recoveries in Elasticsearch and changes no result.
    // Rolled-over indices are merged anyway.
    checkNeutralActions(phases.at("/hot/actions"));
    for (String name : List.of("warm", "cold")) {
      JsonNode phase = JsonFields.getObject(phases, name, "min_age", "actions");
      parseLimit(phase, "min_age", LifecyclePolicy::parseMillis);
      checkNeutralActions(JsonFields.getObject(phase, "actions", "set_priority", "forcemerge"));
    }
  }

  private static void checkNeutralActions(JsonNode actions) {
    parseLimit(getAction(actions, "set_priority", "priority"), "priority", Quantities::parseCount);
    parseLimit(
        getAction(actions, "forcemerge", "max_num_segments", "index_codec"),
        "max_num_segments",
        LifecyclePolicy::parseCount);
  }

  /**
   * Parses a stored policy, and never fails. Earlier releases stored policies that are invalid now.
   * Those delete nothing, and roll over only if their rollover action is valid.
   */
  static LifecyclePolicy parse(String json) {
    LifecyclePolicy rollover = NONE;
    try {
      JsonNode phases = parsePhases(json);
      rollover = parseRollover(phases);
      return rollover.withRetention(parseRetentionMillis(phases), null);
    } catch (ConvoyException invalid) {
      return rollover.withRetention(UNLIMITED, invalid.getReason());
    }
  }

  /** As in Elasticsearch, an empty index never rolls over. */
  boolean isRolloverDue(long ageMillis, List<ShardSample> shards) {
    long documentCount = shards.stream().mapToLong(ShardSample::getDocumentCount).sum();
    return documentCount > 0
        && (ageMillis >= maxAgeMillis
            || documentCount >= maxDocuments
            || shards.stream().mapToLong(ShardSample::getSizeBytes).sum() >= maxSizeBytes
            || shards.stream()
                .anyMatch(
                    shard ->
                        shard.getDocumentCount() >= maxShardDocuments
                            || shard.getSizeBytes() >= maxShardSizeBytes));
  }

  /** A policy with a rollover action never deletes a plain index. */
  public long getRetentionMillis(boolean isStream) {
    return !isStream && hasRollover() ? UNLIMITED : retentionMillis;
  }

  LifecyclePolicy withoutDelete() {
    return withRetention(UNLIMITED, problem);
  }

  boolean hasRollover() {
    return LongStream.of(
            maxAgeMillis, maxDocuments, maxSizeBytes, maxShardDocuments, maxShardSizeBytes)
        .anyMatch(limit -> limit != UNLIMITED);
  }

  boolean hasDelete() {
    return retentionMillis != UNLIMITED;
  }

  private LifecyclePolicy withRetention(long newRetentionMillis, @Nullable String newProblem) {
    return new LifecyclePolicy(
        maxAgeMillis,
        maxDocuments,
        maxSizeBytes,
        maxShardDocuments,
        maxShardSizeBytes,
        newRetentionMillis,
        newProblem);
  }

  private static JsonNode parsePhases(String json) {
    JsonNode body = JsonFields.parseObject(json, "lifecycle policy", "policy");
    JsonNode policy = JsonFields.getObject(body, "policy", "phases", "_meta", "deprecated");
    JsonNode phases = JsonFields.getObject(policy, "phases", "hot", "warm", "cold", "delete");
    if (!phases.isObject()) {
      throw ConvoyException.illegalArgument("a lifecycle policy requires [policy.phases]");
    }
    return phases;
  }

  /** Returns the policy of the hot phase alone. */
  private static LifecyclePolicy parseRollover(JsonNode phases) {
    JsonNode hot = JsonFields.getObject(phases, "hot", "min_age", "actions");
    if (hot.has("min_age") && parseLimit(hot, "min_age", LifecyclePolicy::parseMillis) != 0) {
      throw ConvoyException.illegalArgument("[min_age] of the [hot] phase must be 0");
    }
    JsonNode rollover =
        getAction(
            JsonFields.getObject(hot, "actions", "rollover", "set_priority", "forcemerge"),
            "rollover",
            "max_age",
            "max_docs",
            "max_size",
            "max_primary_shard_docs",
            "max_primary_shard_size");
    if (rollover.isObject() && rollover.valueStream().allMatch(JsonNode::isNull)) {
      throw ConvoyException.illegalArgument("[rollover] requires at least one max_* condition");
    }
    return new LifecyclePolicy(
        parseLimit(rollover, "max_age", LifecyclePolicy::parseMillis),
        parseLimit(rollover, "max_docs", LifecyclePolicy::parseCount),
        parseLimit(rollover, "max_size", Quantities::parseByteSize),
        parseLimit(rollover, "max_primary_shard_docs", LifecyclePolicy::parseCount),
        parseLimit(rollover, "max_primary_shard_size", Quantities::parseByteSize),
        UNLIMITED,
        null);
  }

  private static long parseRetentionMillis(JsonNode phases) {
    JsonNode phase = JsonFields.getObject(phases, "delete", "min_age", "actions");
    long minAgeMillis =
        phase.has("min_age")
            ? parseMillis("min_age", JsonFields.formatScalar("min_age", phase.path("min_age")))
            : 0;
    // Policies exported from Elasticsearch have this key. There are no snapshots to delete.
    String snapshotKey = "delete_searchable_snapshot";
    JsonNode action =
        getAction(JsonFields.getObject(phase, "actions", "delete"), "delete", snapshotKey);
    for (String value : JsonFields.getStrings(action, snapshotKey)) {
      Settings.requireOneOf("true", "false").validate(snapshotKey, value);
    }
    return action.isObject() ? minAgeMillis : UNLIMITED;
  }

  /** Returns the object of action {@code name}, or a missing node. */
  private static JsonNode getAction(JsonNode actions, String name, String... supportedFields) {
    if (actions.path(name).isNull()) {
      throw ConvoyException.illegalArgument("action [" + name + "] must be an object, not null");
    }
    return JsonFields.getObject(actions, name, supportedFields);
  }

  private static long parseLimit(
      JsonNode parent, String name, BiFunction<String, String, Long> parser) {
    return parent.hasNonNull(name)
        ? parser.apply(name, JsonFields.formatScalar(name, parent.path(name)))
        : UNLIMITED;
  }

  private static long parseMillis(String name, String text) {
    return Quantities.parseDuration(name, text).toMillis();
  }

  private static long parseCount(String name, String text) {
    return Settings.parseInteger(name, text, 1, UNLIMITED);
  }
}
