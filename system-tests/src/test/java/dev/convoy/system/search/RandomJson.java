package dev.convoy.system.search;

import dev.convoy.model.Json;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Seeded choices, and JSON objects whose null properties are omitted. */
final class RandomJson {
  private final Random random;

  RandomJson(long seed) {
    random = new Random(seed);
  }

  /** Builds an object from alternating names and values. */
  static ObjectNode createObject(Object... namesAndValues) {
    ObjectNode object = Json.MAPPER.createObjectNode();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      if (namesAndValues[i + 1] != null) {
        object.set((String) namesAndValues[i], Json.MAPPER.valueToTree(namesAndValues[i + 1]));
      }
    }
    return object;
  }

  /** Returns an integer from {@code min} to {@code max}, inclusive. */
  int nextInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  boolean nextBoolean(int truePercent) {
    return random.nextInt(100) < truePercent;
  }

  <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  String choose(String... choices) {
    return choose(List.of(choices));
  }

  /** Returns {@code value} with a probability of {@code percent}, and otherwise null. */
  <T> T sample(int percent, T value) {
    return nextBoolean(percent) ? value : null;
  }

  <T> List<T> generateList(int minLength, int maxLength, Supplier<T> generator) {
    return Stream.generate(generator).limit(nextInt(minLength, maxLength)).toList();
  }
}
