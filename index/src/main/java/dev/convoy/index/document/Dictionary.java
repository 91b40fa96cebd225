package dev.convoy.index.document;

import dev.convoy.model.ByteReader;
import dev.convoy.model.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A shard's append-only compression dictionary, built from the definitions in its log.
 *
 * <p>A source alternates between structural text (keys, punctuation, whitespace) and values. The
 * dictionary is a graph: a {@link Column} stands for the values of one field, and an {@link Edge}
 * holds the structural text between two columns. A document is a walk that starts and ends at the
 * root column, so optional fields and arrays add edges instead of multiplying layouts.
 */
final class Dictionary {
  /** Followed by a {@link Binding}. Columns are numbered in order of definition. */
  static final int DEFINE_COLUMN = 1;

  /** Followed by the source column, the target column and the text. */
  static final int DEFINE_EDGE = 2;

  /** Followed by the column and the template (see {@link Templates}). */
  static final int DEFINE_TEMPLATE = 3;

  /** Followed by the epoch second that timestamps are relative to. Occurs at most once. */
  static final int DEFINE_TIME_BASE = 4;

  /** Followed by the column and a word (see {@link WordSequence}). */
  static final int DEFINE_WORD = 5;

  /** As an edge's text or a template: the operation's literal section holds the bytes. */
  static final byte[] INLINE = new byte[0];

  /** The heap of a column without entries. */
  static final int COLUMN_BYTES = 320;

  /** A dictionary may reach this size even if the node's budget is exhausted. */
  private static final int GUARANTEED_BYTES = 16 << 10;

  private static final int ENTRY_OVERHEAD_BYTES = 24;

  private final List<Column> columns = new ArrayList<>();
  private final Column root = addColumn(new Binding(Binding.Role.VALUE, false, -1, List.of()));
  private volatile long timeBaseSeconds = IsoTimestamps.INVALID;
  private long heapBytes;
  private long wordHeapBytes;
  private BooleanSupplier hasBudget = () -> true;

  /** Applies the definitions that operation {@code seqNo} carries. */
  void applyDefinitions(ByteReader input, long seqNo) {
    while (input.remaining() > 0) {
      int start = input.position();
      int tag = input.readByte();
      switch (tag) {
        case DEFINE_COLUMN -> addColumn(Binding.readFrom(input));
        case DEFINE_EDGE ->
            readColumn(input).edges.add(new Edge(readColumn(input), readText(input)), seqNo);
        case DEFINE_TEMPLATE -> readColumn(input).templates.add(readText(input), seqNo);
        case DEFINE_TIME_BASE -> timeBaseSeconds = input.readZigZag();
        case DEFINE_WORD -> addWord(readColumn(input), input);
        default ->
            throw new CorruptDataException("unknown definition " + tag + " at seqNo " + seqNo);
      }
      heapBytes += tag == DEFINE_WORD ? 0 : ENTRY_OVERHEAD_BYTES + input.position() - start;
    }
  }

  /** Returns an empty dictionary with the same budget. */
  Dictionary createSuccessor() {
    var successor = new Dictionary();
    successor.hasBudget = hasBudget;
    return successor;
  }

  Column getRoot() {
    return root;
  }

  synchronized Column getColumn(int id) {
    return columns.get(id);
  }

  synchronized int getColumnCount() {
    return columns.size();
  }

  /** Returns {@link IsoTimestamps#INVALID} until the time base is defined. */
  long getTimeBaseSeconds() {
    return timeBaseSeconds;
  }

  /** Returns an estimate of the size in memory of all entries but words. */
  long getHeapBytes() {
    return heapBytes;
  }

  long getWordHeapBytes() {
    return wordHeapBytes;
  }

  void limitGrowth(BooleanSupplier hasNodeBudget) {
    hasBudget = hasNodeBudget;
  }

  /** Returns whether a writer may add entries that only improve the compression. */
  boolean mayGrow() {
    return heapBytes + wordHeapBytes < GUARANTEED_BYTES || hasBudget.getAsBoolean();
  }

  private void addWord(Column column, ByteReader input) {
    int length = input.readVarInt();
    column.vocabulary.addWord(input.array(), input.skip(length), length);
    wordHeapBytes += Integer.BYTES + length;
  }

  private static byte[] readText(ByteReader input) {
    return SharedText.internText(input.readByteArray());
  }

  private Column readColumn(ByteReader input) {
    return getColumn(input.readVarInt());
  }

  private synchronized Column addColumn(Binding binding) {
    var column =
        new Column(
            columns.size(), binding, new Choices<>(), new TemplateChoices(), new Vocabulary());
    columns.add(column);
    return column;
  }

  record Column(
      int id,
      Binding binding,
      Choices<Edge> edges,
      TemplateChoices templates,
      Vocabulary vocabulary) {
    boolean isRoot() {
      return id == 0;
    }
  }

  /** An inline edge has no text, and the operation names its target. */
  record Edge(Column target, byte[] text) {}
}
