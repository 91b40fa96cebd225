package dev.convoy.index.packing;

import dev.convoy.index.document.BitWriter;
import dev.convoy.index.document.DocumentVariables;
import dev.convoy.index.packing.PackingModel.Field;
import dev.convoy.index.packing.PackingModel.Shape;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * Restores the batches in the blocks of one {@link RecordPacker}. A damaged or missing block gives
 * other bytes or an exception, so the caller must verify a checksum. Not thread-safe.
 */
public final class RecordUnpacker {
  private final PackingModel model = new PackingModel();
  private final ByteWriter records = new ByteWriter(1024);
  private final ByteWriter body = new ByteWriter(1024);
  private final ByteWriter sections = new ByteWriter(64);
  private final ByteWriter shapeIds = new ByteWriter(64);
  private final BitWriter bits = new BitWriter();
  private long remainingBytes;

  public List<byte[]> readBlock(byte[] block, int batchCount) {
    try {
      var input = new SymbolReader(block);
      remainingBytes = RecordPacker.MAX_BLOCK_BYTES;
      List<byte[]> batches = new ArrayList<>();
      while (batches.size() < batchCount) {
        reserveBytes(1);
        batches.add(readBatch(input));
      }
      return batches;
    } catch (IndexOutOfBoundsException malformed) {
      throw new CorruptDataException("malformed packed records: " + malformed.getMessage());
    }
  }

  /** Returns an estimate. */
  public long getHeapBytes() {
    return model.getHeapBytes() + records.array().length + body.array().length;
  }

  private byte[] readBatch(SymbolReader input) {
    records.truncate(0);
    for (int count; (count = input.readNumber(model.operationCountTable)) > 0; ) {
      int headerLength = input.readNumber(model.headerLengthTable);
      int headerOffset = input.headers.skip(headerLength);
      body.truncate(0);
      for (int index = 0; index < count; index++) {
        readOperation(input);
      }
      records.writeVarLong(body.length());
      records.writeVarLong(count);
      records.writeBytes(input.headers.array(), headerOffset, headerLength);
      records.writeBytes(body.array(), 0, body.length());
    }
    return records.toByteArray();
  }

  private void readOperation(SymbolReader input) {
    readSections(input);
    int reference = input.readNumber(model.referenceTable);
    model.startDocument(reference);
    readSteps(input);
    int bitCount = (int) bits.getBitCount();
    int remainderBitCount = input.readNumber(model.remainderTable);
    long length =
        sections.length()
            + Math.ceilDiv(bitCount + Integer.toUnsignedLong(remainderBitCount), Byte.SIZE);
    reserveBytes(1 + length);
    PackingModel.copyBits(input.bits, bits, remainderBitCount);
    body.writeVarLong(2 * length + (sections.length() > 0 ? 1 : 0));
    body.writeBytes(sections.array(), 0, sections.length());
    int bitsOffset = body.length();
    bits.copyTo(body);
    if (reference == PackingModel.STORED_DOCUMENT) {
      model.storeDocument(shapeIds, body.array(), bitsOffset, bitCount);
    }
  }

  private void readSections(SymbolReader input) {
    sections.truncate(0);
    int length = (int) model.sectionLength.readPacked(input, VariableModel.NO_REFERENCE);
    while (sections.length() < Math.min(length, model.sectionBytes.length)) {
      sections.writeByte(
          (int)
              model.sectionBytes[sections.length()].readPacked(input, VariableModel.NO_REFERENCE));
    }
    int restLength = length - sections.length();
    sections.writeBytes(input.bytes.array(), input.bytes.skip(restLength), restLength);
  }

  private void readSteps(SymbolReader input) {
    shapeIds.truncate(0);
    bits.truncate(0);
    Field field = model.start;
    for (int step = 0; step <= DocumentVariables.MAX_STEP_COUNT; step++) {
      int symbol = input.readSymbol(field.successorTable);
      if (symbol == PackingModel.END_SYMBOL) {
        return;
      }
      Shape shape =
          symbol == PackingModel.NEW_SUCCESSOR_SYMBOL
              ? readNewSuccessor(input, field)
              : field.successors[symbol - PackingModel.FIRST_SUCCESSOR_SYMBOL];
      field = shape.field;
      if (shape.widths != 0) {
        shapeIds.writeVarLong(shape.id);
      }
      int referenceIndex = 0;
      for (VariableModel variable : shape.variables) {
        long reference =
            variable.usesReference()
                ? model.getReferenceValue(field, referenceIndex++)
                : VariableModel.NO_REFERENCE;
        variable.writeLogged(bits, variable.readPacked(input, reference));
      }
    }
    throw new CorruptDataException(
        "a packed document has over " + DocumentVariables.MAX_STEP_COUNT + " steps");
  }

  private Shape readNewSuccessor(SymbolReader input, Field predecessor) {
    int id = input.bytes.readVarInt();
    if (id == model.shapes.size()) {
      model.addShape(input.bytes.readVarInt(), input.bytes.readVarLong());
    }
    predecessor.addSuccessor(model.shapes.get(id));
    return model.shapes.get(id);
  }

  private void reserveBytes(long byteCount) {
    remainingBytes -= byteCount;
    if (remainingBytes < 0) {
      throw new CorruptDataException(
          "a packed block holds over " + RecordPacker.MAX_BLOCK_BYTES + " bytes");
    }
  }
}
