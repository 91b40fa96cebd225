package dev.convoy.index.search.common;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/** Reads a keyword field of one segment as strings. A document's values come in no fixed order. */
public final class KeywordReader {
  private static final int MAX_CACHE_SIZE = 4_096;

  private final SortedSetDocValues values;

  // A direct-mapped cache by ordinal: a lookup decompresses a block of the term dictionary.
  private final long[] cachedOrdinals;
  private final @Nullable String[] cachedTerms;

  public KeywordReader(LeafReader reader, String field) throws IOException {
    values = DocValues.getSortedSet(reader, field);
    int size = BitUtil.nextHighestPowerOfTwo(Math.clamp(values.getValueCount(), 1, MAX_CACHE_SIZE));
    cachedOrdinals = new long[size];
    cachedTerms = new @Nullable String[size];
  }

  /** Moves to {@code doc} and returns the number of its values. */
  public int advance(int doc) throws IOException {
    return values.advanceExact(doc) ? values.docValueCount() : 0;
  }

  /** Returns the largest or smallest value of {@code doc}, or null if it has none. */
  public @Nullable String readExtreme(int doc, boolean largest) throws IOException {
    String selected = null;
    for (int remaining = advance(doc); remaining > 0; remaining--) {
      String value = nextValue();
      if (selected == null || (Values.compare(value, selected) > 0) == largest) {
        selected = value;
      }
    }
    return selected;
  }

  public String nextValue() throws IOException {
    long ordinal = values.nextOrd();
    int slot = (int) ordinal & (cachedTerms.length - 1);
    String term = cachedTerms[slot];
    if (term == null || cachedOrdinals[slot] != ordinal) {
      term = values.lookupOrd(ordinal).utf8ToString();
      cachedTerms[slot] = term;
      cachedOrdinals[slot] = ordinal;
    }
    return term;
  }
}
