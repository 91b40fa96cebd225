package dev.convoy.server.rest;

import dev.convoy.model.ConvoyException;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Checks shared by the endpoints that read a JSON body. */
public final class RequestBodies {
  private RequestBodies() {}

  /** Refuses any other key, unless its value is an empty object, which asks for nothing. */
  public static void checkKeys(String name, JsonNode object, String... supportedKeys) {
    if (!object.isObject() && !object.isMissingNode()) {
      throw ConvoyException.illegalArgument("[" + name + "] must be an object");
    }
    List<String> supported = List.of(supportedKeys);
    for (Map.Entry<String, JsonNode> property : object.properties()) {
      JsonNode value = property.getValue();
      if (!supported.contains(property.getKey()) && !(value.isObject() && value.isEmpty())) {
        throw ConvoyException.illegalArgument(
            "[%s] does not support the key [%s]; expected one of %s"
                .formatted(name, property.getKey(), supported));
      }
    }
  }
}
