package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** Turns failures into the Elasticsearch error shape. */
public final class RestErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestErrors.class);

  private RestErrors() {}

  /** Unwraps a future's failure. Malformed JSON is a 400; an unexpected error is a logged 500. */
  public static ConvoyException translate(Throwable failure) {
    Throwable cause = failure.getCause();
    if (failure instanceof CompletionException && cause != null) {
      return translate(cause);
    }
    return switch (failure) {
      case ConvoyException expected -> expected;
      case JacksonException malformed ->
          new ConvoyException(
              ErrorCode.JSON_PARSE, "malformed JSON: " + Json.describeError(malformed));
      case RejectedExecutionException _ -> ConvoyException.nodeStopping();
      default -> {
        LOGGER.error("request failed with an unexpected error", failure);
        yield new ConvoyException(ErrorCode.INTERNAL, failure.toString());
      }
    };
  }

  public static ConvoyException createAccessError(Privilege privilege, String name) {
    return new ConvoyException(
        ErrorCode.ACCESS_DENIED,
        "the credential lacks the [%s] privilege on [%s]"
            .formatted(privilege.name().toLowerCase(Locale.ROOT), name));
  }

  /** Returns {@code {"type", "reason"}}. */
  public static ObjectNode formatCause(ConvoyException error) {
    return Json.MAPPER
        .createObjectNode()
        .put("type", error.getType())
        .put("reason", error.getReason());
  }

  /** Returns {@code {"error": {"root_cause", "type", "reason"}, "status"}}. */
  public static ObjectNode formatResponse(ConvoyException error) {
    ObjectNode response = Json.MAPPER.createObjectNode();
    ObjectNode details = response.putObject("error");
    details.putArray("root_cause").add(formatCause(error));
    details.setAll(formatCause(error));
    response.put("status", error.getStatus());
    if (error instanceof MissingTargetException missing) {
      // The Elasticsearch Java client cannot decode an error that has another object beside it.
      details.set("_freshness", missing.freshness);
    }
    return response;
  }
}
