package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ConvoyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Like {@code terms}, with one bucket per combination of the values of several fields. */
final class MultiTermsAggregation extends BucketAggregation {
  private static final String TYPE = "multi_terms";

  final List<FieldSource> sources;
  private final TermRanking ranking;

  MultiTermsAggregation(JsonNode body, Aggregations children, long nowMillis) {
    super(children);
    Options options = TermRanking.parseOptions(TYPE, body, "terms");
    sources =
        Options.toList(options.get("terms")).stream()
            .map(term -> Options.parse("terms", term, "field", "missing", "format"))
            .map(term -> new FieldSource(TYPE, term, nowMillis, FieldType.KEYWORD))
            .toList();
    SearchLimits.checkLimit("[terms] length", sources.size(), SearchLimits.MAX_SORT_KEY_COUNT);
    ranking = new TermRanking(TYPE, options, this);
    if (sources.size() < 2 || ranking.minDocumentCount == 0) {
      throw ConvoyException.illegalArgument(
          "[multi_terms] requires two or more [terms] and a positive [min_doc_count]");
    }
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    sources.forEach(source -> source.resolve(lookup));
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories)
      throws IOException {
    List<OrderedKeys> parts = new ArrayList<>();
    for (FieldSource source : sources) {
      KeySource keys = shard.openValueKeys(source.openValues(shard));
      parts.add(OrderedKeys.openField(shard, keys, false, OrderedKeys.Missing.NOWHERE));
    }
    boolean mayConvertKeys = sources.stream().anyMatch(source -> source.mayConvertKeys(shard));
    return new BucketPlan(
        shard,
        OrderedKeys.combineParts(shard, parts),
        ranking.createSelection(shard, new long[0], mayConvertKeys),
        childFactories);
  }

  @Override
  Object readKey(ByteReader input, RenderContext context) {
    List<Object> tuple = new ArrayList<>(sources.size());
    for (FieldSource source : sources) {
      tuple.add(source.convertKey(context, Objects.requireNonNull(Values.read(input))));
    }
    return tuple;
  }

  @Override
  int compareKeys(Object left, Object right) {
    return Arrays.compare(((List<?>) left).toArray(), ((List<?>) right).toArray(), Values::compare);
  }

  @Override
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context) {
    return ranking.selectBuckets(buckets);
  }

  @Override
  String formatKey(Object key, RenderContext context) {
    return IntStream.range(0, sources.size())
        .mapToObj(i -> sources.get(i).formatKey(context, ((List<?>) key).get(i)))
        .collect(Collectors.joining("|"));
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult(TYPE, name);
    TermRanking.renderErrors(buckets, context);
    context.startContainer("buckets", false);
    for (Map.Entry<Object, Bucket> entry : buckets.listShown(context)) {
      context.startBucket(null);
      context.json.writeArrayPropertyStart("key");
      for (int i = 0; i < sources.size(); i++) {
        Object value = ((List<?>) entry.getKey()).get(i);
        FieldType type = sources.get(i).getField(context).type();
        String text = sources.get(i).formatValue(context, value);
        if (type == FieldType.BOOLEAN) {
          context.json.writeBoolean(Boolean.parseBoolean(text));
        } else {
          Values.render(context.json, text != null ? text : TermsAggregation.widenKey(type, value));
        }
      }
      context.json.writeEndArray();
      context.json.writeStringProperty("key_as_string", formatKey(entry.getKey(), context));
      entry.getValue().renderAndClose(context);
    }
    context.endContainerAndResult(false);
  }
}
