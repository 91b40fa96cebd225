package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.hit.TopHits;
import dev.convoy.model.ByteReader;
import dev.convoy.model.Json;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The values of some fields in the first documents of each bucket, in the order of one key. */
final class TopMetricsAggregation implements Aggregation {
  private final List<String> fieldNames;
  private final TopHitsAggregation hits;

  TopMetricsAggregation(JsonNode body, long nowMillis) {
    Options options = Options.parse("top_metrics", body, "metrics", "sort", "size");
    fieldNames =
        Options.toList(options.require("metrics")).stream()
            .map(metric -> Options.parse("metrics", metric, "field").getString("field"))
            .distinct()
            .toList();
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("size", options.getCount("size", 1))
            .put("_source", false);
    request.set("sort", options.require("sort"));
    fieldNames.forEach(request.putArray("docvalue_fields")::add);
    hits = new TopHitsAggregation(request, nowMillis);
  }

  @Override
  public void resolveFields(FieldLookup lookup) {
    hits.resolveFields(lookup);
  }

  @Override
  public boolean needsScores() {
    return hits.needsScores();
  }

  @Override
  public Aggregator.Factory planShard(
      ShardContext shard, Map<Object, Aggregator.Factory> siblings) {
    return hits.planShard(shard, siblings);
  }

  @Override
  public State createState() {
    return new Result();
  }

  private final class Result implements State {
    private final HitQueue queue = new HitQueue(hits.request);

    @Override
    public void mergeFrom(ByteReader input, RenderContext context) {
      input.readVarLong();
      queue.addAll(TopHits.readFrom(input));
    }

    @Override
    public void render(String name, RenderContext context) {
      context.startResult("top_metrics", name);
      context.startContainer("top", false);
      for (Hit hit : queue.toTopHits().hits()) {
        context.json.writeStartObject();
        context.json.writeArrayPropertyStart("sort");
        for (Object value : hit.sortValues()) {
          Values.render(context.json, value);
        }
        context.json.writeEndArray();
        context.json.writeObjectPropertyStart("metrics");
        JsonNode fields = Json.MAPPER.readTree(hit.fields());
        fieldNames.forEach(
            field -> context.json.writePOJOProperty(field, fields.path(field).get(0)));
        context.json.writeEndObject();
        context.json.writeEndObject();
      }
      context.endContainerAndResult(false);
    }
  }
}
