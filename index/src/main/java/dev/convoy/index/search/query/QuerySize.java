package dev.convoy.index.search.query;

import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.util.List;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.Accountable;

/**
 * Estimates the heap of one query while it is compiled. Clauses, fields and tokens multiply, so
 * their separate limits do not bound it. Each addition is a step of the {@link CompilationAccount}.
 */
public final class QuerySize {
  private static final long MAX_BYTES = 64 << 20;

  /** A term, its statistics and its postings enumerator. */
  private static final int TERM_BYTES = 2 << 10;

  private static final int SET_MEMBER_BYTES = 32;
  private static final int EXISTS_BYTES = 96;

  private long byteCount;

  public long getByteCount() {
    return byteCount;
  }

  /** Adds a query that contains none that was added before, and returns it. */
  <T extends Query> T addQuery(T query) {
    addBytes(
        switch (query) {
          case Accountable automaton -> TERM_BYTES + automaton.ramBytesUsed();
          case PhraseQuery phrase -> (long) TERM_BYTES * phrase.getTerms().length;
          case PhrasePrefixQuery phrase -> (long) TERM_BYTES * phrase.countTerms();
          case BooleanQuery bool -> (long) TERM_BYTES * bool.clauses().size();
          case ExistsQuery _ -> EXISTS_BYTES;
          default -> TERM_BYTES;
        });
    return query;
  }

  void addSet(List<String> values) {
    long setBytes = 0;
    for (String value : values) {
      setBytes += SET_MEMBER_BYTES + value.length();
    }
    addBytes(setBytes);
  }

  private void addBytes(long addedBytes) {
    byteCount += addedBytes;
    checkLimit();
    CompilationAccount.chargeStep(addedBytes);
  }

  void checkLimit() {
    if (byteCount > MAX_BYTES) {
      throw new ConvoyException(
          ErrorCode.TOO_MANY_CLAUSES,
          "the terms and patterns of the query need more than [" + MAX_BYTES + "] bytes");
    }
  }
}
