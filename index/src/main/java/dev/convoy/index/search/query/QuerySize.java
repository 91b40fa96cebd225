package dev.convoy.index.search.query;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.util.List;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.Accountable;

/**
 * Estimates the heap of one query while it is compiled. Clauses, fields and tokens multiply, so
 * their separate limits do not bound it.
 */
public final class QuerySize {
  private static final long MAX_BYTES = 64 << 20;

  /** A term, its statistics and its postings enumerator. */
  private static final int TERM_BYTES = 2 << 10;

  private static final int SET_MEMBER_BYTES = 32;

  private long byteCount;

  public long getByteCount() {
    return byteCount;
  }

  /** Adds a query that contains none that was added before, and returns it. */
  <T extends Query> T addQuery(T query) {
    if (query instanceof Accountable automaton) {
      byteCount += TERM_BYTES + automaton.ramBytesUsed();
    } else {
      byteCount +=
          (long) TERM_BYTES
              * switch (query) {
                case PhraseQuery phrase -> phrase.getTerms().length;
                case PhrasePrefixQuery phrase -> phrase.countTerms();
                case BooleanQuery bool -> bool.clauses().size();
                default -> 1;
              };
    }
    checkLimit();
    return query;
  }

  void addSet(List<String> values) {
    for (String value : values) {
      byteCount += SET_MEMBER_BYTES + value.length();
    }
    checkLimit();
  }

  void checkLimit() {
    if (byteCount > MAX_BYTES) {
      throw new ConvoyException(
          ErrorCode.TOO_MANY_CLAUSES,
          "the terms and patterns of the query need more than [" + MAX_BYTES + "] bytes");
    }
  }
}
