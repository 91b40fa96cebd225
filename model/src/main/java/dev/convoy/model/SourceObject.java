package dev.convoy.model;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamReadException;

/**
 * A mutable JSON object whose values, other than nested objects, stay the bytes that the client
 * sent. A change of one field therefore cannot round or respell another. Not thread-safe.
 */
public final class SourceObject {
  /** Each value is a {@link SourceObject}, or else the JSON text of the value as {@code byte[]}. */
  private final Map<String, Object> members = new LinkedHashMap<>();

  public static SourceObject parse(byte[] json) {
    return parse(json, 0, json.length);
  }

  /** Throws a {@link JacksonException} unless the range is exactly one object in UTF-8. */
  public static SourceObject parse(byte[] buffer, int offset, int length) {
    try (JsonParser parser = Json.MAPPER.createParser(buffer, offset, length)) {
      // A parser that has detected another encoding reports no byte offsets.
      if (parser.nextToken() != JsonToken.START_OBJECT
          || parser.currentTokenLocation().getByteOffset() < 0) {
        throw new StreamReadException(parser, "expected an object in UTF-8");
      }
      SourceObject object = readObject(parser, buffer, offset);
      if (parser.nextToken() != null) {
        throw new StreamReadException(parser, "unexpected content after the object");
      }
      return object;
    }
  }

  public Set<String> getMemberNames() {
    return Collections.unmodifiableSet(members.keySet());
  }

  /** Returns member {@code name} if it is an object. Changes to it change this object too. */
  public @Nullable SourceObject findObject(String name) {
    return members.get(name) instanceof SourceObject child ? child : null;
  }

  /** Returns the JSON text at the non-empty {@code path}, or null if there is no such member. */
  public byte @Nullable [] findValue(List<String> path) {
    Object value = members.get(path.getFirst());
    if (value instanceof SourceObject child) {
      return path.size() == 1 ? child.toBytes() : child.findValue(path.subList(1, path.size()));
    }
    return path.size() == 1 ? (byte[]) value : null;
  }

  /** Sets the JSON text at the non-empty {@code path}. Parents that are no objects become ones. */
  public void putValue(List<String> path, byte[] json) {
    String name = path.getFirst();
    if (path.size() == 1) {
      members.put(name, json[0] == '{' ? parse(json) : json);
      return;
    }
    SourceObject child = Objects.requireNonNullElseGet(findObject(name), SourceObject::new);
    members.put(name, child);
    child.putValue(path.subList(1, path.size()), json);
  }

  /**
   * Merges objects recursively. Any other value, an array too, replaces the current one. Returns
   * whether a value changed. This object may share nested objects with {@code changes} afterwards.
   */
  public boolean mergeFrom(SourceObject changes) {
    boolean changed = false;
    for (Map.Entry<String, Object> change : changes.members.entrySet()) {
      Object current = members.get(change.getKey());
      if (current instanceof SourceObject child
          && change.getValue() instanceof SourceObject patch) {
        changed |= child.mergeFrom(patch);
      } else if (!(current instanceof byte[] before
          && change.getValue() instanceof byte[] after
          && haveEqualTokens(before, after))) {
        members.put(change.getKey(), change.getValue());
        changed = true;
      }
    }
    return changed;
  }

  public byte[] toBytes() {
    var output = new ByteArrayOutputStream();
    writeTo(output);
    return output.toByteArray();
  }

  private void writeTo(ByteArrayOutputStream output) {
    output.write('{');
    boolean isFirst = true;
    for (Map.Entry<String, Object> member : members.entrySet()) {
      if (!isFirst) {
        output.write(',');
      }
      isFirst = false;
      output.writeBytes(Json.MAPPER.writeValueAsBytes(member.getKey()));
      output.write(':');
      if (member.getValue() instanceof SourceObject child) {
        child.writeTo(output);
      } else {
        output.writeBytes((byte[]) member.getValue());
      }
    }
    output.write('}');
  }

  private static SourceObject readObject(JsonParser parser, byte[] buffer, int offset) {
    var object = new SourceObject();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      if (token == JsonToken.START_OBJECT) {
        object.members.put(name, readObject(parser, buffer, offset));
        continue;
      }
      int start = offset + (int) parser.currentTokenLocation().getByteOffset();
      parser.skipChildren().finishToken();
      int end = offset + (int) parser.currentLocation().getByteOffset();
      object.members.put(name, Arrays.copyOfRange(buffer, start, end));
    }
    return object;
  }

  /** Ignores whitespace and escapes. Numbers compare as text, which a keyword field indexes. */
  private static boolean haveEqualTokens(byte[] first, byte[] second) {
    try (JsonParser firstParser = Json.MAPPER.createParser(first);
        JsonParser secondParser = Json.MAPPER.createParser(second)) {
      for (JsonToken token = firstParser.nextToken();
          token != null;
          token = firstParser.nextToken()) {
        if (token != secondParser.nextToken()
            || !firstParser.getString().equals(secondParser.getString())) {
          return false;
        }
      }
      return true;
    }
  }
}
