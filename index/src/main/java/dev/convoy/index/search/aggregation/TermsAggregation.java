package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.apache.lucene.index.LeafReaderContext;
import tools.jackson.databind.JsonNode;

/** One bucket per distinct value. Each shard sends its best {@code shard_size} buckets. */
final class TermsAggregation extends BucketAggregation {
  /** Results are exact by default for a field with up to this many distinct values per shard. */
  private static final int MIN_DEFAULT_SHARD_SIZE = 500;

  private static final int KEPT_BUCKET_BYTES = 160;
  private static final JsonNode BY_COUNT = Json.MAPPER.createObjectNode().put("_count", "desc");

  private final FieldSource source;
  private final int size;
  private final int shardSize;
  private final int minDocumentCount;
  private final boolean isTopLevel;
  private final JsonNode firstCriterion;
  private final Comparator<Map.Entry<Object, Bucket>> order;

  TermsAggregation(JsonNode body, Aggregations children, long nowMillis, boolean isTopLevel) {
    super(children);
    this.isTopLevel = isTopLevel;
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
    JsonNode criteria =
        Options.toList(options.get("order")).isEmpty() ? BY_COUNT : options.get("order");
    order = parseOrder(criteria);
    firstCriterion = Options.toList(criteria).getFirst();
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  @Override
  SegmentCollector openKeys(ShardContext shard, LeafReaderContext leaf, SegmentBuckets target)
      throws IOException {
    if (countsTerms(shard)) {
      return source.openTermCounts(shard, leaf);
    }
    ColumnValues column = source.openColumn(shard, leaf);
    LongFunction<Object> toKey = source.openDecoder(shard, leaf);
    return (docs, states, count) ->
        target.addValues(docs, states, column, column.readBatch(docs, count), toKey);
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
  void finishShardBuckets(Buckets buckets, ShardContext shard) {
    if (minDocumentCount == 0) {
      addEmptyBuckets(buckets, shard);
    }
    if (!countsTerms(shard) && buckets.bucketsByKey.size() <= shardSize) {
      return;
    }
    var kept = new PriorityQueue<>(order.reversed());
    var dropped = new LongSummaryStatistics();
    BiConsumer<Object, Bucket> selector =
        (key, bucket) -> {
          Map.Entry<Object, Bucket> entry = Map.entry(key, bucket);
          if (kept.size() < shardSize) {
            kept.add(entry);
          } else if (order.compare(entry, kept.element()) < 0) {
            dropped.accept(kept.remove().getValue().getDocumentCount());
            kept.add(entry);
          } else {
            dropped.accept(bucket.getDocumentCount());
          }
        };
    buckets.bucketsByKey.forEach(selector);
    source.visitCountedTerms(
        shard,
        (term, documentCount) -> {
          if (kept.size() < shardSize) {
            shard.budget.reserveBytes(KEPT_BUCKET_BYTES + 2L * term.length);
          }
          selector.accept(Values.decodeUtf8(term), Bucket.ofCount(documentCount));
        });
    buckets.droppedDocumentCount = dropped.getSum();
    buckets.bucketsByKey.clear();
    kept.forEach(entry -> buckets.bucketsByKey.put(entry.getKey(), entry.getValue()));
    // A key among the first overall is also among the first of each shard that has it.
    buckets.countErrorBound =
        firstCriterion.has("_key") && !source.mayConvertKeys(shard) && minDocumentCount <= 1
            ? 0
            : Math.max(0, dropped.getMax());
  }

  /** Adds the best {@code shard_size} values of the shard that no document of the parent has. */
  private void addEmptyBuckets(Buckets buckets, ShardContext shard) {
    List<Object> keys =
        shard.liveKeys.computeIfAbsent(
            this,
            _ -> {
              Bucket empty = children.createBucket(shard.budget);
              return source.readLiveKeys(shard).stream()
                  .map(key -> Map.entry(key, empty))
                  .sorted(order)
                  .map(Map.Entry::getKey)
                  .toList();
            });
    long maxCount = (long) buckets.bucketsByKey.size() + shardSize;
    for (int i = 0; i < keys.size() && buckets.bucketsByKey.size() < maxCount; i++) {
      buckets.getOrCreateBucket(keys.get(i), shard.budget);
    }
  }

  private boolean countsTerms(ShardContext shard) {
    return isTopLevel && minDocumentCount > 0 && children.isEmpty() && source.isPlainKeyword(shard);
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
