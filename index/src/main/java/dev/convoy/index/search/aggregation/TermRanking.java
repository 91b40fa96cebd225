package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.Json;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Which buckets {@code terms} and {@code multi_terms} return, and in what order. */
final class TermRanking {
  /** Results are exact by default for a field with up to this many distinct values per shard. */
  private static final int MIN_DEFAULT_SHARD_SIZE = 500;

  private static final JsonNode BY_COUNT = Json.MAPPER.createObjectNode().put("_count", "desc");

  /** The last two choose an algorithm in Elasticsearch and never change a result. */
  private static final List<String> OPTIONS =
      List.of("size", "shard_size", "min_doc_count", "order", "execution_hint", "collect_mode");

  private final int size;
  final int shardSize;
  final int minDocumentCount;
  final List<BucketSelection.Criterion> criteria;
  final Comparator<Map.Entry<Object, Bucket>> order;

  TermRanking(String type, Options options, BucketAggregation owner) {
    size = options.getCount("size", 10);
    int defaultShardSize = Math.max(MIN_DEFAULT_SHARD_SIZE, (int) (size * 1.5 + 10));
    shardSize = Math.max(size, options.getCount("shard_size", defaultShardSize));
    minDocumentCount = options.getCount("min_doc_count", 1);
    if (size == 0) {
      throw Options.createError("[" + type + "] requires [size] to be at least 1");
    }
    criteria =
        owner.parseOrder(
            Options.toList(options.get("order")).isEmpty() ? BY_COUNT : options.get("order"));
    order = owner.createComparator(criteria);
  }

  static Options parseOptions(String type, JsonNode body, String... otherKeys) {
    return Options.parse(
        type,
        Options.removeDefaults(
            body, Map.of("shard_min_doc_count", "0", "show_term_doc_count_error", "false")),
        Stream.concat(OPTIONS.stream(), Stream.of(otherKeys)).toArray(String[]::new));
  }

  static void renderErrors(BucketAggregation.Buckets buckets, RenderContext context) {
    long selectedCount =
        buckets.listSelected(context).stream()
            .mapToLong(entry -> entry.getValue().getDocumentCount())
            .sum();
    context.json.writeNumberProperty(
        "doc_count_error_upper_bound", buckets.shardCount > 1 ? buckets.countErrorBound : 0);
    context.json.writeNumberProperty(
        "sum_other_doc_count",
        buckets.droppedDocumentCount + buckets.sumDocumentCounts() - selectedCount);
  }

  BucketSelection createSelection(ShardContext shard, long[] emptyKeys, boolean mayConvertKeys) {
    // A key among the first overall is also among the first of each shard that has it.
    boolean isExact = criteria.getFirst().isKey() && !mayConvertKeys && minDocumentCount <= 1;
    return new BucketSelection(
        shard.isFinal() && minDocumentCount == 1 ? size : shardSize, criteria, emptyKeys, !isExact);
  }

  List<Map.Entry<Object, Bucket>> selectBuckets(BucketAggregation.Buckets buckets) {
    buckets.bucketsByKey.values().removeIf(bucket -> bucket.getDocumentCount() < minDocumentCount);
    return buckets.selectEntries(order, size);
  }
}
