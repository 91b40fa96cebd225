package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.Quantities;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A routed and authorized request. Every accessor reports bad input with status 400.
 *
 * @param parameters the decoded path and query parameters
 * @param body the decompressed body, empty if there is none
 * @param permittedNames the indices and streams on which the caller holds the route's privilege
 * @param receivedNanos the {@link System#nanoTime} at which the request's headers arrived
 * @param executor the connection's I/O thread, where a response is formatted without a further hop
 */
public record RestRequest(
    Route route,
    Map<String, String> parameters,
    byte[] body,
    Predicate<String> permittedNames,
    long receivedNanos,
    Executor executor,
    RequestContext context) {
  /** A name has up to 255 bytes, to which a backing or recovered index adds its affixes. */
  private static final int MAX_TARGET_BYTES = 512;

  private static final int MAX_EMPTY_BODY_BYTES = 64;
  private static final Pattern EMPTY_BODY = Pattern.compile("\\uFEFF?\\s*(\\{\\s*}\\s*)?");

  /** Creates a request that belongs to no connection. */
  public RestRequest(
      Route route,
      Map<String, String> parameters,
      byte[] body,
      Predicate<String> permittedNames,
      long receivedNanos) {
    this(
        route,
        parameters,
        body,
        permittedNames,
        receivedNanos,
        Runnable::run,
        RequestContext.DETACHED);
  }

  public @Nullable String findParameter(String name) {
    return parameters.get(name);
  }

  /**
   * Returns the name in the path of a request whose items may omit theirs, or null. Fails with 400
   * if no index can have its length, since the response would repeat it for each item.
   */
  public @Nullable String findDefaultTarget() {
    String target = findParameter("target");
    if (target != null && Json.MAPPER.writeValueAsBytes(target).length > MAX_TARGET_BYTES) {
      throw ConvoyException.illegalArgument(
          "the index name in the path exceeds %d bytes as a JSON string"
              .formatted(MAX_TARGET_BYTES));
    }
    return target;
  }

  public String getParameter(String name) {
    String value = parameters.get(name);
    if (value == null) {
      throw ConvoyException.illegalArgument("parameter [" + name + "] is required");
    }
    return value;
  }

  public String getParameter(String name, String defaultValue) {
    return parameters.getOrDefault(name, defaultValue);
  }

  /** A parameter without a value is true. */
  public boolean getBoolean(String name, boolean defaultValue) {
    String value = getParameter(name, Boolean.toString(defaultValue));
    return switch (value) {
      case "", "true" -> true;
      case "false" -> false;
      default -> throw createValueError(name, value, "[true] or [false]");
    };
  }

  public long getLong(String name, long defaultValue) {
    String value = parameters.get(name);
    try {
      return value == null ? defaultValue : Long.parseLong(value);
    } catch (NumberFormatException malformed) {
      throw createValueError(name, value, "an integer");
    }
  }

  public int getInt(String name, int defaultValue) {
    long value = getLong(name, defaultValue);
    if (value != (int) value) {
      throw createValueError(name, parameters.get(name), "a 32-bit integer");
    }
    return (int) value;
  }

  public Duration getDuration(String name, Duration defaultValue) {
    String value = parameters.get(name);
    return value == null ? defaultValue : Quantities.parseDuration(name, value);
  }

  /** Returns the non-empty, comma-separated values of a parameter. */
  public List<String> getList(String name) {
    return Arrays.stream(getParameter(name, "").split(",", -1))
        .map(String::strip)
        .filter(value -> !value.isEmpty())
        .toList();
  }

  /** Parses the body as one JSON object. An absent body is an empty object. */
  public ObjectNode parseBody() {
    context.reserveJsonTree(body);
    JsonNode tree = Json.MAPPER.readTree(body);
    if (tree instanceof ObjectNode object) {
      return object;
    }
    if (tree.isMissingNode()) {
      return Json.MAPPER.createObjectNode();
    }
    throw new ConvoyException(ErrorCode.PARSE, "request body must be a JSON object");
  }

  /** Throws a 400 if the handler would ignore the body. Clients may send an empty object. */
  void checkBodyIsExpected() {
    if (!route.takesBody() && !isBodyEmpty()) {
      throw ConvoyException.illegalArgument(
          "request [%s %s] takes no body".formatted(route.method(), route.pattern()));
    }
  }

  private boolean isBodyEmpty() {
    return body.length == 0
        || (body.length <= MAX_EMPTY_BODY_BYTES
            && EMPTY_BODY.matcher(new String(body, StandardCharsets.UTF_8)).matches());
  }

  /** Throws a 403 unless the caller holds the route's privilege on this index or stream name. */
  public void checkAccess(String name) {
    if (!permittedNames.test(name)) {
      throw RestErrors.createAccessError(route.privilege(), name);
    }
  }

  private static ConvoyException createValueError(
      String name, @Nullable String value, String expected) {
    return ConvoyException.illegalArgument(
        "parameter [%s] must be %s but was [%s]".formatted(name, expected, value));
  }
}
