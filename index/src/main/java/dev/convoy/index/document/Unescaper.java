package dev.convoy.index.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** Resolves the escape sequences of valid JSON strings. Not thread-safe. */
final class Unescaper {
  private BytesRefBuilder unescaped = new BytesRefBuilder();

  /** Returns null if the string has no escapes. The result is valid until the next call. */
  @Nullable BytesRef unescape(byte[] text, int start, int end) {
    int offset = ByteSearch.findEither(text, start, end, '\\', '\\');
    if (offset == end) {
      return null;
    }
    unescaped.copyBytes(text, start, offset - start);
    while (offset < end) {
      if (text[offset] != '\\') {
        unescaped.append(text[offset++]);
      } else if (text[offset + 1] == 'u') {
        offset = appendUnicodeEscapes(text, offset, end);
      } else {
        int index = "bfnrt".indexOf(text[offset + 1]);
        unescaped.append(index < 0 ? text[offset + 1] : (byte) "\b\f\n\r\t".charAt(index));
        offset += 2;
      }
    }
    return unescaped.get();
  }

  void releaseLargeBuffer() {
    if (unescaped.bytes().length > ValueConverter.MAX_RETAINED_BUFFER_BYTES) {
      unescaped = new BytesRefBuilder();
    }
  }

  /** Converts a whole run of escapes, which keeps surrogate pairs together. */
  private int appendUnicodeEscapes(byte[] text, int start, int end) {
    var characters = new StringBuilder();
    int offset = start;
    for (; offset < end && text[offset] == '\\' && text[offset + 1] == 'u'; offset += 6) {
      characters.append((char) Integer.parseInt(new String(text, offset + 2, 4, UTF_8), 16));
    }
    unescaped.append(new BytesRef(characters));
    return offset;
  }
}
