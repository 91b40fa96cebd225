package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** One bucket per distinct value. Each shard sends its best {@code shard_size} buckets. */
final class TermsAggregation extends BucketAggregation {
  /** Results are exact by default for a field with up to this many distinct values per shard. */
  private static final int MIN_DEFAULT_SHARD_SIZE = 500;

  private static final JsonNode BY_COUNT = Json.MAPPER.createObjectNode().put("_count", "desc");

  final FieldSource source;
  private final int size;
  final int shardSize;
  final int minDocumentCount;
  final List<BucketSelection.Criterion> criteria;
  final Comparator<Map.Entry<Object, Bucket>> order;

  TermsAggregation(JsonNode body, Aggregations children, long nowMillis) {
    super(children);

    // The last two options choose an algorithm in Elasticsearch and never change a result.
    Options options =
        Options.parse(
            "terms",
            Options.removeDefaults(
                body, Map.of("shard_min_doc_count", "0", "show_term_doc_count_error", "false")),
            "field",
            "size",
            "shard_size",
            "min_doc_count",
            "order",
            "missing",
            "format",
            "execution_hint",
            "collect_mode");
    source = new FieldSource("terms", options, nowMillis, FieldType.KEYWORD);
    size = options.getCount("size", 10);
    int defaultShardSize = Math.max(MIN_DEFAULT_SHARD_SIZE, (int) (size * 1.5 + 10));
    shardSize = Math.max(size, options.getCount("shard_size", defaultShardSize));
    minDocumentCount = options.getCount("min_doc_count", 1);

    if (size == 0) {
      throw Options.createError("[terms] requires [size] to be at least 1");
    }
    criteria =
        parseOrder(
            Options.toList(options.get("order")).isEmpty() ? BY_COUNT : options.get("order"));
    order = createComparator(criteria);
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories)
      throws IOException {
    ShardContext documents = minDocumentCount == 0 ? shard.getLiveDocuments() : shard;
    KeySource keys = documents.openValueKeys(source.openValues(shard));
    // Empty buckets differ only in their keys.
    boolean hasDescendingKeys =
        criteria.stream()
            .filter(BucketSelection.Criterion::isKey)
            .findFirst()
            .map(BucketSelection.Criterion::isDescending)
            .orElse(false);
    long[] emptyKeys =
        minDocumentCount == 0 ? documents.listKeys(keys, hasDescendingKeys) : new long[0];
    // A key among the first overall is also among the first of each shard that has it.
    boolean isExact =
        criteria.getFirst().isKey() && !source.mayConvertKeys(shard) && minDocumentCount <= 1;
    return new BucketPlan(
        shard, keys, new BucketSelection(shardSize, criteria, emptyKeys, !isExact), childFactories);
  }

  @Override
  public boolean readsUnmatchedDocuments() {
    return minDocumentCount == 0 || super.readsUnmatchedDocuments();
  }

  @Override
  Object convertKey(Object key, RenderContext context) {
    return source.convertKey(context, key);
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    buckets.bucketsByKey.values().removeIf(bucket -> bucket.getDocumentCount() < minDocumentCount);
    List<Map.Entry<Object, Bucket>> shown =
        buckets.sortEntries(order).subList(0, Math.min(size, buckets.bucketsByKey.size()));
    long shownCount = shown.stream().mapToLong(entry -> entry.getValue().getDocumentCount()).sum();
    FieldType type = source.getField(context).type();
    String numericType = type.isFloatingPoint() ? "dterms" : "lterms";
    context.startResult(type.isStoredAsTerm() ? "sterms" : numericType, name);
    context.json.writeNumberProperty(
        "doc_count_error_upper_bound", buckets.shardCount > 1 ? buckets.countErrorBound : 0);
    context.json.writeNumberProperty(
        "sum_other_doc_count",
        buckets.droppedDocumentCount + buckets.sumDocumentCounts() - shownCount);
    context.startContainer("buckets", false);
    for (Map.Entry<Object, Bucket> entry : shown) {
      Object key = entry.getKey();
      context.startBucket(null);
      context.json.writeName("key");
      Values.render(
          context.json,
          type.isFloatingPoint() && key instanceof Number number && isExactDouble(number)
              ? (Object) number.doubleValue()
              : key);
      source.renderText(context, "key", key);
      entry.getValue().renderAndClose(context);
    }
    context.endContainerAndResult(false);
  }

  /** Returns false for a long, of another generation, that a double would round. */
  private static boolean isExactDouble(Number key) {
    return !(key instanceof Long integer)
        || new BigDecimal(integer.doubleValue()).compareTo(BigDecimal.valueOf(integer)) == 0;
  }
}
