package dev.convoy.index.write;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.WriteItem;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The body of an update request. */
final class UpdateBody {
  private final JsonNode body;

  private UpdateBody(JsonNode body) {
    this.body = body;
  }

  static UpdateBody parse(WriteItem item) {
    JsonNode body;
    try {
      body = Json.MAPPER.readTree(item.buffer(), item.sourceOffset(), item.sourceLength());
    } catch (JacksonException e) {
      throw createParseError(e.getOriginalMessage());
    }
    body.forEachEntry(UpdateBody::checkParameter);
    if (!body.has("doc")) {
      throw PrimaryWriter.createValidationError("doc is missing");
    }
    return new UpdateBody(body);
  }

  /** Returns the source to index if the document does not exist, or null if that is an error. */
  byte @Nullable [] getUpsertSource() {
    JsonNode source = body.get(body.path("doc_as_upsert").asBoolean(false) ? "doc" : "upsert");
    return source == null ? null : Json.MAPPER.writeValueAsBytes(source);
  }

  /** Returns the merged source, or null if the update is a detected no-op. */
  byte @Nullable [] applyTo(byte[] currentSource) {
    var current = (ObjectNode) Json.MAPPER.readTree(currentSource);
    ObjectNode merged = current.deepCopy();
    mergeInto(merged, body.path("doc"));
    boolean isNoop = body.path("detect_noop").asBoolean(true) && merged.equals(current);
    return isNoop ? null : Json.MAPPER.writeValueAsBytes(merged);
  }

  /** Merges objects recursively. Any other value, an array too, replaces the current one. */
  private static void mergeInto(ObjectNode target, JsonNode changes) {
    changes.forEachEntry(
        (name, value) -> {
          if (value.isObject() && target.get(name) instanceof ObjectNode child) {
            mergeInto(child, value);
          } else {
            target.set(name, value);
          }
        });
  }

  private static void checkParameter(String name, JsonNode value) {
    boolean valid =
        switch (name) {
          case "doc", "upsert" -> value.isObject();
          case "doc_as_upsert", "detect_noop" -> value.asString("").matches("true|false");
          default -> throw createParseError("field [" + name + "] is not supported");
        };
    if (!valid) {
      throw createParseError(
          "field [" + name + "] does not accept a value of type " + value.getNodeType());
    }
  }

  private static ConvoyException createParseError(String reason) {
    return new ConvoyException(400, "x_content_parse_exception", "[UpdateRequest] " + reason);
  }
}
