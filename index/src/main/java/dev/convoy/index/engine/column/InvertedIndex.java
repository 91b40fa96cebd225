package dev.convoy.index.engine.column;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one field and their occurrences. A term has an id, which is dense but in any order,
 * and an ordinal, which is its rank in unsigned byte order.
 */
public interface InvertedIndex {
  Statistics getStatistics();

  /** Returns the id of {@code term}, or -1. */
  int findTerm(BytesRef term);

  /** In a segment, ids equal ordinals. */
  default int getId(int ordinal) {
    return ordinal;
  }

  default int getOrdinal(int id) {
    return id;
  }

  TermReader openTermReader();

  Postings getPostings(int id);

  /** Returns the {@link BlockImpacts} of a text field, by block of the postings' indexes. */
  default LongArray getImpacts() {
    return _ -> BlockImpacts.UNBOUNDED;
  }

  /**
   * Visits a text field's tokens with their documents' new numbers, except where that is negative.
   * As far as it is cheap, each term's tokens come in the order of those numbers, then of position.
   */
  void visitTokens(int[] documentMap, TokenVisitor visitor);

  /**
   * Sets element {@code firstId + id} of {@code counts}, which is 0, to the visits of each term.
   */
  default void countTokens(int[] documentMap, int[] counts, int firstId) {
    visitTokens(documentMap, (id, _, _) -> counts[firstId + id]++);
  }

  /** Receives one occurrence of the term {@code id}. */
  interface TokenVisitor {
    void visitToken(int id, int document, int position);
  }

  /** {@code documentCount} counts the documents with at least one term. */
  record Statistics(int termCount, int documentCount, int sumDocFreq, int sumTotalTermFreq) {}

  /**
   * The occurrences of one term: the elements {@code from} to {@code to} of both arrays. A document
   * is repeated for each position.
   */
  record Postings(
      LongArray documents, @Nullable LongArray positions, int from, int to, int docFreq) {}

  /** Reads terms for one thread. Ascending ids are fastest. */
  interface TermReader {
    /** The result is valid until the next call. */
    BytesRef readTerm(int id);
  }
}
