package dev.convoy.index.search.query;

import dev.convoy.index.search.common.SearchLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * A phrase whose last token is a prefix. It expands to terms of live documents only, so that all
 * copies agree whatever they have merged.
 */
public final class PhrasePrefixQuery extends Query {
  private final Phrase phrase;

  private record Phrase(
      String field,
      List<String> tokens,
      List<Integer> positions,
      int slop,
      int maxExpansionCount) {}

  private PhrasePrefixQuery(Phrase phrase) {
    this.phrase = phrase;
  }

  /** Returns null if {@code text} has no tokens. */
  static @Nullable Query create(
      Analyzer analyzer, String field, String text, int slop, int maxExpansionCount) {
    List<String> tokens = new ArrayList<>();
    List<Integer> positions = new ArrayList<>();
    try (TokenStream stream = analyzer.tokenStream(field, text)) {
      CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
      PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      for (int position = -1; stream.incrementToken(); positions.add(position)) {
        position += increment.getPositionIncrement();
        tokens.add(term.toString());
      }
      stream.end();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    SearchLimits.checkLimit(
        "the number of tokens and expansions of a phrase",
        (long) tokens.size() + maxExpansionCount,
        SearchLimits.MAX_CLAUSE_COUNT);
    return tokens.isEmpty()
        ? null
        : new PhrasePrefixQuery(new Phrase(field, tokens, positions, slop, maxExpansionCount));
  }

  /** Returns the largest distance between the positions of one match. */
  public long getMaxWidth() {
    return (long) phrase.slop + phrase.positions.getLast();
  }

  int countTerms() {
    return phrase.tokens.size() + phrase.maxExpansionCount;
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    // The highlighter has a searcher of its own.
    return searcher instanceof SnapshotSearcher shard
        ? shard.computeOnce(this, Query.class, () -> expandPrefix(shard))
        : expandPrefix(searcher);
  }

  private Query expandPrefix(IndexSearcher searcher) throws IOException {
    var prefix = new BytesRef(phrase.tokens.getLast());
    var expansions = new TreeSet<Term>();
    for (LeafReaderContext leaf : searcher.getIndexReader().leaves()) {
      TermsEnum terms = Terms.getTerms(leaf.reader(), phrase.field).iterator();
      BytesRef term = terms.seekCeil(prefix) == TermsEnum.SeekStatus.END ? null : terms.term();
      for (int count = 0;
          term != null && StringHelper.startsWith(term, prefix) && count < phrase.maxExpansionCount;
          term = terms.next()) {
        if (hasLiveDocument(terms, leaf.reader().getLiveDocs())) {
          expansions.add(new Term(phrase.field, term));
          count++;
        }
      }
    }
    if (expansions.isEmpty()) {
      return MatchNoDocsQuery.INSTANCE;
    }
    MultiPhraseQuery.Builder builder = new MultiPhraseQuery.Builder().setSlop(phrase.slop);
    for (int i = 0; i < phrase.tokens.size() - 1; i++) {
      builder.add(
          new Term[] {new Term(phrase.field, phrase.tokens.get(i))}, phrase.positions.get(i));
    }
    return builder
        .add(
            expansions.stream().limit(phrase.maxExpansionCount).toArray(Term[]::new),
            phrase.positions.getLast())
        .build();
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return phrase.toString();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PhrasePrefixQuery query && phrase.equals(query.phrase);
  }

  @Override
  public int hashCode() {
    return phrase.hashCode();
  }

  private static boolean hasLiveDocument(TermsEnum terms, @Nullable Bits liveDocs)
      throws IOException {
    PostingsEnum postings = terms.postings(null, PostingsEnum.NONE);
    while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      if (liveDocs == null || liveDocs.get(postings.docID())) {
        return true;
      }
    }
    return false;
  }
}
