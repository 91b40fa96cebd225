package dev.convoy.index.rows;

import dev.convoy.index.document.CompressedBlock;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/** Numbers the edges and shapes of rows. Those that the dictionary refuses stay in their block. */
final class ShapeWriter {
  private static final int PREFERRED_EDGE_COUNT = 128;
  private static final int PREFERRED_SHAPE_COUNT = 4;
  private static final int MAX_KNOWN_EDGE_COUNT = 4;
  private static final int MAX_TABLE_BYTES = 48 << 10;

  private final EntryTable edges = new EntryTable(PREFERRED_EDGE_COUNT);
  private final EntryTable shapes = new EntryTable(PREFERRED_SHAPE_COUNT);

  /** The shapes of the current block that the dictionary lacks, and then the current shape. */
  private ByteWriter pending = new ByteWriter(256);

  private int shapeStart;
  private int localShapeCount;

  /** By column plus 1, the first edges of the dictionary. Comparing them is faster than hashing. */
  private KnownEdge[][] knownEdges = new KnownEdge[0][];

  private record KnownEdge(byte[] text, int index) {}

  /** Adds an edge with all of {@code text}, which must never change. */
  @SuppressWarnings("ReferenceEquality") // An equal array with another identity is compared below.
  void addEdge(int column, byte[] text) {
    if (column + 1 < knownEdges.length) {
      for (KnownEdge edge : knownEdges[column + 1]) {
        if (edge.text == text) {
          pending.writeVarLong(edge.index + 1L);
          return;
        }
      }
    }
    addEdge(column, text, 0, text.length);
  }

  void addEdge(int column, byte[] text, int start, int end) {
    if (column + 1 < knownEdges.length) {
      for (KnownEdge edge : knownEdges[column + 1]) {
        if (edge.text.length == end - start
            && Arrays.equals(edge.text, 0, edge.text.length, text, start, end)) {
          pending.writeVarLong(edge.index + 1L);
          return;
        }
      }
    }
    int edgeStart = pending.length();
    pending.writeVarLong(0);
    pending.writeVarLong(column + 1L);
    pending.writeVarLong(end - start);
    pending.writeBytes(text, start, end - start);
    int index = edges.findOrAdd(pending, edgeStart + 1);
    if (index >= 0) {
      pending.truncate(edgeStart);
      pending.writeVarLong(index + 1L);
      rememberEdge(column + 1, text, start, end, index);
    }
  }

  /** Returns a number that grows whenever the dictionary does. */
  int getEntryCount() {
    return edges.entries.size() + shapes.entries.size();
  }

  private void rememberEdge(int slot, byte[] text, int start, int end, int index) {
    if (slot >= knownEdges.length) {
      int oldLength = knownEdges.length;
      knownEdges = Arrays.copyOf(knownEdges, 2 * slot + 1);
      Arrays.fill(knownEdges, oldLength, knownEdges.length, new KnownEdge[0]);
    }
    int count = knownEdges[slot].length;
    if (count < MAX_KNOWN_EDGE_COUNT) {
      knownEdges[slot] = Arrays.copyOf(knownEdges[slot], count + 1);
      knownEdges[slot][count] =
          new KnownEdge(
              end - start == text.length ? text : Arrays.copyOfRange(text, start, end), index);
    }
  }

  /** Returns the shape's index in the dictionary, or the complement of its index in the block. */
  int finishShape() {
    int index = shapes.findOrAdd(pending, shapeStart);
    if (index >= 0) {
      pending.truncate(shapeStart);
      return index;
    }
    shapeStart = pending.length();
    return ~localShapeCount++;
  }

  int getLocalShapeBytes() {
    return shapeStart;
  }

  void finishBlock(ByteWriter output) {
    CompressedBlock.writeTo(output, pending.array(), pending.length());
    pending = new ByteWriter(256);
    shapeStart = 0;
    localShapeCount = 0;
  }

  void writeDictionary(ByteWriter output) {
    edges.writeTo(output);
    shapes.writeTo(output);
  }

  private static final class EntryTable {
    private final BytesRefHash entries = new BytesRefHash();
    private final DictionaryBudget budget = new DictionaryBudget(MAX_TABLE_BYTES);
    private final int preferredCount;

    EntryTable(int preferredCount) {
      this.preferredCount = preferredCount;
    }

    /** Returns the index of the entry at the end of {@code buffer}, or -1 if it is refused. */
    int findOrAdd(ByteWriter buffer, int start) {
      var entry = new BytesRef(buffer.array(), start, buffer.length() - start);
      return budget.findOrAdd(entries, entry, entries.size() < preferredCount);
    }

    void writeTo(ByteWriter output) {
      output.writeVarLong(entries.size());
      var entry = new BytesRef();
      for (int index = 0; index < entries.size(); index++) {
        entries.get(index, entry);
        output.writeBytes(entry.bytes, entry.offset, entry.length);
      }
    }
  }
}
