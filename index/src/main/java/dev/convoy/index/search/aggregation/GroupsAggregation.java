package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.GroupKeys;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.hit.CollapseField;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One bucket per listed group of {@code collapse}. The search for inner hits uses it. */
final class GroupsAggregation extends BucketAggregation {
  private final String field;
  private final List<@Nullable String> groups = new ArrayList<>();

  GroupsAggregation(String type, JsonNode body, Aggregations children) {
    super(children);
    Options options = Options.parse(type, body, "field", "groups");
    field = options.getString("field");
    JsonNode listed = options.require("groups");
    SearchLimits.checkLimit("[groups] length", listed.size(), SearchLimits.MAX_CLAUSE_COUNT);
    listed.forEach(group -> groups.add(group.isNull() ? null : Options.toText("groups", group)));
  }

  @Override
  void resolveOwnFields(
      FieldLookup
          lookup) { // Listing the definitions makes the coordinator send them to the shards.
    var _ = lookup.listTargetDefinitions(field);
    var _ = CollapseField.resolve(lookup, field);
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories) {
    return new BucketPlan(
        shard,
        new GroupKeys(CollapseField.resolve(shard.getLookup(), field), groups),
        BucketSelection.withEmptyKeys(0),
        childFactories);
  }

  @Override
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context) {
    return buckets.listEntries(LongStream.range(0, groups.size()), context);
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    throw Options.createError("unknown or unsupported aggregation in [" + name + "]");
  }
}
