package dev.convoy.server.http;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * A response whose body is the first {@code length} bytes of {@code buffer}. The server applies
 * {@code pretty}, {@code filter_path} and the Elasticsearch media types to JSON bodies.
 *
 * @param headers the headers that only this response has
 */
public record RestResponse(
    int status, String contentType, byte[] buffer, int length, Map<String, String> headers) {
  public static final String JSON_TYPE = "application/json; charset=UTF-8";
  public static final String TEXT_TYPE = "text/plain; charset=UTF-8";

  public RestResponse(int status, String contentType, byte[] buffer, int length) {
    this(status, contentType, buffer, length, Map.of());
  }

  /** Proxies refuse a response whose headers exceed their buffer, which is often 4 KiB. */
  private static final int MAX_CHECKPOINT_LENGTH = 2048;

  /** Adds the header for {@code token}, whose {@link CheckpointToken#format} is {@code text}. */
  public RestResponse withCheckpoint(CheckpointToken token, String text) {
    return withHeader("X-Convoy-Checkpoint", token.shorten(text, MAX_CHECKPOINT_LENGTH));
  }

  public static RestResponse ofJson(JsonNode body) {
    return ofJson(200, body);
  }

  public static RestResponse ofJson(int status, JsonNode body) {
    return ofJson(status, Json.MAPPER.writeValueAsBytes(body));
  }

  public static RestResponse ofJson(int status, byte[] body) {
    return new RestResponse(status, JSON_TYPE, body, body.length);
  }

  /**
   * Returns the JSON that {@code writer} generates, or throws a 429 as soon as it does not fit the
   * heap.
   */
  public static RestResponse generateJson(RestRequest request, Consumer<JsonGenerator> writer) {
    var buffer = new ResponseBuffer(request.context());
    JsonGenerator generator = Json.MAPPER.createGenerator(buffer);
    writer.accept(generator);
    generator.close();
    return buffer.toJsonResponse();
  }

  public static RestResponse ofText(String contentType, String body) {
    byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
    return new RestResponse(200, contentType, bytes, bytes.length);
  }

  public static RestResponse ofAcknowledgement() {
    return ofJson(Json.MAPPER.createObjectNode().put("acknowledged", true));
  }

  public static RestResponse ofError(Throwable failure) {
    ConvoyException error = RestErrors.translate(failure);
    return ofJson(error.getStatus(), RestErrors.formatResponse(error));
  }

  private RestResponse withHeader(String name, String value) {
    var extended = new HashMap<>(headers);
    extended.put(name, value);
    return new RestResponse(status, contentType, buffer, length, extended);
  }
}
