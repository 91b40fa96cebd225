package dev.convoy.index.packing;

import dev.convoy.index.document.BitReader;
import dev.convoy.index.document.DocumentVariables;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.packing.PackingModel.Field;
import dev.convoy.index.packing.PackingModel.Shape;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordCursor;
import java.util.IdentityHashMap;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Packs batches of records, of any shards, into a sequence of blocks. One {@link RecordUnpacker}
 * must read the blocks in order. After an exception the packer is unusable. Not thread-safe.
 */
public final class RecordPacker {
  /** The most record bytes in one block. */
  public static final int MAX_BLOCK_BYTES = 2 << 20;

  /** A variable of this width can identify an entity that several documents describe. */
  private static final int MIN_KEY_WIDTH = 17;

  /** The next packer tries another key if fewer than one in this many documents had a reference. */
  private static final int MAX_DOCUMENTS_PER_REFERENCE = 20;

  private final PackingModel model = new PackingModel();
  private final SymbolWriter output = new SymbolWriter();
  private final DocumentVariables document = new DocumentVariables();
  private final BitReader remainder = new BitReader();
  private final ByteWriter shapeIds = new ByteWriter(64);
  private final IdentityHashMap<Object, Integer> fieldIds = new IdentityHashMap<>();
  private final LongIntHashMap referencesByKey = new LongIntHashMap();

  /** Which of a document's variables of at least {@link #MIN_KEY_WIDTH} bits is its key. */
  private final int keyIndex;

  private long referenceCount;

  public RecordPacker() {
    this(0);
  }

  private RecordPacker(int keyIndex) {
    this.keyIndex = keyIndex;
  }

  /** Returns a packer for a new sequence of similar records. */
  public RecordPacker createSuccessor() {
    if (referencesByKey.isEmpty()) {
      return new RecordPacker();
    }
    boolean isKeyUseful = referenceCount * MAX_DOCUMENTS_PER_REFERENCE >= referencesByKey.size();
    return new RecordPacker(isKeyUseful ? keyIndex : keyIndex + 1);
  }

  /** Returns whether later documents can no longer be referred to. */
  public boolean isFull() {
    return model.isFull();
  }

  /**
   * Adds the remaining records of {@code batch} to the open block.
   *
   * @param decoder preferably one that has scanned them. It affects only the block's size.
   */
  public void addBatch(RecordCursor batch, RecordDecoder decoder) {
    byte[] bytes = batch.array();
    while (batch.next()) {
      int headerOffset = skipVarint(bytes, skipVarint(bytes, batch.recordOffset()));
      output.writeNumber(model.operationCountTable, batch.operationCount());
      output.writeNumber(model.headerLengthTable, batch.bodyOffset() - headerOffset);
      output.headers.writeBytes(bytes, headerOffset, batch.bodyOffset() - headerOffset);
      Operation.forEachInRecord(batch, operation -> addOperation(bytes, operation, decoder));
    }
    output.writeNumber(model.operationCountTable, 0);
  }

  /** Returns an estimate. */
  public long getHeapBytes() {
    return model.getHeapBytes() + referencesByKey.ramBytesUsed() + output.getHeapBytes();
  }

  public byte[] finishBlock() {
    return output.finishBlock();
  }

  /** The unpacker writes these lengths again, in their shortest form. */
  private static int skipVarint(byte[] bytes, int offset) {
    int last = offset;
    while (bytes[last] < 0) {
      last++;
    }
    if (last > offset && bytes[last] == 0) {
      throw new CorruptDataException("the varint at offset " + offset + " has a leading zero");
    }
    return last + 1;
  }

  private void addOperation(byte[] bytes, Operation operation, RecordDecoder decoder) {
    int bitsOffset = operation.bitStreamOffset();
    addSections(bytes, skipVarint(bytes, operation.offset()), bitsOffset);
    document.splitOperation(decoder, operation);
    long key = findKey();
    int reference =
        referencesByKey.getOrDefault(
            key,
            key < 0 || isFull() ? PackingModel.UNSTORED_DOCUMENT : PackingModel.STORED_DOCUMENT);
    output.writeNumber(model.referenceTable, reference);
    model.startDocument(reference);
    int bitCount = document.getBitCount(addSteps());
    addRemainder(bytes, (long) bitsOffset * Byte.SIZE + bitCount, operation.endOffset());
    if (reference == PackingModel.STORED_DOCUMENT) {
      referencesByKey.put(key, model.storeDocument(shapeIds, bytes, bitsOffset, bitCount));
    } else if (reference != PackingModel.UNSTORED_DOCUMENT) {
      referenceCount++;
    }
  }

  private void addSections(byte[] bytes, int start, int end) {
    model.sectionLength.writePacked(output, end - start, VariableModel.NO_REFERENCE);
    int predictedCount = Math.min(end - start, model.sectionBytes.length);
    for (int index = 0; index < predictedCount; index++) {
      model.sectionBytes[index].writePacked(
          output, bytes[start + index] & 0xFF, VariableModel.NO_REFERENCE);
    }
    output.bytes.writeBytes(bytes, start + predictedCount, end - start - predictedCount);
  }

  /** Adds the bits that follow the steps, unless they only pad the last byte. */
  private void addRemainder(byte[] bytes, long bitOffset, int endOffset) {
    int bitCount = (int) ((long) endOffset * Byte.SIZE - bitOffset);
    boolean isPadding =
        bitCount < Byte.SIZE && (bytes[endOffset - 1] & 0xFF) >>> (Byte.SIZE - bitCount) == 0;
    output.writeNumber(model.remainderTable, isPadding ? 0 : bitCount);
    if (!isPadding) {
      remainder.reset(bytes, (int) (bitOffset / Byte.SIZE));
      remainder.readBits((int) (bitOffset % Byte.SIZE));
      PackingModel.copyBits(remainder, output.bits, bitCount);
    }
  }

  /** Returns the document's key, or -1. */
  private long findKey() {
    int valueIndex = 0;
    int candidateCount = 0;
    for (int step = 0; step < document.getStepCount(); step++) {
      for (long widths = document.getWidths(step); widths != 0; widths >>>= Byte.SIZE) {
        int width = (int) widths & 0xFF;
        if (width >= MIN_KEY_WIDTH
            && width != DocumentVariables.GAMMA
            && candidateCount++ == keyIndex) {
          return document.getValue(valueIndex);
        }
        valueIndex++;
      }
    }
    return -1;
  }

  /** Returns the number of steps that the model had room for. */
  private int addSteps() {
    shapeIds.truncate(0);
    Field field = model.start;
    int valueIndex = 0;
    int step = 0;
    for (; step < document.getStepCount(); step++) {
      Shape shape = writeShape(field, document.getField(step), document.getWidths(step));
      if (shape == null) {
        break;
      }
      field = shape.field;
      if (shape.widths != 0) {
        shapeIds.writeVarLong(shape.id);
      }
      int referenceIndex = 0;
      for (VariableModel variable : shape.variables) {
        variable.writePacked(
            output,
            document.getValue(valueIndex++),
            variable.usesReference()
                ? model.getReferenceValue(field, referenceIndex++)
                : VariableModel.NO_REFERENCE);
      }
    }
    output.writeSymbol(field.successorTable, PackingModel.END_SYMBOL);
    return step;
  }

  /** Returns null, and writes nothing, if the model has no room for the shape. */
  private @Nullable Shape writeShape(Field predecessor, Object fieldKey, long widths) {
    int symbol = PackingModel.FIRST_SUCCESSOR_SYMBOL;
    for (Shape shape : predecessor.successors) {
      if (shape.matches(fieldKey, widths)) {
        output.writeSymbol(predecessor.successorTable, symbol);
        return shape;
      }
      symbol++;
    }
    return symbol < FrequencyTable.SYMBOL_COUNT
            && model.shapes.size() < PackingModel.MAX_SHAPE_COUNT
        ? writeNewSuccessor(predecessor, fieldKey, widths)
        : null;
  }

  private Shape writeNewSuccessor(Field predecessor, Object fieldKey, long widths) {
    output.writeSymbol(predecessor.successorTable, PackingModel.NEW_SUCCESSOR_SYMBOL);
    int id =
        model.shapes.stream()
            .filter(shape -> shape.matches(fieldKey, widths))
            .mapToInt(shape -> shape.id)
            .findFirst()
            .orElse(model.shapes.size());
    output.bytes.writeVarLong(id);
    if (id == model.shapes.size()) {
      int fieldId = fieldIds.computeIfAbsent(fieldKey, _ -> fieldIds.size());
      output.bytes.writeVarLong(fieldId);
      output.bytes.writeVarLong(widths);
      model.addShape(fieldId, widths).fieldKey = fieldKey;
    }
    predecessor.addSuccessor(model.shapes.get(id));
    return model.shapes.get(id);
  }
}
