package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.query.PhrasePrefixQuery;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The documents that a query matches, without their scores, as a tree. Equal filters have the same
 * matches in a segment, unless they contain a {@link General} one.
 */
sealed interface Filter {

  /** Returns null if nothing in {@code range} matches. */
  @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range) throws IOException;

  default List<Filter> listChildren() {
    return List.of();
  }

  /** Returns the clauses of the children that may match in {@code range}. */
  default List<SegmentClause> openChildren(SnapshotSearcher searcher, SegmentRange range)
      throws IOException {
    List<SegmentClause> clauses = new ArrayList<>();
    for (Filter child : listChildren()) {
      SegmentClause clause = child.open(searcher, range);
      if (clause != null) {
        clauses.add(clause);
      }
    }
    return clauses;
  }

  /** All of {@code children}. */
  record And(List<Filter> children) implements Filter {
    @Override
    public @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range)
        throws IOException {
      List<SegmentClause> clauses = new ArrayList<>(children.size() + 1);
      return tryOpenChildren(searcher, range, clauses)
          ? new ConjunctionClause(clauses, range)
          : null;
    }

    /** Adds to {@code clauses}. Returns false if nothing in {@code range} matches. */
    boolean tryOpenChildren(
        SnapshotSearcher searcher, SegmentRange range, List<SegmentClause> clauses)
        throws IOException {
      for (Filter child : children) {
        SegmentClause clause = child.open(searcher, range);
        if (clause == null) {
          return false;
        }
        if (!(clause instanceof ConjunctionClause conjunction && conjunction.matchesAll())) {
          clauses.add(clause);
        }
      }
      return true;
    }

    @Override
    public List<Filter> listChildren() {
      return children;
    }
  }

  /** Any of {@code children}. */
  record Or(List<Filter> children) implements Filter {
    @Override
    public @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range)
        throws IOException {
      List<SegmentClause> clauses = openChildren(searcher, range);
      if (clauses.size() < 2) {
        return clauses.isEmpty() ? null : clauses.getFirst();
      }
      return new DisjunctionClause(clauses, range);
    }

    @Override
    public List<Filter> listChildren() {
      return children;
    }
  }

  /** At least {@code minCount} of {@code children}, which is at least 2. */
  record AtLeast(int minCount, List<Filter> children) implements Filter {
    @Override
    public @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range)
        throws IOException {
      List<SegmentClause> clauses = openChildren(searcher, range);
      return clauses.size() < minCount ? null : new ThresholdClause(clauses, minCount, range);
    }

    @Override
    public List<Filter> listChildren() {
      return children;
    }
  }

  record Not(Filter child) implements Filter {
    @Override
    public SegmentClause open(SnapshotSearcher searcher, SegmentRange range) throws IOException {
      SegmentClause excluded = child.open(searcher, range);
      return excluded == null
          ? new ConjunctionClause(List.of(), range)
          : new NegationClause(excluded, range);
    }

    @Override
    public List<Filter> listChildren() {
      return List.of(child);
    }
  }

  /** Any of a few distinct terms. */
  record AnyTerm(String field, List<BytesRef> terms) implements Filter {
    @Override
    public @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range)
        throws IOException {
      return TermsClause.open(field, index -> TermIds.findTerms(index, terms), range);
    }
  }

  /** Any term of a large set, a range or a pattern. */
  record ManyTerms(MultiTermQuery query) implements Filter {
    @Override
    public @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range)
        throws IOException {
      range.budget().checkDeadline();
      return TermsClause.open(
          query.getField(), index -> TermIds.findMatches(query, searcher, index, range), range);
    }
  }

  record AnyValue(String field, ValuePredicate predicate) implements Filter {
    @Override
    public @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range) {
      return ValueClause.open(field, predicate, range);
    }
  }

  record Exists(String field) implements Filter {
    @Override
    public @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range) {
      return ExistsClause.open(field, range);
    }
  }

  /** A phrase without slop. */
  record Phrase(PhraseQuery query) implements Filter {
    @Override
    public @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range)
        throws IOException {
      return PhraseClause.open(searcher, query, range);
    }
  }

  /** A phrase whose last terms depend on the shard. */
  record PhrasePrefix(PhrasePrefixQuery query) implements Filter {
    @Override
    public @Nullable SegmentClause open(SnapshotSearcher searcher, SegmentRange range)
        throws IOException {
      return searcher
          .computeOnce(this, Filter.class, () -> FilterBuilder.buildFilter(searcher.rewrite(query)))
          .open(searcher, range);
    }
  }

  /** A query that only Lucene evaluates, such as a phrase with slop. */
  record General(Query query) implements Filter {
    @Override
    public SegmentClause open(SnapshotSearcher searcher, SegmentRange range) {
      return new LuceneClause(searcher, query, range);
    }
  }
}
