package dev.convoy.index.search;

import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.proto.IndexInfo;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.queryparser.charstream.FastCharStream;
import org.apache.lucene.queryparser.classic.QueryParserConstants;
import org.apache.lucene.queryparser.classic.QueryParserTokenManager;
import org.apache.lucene.queryparser.classic.Token;
import org.apache.lucene.queryparser.classic.TokenMgrError;
import org.apache.lucene.queryparser.flexible.standard.parser.EscapeQuerySyntaxImpl;
import org.apache.lucene.queryparser.flexible.standard.parser.ParseException;
import tools.jackson.databind.JsonNode;

/**
 * The aliases of each index and stream, which queries on {@code _index} match. The coordinator
 * supplies them, so that every shard uses the same version.
 */
public record IndexAliases(Map<String, List<String>> aliasesByTarget) {
  public static final IndexAliases NONE = new IndexAliases(Map.of());

  /** Returns false if {@code json} holds no query on {@code _index}. */
  public static boolean mayBeQueriedBy(JsonNode json) {
    if (json.isArray()) {
      for (JsonNode element : json) {
        if (element.isContainer() && mayBeQueriedBy(element)) {
          return true;
        }
      }
      return false;
    }
    for (Map.Entry<String, JsonNode> property : json.properties()) {
      JsonNode value = property.getValue();
      boolean namesIndex =
          switch (property.getKey()) {
            case "_index" -> true;
            case "multi_match", "simple_query_string" -> listsIndexField(value.path("fields"));
            case "query_string" ->
                listsIndexField(value.path("fields"))
                    || listsIndexField(value.path("default_field"))
                    || namesIndexField(value.path("query").stringValue(""));
            default -> false;
          };
      if (namesIndex || (value.isContainer() && mayBeQueriedBy(value))) {
        return true;
      }
    }
    return false;
  }

  private static boolean listsIndexField(JsonNode fields) {
    return Options.toList(fields).stream().anyMatch(field -> isIndexField(field.stringValue("")));
  }

  /** A wildcard selects only mapped fields, and so never {@code _index}. */
  private static boolean isIndexField(String boostedName) {
    return boostedName.equals("_index") || boostedName.startsWith("_index^");
  }

  private static boolean namesIndexField(String queryString) {
    // A query string can escape any character of a field name.
    if (!queryString.contains("_index") && !queryString.contains("\\")) {
      return false;
    }
    var lexer = new QueryParserTokenManager(new FastCharStream(new StringReader(queryString)));
    try {
      String previous = "";
      for (Token token = lexer.getNextToken();
          token.kind != QueryParserConstants.EOF;
          token = lexer.getNextToken()) {
        if (token.kind == QueryParserConstants.COLON
            && isIndexField(EscapeQuerySyntaxImpl.discardEscapeChar(previous).toString())) {
          return true;
        }
        previous = token.image;
      }
      return false;
    } catch (TokenMgrError | ParseException malformed) {
      // The query compiler refuses this text.
      return false;
    }
  }

  static IndexAliases readFrom(ByteReader input) {
    Map<String, List<String>> aliasesByTarget = new HashMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      aliasesByTarget.put(input.readString(), WireLists.readList(input, ByteReader::readString));
    }
    return new IndexAliases(aliasesByTarget);
  }

  void writeTo(ByteWriter output) {
    output.writeVarLong(aliasesByTarget.size());
    aliasesByTarget.forEach(
        (target, aliases) -> {
          output.writeString(target);
          WireLists.writeList(output, aliases, (alias, _) -> output.writeString(alias));
        });
  }

  public boolean isEmpty() {
    return aliasesByTarget.isEmpty();
  }

  /** Returns the aliases of {@code index} and of its stream. */
  List<String> listAliases(IndexInfo index) {
    if (isEmpty()) {
      return List.of();
    }
    List<String> aliases =
        new ArrayList<>(aliasesByTarget.getOrDefault(index.getName(), List.of()));
    aliases.addAll(aliasesByTarget.getOrDefault(index.getStream(), List.of()));
    return aliases;
  }
}
