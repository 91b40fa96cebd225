package dev.convoy.server.write;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.Json;
import dev.convoy.model.WriteResult;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.http.RestResponse;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import tools.jackson.core.JsonGenerator;

/** Formats the responses of the write endpoints. */
final class WriteResponses {
  private static final int TYPICAL_ITEM_BYTES = 224;

  private WriteResponses() {}

  static RestResponse formatBulk(List<BulkItem> items, CheckpointToken token, long tookMillis) {
    var output = new ByteArrayOutputStream(items.size() * TYPICAL_ITEM_BYTES);
    try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
      json.writeStartObject().writeNumberProperty("took", tookMillis);
      json.writeBooleanProperty(
          "errors",
          items.stream().anyMatch(item -> item.getResult() instanceof WriteResult.Failure));
      json.writeStringProperty("_checkpoint", token.toString());
      json.writeArrayPropertyStart("items");
      for (BulkItem item : items) {
        json.writeStartObject()
            .writeObjectPropertyStart(item.getWrite().type().name().toLowerCase(Locale.ROOT));
        writeItem(json, item);
        json.writeNumberProperty("status", getStatus(item)).writeEndObject().writeEndObject();
      }
      json.writeEndArray().writeEndObject();
    }
    return RestResponse.ofJson(200, output.toByteArray());
  }

  static RestResponse formatDocument(BulkItem item, CheckpointToken token) {
    if (item.getResult() instanceof WriteResult.Failure(ConvoyException error)) {
      return RestResponse.ofError(error);
    }
    var output = new ByteArrayOutputStream(TYPICAL_ITEM_BYTES);
    try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
      writeItem(json.writeStartObject(), item);
      json.writeStringProperty("_checkpoint", token.toString()).writeEndObject();
    }
    return RestResponse.ofJson(getStatus(item), output.toByteArray());
  }

  static int getStatus(BulkItem item) {
    return switch (Objects.requireNonNull(item.getResult())) {
      case WriteResult.Failure failure -> failure.error().getStatus();
      case WriteResult.Success success ->
          switch (success.outcome()) {
            case CREATED -> 201;
            case NOT_FOUND -> 404;
            case UPDATED, DELETED, NOOP -> 200;
          };
    };
  }

  private static void writeItem(JsonGenerator json, BulkItem item) {
    ShardBatch batch = item.getBatch();
    String id = item.getWrite().id();
    json.writeStringProperty("_index", batch == null ? item.getTarget() : batch.indexName);
    switch (Objects.requireNonNull(item.getResult())) {
      case WriteResult.Failure failure -> {
        json.writeStringProperty("_id", id);
        json.writeName("error").writeTree(RestErrors.formatCause(failure.error()));
      }
      case WriteResult.Success success -> {
        Objects.requireNonNull(batch);
        json.writeStringProperty(
            "_id",
            id != null
                ? id
                : new GeneratedId(batch.shardId, success.epoch(), success.term(), success.seqNo())
                    .toString());
        json.writeNumberProperty("_version", success.version());
        json.writeStringProperty("result", success.outcome().name().toLowerCase(Locale.ROOT));
        json.writeObjectPropertyStart("_shards")
            .writeNumberProperty("total", batch.voterCount)
            .writeNumberProperty("successful", batch.voterCount / 2 + 1)
            .writeNumberProperty("failed", 0)
            .writeEndObject();
        json.writeNumberProperty("_seq_no", success.seqNo());
        json.writeNumberProperty("_primary_term", success.term());
      }
    }
  }
}
