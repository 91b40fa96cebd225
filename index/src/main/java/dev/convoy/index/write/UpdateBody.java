package dev.convoy.index.write;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.SourceObject;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.FieldPath;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** The body of an update request. */
public final class UpdateBody {
  private static final int NAME_OVERHEAD_BYTES = 8;

  private final SourceObject changes;
  private final @Nullable SourceObject upsert;
  private final boolean detectsNoop;

  private UpdateBody(SourceObject body) {
    for (String name : body.getMemberNames()) {
      if (!List.of("doc", "upsert", "doc_as_upsert", "detect_noop", "if_seq_no", "if_primary_term")
          .contains(name)) {
        throw createParseError("field [" + name + "] is not supported");
      }
    }
    SourceObject document = readObject(body, "doc");
    SourceObject explicitUpsert = readObject(body, "upsert");
    if (document == null) {
      throw PrimaryWriter.createValidationError("doc is missing");
    }
    changes = document;
    upsert = readBoolean(body, "doc_as_upsert", false) ? document : explicitUpsert;
    detectsNoop = readBoolean(body, "detect_noop", true);
  }

  static UpdateBody parse(WriteItem item) {
    try {
      SourceObject body =
          SourceObject.parse(item.buffer(), item.sourceOffset(), item.sourceLength());
      checkCondition(body, "if_seq_no", item.ifSeqNo());
      checkCondition(body, "if_primary_term", item.ifPrimaryTerm());
      return new UpdateBody(body);
    } catch (JacksonException malformed) {
      throw createParseError(Json.describeError(malformed));
    }
  }

  /**
   * Returns the text of a body's option, or null. The high-level Java clients put {@code if_seq_no}
   * and {@code if_primary_term} there. The primary reports a malformed body.
   */
  public static @Nullable String findCondition(byte[] body, int offset, String name) {
    try (JsonParser parser = Json.MAPPER.createParser(body, offset, body.length - offset)) {
      parser.nextToken();
      return Json.seekMember(parser, name) ? parser.getString() : null;
    } catch (JacksonException malformed) {
      return null;
    }
  }

  private static void checkCondition(SourceObject body, String name, long itemValue) {
    String text = findText(body, name);
    if (text != null && !text.equals(Long.toString(itemValue))) {
      throw createParseError("field [" + name + "] differs from the parameter of that name");
    }
  }

  private static @Nullable String findText(SourceObject body, String name) {
    byte[] json = body.findValue(List.of(name));
    return json == null ? null : new String(json, StandardCharsets.UTF_8);
  }

  /** Returns the source to index if the document does not exist, or null if that is an error. */
  byte @Nullable [] getUpsertSource() {
    return upsert == null ? null : upsert.toBytes();
  }

  /** Returns the paths that the update sets. An upsert sets those of its whole source. */
  List<FieldPath> listPaths(boolean isUpsert) {
    return FieldPath.listPaths(selectPatch(isUpsert));
  }

  /** Returns the size of {@link #listPaths} without building it. */
  long measurePaths(boolean isUpsert) {
    return measurePaths(selectPatch(isUpsert), 0);
  }

  /** Returns the merged source, or null if the update is a detected no-op. */
  byte @Nullable [] applyTo(byte[] currentSource) {
    SourceObject merged = SourceObject.parse(currentSource);
    return merged.mergeFrom(changes) || !detectsNoop ? merged.toBytes() : null;
  }

  private SourceObject selectPatch(boolean isUpsert) {
    return isUpsert && upsert != null ? upsert : changes;
  }

  private static long measurePaths(@Nullable SourceObject object, long prefixBytes) {
    if (object == null || object.getMemberNames().isEmpty()) {
      return prefixBytes;
    }
    long byteCount = 0;
    for (String name : object.getMemberNames()) {
      long nameBytes = UnicodeUtil.calcUTF16toUTF8Length(name, 0, name.length());
      byteCount +=
          measurePaths(object.findObject(name), prefixBytes + nameBytes + NAME_OVERHEAD_BYTES);
    }
    return byteCount;
  }

  private static @Nullable SourceObject readObject(SourceObject body, String name) {
    SourceObject object = body.findObject(name);
    if (object == null && body.getMemberNames().contains(name)) {
      throw createParseError("field [" + name + "] must be an object");
    }
    return object;
  }

  private static boolean readBoolean(SourceObject body, String name, boolean defaultValue) {
    String json = findText(body, name);
    return json == null
        ? defaultValue
        : switch (json) {
          case "true", "\"true\"" -> true;
          case "false", "\"false\"" -> false;
          default -> throw createParseError("field [" + name + "] must be true or false");
        };
  }

  private static ConvoyException createParseError(String reason) {
    return new ConvoyException(ErrorCode.CONTENT_PARSE, "[UpdateRequest] " + reason);
  }
}
