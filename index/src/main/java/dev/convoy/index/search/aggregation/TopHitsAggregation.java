package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.aggregator.TopHitsAggregator;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.hit.FieldFetcher;
import dev.convoy.index.search.hit.Highlighter;
import dev.convoy.index.search.hit.HitDecorator;
import dev.convoy.index.search.hit.HitPlan;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.hit.HitRequest;
import dev.convoy.index.search.hit.NamedQueries;
import dev.convoy.index.search.hit.TopHits;
import dev.convoy.model.ByteReader;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The best hits of each parent bucket. */
final class TopHitsAggregation implements Aggregation {
  final HitRequest request;
  private final JsonNode body;
  private final long nowMillis;

  TopHitsAggregation(JsonNode body, long nowMillis) {
    Options options =
        Options.parse(
            "top_hits",
            Options.removeDefaults(body, Map.of("explain", "false")),
            "size",
            "from",
            "sort",
            "_source",
            "version",
            "seq_no_primary_term",
            "track_scores",
            "fields",
            "docvalue_fields");
    this.body = body;
    this.request = HitRequest.parse(options, 3, SearchLimits.MAX_TOP_HITS_WINDOW);
    this.nowMillis = nowMillis;
    if (request.size() == 0) {
      throw Options.createError("[top_hits] requires [size] to be at least 1");
    }
  }

  @Override
  public void resolveFields(FieldLookup lookup) {
    var _ = createPlan(lookup);
    var _ = createDecorator(lookup);
  }

  @Override
  public boolean needsScores() {
    return request.needsScores();
  }

  @Override
  public State createState() {
    return new BucketHits();
  }

  @Override
  public Aggregator.Factory planShard(
      ShardContext shard, Map<Object, Aggregator.Factory> siblings) {
    return new TopHitsAggregator.Plan(
        request,
        createPlan(shard.getLookup()),
        createDecorator(shard.getLookup()),
        shard.getSearcher());
  }

  HitDecorator createDecorator(FieldLookup lookup) {
    return new HitDecorator(
        Highlighter.NONE, new FieldFetcher(body, lookup.getMapping()), NamedQueries.create(lookup));
  }

  HitPlan createPlan(FieldLookup lookup) {
    return new HitPlan(request, lookup, nowMillis, List.of(), null);
  }

  private final class BucketHits implements State {
    private final HitQueue queue = new HitQueue(request);
    private long matchCount;

    @Override
    public void mergeFrom(ByteReader input, RenderContext context) {
      matchCount += input.readVarLong();
      queue.addAll(TopHits.readFrom(input));
    }

    @Override
    public void render(String name, RenderContext context) {
      context.startResult("top_hits", name);
      context.json.writeObjectPropertyStart("hits");
      TopHits.renderTotal(context.json, matchCount, Long.MAX_VALUE);
      queue.toTopHits().render(context.output, request);
      context.json.writeEndObject();
      context.json.writeEndObject();
    }
  }
}
