package dev.convoy.index.search;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.QuerySize;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ConvoyException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A clause that every match of a query satisfies. It is read from the JSON, which costs less than
 * compiling the query. An invalid query fails when a shard compiles it.
 *
 * @param query an object whose only property is {@code type}, with the value {@code body}
 * @param isWholeQuery whether the clause matches exactly the query's documents
 */
public record RequiredClause(JsonNode query, String type, JsonNode body, boolean isWholeQuery) {
  /** Returns the clauses that exclude documents from all results of {@code request}. */
  static List<RequiredClause> listClauses(SearchRequest request) {
    List<RequiredClause> clauses = new ArrayList<>();
    if (!request.aggregations().readsUnmatchedDocuments()) {
      collectClauses(request.query(), true, clauses);
    }
    return clauses;
  }

  /** Returns the first range on {@code @timestamp} that {@code request} requires, or null. */
  public static @Nullable RequiredClause findTimeRange(SearchRequest request) {
    for (RequiredClause clause : listClauses(request)) {
      if (clause.type.equals("range") && clause.body.has(Mapping.TIMESTAMP_FIELD)) {
        return clause;
      }
    }
    return null;
  }

  /** Returns the bounds that this clause has under {@code mapping}, or null if it is invalid. */
  public @Nullable TimeBoundedQuery compileBounds(Mapping mapping, long nowMillis) {
    try {
      return TimeBoundedQuery.split(
          QueryCompiler.compile(query, new FieldLookup(mapping, null), nowMillis, new QuerySize()));
    } catch (ConvoyException rejection) {
      return null;
    }
  }

  private static void collectClauses(
      JsonNode query, boolean isWholeQuery, List<RequiredClause> clauses) {
    if (!query.isObject() || query.size() != 1) {
      return;
    }
    Map.Entry<String, JsonNode> entry = query.properties().iterator().next();
    JsonNode body = entry.getValue();
    switch (entry.getKey()) {
      case "constant_score" -> collectClauses(body.path("filter"), isWholeQuery, clauses);
      case "bool" -> {
        var required = new ArrayList<>(Options.toList(body.path("filter")));
        required.addAll(Options.toList(body.path("must")));
        boolean hasOneClause =
            required.size() == 1
                && !body.has("minimum_should_match")
                && Options.toList(body.path("must_not")).isEmpty();
        required.forEach(clause -> collectClauses(clause, isWholeQuery && hasOneClause, clauses));
      }
      default -> clauses.add(new RequiredClause(query, entry.getKey(), body, isWholeQuery));
    }
  }
}
