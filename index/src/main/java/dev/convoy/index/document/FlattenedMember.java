package dev.convoy.index.document;

import dev.convoy.index.mapping.Conversion;
import dev.convoy.model.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads the leaves of a member that {@link Binding#ofMember} has bound. */
final class FlattenedMember {
  /** A term repeats its key, so this bounds the growth of a member into its terms. */
  private static final int MAX_KEY_LENGTH = 1_024;

  private FlattenedMember() {}

  /** {@code key} is dotted, and {@code value} is a scalar as it was written. */
  record Leaf(String key, String value) {}

  /** Throws {@link IllegalArgumentException} unless the member has only leaves with valid keys. */
  static List<Leaf> listLeaves(Binding binding, byte[] text, int start, int end) {
    byte[] object = new byte[end - start + 2];
    object[0] = '{';
    System.arraycopy(text, start, object, 1, end - start);
    object[object.length - 1] = '}';
    try (JsonParser parser = Json.MAPPER.createParser(object)) {
      parser.nextToken();
      List<String> names = Arrays.asList(parser.nextName().split("\\.", -1));
      List<Leaf> leaves = new ArrayList<>();
      parser.nextToken();
      addLeaves(
          parser, String.join(".", names.subList(binding.pathBucket(), names.size())), leaves);
      return leaves;
    } catch (JacksonException malformed) {
      throw new IllegalArgumentException(Json.describeError(malformed), malformed);
    }
  }

  private static void addLeaves(JsonParser parser, String key, List<Leaf> leaves) {
    if (key.length() > MAX_KEY_LENGTH || key.indexOf(Conversion.Flattened.SEPARATOR) >= 0) {
      throw new IllegalArgumentException(
          "a key must have at most " + MAX_KEY_LENGTH + " characters, and no zero character");
    }
    switch (parser.currentToken()) {
      case START_OBJECT -> {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          addLeaves(parser, key.isEmpty() ? name : key + "." + name, leaves);
        }
      }
      case START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          addLeaves(parser, key, leaves);
        }
      }
      case VALUE_NULL -> {}
      default -> {
        if (key.isEmpty()) {
          throw new IllegalArgumentException("expected an object but found a value without a key");
        }
        leaves.add(new Leaf(key, parser.getString()));
      }
    }
  }
}
