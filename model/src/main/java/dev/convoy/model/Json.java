package dev.convoy.model;

import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/** The JSON configuration for request bodies and catalog documents. */
public final class Json {
  public static final int MAX_NESTING_DEPTH = 200;

  public static final JsonMapper MAPPER = createMapper(MAX_NESTING_DEPTH);

  /** The parts of Jackson's messages that name its features, classes or redacted locations. */
  private static final Pattern PARSER_DETAILS =
      Pattern.compile(
          ": enable `.*|, from `[^`]*`| \\(not recognized as one since.*| \\(consider enabling.*"
              + "| \\((start marker|for \\w+ starting) at \\[.*| \\(`JsonToken[^)]*\\)| \\(bound as .*");

  private Json() {}

  public static JsonMapper createMapper(int maxNestingDepth) {
    return JsonMapper.builder(
            new BoundedNamesJsonFactory(
                JsonFactory.builder()
                    .streamReadConstraints(
                        StreamReadConstraints.builder().maxNestingDepth(maxNestingDepth).build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build()))
        .build();
  }

  /** Returns what is wrong with the input, without advice on configuring the parser. */
  public static String describeError(JacksonException error) {
    return PARSER_DETAILS.matcher(String.valueOf(error.getOriginalMessage())).replaceAll("");
  }

  /**
   * Copies the value that starts at the parser's current token, and leaves the parser at its last
   * token. Numbers keep their text, so {@code 1.10} and {@code 1e9999999999} are copied unchanged.
   */
  public static void copyValue(JsonParser parser, JsonGenerator generator) {
    int depth = 0;
    do {
      JsonToken token = parser.currentToken();
      if (token.isNumeric()) {
        generator.writeNumber(parser.getString());
      } else {
        generator.copyCurrentEvent(parser);
      }
      depth += (token.isStructStart() ? 1 : 0) - (token.isStructEnd() ? 1 : 0);
    } while (depth > 0 && parser.nextToken() != null);
  }

  /** Advances from the start of an object to the value of member {@code name}, if it has one. */
  public static boolean seekMember(JsonParser parser, String name) {
    if (!parser.isExpectedStartObjectToken()) {
      return false;
    }
    for (String member = parser.nextName(); member != null; member = parser.nextName()) {
      parser.nextToken();
      if (member.equals(name)) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }
}
