package dev.convoy.index.search;

import dev.convoy.index.directory.TermDirectory;
import dev.convoy.index.directory.TermMatches;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A {@link RequiredClause}, looked up in the node's {@link TermDirectory}.
 *
 * @param isWholeQuery whether the clause matches exactly the query's documents
 */
public record TermLookup(String field, TermMatches matches, boolean isWholeQuery) {
  private static final int MAX_CLAUSE_COUNT = 3;

  /** After a clause with this few shards, another one would save less than its reads cost. */
  private static final int SELECTIVE_SHARD_COUNT = 128;

  private static final int MAX_TRIAL_VALUE_COUNT = 16;

  private record Clause(String field, Set<String> values, boolean isWholeQuery) {}

  /** Returns null if the directory cannot exclude any shard from {@code request}. */
  public static @Nullable TermLookup lookUpQuery(
      SearchRequest request, TermDirectory directory, SearchBudget budget) {
    var clauses = new ArrayList<Clause>();
    for (RequiredClause clause : RequiredClause.listClauses(request)) {
      if (clauses.size() < MAX_CLAUSE_COUNT) {
        addIfExact(clause, clauses);
      }
    }
    TermLookup best = null;
    for (Clause clause : clauses) {
      if (clause.values.size() > MAX_TRIAL_VALUE_COUNT) {
        budget.abortTrial();
      }
      TermMatches matches =
          directory.findMatches(
              clause.field, clause.values, budget::checkDeadline, budget::abortTrial);
      if (matches != null
          && (best == null || matches.countCandidates() < best.matches.countCandidates())) {
        best = new TermLookup(clause.field, matches, clause.isWholeQuery);
        if (clauses.size() == 1 || matches.countCandidates() <= SELECTIVE_SHARD_COUNT) {
          break;
        }
      }
    }
    return best;
  }

  /** An alias or a constant can be added to an index without changing its shards' summaries. */
  public boolean appliesTo(IndexInfo index) {
    MappedField mapped = Mapping.parse(index.getMappingJson()).findField(field);
    return mapped == null
        || (mapped.isVerbatim() && !mapped.isAlias() && mapped.type() != FieldType.UNSIGNED_LONG);
  }

  private static void addIfExact(RequiredClause clause, List<Clause> clauses) {
    JsonNode body = clause.body();
    boolean isWholeQuery = clause.isWholeQuery();
    switch (clause.type()) {
      case "ids" ->
          addClause(ColumnSet.ID_FIELD, Options.toList(body.path("values")), isWholeQuery, clauses);
      case "term", "terms", "match", "match_phrase" -> {
        if (body.isObject() && body.size() == 1) {
          Map.Entry<String, JsonNode> field = body.properties().iterator().next();
          addClause(
              field.getKey(), listValues(clause.type(), field.getValue()), isWholeQuery, clauses);
        }
      }
      default -> {}
    }
  }

  private static List<JsonNode> listValues(String type, JsonNode options) {
    if (type.equals("terms")) {
      return Options.toList(options);
    }
    if (!options.isObject()) {
      return List.of(options);
    }
    // Another option, such as case_insensitive or an analyzer, can change the terms.
    return options.size() == 1
        ? List.of(options.path(type.equals("term") ? "value" : "query"))
        : List.of();
  }

  private static void addClause(
      String field, List<JsonNode> values, boolean isWholeQuery, List<Clause> clauses) {
    boolean isMetadata = field.startsWith("_") && !field.equals(ColumnSet.ID_FIELD);
    if (isMetadata || field.contains("*") || values.isEmpty()) {
      return;
    }
    Set<String> texts = HashSet.newHashSet(values.size());
    for (JsonNode value : values) {
      if (!value.isString() && !value.isIntegralNumber()) {
        return;
      }
      texts.add(value.asString());
    }
    clauses.add(new Clause(field, texts, isWholeQuery));
  }
}
