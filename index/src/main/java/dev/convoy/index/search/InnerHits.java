package dev.convoy.index.search;

import dev.convoy.index.search.aggregation.RenderedFields;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.hit.CollapseField;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.index.search.hit.HitRequest;
import dev.convoy.index.search.hit.TopHits;
import dev.convoy.model.Json;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The {@code inner_hits} of {@code collapse}. Any shard can hold those of any group, so a second
 * search finds them for all groups of the page, with one {@code top_hits} per name.
 */
public final class InnerHits {
  private static final String GROUPS = "groups";

  private InnerHits() {}

  public static boolean areRequested(SearchRequest request) {
    return !Options.toList(request.body().path("collapse").path("inner_hits")).isEmpty();
  }

  /**
   * Returns the search for the groups of {@code collapsed}, which is the result of {@code request}.
   */
  public static SearchRequest createSearch(SearchRequest request, TopHits collapsed) {
    HitRequest page = request.hits();
    SearchLimits.checkLimit("[size] with [inner_hits]", page.size(), SearchLimits.MAX_CLAUSE_COUNT);
    String field = Objects.requireNonNull(page.collapseField());
    ObjectNode body = Json.MAPPER.createObjectNode().put("size", 0).put("track_total_hits", false);
    ObjectNode groups = body.putObject("aggs").putObject(GROUPS);
    groups.set("aggs", parseDefinitions(request.body().path("collapse"), field));
    ArrayNode listed = groups.putObject("_collapse_groups").put("field", field).putArray("groups");
    // The query selects a superset, as it matches any value of an array and parses each key by
    // type.
    ArrayNode keys = Json.MAPPER.createArrayNode();
    ObjectNode bool = body.putObject("query").putObject("bool");
    ArrayNode anyGroup = bool.putArray("filter").addObject().putObject("bool").putArray("should");
    anyGroup.addObject().putObject("terms").set(field, keys);
    for (Hit hit : collapsed.hits().stream().skip(page.from()).toList()) {
      String group = CollapseField.formatGroup(hit.collapseKey());
      listed.add(group);
      if (group == null) {
        anyGroup
            .addObject()
            .putObject("bool")
            .putObject("must_not")
            .putObject("exists")
            .put("field", field);
      } else {
        keys.add(group);
      }
    }
    JsonNode query = Objects.requireNonNullElse(request.findPostFilterSearch(), request).query();
    if (query.isMissingNode()) {
      bool.putObject("must").putObject("match_all");
    } else {
      bool.set("must", query);
    }
    return SearchRequest.parse(body, request.nowMillis(), null).withCache(request.usesCache());
  }

  /**
   * Returns what writes the property of each hit, from the {@code result} of {@link #createSearch}.
   */
  public static IntConsumer openRenderer(
      SearchRequest search, PartialResult result, SearchBudget budget, JsonOutput output) {
    IntConsumer groups =
        search
            .aggregations()
            .openBucketRenderer(
                result.shardAggregations(),
                new RenderedFields(result.fields(), result.targetFields()),
                budget,
                output);
    return index -> {
      output.getGenerator().writeObjectPropertyStart("inner_hits");
      groups.accept(index);
      output.getGenerator().writeEndObject();
    };
  }

  private static ObjectNode parseDefinitions(JsonNode collapse, String defaultName) {
    ObjectNode aggregations = Json.MAPPER.createObjectNode();
    for (JsonNode element : Options.toList(collapse.path("inner_hits"))) {
      String name = Options.wrap("inner_hits", element).getString("name", defaultName);
      if (aggregations.has(name)) {
        throw Options.createError("[inner_hits] has the [name] [" + name + "] twice");
      }
      ObjectNode options = (ObjectNode) element.deepCopy();
      aggregations
          .putObject(name)
          .set("top_hits", options.without(List.of("name", "ignore_unmapped")));
    }
    return aggregations;
  }
}
