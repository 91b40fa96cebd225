package dev.convoy.index.rows;

import dev.convoy.index.document.Binding;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.model.Branch;
import dev.convoy.model.ByteReader;
import dev.convoy.model.CorruptDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the blocks of one {@link RowBlockWriter} share. Immutable.
 *
 * <p>A row is a <i>shape</i>, which is a list of edges, and one value per edge. An edge has the
 * source text before its value, and names the column that holds the value.
 */
public final class RowDictionary {
  /** The column of a shape's last edge, which has only text. */
  static final int END_COLUMN = -1;

  /** As a column's variable count: its values are stored as bytes, without templates. */
  static final int LITERAL = -1;

  /** Likewise, where the bytes are the codes of a {@link WordList}. */
  static final int WORDS = -2;

  private static final int ENTRY_HEAP_BYTES = 48;

  private final Branch[] branches;
  private final Column[] columns;
  private final Edge[] edges;
  private final Edge[][] shapes;
  private final WordList words;
  private final long heapBytes;

  private RowDictionary(ByteReader input) {
    long contentBytes = input.remaining();
    branches = new Branch[input.readCount()];
    Arrays.setAll(branches, _ -> Branch.readFrom(input));
    columns = new Column[input.readCount()];
    Arrays.setAll(columns, _ -> Column.readFrom(input));
    words = new WordList(input);
    edges = new Edge[input.readCount()];
    Arrays.setAll(edges, _ -> readEdge(input));
    shapes = new Edge[input.readCount()][];
    long shapeBytes = input.remaining();
    Arrays.setAll(shapes, _ -> readShape(input));
    long entryCount =
        Arrays.stream(columns).mapToLong(column -> 1L + column.templates.length).sum();
    heapBytes =
        contentBytes
            + Integer.BYTES * (shapeBytes + words.getWordCount())
            + ENTRY_HEAP_BYTES * (entryCount + edges.length + shapes.length);
  }

  /**
   * Reads the result of {@link RowBlockWriter#finishDictionary}. The caller verifies its checksum.
   */
  public static RowDictionary parse(byte[] bytes) {
    try {
      return new RowDictionary(CompressedBlock.readFrom(new ByteReader(bytes)));
    } catch (IndexOutOfBoundsException malformed) {
      throw new CorruptDataException("a row dictionary is malformed: " + malformed);
    }
  }

  /** Returns an estimate. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns whether every block that {@code earlier} decodes has the same rows with this one. */
  public boolean isExtensionOf(RowDictionary earlier) {
    return words.startsWith(earlier.words)
        && startsWith(branches, earlier.branches, Branch::equals)
        && startsWith(edges, earlier.edges, Edge::isEqualTo)
        && startsWith(
            shapes,
            earlier.shapes,
            (shape, other) ->
                shape.length == other.length && startsWith(shape, other, Edge::isEqualTo))
        && startsWith(
            columns,
            earlier.columns,
            (column, other) ->
                Objects.equals(column.binding, other.binding)
                    && column.variableCount == other.variableCount
                    && startsWith(column.templates, other.templates, Arrays::equals));
  }

  private static <T> boolean startsWith(T[] entries, T[] prefix, BiPredicate<T, T> matches) {
    return entries.length >= prefix.length
        && IntStream.range(0, prefix.length)
            .allMatch(index -> matches.test(entries[index], prefix[index]));
  }

  Branch getBranch(int index) {
    return branches[index];
  }

  WordList getWords() {
    return words;
  }

  int getColumnCount() {
    return columns.length;
  }

  Column getColumn(int index) {
    return columns[index];
  }

  Edge[] getShape(int index) {
    return shapes[index];
  }

  Edge[] readShape(ByteReader input) {
    List<Edge> shape = new ArrayList<>();
    do {
      int reference = input.readVarInt();
      shape.add(reference == 0 ? readEdge(input) : edges[reference - 1]);
    } while (shape.getLast().column != END_COLUMN);
    return shape.toArray(Edge[]::new);
  }

  private Edge readEdge(ByteReader input) {
    return new Edge(
        Objects.checkIndex(input.readVarInt(), columns.length + 1) - 1, input.readByteArray());
  }

  record Edge(int column, byte[] text) {
    private boolean isEqualTo(Edge other) {
      return column == other.column && Arrays.equals(text, other.text);
    }
  }

  /**
   * The values of one field whose templates have one number of variables.
   *
   * @param binding null for the column of explicit ids
   */
  record Column(@Nullable Binding binding, int variableCount, byte[][] templates) {
    private static Column readFrom(ByteReader input) {
      Binding binding = input.readBoolean() ? Binding.readFrom(input) : null;
      int variableCount = input.readByte() + WORDS;
      byte[][] templates = new byte[input.readCount()][];
      Arrays.setAll(templates, _ -> input.readByteArray());
      return new Column(binding, variableCount, templates);
    }
  }
}
