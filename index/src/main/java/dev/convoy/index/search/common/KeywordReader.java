package dev.convoy.index.search.common;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.ValueCursor;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Reads a keyword column as strings. It uses term ids, so a memory tail need not sort its terms.
 */
public final class KeywordReader {
  private static final int MAX_CACHE_SIZE = 1_024;

  private final Column column;
  private final ValueCursor cursor;
  private final InvertedIndex.TermReader terms;

  // A direct-mapped cache by term id: a lookup decompresses a block of the term dictionary.
  private final int[] cachedIds;
  private final @Nullable String[] cachedTerms;

  private KeywordReader(Column column) {
    InvertedIndex index = Objects.requireNonNull(column.terms());
    int size =
        BitUtil.nextHighestPowerOfTwo(
            Math.clamp(index.getStatistics().termCount(), 1, MAX_CACHE_SIZE));
    this.column = column;
    this.cursor = column.documents().openCursor();
    this.terms = index.openTermReader();
    this.cachedIds = new int[size];
    this.cachedTerms = new @Nullable String[size];
  }

  /** Returns null if no document of the segment has the field. */
  public static @Nullable KeywordReader open(LeafReader reader, String field) {
    Column column = ColumnValues.findColumn(reader, field);
    return column == null ? null : new KeywordReader(column);
  }

  /** Returns the largest or smallest value of {@code doc}, or null if it has none. */
  public @Nullable String readExtreme(int doc, boolean largest) {
    String selected = null;
    int valueCount = cursor.advanceExact(doc) ? cursor.getValueCount() : 0;
    for (int i = 0; i < valueCount; i++) {
      String value = readTerm((int) column.values().get(cursor.getStart() + i));
      if (selected == null || (Values.compare(value, selected) > 0) == largest) {
        selected = value;
      }
    }
    return selected;
  }

  public String readTerm(int id) {
    int slot = id & (cachedTerms.length - 1);
    String term = cachedTerms[slot];
    if (term == null || cachedIds[slot] != id) {
      term = Values.decodeUtf8(terms.readTerm(id));
      cachedTerms[slot] = term;
      cachedIds[slot] = id;
    }
    return term;
  }
}
