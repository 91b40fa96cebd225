package dev.convoy.index.search.hit;

import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.segment.DocumentLocator;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.index.search.match.MatchPlan;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.index.search.query.TimeBoundedQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;

/** Finds the {@code matched_queries} of hits. Thread-safe. */
public final class NamedQueries {
  public static final NamedQueries NONE = new NamedQueries(Map.of());

  private final Map<String, MatchPlan> plansByName = new TreeMap<>();

  private NamedQueries(Map<String, Query> queriesByName) {
    queriesByName.forEach(
        (name, query) ->
            plansByName.put(name, new MatchPlan(TimeBoundedQuery.split(query), false)));
  }

  public static NamedQueries create(FieldLookup lookup) {
    return lookup.getNamedQueries().isEmpty() ? NONE : new NamedQueries(lookup.getNamedQueries());
  }

  boolean isEmpty() {
    return plansByName.isEmpty();
  }

  /** Returns the ascending names that each of {@code seqNos} matches, if there is any. */
  Map<Long, List<String>> findNames(SnapshotSearcher searcher, long[] seqNos, SearchBudget budget)
      throws IOException {
    budget.abortTrial();
    Map<Long, List<String>> namesBySeqNo = new HashMap<>();
    for (LeafReaderContext leaf : searcher.getIndexReader().leaves()) {
      ColumnSet columns = ((ColumnLeafReader) leaf.reader()).getColumns();
      int[] docs = new DocumentLocator(columns).findDocuments(seqNos);
      if (docs.length == 0) {
        continue;
      }
      DocumentSet hits = DocumentSet.create(leaf, docs, budget);
      for (Map.Entry<String, MatchPlan> named : plansByName.entrySet()) {
        budget.checkDeadline();
        DocumentSet matches = named.getValue().filterDocuments(searcher, hits, budget);
        if (matches == null) {
          continue;
        }
        budget.reserveBytes((long) Long.BYTES * matches.getCount());
        for (int doc : docs) {
          if (matches.contains(doc)) {
            namesBySeqNo
                .computeIfAbsent(columns.getSeqNos().get(doc), _ -> new ArrayList<>())
                .add(named.getKey());
          }
        }
      }
    }
    return namesBySeqNo;
  }
}
