package dev.convoy.index.search.match;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Requires any of its clauses. */
record DisjunctionClause(List<SegmentClause> clauses, SegmentRange range) implements SegmentClause {
  @Override
  public long estimateCost(long maxCost) throws IOException {
    long cost = 0;
    for (int index = 0; index < clauses.size() && cost < maxCost; index++) {
      cost += Math.min(clauses.get(index).estimateCost(maxCost), maxCost);
    }
    return cost;
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) throws IOException {
    return new WindowSource(openBits(), range);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) throws IOException {
    List<DocumentFilter> filters = new ArrayList<>();
    for (SegmentClause clause : clauses) {
      filters.add(clause.openFilter(candidateCount));
    }
    return DocumentFilter.createUnion(filters);
  }

  @Override
  public long estimateBitsCost(long maxCost) throws IOException {
    long cost = 0;
    for (int index = 0; index < clauses.size() && cost < maxCost; index++) {
      cost += clauses.get(index).estimateBitsCost(maxCost);
    }
    return cost;
  }

  @Override
  public DocumentBits openBits() throws IOException {
    List<DocumentBits> alternatives = new ArrayList<>();
    for (SegmentClause clause : clauses) {
      alternatives.add(clause.openBits());
    }
    return (from, to, words) -> {
      for (int index = 0; index < alternatives.size(); index++) {
        if (index % 16 == 15) {
          range.budget().checkDeadline();
        }
        alternatives.get(index).setBits(from, to, words);
      }
    };
  }
}
