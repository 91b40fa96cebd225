package dev.convoy.index.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.index.document.Binding;
import dev.convoy.index.document.BitWriter;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.document.SplitSource;
import dev.convoy.index.rows.IntegerColumnWriter.PreparedColumn;
import dev.convoy.model.Branch;
import dev.convoy.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the rows of one file into blocks, in one pass. It holds one block and the dictionary,
 * which has text of the added rows only. Equal rows give equal bytes. Not thread-safe.
 */
public final class RowBlockWriter {
  public static final int MAX_ROW_COUNT = 128;

  /** A block ends with the row that reaches this. */
  public static final int MAX_SOURCE_BYTES = 512 << 10;

  private static final int MAX_TEMPLATE_BYTES = 48 << 10;

  /** Reading one row can decompress all literals and shapes of its block. */
  private static final int MAX_LITERAL_BYTES = 16 << 10;

  /** The years 2001 to 2286 in epoch milliseconds. */
  private static final long MIN_TIMESTAMP = 1_000_000_000_000L;

  private static final long MAX_TIMESTAMP = 10 * MIN_TIMESTAMP;

  private final List<ColumnBuffer> columns = new ArrayList<>();
  private final DictionaryBudget templateBudget = new DictionaryBudget(MAX_TEMPLATE_BYTES);

  /** {@link Binding#readFrom} interns its results. */
  private final IdentityHashMap<Binding, FieldWriter> fields = new IdentityHashMap<>();

  private final FieldWriter ids = new FieldWriter(null, columns, templateBudget);
  private final WordList.Builder words = new WordList.Builder();
  private final ShapeWriter shapes = new ShapeWriter();
  private final Map<Branch, Integer> branches = new LinkedHashMap<>();

  // The current block.
  private final long[] shapeIndexes = new long[MAX_ROW_COUNT];
  private final long[] branchIndexes = new long[MAX_ROW_COUNT];
  private final long[] versions = new long[MAX_ROW_COUNT];
  private final long[] seqNos = new long[MAX_ROW_COUNT];
  private int rowCount;
  private long sourceBytes;
  private long literalBytes;

  /** Adds {@code row} to the current block, which must not be {@link #isFull}. */
  public void addRow(Row row) {
    byte[] text = row.source().getBytes();
    addId(row.id());
    SplitSource source = row.source();
    int offset = 0;
    FieldWriter field = ids;
    for (int index = 0; index < source.getValueCount(); index++) {
      int start = source.getStart(index);
      field = getNextField(field, source.getBinding(index));
      int column = addValue(field, text, start, source.getEnd(index));
      shapes.addEdge(column, text, offset, start);
      offset = source.getEnd(index);
    }
    shapes.addEdge(RowDictionary.END_COLUMN, text, offset, text.length);
    finishRow(row.seqNo(), row.branch(), row.version(), text.length);
  }

  /**
   * Adds a logged document, with the same result as for its {@link Row}. Most values go from the
   * log's variables to those of the row without becoming text.
   */
  public void addRow(
      long seqNo, Branch branch, long version, @Nullable String id, SplitSource.Cursor source) {
    addId(id);
    FieldWriter field = ids;
    int length = 0;
    byte[] edge = source.readEdge();
    for (Binding binding = source.openValue(); binding != null; binding = source.openValue()) {
      field = getNextField(field, binding);
      int valueLength = field.tryTranscodeValue(source);
      int column;
      if (valueLength != TemplateTranscoder.MISMATCH) {
        column = field.getLastColumnIndex();
      } else {
        BytesRef text = source.readText();
        valueLength = text.length;
        column = addValue(field, text.bytes, text.offset, text.offset + text.length);
        if (columns.get(column).getVariableCount() >= 0) {
          field.learnTranscoding(source);
        }
      }
      shapes.addEdge(column, edge);
      length += edge.length + valueLength;
      edge = source.readEdge();
    }
    shapes.addEdge(RowDictionary.END_COLUMN, edge);
    finishRow(seqNo, branch, version, length + edge.length);
  }

  private void addId(@Nullable String id) {
    if (id != null) {
      byte[] bytes = id.getBytes(UTF_8);
      shapes.addEdge(addValue(ids, bytes, 0, bytes.length), bytes, 0, 0);
    }
  }

  private void finishRow(long seqNo, Branch branch, long version, int sourceLength) {
    shapeIndexes[rowCount] = shapes.finishShape();
    branchIndexes[rowCount] = branches.computeIfAbsent(branch, _ -> branches.size());
    versions[rowCount] = version;
    seqNos[rowCount++] = seqNo;
    sourceBytes += sourceLength;
  }

  /** Returns the number of rows in the current block. */
  public int getRowCount() {
    return rowCount;
  }

  public boolean isFull() {
    return rowCount == MAX_ROW_COUNT
        || sourceBytes >= MAX_SOURCE_BYTES
        || literalBytes + shapes.getLocalShapeBytes() >= MAX_LITERAL_BYTES;
  }

  /** Returns the current block, which must have a row, and starts the next. */
  public byte[] finishBlock() {
    var literals = new ByteWriter(Math.toIntExact(literalBytes));
    BitWriter integers = encodeColumns(literals);
    var output = new ByteWriter(4096);
    output.writeVarLong(rowCount - 1L);
    shapes.finishBlock(output);
    CompressedBlock.writeTo(output, literals.array(), literals.length());
    integers.copyTo(output);
    byte[] block = Arrays.copyOf(output.array(), output.length() + Integer.BYTES);
    BitUtil.VH_LE_INT.set(block, output.length(), computeChecksum(block, 0, output.length()));
    rowCount = 0;
    sourceBytes = 0;
    literalBytes = 0;
    return block;
  }

  /** Returns a number that changes whenever {@link #finishDictionary} does. */
  public int getDictionaryEntryCount() {
    int count = branches.size() + words.getWordCount() + shapes.getEntryCount();
    for (ColumnBuffer column : columns) {
      count += 1 + column.getTemplateCount();
    }
    return count;
  }

  /** Returns the {@link RowDictionary} of the finished blocks. */
  public byte[] finishDictionary() {
    var content = new ByteWriter(4096);
    content.writeVarLong(branches.size());
    branches.keySet().forEach(branch -> branch.writeTo(content));
    content.writeVarLong(columns.size());
    columns.forEach(column -> column.writeDefinition(content));
    words.writeTo(content);
    shapes.writeDictionary(content);
    var output = new ByteWriter(content.length());
    CompressedBlock.writeTo(output, content.array(), content.length());
    return output.toByteArray();
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private FieldWriter getNextField(FieldWriter previous, Binding binding) {
    FieldWriter next = previous.successor;
    if (!next.hasBinding(binding)) {
      next =
          previous.otherSuccessor.hasBinding(binding) ? previous.otherSuccessor : getField(binding);
      previous.otherSuccessor = previous.successor;
      previous.successor = next;
    }
    return next;
  }

  private FieldWriter getField(Binding binding) {
    FieldWriter field = fields.get(binding);
    if (field == null) {
      field = new FieldWriter(binding, columns, templateBudget);
      fields.put(binding, field);
    }
    return field;
  }

  /** Returns the index of the value's column. */
  private int addValue(FieldWriter field, byte[] text, int start, int end) {
    ColumnBuffer column = field.addWithTemplate(text, start, end);
    if (column != null) {
      return column.getIndex();
    }
    var codes = new ByteWriter((end - start) / 2);
    if (words.encodeText(text, start, end, codes)) {
      literalBytes += codes.length();
      return field.addLiteral(RowDictionary.WORDS, codes.array(), 0, codes.length()).getIndex();
    }
    literalBytes += end - start;
    return field.addLiteral(RowDictionary.LITERAL, text, start, end).getIndex();
  }

  /** Empties the columns. Sequence numbers are predicted from the first column of timestamps. */
  private BitWriter encodeColumns(ByteWriter literals) {
    var output = new BitWriter();
    var writer = new IntegerColumnWriter();
    List<ColumnBuffer> used =
        columns.stream().filter(column -> column.getValueCount() > 0).toList();
    output.writeGamma(used.size());
    List<long[]> parts = new ArrayList<>();
    int nextIndex = 0;
    int previousCount = rowCount;
    for (ColumnBuffer column : used) {
      output.writeGamma(column.getIndex() - nextIndex);
      output.writeGamma(column.getValueCount() == previousCount ? 0 : column.getValueCount());
      nextIndex = column.getIndex() + 1;
      previousCount = column.getValueCount();
      parts.addAll(column.takeValues(literals));
    }
    int timestampIndex = findTimestamps(parts);
    output.writeGamma(timestampIndex + 1);
    for (long[] values : List.of(shapeIndexes, branchIndexes, versions)) {
      parts.add(Arrays.copyOf(values, rowCount));
    }
    List<PreparedColumn> prepared = new ArrayList<>();
    parts.forEach(part -> prepared.add(writer.prepareColumn(part)));
    prepared.add(
        writer.prepareColumn(
            Arrays.copyOf(seqNos, rowCount),
            timestampIndex < 0
                ? IntegerColumnReader.INDEXES
                : row -> parts.get(timestampIndex)[row]));
    prepared.forEach(column -> writer.writeColumn(column, output));
    return output;
  }

  private int findTimestamps(List<long[]> parts) {
    for (int index = 0; index < parts.size(); index++) {
      long[] values = parts.get(index);
      if (values.length == rowCount && values[0] >= MIN_TIMESTAMP && values[0] < MAX_TIMESTAMP) {
        return index;
      }
    }
    return -1;
  }
}
