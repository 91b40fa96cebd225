package dev.convoy.index.search.hit;

import dev.convoy.model.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Copies the parts of a source that a filter selects, token by token, so numbers keep their text.
 */
final class SourceCopier {
  private final SourceFilter filter;
  private final JsonParser parser;
  private final JsonGenerator generator;

  /** The containers around the current token. Each is written once it has selected content. */
  private final List<Container> containers = new ArrayList<>();

  private int writtenCount;

  /** {@code name} is null for an element of an array. */
  private record Container(@Nullable String name, boolean isObject) {}

  SourceCopier(SourceFilter filter, JsonParser parser, JsonGenerator generator) {
    this.filter = filter;
    this.parser = parser;
    this.generator = generator;
  }

  void copyRoot() {
    generator.writeStartObject();
    copyProperties("", false);
    generator.writeEndObject();
  }

  private void copyProperties(String prefix, boolean parentIncluded) {
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      String path = prefix + name;
      parser.nextToken();
      if (filter.excludesPath(path)) {
        parser.skipChildren();
      } else {
        copyValue(name, path, parentIncluded || filter.includesPath(path));
      }
    }
  }

  private void copyValue(@Nullable String name, String path, boolean included) {
    if (!parser.currentToken().isStructStart()) {
      if (included) {
        openContainers();
        writeName(name);
        Json.copyValue(parser, generator);
      }
      return;
    }
    boolean isObject = parser.isExpectedStartObjectToken();
    containers.add(new Container(name, isObject));
    // As in OpenSearch, an array whose content is filtered loses its empty elements.
    if (included && (name != null || !filter.mayExcludeBelow(path))) {
      openContainers();
    }
    if (isObject) {
      copyProperties(path + ".", included);
    } else {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        copyValue(null, path, included);
      }
    }
    containers.removeLast();
    if (writtenCount > containers.size()) {
      writtenCount--;
      generator.copyCurrentEvent(parser);
    }
  }

  private void openContainers() {
    while (writtenCount < containers.size()) {
      Container container = containers.get(writtenCount++);
      writeName(container.name);
      if (container.isObject) {
        generator.writeStartObject();
      } else {
        generator.writeStartArray();
      }
    }
  }

  private void writeName(@Nullable String name) {
    if (name != null) {
      generator.writeName(name);
    }
  }
}
