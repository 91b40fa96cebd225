package dev.convoy.server.read.coordinator;

import dev.convoy.index.search.common.Options;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.Route;
import dev.convoy.server.read.local.PointInTime;
import dev.convoy.server.rest.TargetResolver;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/** The query parameters of searches, and their translation to body options. */
public final class SearchParameters {
  public static final Set<String> TARGET_PARAMETERS =
      Route.addParameters(ReadOptions.PARAMETERS, TargetResolver.PARAMETERS.toArray(String[]::new));

  private static final List<String> QUERY_STRING_PARAMETERS =
      List.of("q", "df", "default_operator", "analyzer", "analyze_wildcard", "lenient");

  /** The parameters of every request that has a query. */
  public static final Set<String> QUERY_PARAMETERS =
      Route.addParameters(TARGET_PARAMETERS, QUERY_STRING_PARAMETERS.toArray(String[]::new));

  /** The last four tune Elasticsearch's execution and never change a result. */
  public static final Set<String> RESPONSE_PARAMETERS =
      Set.of(
          "typed_keys",
          "rest_total_hits_as_int",
          "allow_partial_search_results",
          "search_type",
          "request_cache",
          "batched_reduce_size",
          "max_concurrent_shard_requests",
          "pre_filter_shard_size",
          "ccs_minimize_roundtrips");

  public static final Set<String> SOURCE_PARAMETERS =
      Set.of("_source", "_source_includes", "_source_excludes");

  private static final Set<String> BODY_PARAMETERS =
      Set.of("from", "size", "track_total_hits", "track_scores", "version", "seq_no_primary_term");

  public static final Set<String> SEARCH_PARAMETERS =
      Stream.of(
              QUERY_PARAMETERS,
              RESPONSE_PARAMETERS,
              SOURCE_PARAMETERS,
              BODY_PARAMETERS,
              Set.of("sort", "scroll"))
          .flatMap(Set::stream)
          .collect(Collectors.toUnmodifiableSet());

  private static final String TIE_BREAKER = "_shard_doc";
  private static final String LAST_TIE_BREAKER_VALUE = "~";

  /** Valid Base64, so it decodes to trailing bytes, which the parser of ids ignores. */
  private static final String TIE_BREAKER_SUFFIX = "_pit";

  private SearchParameters() {}

  /**
   * Returns the request's body with its query parameters, which take precedence, except that sort
   * keys are appended.
   */
  public static ObjectNode buildBody(RestRequest request) {
    for (String name : QUERY_STRING_PARAMETERS) {
      if (request.findParameter(name) != null && request.findParameter("q") == null) {
        throw ConvoyException.illegalArgument("parameter [" + name + "] requires [q]");
      }
    }
    ObjectNode body = WrapperQueries.expandBody(request, NumericIds.parseBody(request));
    for (Map.Entry<String, String> parameter : request.parameters().entrySet()) {
      String name = parameter.getKey();
      if (BODY_PARAMETERS.contains(name)) {
        body.put(name, parameter.getValue().isEmpty() ? "true" : parameter.getValue());
      } else if (SOURCE_PARAMETERS.contains(name)) {
        body.set("_source", buildSourceOption(request));
      } else if (name.equals("q")) {
        addQueryString(request, body.putObject("query").putObject("query_string"));
      } else if (name.equals("sort")) {
        List<JsonNode> bodyKeys = Options.toList(body.path("sort"));
        addSortKeys(request, body.putArray("sort").addAll(bodyKeys));
      }
    }
    return body;
  }

  /** Like {@link #buildBody}, but throws a 400 if {@code q} would replace the body's query. */
  public static ObjectNode buildBodyWithOneQuery(RestRequest request) {
    if (request.findParameter("q") != null && request.parseBody().hasNonNull("query")) {
      throw ConvoyException.illegalArgument("[q] excludes a [query] in the request body");
    }
    return buildBody(request);
  }

  /** Marks the id of a point in time that was opened through the Elasticsearch path. */
  public static String formatPointInTimeId(RestRequest request, PointInTime pointInTime) {
    return pointInTime + (request.route().pattern().endsWith("/_pit") ? TIE_BREAKER_SUFFIX : "");
  }

  /**
   * Makes the order of a sorted search of a marked point in time total, as Elasticsearch does, so
   * that {@code search_after} skips no ties. Values that omit the added key continue after all
   * ties.
   */
  public static void addTieBreaker(ObjectNode body, String pointInTimeId) {
    List<JsonNode> keys = Options.toList(body.path("sort"));
    if (!pointInTimeId.endsWith(TIE_BREAKER_SUFFIX)
        || keys.isEmpty()
        || keys.stream()
            .anyMatch(key -> key.has(TIE_BREAKER) || key.asString("").equals(TIE_BREAKER))) {
      return;
    }
    body.putArray("sort").addAll(keys).add(TIE_BREAKER);
    List<JsonNode> values = Options.toList(body.path("search_after"));
    if (values.size() == keys.size()) {
      body.putArray("search_after").addAll(values).add(LAST_TIE_BREAKER_VALUE);
    }
  }

  /** Parses a body each of whose {@code keys} may instead be a query parameter. */
  public static Options parseWithParameters(RestRequest request, ObjectNode body, String... keys) {
    for (String key : keys) {
      if (!body.hasNonNull(key)) {
        body.put(key, request.findParameter(key));
      }
    }
    return Options.parse("request body", body, keys);
  }

  /** Returns the {@code _source} option that the query parameters describe. */
  public static JsonNode buildSourceOption(RestRequest request) {
    String source =
        request.getParameter(
            "_source", request.findParameter("stored_fields") == null ? "true" : "false");
    if (source.equals("false")) {
      return BooleanNode.FALSE;
    }
    ObjectNode option = Json.MAPPER.createObjectNode();
    ArrayNode includes = option.putArray("includes");
    if (!source.equals("true") && request.getList("_source_includes").isEmpty()) {
      request.getList("_source").forEach(includes::add);
    }
    request.getList("_source_includes").forEach(includes::add);
    request.getList("_source_excludes").forEach(option.putArray("excludes")::add);
    return option;
  }

  private static void addQueryString(RestRequest request, ObjectNode query) {
    query.put("query", request.getParameter("q")).put("default_field", request.findParameter("df"));
    for (String name : List.of("default_operator", "analyzer", "analyze_wildcard", "lenient")) {
      query.put(name, request.findParameter(name));
    }
  }

  private static void addSortKeys(RestRequest request, ArrayNode sort) {
    for (String key : request.getList("sort")) {
      int colon = key.lastIndexOf(':');
      if (colon < 0) {
        sort.add(key);
      } else {
        sort.addObject().put(key.substring(0, colon), key.substring(colon + 1));
      }
    }
  }
}
