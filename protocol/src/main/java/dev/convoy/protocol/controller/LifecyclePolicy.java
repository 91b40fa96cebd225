package dev.convoy.protocol.controller;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Quantities;
import dev.convoy.model.proto.ShardSample;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** The rollover and delete actions of an ILM policy. An absent limit is {@link Long#MAX_VALUE}. */
record LifecyclePolicy(
    long maxAgeMillis,
    long maxDocuments,
    long maxSizeBytes,
    long maxShardDocuments,
    long maxShardSizeBytes,
    long retentionMillis) {
  private static final long UNLIMITED = Long.MAX_VALUE;
  static final LifecyclePolicy NONE =
      new LifecyclePolicy(UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED);

  static LifecyclePolicy parse(String json) {
    JsonNode body = JsonFields.parseObject(json, "lifecycle policy", "policy");
    JsonNode policy = JsonFields.getObject(body, "policy", "phases", "_meta");
    JsonNode phases = JsonFields.getObject(policy, "phases", "hot", "delete");
    if (!phases.isObject()) {
      throw ConvoyException.illegalArgument("a lifecycle policy requires [policy.phases]");
    }
    JsonNode hot = JsonFields.getObject(phases, "hot", "min_age", "actions");
    if (hot.has("min_age") && parseLimit(hot, "min_age", LifecyclePolicy::parseMillis) != 0) {
      throw ConvoyException.illegalArgument("[min_age] of the [hot] phase must be 0");
    }
    // set_priority orders recoveries in Elasticsearch and changes no result.
    JsonNode hotActions = JsonFields.getObject(hot, "actions", "rollover", "set_priority");
    JsonNode rollover =
        JsonFields.getObject(
            hotActions,
            "rollover",
            "max_age",
            "max_docs",
            "max_size",
            "max_primary_shard_docs",
            "max_primary_shard_size");
    if (rollover.isObject() && rollover.isEmpty()) {
      throw ConvoyException.illegalArgument("[rollover] requires at least one max_* condition");
    }
    JsonNode delete = JsonFields.getObject(phases, "delete", "min_age", "actions");
    long minAgeMillis =
        delete.has("min_age") ? parseLimit(delete, "min_age", LifecyclePolicy::parseMillis) : 0;
    return new LifecyclePolicy(
        parseLimit(rollover, "max_age", LifecyclePolicy::parseMillis),
        parseLimit(rollover, "max_docs", LifecyclePolicy::parseCount),
        parseLimit(rollover, "max_size", Quantities::parseByteSize),
        parseLimit(rollover, "max_primary_shard_docs", LifecyclePolicy::parseCount),
        parseLimit(rollover, "max_primary_shard_size", Quantities::parseByteSize),
        JsonFields.getObject(delete, "actions", "delete").has("delete") ? minAgeMillis : UNLIMITED);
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

  boolean hasRollover() {
    return LongStream.of(
            maxAgeMillis, maxDocuments, maxSizeBytes, maxShardDocuments, maxShardSizeBytes)
        .anyMatch(limit -> limit != UNLIMITED);
  }

  boolean hasDelete() {
    return retentionMillis != UNLIMITED;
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
