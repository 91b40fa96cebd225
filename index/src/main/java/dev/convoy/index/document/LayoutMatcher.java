package dev.convoy.index.document;

import dev.convoy.index.document.Dictionary.Column;
import dev.convoy.index.document.Dictionary.Edge;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.internal.hppc.LongHashSet;

/**
 * Splits a source into values by walking the dictionary's edges, without a JSON parser.
 *
 * <p>A layout is a sequence of edges. An arbitrary walk could repeat a key or omit a coordinate, so
 * only layouts that {@link StructureParser} has accepted under the current mapping match. They are
 * remembered by a 64-bit hash with a random seed.
 */
final class LayoutMatcher {
  private static final int MAX_LAYOUT_COUNT = 4096;

  private final Column root;
  private final long initialHash = ThreadLocalRandom.current().nextLong();
  private final LongHashSet acceptedLayouts = new LongHashSet();

  /** Excludes the columns of earlier mappings, whose edges can have the same text. */
  private final BitSet currentColumns = new BitSet();

  LayoutMatcher(Column root) {
    this.root = root;
  }

  static long extendHash(long hash, int edgeIndex) {
    long product = (hash + edgeIndex + 1) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 29);
  }

  long getInitialHash() {
    return initialHash;
  }

  void acceptColumn(Column column) {
    currentColumns.set(column.id());
  }

  void acceptLayout(long hash) {
    if (acceptedLayouts.size() == MAX_LAYOUT_COUNT) {
      acceptedLayouts.clear();
    }
    acceptedLayouts.add(hash);
  }

  /** Adds the source's values to the empty {@code document}, which is unusable on a mismatch. */
  boolean matchInto(ParsedDocument document) {
    byte[] text = document.buffer;
    int limit = document.sourceEnd;
    int offset = document.sourceStart;
    long hash = initialHash;
    Column column = root;
    while (offset >= 0) {
      int edgeIndex = findEdge(column, text, offset, limit);
      if (edgeIndex < 0) {
        return false;
      }
      Edge edge = column.edges().get(edgeIndex);
      hash = extendHash(hash, edgeIndex);
      column = edge.target();
      if (column.isRoot()) {
        return acceptedLayouts.contains(hash);
      }
      int start = offset + edge.text().length;
      offset =
          column.binding().quoted()
              ? ValueScanner.findStringEnd(text, start, limit)
              : ValueScanner.findUnquotedEnd(text, start, limit);
      document.addValue(column.binding(), start, offset, edgeIndex);
    }
    return false;
  }

  private int findEdge(Column column, byte[] text, int offset, int limit) {
    Choices<Edge> edges = column.edges();
    for (int index = 0; index < edges.size(); index++) {
      Edge edge = edges.get(index);
      if (edge.text().length > 0
          && ValueScanner.startsWith(text, offset, limit, edge.text())
          && canStartValue(edge.target(), text, offset + edge.text().length, limit)) {
        return index;
      }
    }
    return -1;
  }

  /** The text before a number is a prefix of the text before a string, array, object or null. */
  private boolean canStartValue(Column column, byte[] text, int offset, int limit) {
    if (column.isRoot() || offset == limit) {
      return column.isRoot() && offset == limit;
    }
    byte first = text[offset];
    return currentColumns.get(column.id())
        && (column.binding().quoted()
            || (first >= '-' && first <= '9')
            || first == 't'
            || first == 'f');
  }
}
