package dev.convoy.index.search.hit;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.Json;
import java.util.List;
import java.util.function.IntConsumer;
import tools.jackson.core.JsonGenerator;

/**
 * The best fetched hits of some shards, in order.
 *
 * @param maxScore negative infinity if no document was scored
 */
public record TopHits(List<Hit> hits, float maxScore) {
  public static final TopHits EMPTY = new TopHits(List.of(), Float.NEGATIVE_INFINITY);

  private static final int HIT_METADATA_BYTES = 192;

  public static TopHits readFrom(ByteReader input) {
    return new TopHits(WireLists.readList(input, Hit::readFrom), (float) Values.readDouble(input));
  }

  public void writeTo(ByteWriter output) {
    WireLists.writeList(output, hits, Hit::writeTo);
    Values.writeDouble(output, maxScore);
  }

  /** Returns the approximate size of these hits in a response. */
  public int estimateBytes() {
    long byteCount = 0;
    for (Hit hit : hits) {
      StoredDocument document = hit.document();
      byteCount += document == null ? 0 : HIT_METADATA_BYTES + document.source().length;
    }
    return Math.toIntExact(byteCount);
  }

  /** Writes the {@code total} property of a {@code hits} object. */
  public static void renderTotal(JsonGenerator json, long count, long limit) {
    json.writeObjectPropertyStart("total");
    json.writeNumberProperty("value", Math.min(count, limit));
    json.writeStringProperty("relation", count > limit ? "gte" : "eq");
    json.writeEndObject();
  }

  /** Writes the {@code max_score} and {@code hits} properties of a {@code hits} object. */
  public void render(JsonOutput output, HitRequest request) {
    render(output, request, _ -> {});
  }

  /** {@code extension} may add properties to each hit, which it knows by its index in the page. */
  public void render(JsonOutput output, HitRequest request, IntConsumer extension) {
    JsonGenerator json = output.getGenerator();
    renderScore(json, "max_score", maxScore);
    json.writeArrayPropertyStart("hits");
    for (int i = request.from(); i < hits.size(); i++) {
      json.writeStartObject();
      renderHit(output, request, hits.get(i));
      extension.accept(i - request.from());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void renderHit(JsonOutput output, HitRequest request, Hit hit) {
    JsonGenerator json = output.getGenerator();
    StoredDocument document = hit.getFetchedDocument();
    json.writeStringProperty("_index", hit.indexName());
    if (request.showsId()) {
      json.writeStringProperty("_id", document.id());
    }
    if (request.showsVersion()) {
      json.writeNumberProperty("_version", document.version());
    }
    if (request.showsSeqNo()) {
      json.writeNumberProperty("_seq_no", document.seqNo());
      json.writeNumberProperty("_primary_term", document.primaryTerm());
    }
    renderScore(json, "_score", hit.score());
    request.source().render(output, document);
    renderFields(output, request, hit);
    if (hit.highlight().length > 0) {
      json.writeName("highlight");
      output.writeRawValue(hit.highlight(), hit.highlight().length);
    }
    if (request.showsSortValues()) {
      json.writeArrayPropertyStart("sort");
      for (Object value : hit.sortValues()) {
        MissingMarkers.renderValue(json, value);
      }
      json.writeEndArray();
    }
    if (!hit.matchedQueries().isEmpty()) {
      json.writePOJOProperty("matched_queries", hit.matchedQueries());
    }
  }

  private static void renderFields(JsonOutput output, HitRequest request, Hit hit) {
    JsonGenerator json = output.getGenerator();
    if (request.collapseField() != null && hit.collapseKey() != null) {
      json.writeObjectPropertyStart("fields");
      json.writeArrayPropertyStart(request.collapseField());
      Values.render(json, hit.collapseKey());
      json.writeEndArray();
      Json.MAPPER
          .readTree(hit.fields())
          .propertyStream()
          .filter(field -> !field.getKey().equals(request.collapseField()))
          .forEach(field -> json.writePOJOProperty(field.getKey(), field.getValue()));
      json.writeEndObject();
    } else if (hit.fields().length > 0) {
      json.writeName("fields");
      output.writeRawValue(hit.fields(), hit.fields().length);
    }
  }

  private static void renderScore(JsonGenerator json, String name, float score) {
    json.writeName(name);
    Values.render(json, score >= 0 ? score : null);
  }
}
