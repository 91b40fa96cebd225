package dev.convoy.index.packing;

import dev.convoy.index.document.BitReader;
import dev.convoy.index.document.BitWriter;
import dev.convoy.index.document.DocumentVariables;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/**
 * What a {@link RecordPacker} and its {@link RecordUnpacker}s have learned from the blocks so far.
 * It names no shard and needs no dictionary.
 *
 * <p>A document is a chain of shapes. A shape is a field with the widths of its variables, and each
 * field predicts the shape that follows it. A document may refer to a stored one, such as an
 * earlier event of the same device, whose values then predict its own.
 */
final class PackingModel {
  static final int MAX_SHAPE_COUNT = 512;

  // The symbols after a field.
  static final int END_SYMBOL = 0;
  static final int NEW_SUCCESSOR_SYMBOL = 1;
  static final int FIRST_SUCCESSOR_SYMBOL = 2;

  // The numbers of referenceTable.
  static final int UNSTORED_DOCUMENT = 0;
  static final int STORED_DOCUMENT = 1;
  static final int FIRST_REFERENCE = 2;

  private static final int MAX_STORED_BYTES = 8 << 20;
  private static final int MAX_STORED_DOCUMENT_BYTES = 16 << 10;
  private static final int SHAPE_HEAP_BYTES = 4 << 10;
  private static final int MAX_COPIED_BITS = 56;

  final FrequencyTable operationCountTable = new FrequencyTable();
  final FrequencyTable headerLengthTable = new FrequencyTable();
  final FrequencyTable referenceTable = new FrequencyTable();
  final FrequencyTable remainderTable = new FrequencyTable();
  final VariableModel sectionLength = VariableModel.createRepeatingNumber();

  /** Predict the first bytes of an operation's sections, such as its flags and its id's length. */
  final VariableModel[] sectionBytes = {
    VariableModel.createRepeatingNumber(), VariableModel.createRepeatingNumber()
  };

  /** Precedes a document's first field. */
  final Field start = new Field();

  final List<Shape> shapes = new ArrayList<>();

  private final List<Field> fields = new ArrayList<>();
  private final BitReader storedBits = new BitReader();

  /** For each document: the length of its shape ids, those ids, and its bits. */
  private final ByteWriter storedDocuments = new ByteWriter(1024);

  private int[] storedOffsets = new int[64];
  private int storedCount;
  private long documentNumber;

  /** A field of the documents of any shard. */
  static final class Field {
    final FrequencyTable successorTable = new FrequencyTable();
    Shape[] successors = {};

    private final long[] referenceValues = new long[DocumentVariables.MAX_VARIABLES_PER_STEP];

    /** The document for which {@link #referenceValues} holds. */
    private long referringDocument;

    void addSuccessor(Shape shape) {
      successors = ArrayUtil.growExact(successors, successors.length + 1);
      successors[successors.length - 1] = shape;
    }
  }

  /** {@code widths} is as in {@link DocumentVariables#getWidths}. */
  static final class Shape {
    final int id;
    final Field field;
    final long widths;
    final VariableModel[] variables;

    /** The packer's {@link DocumentVariables#getField}. */
    Object fieldKey = "";

    private Shape(int id, Field field, long widths) {
      this.id = id;
      this.field = field;
      this.widths = widths;
      int count = Long.BYTES - Long.numberOfLeadingZeros(widths) / Byte.SIZE;
      variables = new VariableModel[count];
      Arrays.setAll(
          variables,
          index ->
              new VariableModel((int) (widths >>> (Byte.SIZE * index)) & 0xFF, index == count - 1));
    }

    /** Field keys are interned. */
    @SuppressWarnings("ReferenceEquality")
    boolean matches(Object otherFieldKey, long otherWidths) {
      return widths == otherWidths && fieldKey == otherFieldKey;
    }
  }

  static void copyBits(BitReader input, BitWriter output, int bitCount) {
    for (int remaining = bitCount; remaining > 0; remaining -= MAX_COPIED_BITS) {
      int width = Math.min(remaining, MAX_COPIED_BITS);
      output.writeBits(input.readBits(width), width);
    }
  }

  /** Fields are numbered in the order of their first shapes. */
  Shape addShape(int fieldId, long widths) {
    if (shapes.size() == MAX_SHAPE_COUNT) {
      throw new CorruptDataException("packed records have over " + MAX_SHAPE_COUNT + " shapes");
    }
    if (fieldId == fields.size()) {
      fields.add(new Field());
    }
    shapes.add(new Shape(shapes.size(), fields.get(fieldId), widths));
    return shapes.getLast();
  }

  /** {@code reference} is a number of {@link #referenceTable}. */
  void startDocument(int reference) {
    documentNumber++;
    if (reference < FIRST_REFERENCE) {
      return;
    }
    byte[] stored = storedDocuments.array();
    var shapeIds = new ByteReader(stored);
    shapeIds.skip(storedOffsets[reference - FIRST_REFERENCE]);
    int bitsOffset = shapeIds.readVarInt() + shapeIds.position();
    storedBits.reset(stored, bitsOffset);
    while (shapeIds.position() < bitsOffset) {
      Shape shape = shapes.get(shapeIds.readVarInt());
      shape.field.referringDocument = documentNumber;
      int index = 0;
      for (VariableModel variable : shape.variables) {
        long value = variable.readLogged(storedBits);
        if (variable.usesReference()) {
          shape.field.referenceValues[index++] = value;
        }
      }
    }
  }

  /** {@code index} counts the variables of a shape that use a reference. */
  long getReferenceValue(Field field, int index) {
    return field.referringDocument == documentNumber
        ? field.referenceValues[index]
        : VariableModel.NO_REFERENCE;
  }

  long getHeapBytes() {
    return storedDocuments.array().length
        + (long) Integer.BYTES * storedOffsets.length
        + (long) SHAPE_HEAP_BYTES * shapes.size();
  }

  boolean isFull() {
    return storedDocuments.length() > MAX_STORED_BYTES - MAX_STORED_DOCUMENT_BYTES;
  }

  /**
   * Returns the number of {@link #referenceTable} that refers to the document from now on.
   *
   * @param shapeIds a varint for each of its shapes that has variables
   */
  int storeDocument(ByteWriter shapeIds, byte[] bits, int offset, int bitCount) {
    if (isFull()) {
      throw new CorruptDataException("packed records store over " + MAX_STORED_BYTES + " bytes");
    }
    storedOffsets = ArrayUtil.grow(storedOffsets, storedCount + 1);
    storedOffsets[storedCount] = storedDocuments.length();
    storedDocuments.writeVarLong(shapeIds.length());
    storedDocuments.writeBytes(shapeIds.array(), 0, shapeIds.length());
    storedDocuments.writeBytes(bits, offset, Math.ceilDiv(bitCount, Byte.SIZE));
    return FIRST_REFERENCE + storedCount++;
  }
}
