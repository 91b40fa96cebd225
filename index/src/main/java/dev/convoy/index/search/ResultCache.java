package dev.convoy.index.search;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.search.common.SearchCache;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reuses the aggregations of unchanged shards for one plan. Thread-safe.
 *
 * <p>A dashboard's time range moves with every request, but covers most generations whole. The key
 * therefore has the range only as far as it lies within the shard's timestamps.
 */
final class ResultCache {
  /** A larger key, which each shard's entry is charged for, would crowd out the results. */
  private static final int MAX_KEY_BYTES = 64 << 10;

  /** An escape sequence can spell the word too. */
  private static final Pattern NOW = Pattern.compile("\\bnow\\b|\\\\");

  private final SearchPlan plan;
  private final SearchCache cache;
  private final PlanKey planKey;
  private final long keyBytes;

  /** {@code hash} comes first, so that different keys are told apart without comparing trees. */
  private record PlanKey(int hash, Object query, String aggregations, BytesRef targetFields) {
    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** Without bounds, documents without a timestamp match too. */
  private record Key(
      Object shardState,
      PlanKey plan,
      boolean isFinal,
      List<String> aliases,
      boolean isBounded,
      long firstMillis,
      long lastMillis) {}

  private ResultCache(SearchPlan plan, SearchCache cache, PlanKey planKey, long keyBytes) {
    this.plan = plan;
    this.cache = cache;
    this.planKey = planKey;
    this.keyBytes = keyBytes;
  }

  /** Returns null if the results of {@code plan} must not be cached. */
  static @Nullable ResultCache open(SearchPlan plan, SearchCache cache) {
    SearchRequest request = plan.request();
    if (!request.usesCache()
        || request.aggregations().isEmpty()
        || !plan.lookup().getNamedQueries().isEmpty()
        || plan.heapBytes() > MAX_KEY_BYTES) {
      return null;
    }
    JsonNode definitions =
        request.body().path(request.body().has("aggs") ? "aggs" : "aggregations").deepCopy();
    removeExtendedBounds(definitions);
    String aggregations = definitions.toString();
    var targetFields = new ByteWriter(1);
    if (request.targetFields() != null) {
      targetFields.writeBoolean(request.targetFields().usesKeywordText());
      request.targetFields().writeTo(targetFields);
    }
    long keyBytes =
        plan.heapBytes()
            + plan.matches().getKeyBytes()
            + 2L * aggregations.length()
            + targetFields.length();
    // The query's dates are resolved in its key, but those of the aggregations are text.
    if (keyBytes > MAX_KEY_BYTES || NOW.matcher(aggregations).find()) {
      return null;
    }
    Object query = plan.matches().getResultKey();
    var planKey =
        new PlanKey(
            Objects.hash(query, aggregations),
            query,
            aggregations,
            new BytesRef(targetFields.toByteArray()));
    return new ResultCache(plan, cache, planKey, keyBytes);
  }

  @Nullable ShardResult findResult(ShardSnapshot snapshot, ShardLayout layout, boolean isFinal) {
    Key key = createKey(layout, isFinal);
    return key == null ? null : cache.findValue(snapshot, key, ShardResult.class);
  }

  void putResult(ShardSnapshot snapshot, ShardLayout layout, boolean isFinal, ShardResult result) {
    Key key = createKey(layout, isFinal);
    if (key != null) {
      cache.putValue(
          snapshot,
          key,
          result,
          keyBytes + (result.aggregations() == null ? 0 : result.aggregations().length));
    }
  }

  private @Nullable Key createKey(ShardLayout layout, boolean isFinal) {
    Object shardState = layout.cacheKey();
    TimeBoundedQuery query = plan.query();
    return shardState == null
        ? null
        : new Key(
            shardState,
            planKey,
            isFinal,
            plan.request().aliases().listAliases(layout.index()),
            query.isBounded(),
            Math.max(query.min(), layout.minTimestamp()),
            Math.min(query.max(), layout.maxTimestamp()));
  }

  /** Dashboards repeat their time range in this option, which only the coordinator reads. */
  private static void removeExtendedBounds(JsonNode definitions) {
    for (JsonNode definition : definitions) {
      if (definition.path("date_histogram") instanceof ObjectNode histogram) {
        histogram.remove("extended_bounds");
      }
      removeExtendedBounds(definition.path("aggs"));
      removeExtendedBounds(definition.path("aggregations"));
    }
  }
}
