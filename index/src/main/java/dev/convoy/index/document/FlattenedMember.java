package dev.convoy.index.document;

import dev.convoy.index.mapping.Conversion;
import dev.convoy.model.Json;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads the leaves of a member that {@link Binding#ofMember} has bound. */
final class FlattenedMember {
  /** A term repeats its key, so this bounds the growth of a member into its terms. */
  private static final int MAX_KEY_LENGTH = 1_024;

  private FlattenedMember() {}

  /**
   * Passes each leaf's dotted key, and its scalar as it was written, to {@code visitor}. Retains no
   * leaf, because their keys together can be hundreds of times as large as the member. Throws
   * {@link IllegalArgumentException} at the first value without a valid key.
   */
  static void visitLeaves(
      Binding binding, byte[] text, int start, int end, BiConsumer<String, String> visitor) {
    byte[] object = new byte[end - start + 2];
    object[0] = '{';
    System.arraycopy(text, start, object, 1, end - start);
    object[object.length - 1] = '}';
    try (JsonParser parser = Json.MAPPER.createParser(object)) {
      parser.nextToken();
      List<String> names = Arrays.asList(parser.nextName().split("\\.", -1));
      parser.nextToken();
      visitValue(
          parser, String.join(".", names.subList(binding.pathBucket(), names.size())), visitor);
    } catch (JacksonException malformed) {
      throw new IllegalArgumentException(Json.describeError(malformed), malformed);
    }
  }

  private static void visitValue(
      JsonParser parser, String key, BiConsumer<String, String> visitor) {
    if (key.length() > MAX_KEY_LENGTH || key.indexOf(Conversion.Flattened.SEPARATOR) >= 0) {
      throw new IllegalArgumentException(
          "a key must have at most " + MAX_KEY_LENGTH + " characters, and no zero character");
    }
    switch (parser.currentToken()) {
      case START_OBJECT -> {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          visitValue(parser, key.isEmpty() ? name : key + "." + name, visitor);
        }
      }
      case START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          visitValue(parser, key, visitor);
        }
      }
      case VALUE_NULL -> {}
      default -> {
        if (key.isEmpty()) {
          throw new IllegalArgumentException("expected an object but found a value without a key");
        }
        visitor.accept(key, parser.getString());
      }
    }
  }
}
