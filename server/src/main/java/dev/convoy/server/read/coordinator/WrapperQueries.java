package dev.convoy.server.read.coordinator;

import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.Json;
import dev.convoy.server.http.RestRequest;
import java.util.Base64;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replaces each {@code wrapper} query by the query that it holds in Base64. The coordinator does so
 * first, so that all code which inspects a query sees the real one.
 */
public final class WrapperQueries {
  private static final List<String> COMPOUND_TYPES = List.of("bool", "constant_score");
  private static final List<String> CLAUSE_KEYS = List.of("must", "filter", "should", "must_not");

  private WrapperQueries() {}

  /** Modifies and returns {@code body}. */
  public static ObjectNode expandBody(RestRequest request, ObjectNode body) {
    expandQuery(request, body.path("query"), 1);
    return body;
  }

  private static void expandQuery(RestRequest request, JsonNode node, int depth) {
    if (!(node instanceof ObjectNode query)) {
      return;
    }
    SearchLimits.checkLimit("query nesting depth", depth, SearchLimits.MAX_NESTING_DEPTH);
    if (query.size() == 1 && query.has("wrapper")) {
      query.setAll(decodeQuery(request, query.remove("wrapper")));
      expandQuery(request, query, depth + 1);
      return;
    }
    for (String type : COMPOUND_TYPES) {
      if (query.has(type)) {
        for (String key : CLAUSE_KEYS) {
          Options.toList(query.path(type).path(key))
              .forEach(clause -> expandQuery(request, clause, depth + 1));
        }
      }
    }
  }

  private static ObjectNode decodeQuery(RestRequest request, JsonNode wrapper) {
    byte[] json;
    try {
      json =
          Base64.getDecoder().decode(Options.parse("wrapper", wrapper, "query").getString("query"));
    } catch (IllegalArgumentException malformed) {
      throw Options.createError("[query] of [wrapper] is not valid Base64");
    }
    request.context().reserveJsonTree(json);
    var query = (ObjectNode) Options.requireObject("wrapper.query", Json.MAPPER.readTree(json));
    return NumericIds.restoreText(query, json, 0, json.length);
  }
}
