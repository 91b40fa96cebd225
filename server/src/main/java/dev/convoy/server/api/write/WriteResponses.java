package dev.convoy.server.api.write;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.Json;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.http.RestResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Formats the responses of the write endpoints. Appending whole fragments takes 40% less CPU than a
 * JSON generator (see journal/bulk-path.md).
 */
public final class WriteResponses {
  private static final int TYPICAL_ITEM_BYTES = 224;

  /**
   * A longer response is encoded in parts, since a builder and its string take up to 6 B per char.
   */
  private static final int MAX_PART_LENGTH = 1 << 20;

  /** After this many parts, the reasons of a response's errors are cut. */
  private static final int MAX_DETAILED_PART_COUNT = 16;

  private static final int SHORT_REASON_LENGTH = 96;

  private static final Map<WriteResult.Outcome, String> OUTCOME_NAMES =
      new EnumMap<>(WriteResult.Outcome.class);

  static {
    for (WriteResult.Outcome outcome : WriteResult.Outcome.values()) {
      OUTCOME_NAMES.put(outcome, outcome.name().toLowerCase(Locale.ROOT));
    }
  }

  /**
   * What a response has besides the results.
   *
   * @param hasCheckpoint whether the body repeats the header's token
   * @param hasSourceInErrors whether an item's error has its details, which can quote the document
   * @param isIncomplete whether another cluster may hold writes that the results do not reflect
   */
  record Format(
      boolean hasForcedRefresh,
      boolean hasType,
      boolean hasCheckpoint,
      boolean hasSourceInErrors,
      boolean isIncomplete) {}

  private WriteResponses() {}

  static RestResponse formatBulk(
      List<BulkItem> items, CheckpointToken token, long tookMillis, Format format) {
    boolean hasErrors =
        items.stream().anyMatch(item -> item.getResult() instanceof WriteResult.Failure);
    var json = new StringBuilder(Math.min(items.size() * TYPICAL_ITEM_BYTES, MAX_PART_LENGTH));
    List<byte[]> parts = new ArrayList<>();
    json.append("{\"took\":").append(tookMillis).append(",\"errors\":").append(hasErrors);
    json.append(",\"items\":[");
    for (int i = 0; i < items.size(); i++) {
      BulkItem item = items.get(i);
      json.append(i == 0 ? "{\"" : ",{\"").append(getActionName(item)).append("\":{");
      appendItem(
          json,
          item,
          format,
          parts.size() < MAX_DETAILED_PART_COUNT ? Integer.MAX_VALUE : SHORT_REASON_LENGTH);
      json.append(",\"status\":").append(getStatus(item)).append("}}");
      if (json.length() > MAX_PART_LENGTH) {
        parts.add(json.toString().getBytes(StandardCharsets.UTF_8));
        json.setLength(0);
      }
    }
    return finishResponse(200, parts, json.append(']'), token, format);
  }

  static RestResponse formatDocument(BulkItem item, CheckpointToken token, Format format) {
    if (item.getResult() instanceof WriteResult.Failure(ConvoyException error)) {
      return RestResponse.ofError(error);
    }
    var json = new StringBuilder(TYPICAL_ITEM_BYTES).append('{');
    appendItem(json, item, format, Integer.MAX_VALUE);
    return finishResponse(getStatus(item), List.of(), json, token, format);
  }

  public static int getStatus(BulkItem item) {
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

  private static String getActionName(BulkItem item) {
    return switch (item.getWrite().type()) {
      case CREATE -> "create";
      case INDEX -> "index";
      case UPDATE -> "update";
      case DELETE -> "delete";
    };
  }

  private static RestResponse finishResponse(
      int status,
      List<byte[]> earlierParts,
      StringBuilder json,
      CheckpointToken token,
      Format format) {
    String checkpoint = token.format();
    if (format.hasCheckpoint) {
      json.append(",\"_checkpoint\":\"").append(checkpoint).append('"');
    }
    byte[] body = json.append('}').toString().getBytes(StandardCharsets.UTF_8);
    if (!earlierParts.isEmpty()) {
      var whole =
          ByteBuffer.allocate(
              earlierParts.stream().mapToInt(part -> part.length).sum() + body.length);
      earlierParts.forEach(whole::put);
      body = whole.put(body).array();
    }
    return RestResponse.ofJson(status, body).withCheckpoint(token, checkpoint);
  }

  private static void appendItem(
      StringBuilder json, BulkItem item, Format format, int maxReasonLength) {
    BulkItem.Destination destination = item.getDestination();
    String id = item.getWrite().id();
    appendString(
        json.append("\"_index\":"),
        destination == null ? item.getTarget() : destination.indexName());
    if (format.hasType) {
      json.append(",\"_type\":\"_doc\"");
    }
    if (item.getForwardedTo() != null) {
      appendString(json.append(",\"_forwarded_to\":"), item.getForwardedTo());
    }
    json.append(",\"_id\":");
    switch (Objects.requireNonNull(item.getResult())) {
      case WriteResult.Failure(ConvoyException error) -> {
        appendString(json, id);
        json.append(",\"error\":")
            .append(
                RestErrors.formatCause(
                    (format.hasSourceInErrors ? error : removeDetails(error))
                        .withShortReason(maxReasonLength)));
      }
      case WriteResult.Success success -> {
        appendSuccess(json, Objects.requireNonNull(destination), id, success);
        if (format.hasForcedRefresh && success.outcome() != WriteResult.Outcome.NOOP) {
          json.append(",\"forced_refresh\":true");
        }
        if (format.isIncomplete && mayBeChangedByTail(item, success)) {
          json.append(",\"_incomplete\":true");
        }
      }
    }
  }

  /** A tail may hold the document that a delete has missed, or the delete of an updated one. */
  private static boolean mayBeChangedByTail(BulkItem item, WriteResult.Success success) {
    return success.outcome() == WriteResult.Outcome.NOT_FOUND
        || item.getWrite().type() == WriteItem.Type.UPDATE;
  }

  private static ConvoyException removeDetails(ConvoyException error) {
    return error.getStatus() == 400
        ? new ConvoyException(error.getCode(), error.getReason().split(": ", 2)[0])
        : error;
  }

  private static void appendSuccess(
      StringBuilder json,
      BulkItem.Destination destination,
      @Nullable String id,
      WriteResult.Success success) {
    if (id == null) {
      var generated =
          new GeneratedId(destination.shardId(), success.epoch(), success.term(), success.seqNo());
      json.append('"').append(generated).append('"');
    } else {
      appendString(json, id);
    }
    json.append(",\"_version\":").append(success.version());
    json.append(",\"result\":\"").append(OUTCOME_NAMES.get(success.outcome()));
    json.append("\",\"_shards\":{\"total\":").append(destination.voterCount());
    // The acknowledgement proves a majority. The other copies may have the write as well.
    json.append(",\"successful\":").append(destination.voterCount() / 2 + 1);
    json.append(",\"failed\":0},\"_seq_no\":").append(success.seqNo());
    json.append(",\"_primary_term\":").append(success.term());
  }

  private static void appendString(StringBuilder json, @Nullable String value) {
    if (value == null || needsEscaping(value)) {
      json.append(Json.MAPPER.writeValueAsString(value));
    } else {
      json.append('"').append(value).append('"');
    }
  }

  private static boolean needsEscaping(String value) {
    for (int i = 0; i < value.length(); i++) {
      char character = value.charAt(i);
      if (character < ' ' || character == '"' || character == '\\') {
        return true;
      }
    }
    return false;
  }
}
