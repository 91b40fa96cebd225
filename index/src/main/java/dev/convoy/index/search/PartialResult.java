package dev.convoy.index.search;

import dev.convoy.index.search.aggregation.RenderedFields;
import dev.convoy.index.search.common.FieldDefinitions;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.WireLists;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.hit.TopHits;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The result of a search over some shards.
 *
 * @param matchCount exact if it does not exceed the request's count limit
 * @param shardAggregations one serialized result per shard with a match
 * @param fields the definitions under which those shards read the aggregated fields
 * @param targetFields those of the request, in a merged result
 */
public record PartialResult(
    TopHits hits,
    long matchCount,
    List<byte[]> shardAggregations,
    FieldDefinitions fields,
    @Nullable FieldDefinitions targetFields) {
  PartialResult(
      TopHits hits, long matchCount, List<byte[]> shardAggregations, FieldDefinitions fields) {
    this(hits, matchCount, shardAggregations, fields, null);
  }

  /** Merges the results of disjoint sets of shards, which together are the whole target. */
  public static PartialResult merge(SearchRequest request, List<PartialResult> results) {
    if (results.size() == 1 && request.targetFields() == null) {
      return results.getFirst();
    }
    var queue = new HitQueue(request.hits());
    long matchCount = 0;
    List<byte[]> shardAggregations = new ArrayList<>();
    var fields = new FieldDefinitions();
    for (PartialResult result : results) {
      queue.addAll(result.hits);
      matchCount += result.matchCount;
      shardAggregations.addAll(result.shardAggregations);
      fields.addAll(result.fields);
    }
    return new PartialResult(
        queue.toTopHits(), matchCount, shardAggregations, fields, request.targetFields());
  }

  public PartialResult withMatchCount(long count) {
    return new PartialResult(hits, count, shardAggregations, fields, targetFields);
  }

  public static PartialResult readFrom(ByteReader input) {
    List<byte[]> shardAggregations = WireLists.readList(input, ByteReader::readByteArray);
    return new PartialResult(
        TopHits.readFrom(input),
        input.readVarLong(),
        shardAggregations,
        FieldDefinitions.readFrom(input));
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(shardAggregations.size());
    shardAggregations.forEach(output::writeByteArray);
    hits.writeTo(output);
    output.writeVarLong(matchCount);
    fields.writeTo(output);
  }

  /** Writes the {@code hits} property of a search response. */
  public void renderHits(JsonOutput output, SearchRequest request, boolean totalAsInteger) {
    renderHits(output, request, totalAsInteger, _ -> {});
  }

  /** {@code innerHits} is a result of {@link InnerHits#openRenderer}. */
  public void renderHits(
      JsonOutput output, SearchRequest request, boolean totalAsInteger, IntConsumer innerHits) {
    JsonGenerator json = output.getGenerator();
    json.writeObjectPropertyStart("hits");
    if (totalAsInteger) {
      json.writeNumberProperty("total", request.countLimit() < 0 ? -1 : matchCount);
    } else if (request.countLimit() >= 0) {
      TopHits.renderTotal(json, matchCount, request.countLimit());
    }
    hits.render(output, request.hits(), innerHits);
    json.writeEndObject();
  }

  /** Writes the {@code aggregations} property of a search response, if the request has any. */
  public void renderAggregations(
      JsonOutput output, SearchRequest request, SearchBudget budget, boolean typedKeys) {
    if (!request.aggregations().isEmpty()) {
      output.getGenerator().writeObjectPropertyStart("aggregations");
      request
          .aggregations()
          .render(
              shardAggregations,
              new RenderedFields(fields, targetFields),
              budget,
              typedKeys,
              output);
      output.getGenerator().writeEndObject();
    }
  }
}
