package dev.convoy.server.api.write;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Reads the action lines that nearly every client sends: only {@code _index} and {@code _id}, as
 * ASCII strings without escapes. Setting up a JSON parser per line costs several times as much (see
 * journal/bulk-path.md).
 */
final class PlainActionScanner {
  private final byte[] body;
  private int position;
  private int end;

  PlainActionScanner(byte[] body) {
    this.body = body;
  }

  /** Returns what {@link BulkAction#parse} would, or null if the line has any other form. */
  @Nullable BulkAction scanLine(int lineStart, int lineEnd) {
    position = lineStart;
    end = lineEnd;
    String typeName = skipToken('{') ? readString() : null;
    if (typeName == null || !skipToken(':') || !skipToken('{')) {
      return null;
    }
    var action = new BulkAction();
    action.name = typeName;
    action.type = BulkAction.TYPES_BY_NAME.get(typeName);
    if (action.type == null || !(skipToken('}') || readParameters(action)) || !skipToken('}')) {
      return null;
    }
    skipWhitespace();
    return position == end ? action : null;
  }

  /**
   * Returns the last index at which the range starts like an action, or -1. An action that ends the
   * range starts there, since its parameters hold no object.
   */
  int findLastActionStart(int lineStart, int lineEnd) {
    end = lineEnd;
    for (int start = lineEnd - 1; start >= lineStart; start--) {
      position = start;
      String name = body[start] == '{' && skipToken('{') ? readString() : null;
      if (name != null
          && BulkAction.TYPES_BY_NAME.containsKey(name)
          && skipToken(':')
          && skipToken('{')) {
        return start;
      }
    }
    return -1;
  }

  private boolean readParameters(BulkAction action) {
    do {
      String name = readString();
      String value = name != null && skipToken(':') ? readString() : null;
      if (value == null) {
        return false;
      } else if ("_index".equals(name) && action.target == null) {
        action.target = value;
      } else if ("_id".equals(name) && action.id == null) {
        action.id = value;
      } else {
        return false;
      }
    } while (skipToken(','));
    return skipToken('}');
  }

  private @Nullable String readString() {
    if (!skipToken('"')) {
      return null;
    }
    int start = position;
    // Bytes of multi-byte characters are negative.
    for (int i = start; i < end && body[i] >= ' ' && body[i] != '\\'; i++) {
      if (body[i] == '"') {
        position = i + 1;
        return new String(body, start, i - start, StandardCharsets.ISO_8859_1);
      }
    }
    return null;
  }

  private boolean skipToken(char token) {
    skipWhitespace();
    if (position < end && body[position] == token) {
      position++;
      return true;
    }
    return false;
  }

  private void skipWhitespace() {
    while (position < end && BulkParser.isWhitespace(body[position])) {
      position++;
    }
  }
}
