package dev.convoy.index.document;

import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** Reads the {@code @timestamp} of a source as its index would, and no other field. Thread-safe. */
public final class EventTimestamps {
  private static final byte[] USUAL_PREFIX = "{\"@timestamp\":\"".getBytes(StandardCharsets.UTF_8);

  private final @Nullable MappedField field;

  private EventTimestamps(@Nullable MappedField field) {
    this.field = field;
  }

  public static EventTimestamps forIndex(IndexInfo index) {
    return new EventTimestamps(
        Mapping.parse(index.getMappingJson()).findField(Mapping.TIMESTAMP_FIELD));
  }

  /** Returns epoch milliseconds, or nothing if the source has no valid timestamp. */
  public OptionalLong findMillis(byte[] source, int offset, int length) {
    return findMillis(source, offset, length, false);
  }

  public OptionalLong findMillis(ParsedDocument document) {
    return findMillis(
        document.buffer, document.sourceStart, document.sourceEnd - document.sourceStart);
  }

  /** Returns the timestamp that {@code item} writes. An update may leave it unchanged. */
  public OptionalLong findMillis(WriteItem item) {
    return item.sourceLength() == 0
        ? OptionalLong.empty()
        : findMillis(
            item.buffer(),
            item.sourceOffset(),
            item.sourceLength(),
            item.type() == WriteItem.Type.UPDATE);
  }

  private OptionalLong findMillis(byte[] buffer, int offset, int length, boolean isUpdateBody) {
    if (field == null) {
      return OptionalLong.empty();
    }
    try {
      int valueEnd = isUpdateBody ? -1 : findLeadingValueEnd(buffer, offset, offset + length);
      if (valueEnd >= 0) {
        return OptionalLong.of(
            ValueConverter.parseDate(field, buffer, offset + USUAL_PREFIX.length, valueEnd));
      }
      String text = findText(field, buffer, offset, length, isUpdateBody);
      if (text == null) {
        return OptionalLong.empty();
      }
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      return OptionalLong.of(ValueConverter.parseDate(field, bytes, 0, bytes.length));
    } catch (JacksonException | ConvoyException | IllegalArgumentException malformed) {
      return OptionalLong.empty();
    }
  }

  /**
   * Returns the end of a timestamp that is the first member and has no escapes, or -1. Most
   * shippers write it so, and opening a parser takes four times as long
   * (journal/replayed-events.md).
   */
  private static int findLeadingValueEnd(byte[] buffer, int start, int end) {
    int position = start + USUAL_PREFIX.length;
    if (position > end
        || !Arrays.equals(buffer, start, position, USUAL_PREFIX, 0, USUAL_PREFIX.length)) {
      return -1;
    }
    while (position < end && buffer[position] != '"' && buffer[position] != '\\') {
      position++;
    }
    return position < end && buffer[position] == '"' ? position : -1;
  }

  private static @Nullable String findText(
      MappedField field, byte[] buffer, int offset, int length, boolean isUpdateBody) {
    try (JsonParser parser = Json.MAPPER.createParser(buffer, offset, length)) {
      parser.nextToken();
      boolean found =
          (!isUpdateBody || Json.seekMember(parser, "doc"))
              && Json.seekMember(parser, Mapping.TIMESTAMP_FIELD);
      return found ? readFirstValue(parser, field) : null;
    }
  }

  /**
   * Returns the first value that {@link StructureParser} counts. It may be wrapped in arrays, and
   * follow empty arrays, nulls without a substitute, and objects that are ignored as malformed.
   */
  private static @Nullable String readFirstValue(JsonParser parser, MappedField field) {
    int depth = 0;
    do {
      switch (parser.currentToken()) {
        case START_ARRAY -> depth++;
        case END_ARRAY -> depth--;
        case START_OBJECT -> parser.skipChildren();
        case VALUE_NULL -> {
          if (field.nullValue() != null) {
            return field.nullValue();
          }
        }
        default -> {
          return parser.getString();
        }
      }
    } while (depth > 0 && parser.nextToken() != null);
    return null;
  }
}
