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
import dev.convoy.model.ByteReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** One bucket per distinct value. Each shard sends its best {@code shard_size} buckets. */
final class TermsAggregation extends BucketAggregation {
  final FieldSource source;
  final TermRanking ranking;
  private final IncludedTerms filter;

  TermsAggregation(JsonNode body, Aggregations children, long nowMillis) {
    super(children);
    Options options =
        TermRanking.parseOptions("terms", body, "field", "missing", "format", "include", "exclude");
    source = new FieldSource("terms", options, nowMillis, FieldType.KEYWORD);
    ranking = new TermRanking("terms", options, this);
    filter = new IncludedTerms(options, source);
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    source.resolve(lookup);
    filter.compilePatterns();
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories)
      throws IOException {
    ShardContext documents = ranking.minDocumentCount == 0 ? shard.getLiveDocuments() : shard;
    KeySource keys =
        filter.filterKeys(documents.openValueKeys(source.openValues(shard)), documents);
    // Empty buckets differ only in their keys.
    boolean hasDescendingKeys =
        ranking.criteria.stream()
            .filter(BucketSelection.Criterion::isKey)
            .findFirst()
            .map(BucketSelection.Criterion::isDescending)
            .orElse(false);
    long[] emptyKeys =
        ranking.minDocumentCount == 0 ? documents.listKeys(keys, hasDescendingKeys) : new long[0];
    return new BucketPlan(
        shard,
        keys,
        ranking.createSelection(shard, emptyKeys, source.mayConvertKeys(shard)),
        childFactories);
  }

  @Override
  public boolean readsUnmatchedDocuments() {
    return ranking.minDocumentCount == 0 || super.readsUnmatchedDocuments();
  }

  @Override
  Object readKey(ByteReader input, RenderContext context) {
    return source.convertKey(context, super.readKey(input, context));
  }

  @Override
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context) {
    return ranking.selectBuckets(buckets);
  }

  @Override
  String formatKey(Object key, RenderContext context) {
    return source.formatKey(context, key);
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    FieldType type = source.getField(context).type();
    String numericType = type.isFloatingPoint() ? "dterms" : "lterms";
    context.startResult(type.isStoredAsTerm() ? "sterms" : numericType, name);
    TermRanking.renderErrors(buckets, context);
    context.startContainer("buckets", false);
    for (Map.Entry<Object, Bucket> entry : buckets.listShown(context)) {
      Object key = entry.getKey();
      context.startBucket(null);
      context.json.writeName("key");
      Values.render(context.json, widenKey(type, key));
      source.renderText(context, "key", key);
      entry.getValue().renderAndClose(context);
    }
    context.endContainerAndResult(false);
  }

  /** Returns {@code key} as a double if the field has a floating-point {@code type}. */
  static Object widenKey(FieldType type, Object key) {
    return type.isFloatingPoint() && key instanceof Number number && isExactDouble(number)
        ? (Object) number.doubleValue()
        : key;
  }

  /** Returns false for a long, of another generation, that a double would round. */
  private static boolean isExactDouble(Number key) {
    return key instanceof Double
        || new BigDecimal(key.doubleValue()).compareTo(new BigDecimal(key.toString())) == 0;
  }
}
