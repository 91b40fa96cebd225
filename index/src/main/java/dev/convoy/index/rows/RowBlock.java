package dev.convoy.index.rows;

import static java.util.Objects.requireNonNull;

import dev.convoy.index.document.Binding;
import dev.convoy.index.document.BitReader;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.document.SplitSource;
import dev.convoy.index.document.ValueConverter;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.rows.RowDictionary.Column;
import dev.convoy.index.rows.RowDictionary.Edge;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Reads one block of a {@link RowBlockWriter}. It decodes only the requested rows, and is fastest
 * in ascending order. Malformed content throws {@link CorruptDataException}. Not thread-safe.
 */
public final class RowBlock {
  /** Exceeds the largest source, and so the value count of a column. */
  private static final int MAX_DECODED_SIZE = 40 << 20;

  private static final int SHAPE_SLOT_COUNT = 32;
  private static final int MAX_BULK_COUNT = 4096;
  private static final int TYPICAL_SOURCE_BYTES = 512;

  private final RowDictionary dictionary;
  private final int rowCount;
  private final List<Edge[]> localShapes = new ArrayList<>();
  private final ByteReader compressedLiterals;
  private final List<Values> usedColumns = new ArrayList<>();
  private final @Nullable Values[] valuesByColumn;
  private final IntegerColumn shapeIndexes;
  private final IntegerColumn branchIndexes;
  private final IntegerColumn versions;
  private final IntegerColumn seqNos;

  /** By column, the index of the first value that belongs to {@link #nextRow} or a later row. */
  private final int[] valueIndexes;

  private final byte[] valueText = new byte[ValueTemplates.MAX_VALUE_BYTES];
  private final BytesRef value = new BytesRef();
  private int nextRow;
  private byte @Nullable [] literals;

  /** Verifies the block's checksum. {@code bytes} must not change while the block is in use. */
  public RowBlock(RowDictionary dictionary, byte[] bytes, int offset, int length) {
    int contentLength = length - Integer.BYTES;
    if (contentLength <= 0
        || RowBlockWriter.computeChecksum(bytes, offset, contentLength)
            != (int) BitUtil.VH_LE_INT.get(bytes, offset + contentLength)) {
      throw new CorruptDataException("a row block of " + length + " bytes has a wrong checksum");
    }
    this.dictionary = dictionary;
    valuesByColumn = new Values[dictionary.getColumnCount()];
    valueIndexes = new int[dictionary.getColumnCount()];
    try {
      var input = new ByteReader(bytes, offset, contentLength);
      rowCount = Objects.checkIndex(input.readVarInt(), RowBlockWriter.MAX_ROW_COUNT) + 1;
      for (ByteReader shapes = CompressedBlock.readFrom(input); shapes.remaining() > 0; ) {
        localShapes.add(dictionary.readShape(shapes));
      }
      compressedLiterals = new ByteReader(bytes, input.position(), input.remaining());
      input.skip(input.readVarInt());
      var bits = new BitReader();
      bits.reset(bytes, input.position());
      var reader = new IntegerColumnReader(bits);
      IntegerColumn timestamps = openColumns(bits, reader);
      shapeIndexes = reader.readColumn(rowCount);
      branchIndexes = reader.readColumn(rowCount);
      versions = reader.readColumn(rowCount);
      seqNos = reader.readColumn(rowCount, timestamps);
      if (Math.ceilDiv(bits.skipBits(0), Byte.SIZE) != offset + contentLength) {
        throw new CorruptDataException("the columns of a row block do not fill it");
      }
    } catch (IndexOutOfBoundsException malformed) {
      throw createError(malformed);
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getSeqNo(int row) {
    return seqNos.getValue(Objects.checkIndex(row, rowCount));
  }

  public void copySeqNos(long[] target) {
    seqNos.copyTo(target, rowCount);
  }

  public Row readRow(int row) {
    try {
      return decodeRow(row);
    } catch (IndexOutOfBoundsException | DateTimeException malformed) {
      throw createError(malformed);
    }
  }

  /** Throws {@link CorruptDataException} unless {@code row} decodes to {@code expected}. */
  public void verifyRow(int row, Row expected) {
    if (!isRowEqual(row, expected)) {
      throw new CorruptDataException(
          "row " + row + " of a block differs from the document at seqNo " + expected.seqNo());
    }
  }

  /**
   * Returns whether {@link #readRow} would equal {@code expected}. It decodes the same text, but
   * compares each piece in place.
   */
  public boolean isRowEqual(int row, Row expected) {
    try {
      return getSeqNo(row) == expected.seqNo()
          && versions.getValue(row) == expected.version()
          && dictionary.getBranch((int) branchIndexes.getValue(row)).equals(expected.branch())
          && isContentEqual(row, expected.id(), expected.source());
    } catch (IndexOutOfBoundsException | DateTimeException malformed) {
      throw createError(malformed);
    }
  }

  /** Decodes all integers at once, which is faster if most rows will be read. */
  public void decodeIntegers() {
    for (Values values : usedColumns) {
      values.selectors = decodeColumn(values.selectors, values.count);
      Arrays.setAll(values.variables, index -> decodeColumn(values.variables[index], values.count));
    }
  }

  /**
   * Visits the values of {@code field} in all rows, as {@link SplitSource#visitValues} would.
   *
   * @param rowListener receives the index of each row before its values
   */
  public void visitField(
      Mapping mapping, MappedField field, IntConsumer rowListener, FieldVisitor visitor) {
    visitField(mapping, field, 0, rowCount, rowListener, visitor);
  }

  /** The same for the rows from {@code from} up to {@code to}. */
  public void visitField(
      Mapping mapping,
      MappedField field,
      int from,
      int to,
      IntConsumer rowListener,
      FieldVisitor visitor) {
    Objects.checkFromToIndex(from, to, rowCount);
    try {
      new FieldReader(mapping, field, visitor).visitRows(from, to, rowListener);
    } catch (IndexOutOfBoundsException | DateTimeException malformed) {
      throw createError(malformed);
    }
  }

  /** Returns the predictor of the sequence numbers. */
  private IntegerColumn openColumns(BitReader bits, IntegerColumnReader reader) {
    int columnIndex = -1;
    int valueCount = rowCount;
    for (int remaining = bits.readGamma(); remaining > 0; remaining--) {
      columnIndex += 1 + Objects.checkIndex(bits.readGamma(), valuesByColumn.length);
      int storedCount = Objects.checkIndex(bits.readGamma(), MAX_DECODED_SIZE);
      valueCount = storedCount == 0 ? valueCount : storedCount;
      usedColumns.add(new Values(columnIndex, dictionary.getColumn(columnIndex), valueCount));
      valuesByColumn[columnIndex] = usedColumns.getLast();
    }
    int timestampIndex = bits.readGamma() - 1;
    IntegerColumn timestamps = IntegerColumnReader.INDEXES;
    int partIndex = 0;
    for (Values values : usedColumns) {
      values.selectors = reader.readColumn(values.count);
      partIndex++;
      for (int index = 0; index < values.variables.length; index++) {
        values.variables[index] = reader.readColumn(values.count);
        timestamps = partIndex++ == timestampIndex ? values.variables[index] : timestamps;
      }
    }
    return timestamps;
  }

  private Row decodeRow(int row) {
    long seqNo = getSeqNo(row);
    var source = new ByteWriter(TYPICAL_SOURCE_BYTES);
    var ranges = new SplitSource.Builder();
    String id = null;
    for (Edge edge : enterRow(row)) {
      source.writeBytes(edge.text(), 0, edge.text().length);
      if (edge.column() == RowDictionary.END_COLUMN) {
        break;
      }
      Values values = getValues(edge.column());
      readValue(values, valueIndexes[edge.column()]++);
      Binding binding = values.column.binding();
      if (binding != null) {
        int start = Objects.checkIndex(source.length(), MAX_DECODED_SIZE);
        ranges.addValue(binding, start, start + value.length);
        source.writeBytes(value.bytes, value.offset, value.length);
      } else {
        id = new String(value.bytes, value.offset, value.length, StandardCharsets.UTF_8);
      }
    }
    nextRow = row + 1;
    return new Row(
        seqNo,
        dictionary.getBranch((int) branchIndexes.getValue(row)),
        versions.getValue(row),
        id,
        ranges.build(source.toByteArray()));
  }

  private boolean isContentEqual(int row, @Nullable String expectedId, SplitSource expected) {
    byte[] text = expected.getBytes();
    String id = null;
    int offset = 0;
    int valueCount = 0;
    for (Edge edge : enterRow(row)) {
      if (!hasTextAt(text, offset, edge.text(), 0, edge.text().length)) {
        return false;
      }
      offset += edge.text().length;
      if (edge.column() == RowDictionary.END_COLUMN) {
        break;
      }
      Values values = getValues(edge.column());
      readValue(values, valueIndexes[edge.column()]++);
      Binding binding = values.column.binding();
      if (binding == null) {
        id = new String(value.bytes, value.offset, value.length, StandardCharsets.UTF_8);
      } else if (valueCount < expected.getValueCount()
          && Objects.equals(binding, expected.getBinding(valueCount))
          && expected.getStart(valueCount) == offset
          && expected.getEnd(valueCount) == offset + value.length
          && hasTextAt(text, offset, value.bytes, value.offset, value.length)) {
        offset += value.length;
        valueCount++;
      } else {
        return false;
      }
    }
    nextRow = row + 1;
    return offset == text.length
        && valueCount == expected.getValueCount()
        && Objects.equals(id, expectedId);
  }

  private static boolean hasTextAt(byte[] text, int offset, byte[] part, int start, int length) {
    return length <= text.length - offset
        && Arrays.equals(text, offset, offset + length, part, start, start + length);
  }

  private static IntegerColumn decodeColumn(IntegerColumn column, int count) {
    long[] values = new long[count];
    column.copyTo(values, count);
    return index -> values[index];
  }

  /**
   * Moves {@link #valueIndexes} to {@code row} and returns its shape. The caller advances them and
   * then sets {@link #nextRow}, so that the next call starts over after a failure.
   */
  private Edge[] enterRow(int row) {
    if (row < nextRow) {
      Arrays.fill(valueIndexes, 0);
      nextRow = 0;
    }
    int firstSkippedRow = nextRow;
    nextRow = Integer.MAX_VALUE;
    if (firstSkippedRow < row) {
      skipRows(firstSkippedRow, row);
    }
    return resolveShape((int) shapeIndexes.getValue(row));
  }

  /** Counts the rows of each shape first, because a block has few shapes of many edges. */
  private void skipRows(int from, int to) {
    long[] shapes = new long[to];
    shapeIndexes.copyTo(shapes, to);
    int[] shapesBySlot = new int[SHAPE_SLOT_COUNT];
    int[] countsBySlot = new int[SHAPE_SLOT_COUNT];
    for (int row = from; row < to; row++) {
      int shape = (int) shapes[row];
      int slot = shape & (SHAPE_SLOT_COUNT - 1);
      if (shapesBySlot[slot] != shape) {
        skipValues(shapesBySlot[slot], countsBySlot[slot]);
        shapesBySlot[slot] = shape;
        countsBySlot[slot] = 0;
      }
      countsBySlot[slot]++;
    }
    for (int slot = 0; slot < SHAPE_SLOT_COUNT; slot++) {
      skipValues(shapesBySlot[slot], countsBySlot[slot]);
    }
  }

  private void skipValues(int shapeIndex, int skippedRowCount) {
    if (skippedRowCount > 0) {
      Edge[] shape = resolveShape(shapeIndex);
      for (int index = 0; index < shape.length - 1; index++) {
        valueIndexes[shape[index].column()] += skippedRowCount;
      }
    }
  }

  private Edge[] resolveShape(int index) {
    return index < 0 ? localShapes.get(~index) : dictionary.getShape(index);
  }

  private Values getValues(int column) {
    Values values = valuesByColumn[column];
    if (values == null) {
      throw new CorruptDataException("a row block lacks the values of column " + column);
    }
    return values;
  }

  /** Points {@link #value} at the text. */
  private void readValue(Values values, int index) {
    if (values.isLiteral()) {
      value.bytes = literals == null ? decompressLiterals() : literals;
      int[] offsets = requireNonNull(values.literalOffsets);
      value.offset = offsets[index];
      value.length = offsets[index + 1] - offsets[index];
      if (values.column.variableCount() == RowDictionary.WORDS) {
        var text = new ByteWriter(Math.min(4 * value.length, MAX_DECODED_SIZE));
        dictionary
            .getWords()
            .decodeText(new ByteReader(value.bytes, value.offset, value.length), text);
        value.bytes = text.array();
        value.offset = 0;
        value.length = text.length();
      }
    } else {
      value.bytes = valueText;
      value.offset = 0;
      value.length =
          ValueTemplates.formatValue(values.getTemplate(index), values.variables, index, valueText);
    }
  }

  private byte[] decompressLiterals() {
    ByteReader input =
        CompressedBlock.readFrom(
            new ByteReader(
                compressedLiterals.array(),
                compressedLiterals.position(),
                compressedLiterals.remaining()));
    for (Values values : usedColumns) {
      if (values.isLiteral()) {
        int[] offsets = new int[values.count + 1];
        IntegerColumn lengths =
            values.count > MAX_BULK_COUNT
                ? values.selectors
                : decodeColumn(values.selectors, values.count);
        for (int index = 0; index < values.count; index++) {
          offsets[index] = input.skip((int) lengths.getValue(index));
        }
        offsets[values.count] = input.position();
        values.literalOffsets = offsets;
      }
    }
    literals = input.array();
    return literals;
  }

  private static CorruptDataException createError(RuntimeException cause) {
    return new CorruptDataException("a row block is malformed: " + cause);
  }

  /** Converts the values of one field, and skips those of the others without decoding them. */
  private final class FieldReader {
    private final int[] shapesBySlot = new int[SHAPE_SLOT_COUNT];
    private final int[] @Nullable [] columnsBySlot = new int[SHAPE_SLOT_COUNT][];
    private final Mapping mapping;
    private final MappedField field;
    private final FieldVisitor visitor;
    private final ValueConverter converter = new ValueConverter(false);
    private final @Nullable Binding[] bindingsByColumn = new Binding[valuesByColumn.length];

    FieldReader(Mapping mapping, MappedField field, FieldVisitor visitor) {
      this.mapping = mapping;
      this.field = field;
      this.visitor = visitor;
      for (Values values : usedColumns) {
        Binding binding = values.column.binding();
        bindingsByColumn[values.columnIndex] = binding == null ? null : binding.selectTarget(field);
      }
    }

    void visitRows(int from, int to, IntConsumer rowListener) {
      long[] shapes = new long[rowCount];
      shapeIndexes.copyTo(shapes, rowCount);
      int[] nextValueIndexes = new int[valuesByColumn.length];
      for (int row = 0; row < to; row++) {
        if (row >= from) {
          rowListener.accept(row);
          converter.startDocument();
        }
        for (int column : listColumns((int) shapes[row])) {
          int valueIndex = nextValueIndexes[column]++;
          if (row >= from) {
            visitValue(requireNonNull(bindingsByColumn[column]), getValues(column), valueIndex);
          }
        }
      }
    }

    /** Returns the column of each value that a row of the shape has in the field. */
    private int[] listColumns(int shapeIndex) {
      int slot = shapeIndex & (SHAPE_SLOT_COUNT - 1);
      int[] columns = columnsBySlot[slot];
      if (columns == null || shapesBySlot[slot] != shapeIndex) {
        Edge[] shape = resolveShape(shapeIndex);
        columns = new int[shape.length];
        int count = 0;
        for (int index = 0; index < shape.length - 1; index++) {
          columns[count] = shape[index].column();
          count += bindingsByColumn[columns[count]] == null ? 0 : 1;
        }
        columns = Arrays.copyOf(columns, count);
        columnsBySlot[slot] = columns;
        shapesBySlot[slot] = shapeIndex;
      }
      return columns;
    }

    private void visitValue(Binding binding, Values values, int index) {
      double number = binding.takesNumbers(field) ? values.decodeNumber(index) : Double.NaN;
      if (Double.isNaN(number)) {
        readValue(values, index);
        converter.convertValue(
            mapping, binding, value.bytes, value.offset, value.offset + value.length, visitor);
      } else {
        converter.convertNumber(field, binding.role(), number, visitor);
      }
    }
  }

  /** One column's values in this block. */
  private static final class Values {
    final int columnIndex;
    final Column column;
    final int count;
    final IntegerColumn[] variables;

    /** The template indexes, or the lengths of literals. */
    IntegerColumn selectors = IntegerColumnReader.INDEXES;

    int @Nullable [] literalOffsets;

    Values(int columnIndex, Column column, int count) {
      this.columnIndex = columnIndex;
      this.column = column;
      this.count = count;
      variables = new IntegerColumn[Math.max(0, column.variableCount())];
    }

    boolean isLiteral() {
      return column.variableCount() < 0;
    }

    byte[] getTemplate(int index) {
      return column.templates()[(int) selectors.getValue(Objects.checkIndex(index, count))];
    }

    double decodeNumber(int index) {
      return isLiteral()
          ? Double.NaN
          : ValueTemplates.decodeNumber(getTemplate(index), variables, index);
    }
  }
}
