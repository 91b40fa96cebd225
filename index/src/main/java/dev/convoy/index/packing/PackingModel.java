package dev.convoy.index.packing;

import dev.convoy.index.document.DocumentVariables;
import dev.convoy.model.CorruptDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a {@link RecordPacker} and its {@link RecordUnpacker}s have learned from the blocks so far.
 * It needs no dictionary.
 *
 * <p>A document is a walk through contexts, with one symbol per variable. The selectors before a
 * variable cost nothing, because each stream of batches remembers them by the variable's shape. A
 * row holds the latest values of the documents with one key, such as the events of a device.
 */
final class PackingModel {
  static final int MAX_SHAPE_COUNT = 2048;
  static final int MAX_CONTEXT_COUNT = 1024;
  static final int MAX_STREAM_COUNT = 512;
  static final int MAX_ROW_BYTES = 1024;

  // The numbers of referenceTable.
  static final int NO_ROW = 0;
  static final int NEW_ROW = 1;
  static final int FIRST_REFERENCE = 2;

  /** The prefix without bits, in the form of {@link DocumentVariables#getPrefix}. */
  private static final long EMPTY_PREFIX = 1;

  private static final int MAX_TOTAL_SYMBOL_COUNT = 128 << 10;
  private static final int MAX_TOTAL_ROW_BYTES = 8 << 20;
  private static final int CONTEXT_HEAP_BYTES = 1200;
  private static final int SYMBOL_HEAP_BYTES = 16;

  final FrequencyTable streamTable = createNumberTable();
  final FrequencyTable operationCountTable = createNumberTable();
  final FrequencyTable headerLengthTable = createNumberTable();
  final FrequencyTable sectionLengthTable = createNumberTable();
  final FrequencyTable referenceTable = createNumberTable();
  final FrequencyTable remainderTable = createNumberTable();

  /** Predict the first bytes of an operation's sections, such as its flags and its id's length. */
  final FrequencyTable[] sectionByteTables = {new FrequencyTable(256), new FrequencyTable(256)};

  /** By shape: the latest prefix in the current stream. */
  long[] prefixes = {};

  /** By shape. */
  long[] previousValues = {};

  /** Documents without a row write to the first. A spare word follows the last. */
  byte[] rows;

  /** The offset of the current document's row. */
  int rowStart;

  /** Contexts with an odd id belong to documents that refer to a row. */
  private final List<Context> contexts = new ArrayList<>(List.of(new Context(0), new Context(1)));

  private final List<long[]> prefixesByStream = new ArrayList<>(List.<long[]>of(prefixes));
  private final int rowBytes;
  private int streamId;
  private int rowCount = 1;
  private int symbolCount;

  PackingModel(int rowBytes) {
    if (rowBytes < 1 || rowBytes > MAX_ROW_BYTES) {
      throw new CorruptDataException("packed records have rows of " + rowBytes + " bytes");
    }
    this.rowBytes = rowBytes;
    rows = new byte[64 * rowBytes + Long.BYTES];
  }

  int getStreamId() {
    return streamId;
  }

  /** A stream takes the prefixes that it lacks from the previous one. */
  void selectStream(int id) {
    if (id == prefixesByStream.size() && id < MAX_STREAM_COUNT) {
      prefixesByStream.add(new long[0]);
    }
    long[] selected = prefixesByStream.get(id);
    if (selected.length < prefixes.length) {
      long[] extended = prefixes.clone();
      System.arraycopy(selected, 0, extended, 0, selected.length);
      selected = extended;
      prefixesByStream.set(id, extended);
    }
    streamId = id;
    prefixes = selected;
  }

  /** {@code reference} is a number of {@link #referenceTable}. Returns the first context. */
  Context startDocument(int reference) {
    if (reference >= FIRST_REFERENCE) {
      rowStart = Math.multiplyExact(reference - FIRST_REFERENCE + 1, rowBytes);
      return contexts.get(1);
    }
    rowStart = reference == NEW_ROW ? addRow() : 0;
    return contexts.getFirst();
  }

  /** Returns the number of {@link #referenceTable} that will refer to the next new row. */
  int getNextReference() {
    return FIRST_REFERENCE + rowCount - 1;
  }

  boolean isFull() {
    return (rowCount + 1) * rowBytes > MAX_TOTAL_ROW_BYTES;
  }

  /** Returns whether {@code source} can get another transition with a new shape and target. */
  boolean hasRoom(Context source) {
    return source.getSymbolCount() + Transition.MAX_CODE_COUNT <= FrequencyTable.MAX_SYMBOL_COUNT
        && symbolCount < MAX_TOTAL_SYMBOL_COUNT
        && previousValues.length < MAX_SHAPE_COUNT
        && contexts.size() < MAX_CONTEXT_COUNT;
  }

  /**
   * Shapes and pairs of contexts are numbered in the order of their first transitions. The first
   * pair exists from the start.
   *
   * @param rowOffset -1 if rows do not hold the variable
   */
  Transition addTransition(Context source, int shapeId, int width, int rowOffset, int pairId) {
    if (!hasRoom(source)
        || width > DocumentVariables.MAX_BITS
        || shapeId > previousValues.length
        || rowOffset >= rowBytes) {
      throw new CorruptDataException(
          "packed records cannot add shape %d of width %d at row offset %d to context %d"
              .formatted(shapeId, width, rowOffset, source.id));
    }
    if (shapeId == previousValues.length) {
      previousValues = Arrays.copyOf(previousValues, shapeId + 1);
      prefixes = Arrays.copyOf(prefixes, shapeId + 1);
      prefixes[shapeId] = EMPTY_PREFIX;
      prefixesByStream.set(streamId, prefixes);
    }
    while (pairId == contexts.size() / 2) {
      contexts.add(new Context(contexts.size()));
    }
    int parity = source.id % 2;
    Context target = contexts.get(2 * pairId + parity);
    var transition =
        new Transition(shapeId, width, rowOffset, parity == 1, target, source.getSymbolCount());
    source.addTransition(transition);
    symbolCount += transition.getCodeCount();
    return transition;
  }

  long getHeapBytes() {
    return rows.length
        + (long) Long.BYTES * prefixes.length * prefixesByStream.size()
        + (long) CONTEXT_HEAP_BYTES * contexts.size()
        + (long) SYMBOL_HEAP_BYTES * symbolCount;
  }

  private static FrequencyTable createNumberTable() {
    return new FrequencyTable(SymbolWriter.NUMBER_SYMBOL_COUNT);
  }

  private int addRow() {
    if (isFull()) {
      throw new CorruptDataException("packed records store over " + MAX_TOTAL_ROW_BYTES + " bytes");
    }
    int start = rowCount++ * rowBytes;
    if (start + rowBytes + Long.BYTES > rows.length) {
      rows = Arrays.copyOf(rows, Math.min(2 * rows.length, MAX_TOTAL_ROW_BYTES + Long.BYTES));
    }
    return start;
  }
}
