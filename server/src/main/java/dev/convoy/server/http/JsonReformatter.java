package dev.convoy.server.http;

import dev.convoy.model.BoundedNamesJsonFactory;
import dev.convoy.model.Json;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/** Applies {@code filter_path} and {@code pretty} to a JSON response, a few tokens at a time. */
final class JsonReformatter {
  /** Stored sources have passed their own limits, and a response nests them more deeply. */
  private static final JsonMapper MAPPER =
      new JsonMapper(
          new BoundedNamesJsonFactory(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNumberLength(Integer.MAX_VALUE)
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxStringLength(Integer.MAX_VALUE)
                          .build())
                  .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                  .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
                  .build()));

  private final JsonParser parser;
  private final JsonGenerator generator;
  private final PathFilter rootFilter;
  private final boolean isPretty;

  /** The open containers of the input, outermost first. */
  private final List<Container> containers = new ArrayList<>();

  /** How many of them are open in the output. One is written with the first value that it keeps. */
  private int writtenDepth;

  private boolean isContainerEmpty;

  /** {@code name} is null for the root and for an element of an array. */
  private record Container(@Nullable String name, boolean isArray, PathFilter filter) {}

  JsonReformatter(RestResponse response, PathFilter filter, boolean isPretty, OutputStream output) {
    this.parser = MAPPER.createParser(response.buffer(), 0, response.length());
    this.generator =
        (isPretty ? MAPPER.writerWithDefaultPrettyPrinter() : MAPPER.writer())
            .createGenerator(output);
    this.rootFilter = filter;
    this.isPretty = isPretty;
  }

  /**
   * Reads {@code maxTokenCount} tokens, or fewer once they exceed {@code maxBytes}. Returns false,
   * after flushing the output, at the end of the input.
   */
  boolean copyTokens(int maxTokenCount, int maxBytes) {
    long textLength = 0;
    for (int count = 0; count < maxTokenCount && textLength < maxBytes; count++) {
      JsonToken token = parser.nextValue();
      if (token == null) {
        generator.writeRaw(isPretty ? "\n" : "");
        generator.close();
        parser.close();
        return false;
      }
      if (token.isStructEnd()) {
        closeContainer();
      } else {
        startValue(token);
        textLength += token == JsonToken.VALUE_STRING ? parser.getStringLength() : 0;
      }
      isContainerEmpty = token.isStructStart();
    }
    return true;
  }

  private void startValue(JsonToken token) {
    PathFilter filter = containers.isEmpty() ? rootFilter : containers.getLast().filter;
    String name =
        containers.isEmpty() || containers.getLast().isArray ? null : parser.currentName();
    if (name != null) {
      filter = filter.enterProperty(name);
    }
    if (token.isStructStart()) {
      containers.add(new Container(name, token == JsonToken.START_ARRAY, filter));
    } else if (filter.keepsValue()) {
      writePendingContainers();
      writeName(name);
      Json.copyValue(parser, generator);
    }
  }

  private void closeContainer() {
    Container container = containers.getLast();
    if (containers.size() == 1 || (isContainerEmpty && container.filter.keepsValue())) {
      writePendingContainers();
    }
    containers.removeLast();
    if (writtenDepth > containers.size()) {
      writtenDepth--;
      generator.copyCurrentEvent(parser);
    }
  }

  private void writePendingContainers() {
    for (; writtenDepth < containers.size(); writtenDepth++) {
      Container container = containers.get(writtenDepth);
      writeName(container.name);
      if (container.isArray) {
        generator.writeStartArray();
      } else {
        generator.writeStartObject();
      }
    }
  }

  private void writeName(@Nullable String name) {
    if (name != null) {
      generator.writeName(name);
    }
  }
}
