package dev.convoy.index.packing;

import dev.convoy.index.document.BitWriter;
import dev.convoy.index.document.DocumentVariables;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Restores the batches in the blocks of one {@link RecordPacker}. A damaged or missing block gives
 * other bytes or an exception, so the caller must verify a checksum. Not thread-safe.
 */
public final class RecordUnpacker {
  private final ByteWriter records = new ByteWriter(1024);
  private final ByteWriter body = new ByteWriter(1024);
  private final ByteWriter sections = new ByteWriter(64);
  private final BitWriter bits = new BitWriter();

  /** Null until the first block. */
  private @Nullable PackingModel currentModel;

  private long remainingBytes;

  public List<byte[]> readBlock(byte[] block, int batchCount) {
    try {
      var input = new SymbolReader(block);
      if (currentModel == null) {
        currentModel = new PackingModel(input.bytes.readVarInt());
      }
      remainingBytes = RecordPacker.MAX_BLOCK_BYTES;
      List<byte[]> batches = new ArrayList<>();
      while (batches.size() < batchCount) {
        reserveBytes(1);
        batches.add(readBatch(input, currentModel));
      }
      return batches;
    } catch (IndexOutOfBoundsException | ArithmeticException malformed) {
      throw new CorruptDataException("malformed packed records: " + malformed.getMessage());
    }
  }

  /** Returns an estimate. */
  public long getHeapBytes() {
    return (currentModel == null ? 0 : currentModel.getHeapBytes())
        + records.array().length
        + body.array().length;
  }

  private byte[] readBatch(SymbolReader input, PackingModel model) {
    model.selectStream(
        model.getStreamId() + BitUtil.zigZagDecode(input.readNumber(model.streamTable)));
    records.truncate(0);
    for (int count; (count = input.readNumber(model.operationCountTable)) > 0; ) {
      int headerLength = input.readNumber(model.headerLengthTable);
      int headerOffset = input.headers.skip(headerLength);
      body.truncate(0);
      for (int index = 0; index < count; index++) {
        readOperation(input, model);
      }
      records.writeVarLong(body.length());
      records.writeVarLong(count);
      records.writeBytes(input.headers.array(), headerOffset, headerLength);
      records.writeBytes(body.array(), 0, body.length());
    }
    return records.toByteArray();
  }

  private void readOperation(SymbolReader input, PackingModel model) {
    int sectionLength = input.readNumber(model.sectionLengthTable);
    if (sectionLength > 0) {
      readSections(input, model, sectionLength);
    }
    bits.truncate(0);
    Context first = model.startDocument(input.readNumber(model.referenceTable));
    int remainderBitCount =
        readVariables(input, model, first) == Context.END_SYMBOL
            ? 0
            : input.readNumber(model.remainderTable);
    long length = sectionLength + Math.ceilDiv(bits.getBitCount() + remainderBitCount, Byte.SIZE);
    reserveBytes(1 + length);
    bits.copyBits(input.bits, remainderBitCount);
    body.writeVarLong(2 * length + (sectionLength > 0 ? 1 : 0));
    if (sectionLength > 0) {
      body.writeBytes(sections.array(), 0, sectionLength);
    }
    bits.copyTo(body);
  }

  private void readSections(SymbolReader input, PackingModel model, int length) {
    sections.truncate(0);
    while (sections.length() < Math.min(length, model.sectionByteTables.length)) {
      sections.writeByte(input.readSymbol(model.sectionByteTables[sections.length()]));
    }
    int restLength = length - sections.length();
    sections.writeBytes(input.bytes.array(), input.bytes.skip(restLength), restLength);
  }

  /** Returns the symbol that ends the variables. */
  private int readVariables(SymbolReader input, PackingModel model, Context first) {
    Context context = first;
    // A variable has at most two definitions.
    for (int count = 0; count <= 3 * DocumentVariables.MAX_COUNT; count++) {
      int symbol = input.readSymbol(context);
      if (symbol >= Context.FIRST_TRANSITION_SYMBOL) {
        Transition transition = context.transitions[symbol];
        int recipe = context.recipes[symbol];
        long rawBits = input.bits.readBits(Transition.getRawBitCount(recipe));
        writeVariable(model, transition, decodeValue(model, transition, recipe, rawBits));
        context = transition.target;
      } else if (symbol == Context.DEFINITION_SYMBOL) {
        readDefinition(input.bytes, model, context);
      } else {
        return symbol;
      }
    }
    throw new CorruptDataException(
        "a packed document has over " + DocumentVariables.MAX_COUNT + " variables");
  }

  private static long decodeValue(
      PackingModel model, Transition transition, int recipe, long rawBits) {
    int offset = model.rowStart + transition.rowOffset;
    long word = (long) BitUtil.VH_LE_LONG.get(model.rows, offset);
    long value =
        Transition.decodeValue(
            recipe, rawBits, model.previousValues[transition.shapeId], word & transition.rowMask);
    BitUtil.VH_LE_LONG.set(model.rows, offset, word ^ ((word ^ value) & transition.rowMask));
    model.previousValues[transition.shapeId] = value;
    return value;
  }

  private void writeVariable(PackingModel model, Transition transition, long value) {
    long prefix = model.prefixes[transition.shapeId];
    int prefixWidth = Long.SIZE - 1 - Long.numberOfLeadingZeros(prefix);
    // The value replaces the prefix's leading one.
    bits.writeBits(prefix ^ (value ^ 1) << prefixWidth, prefixWidth + transition.width);
  }

  private static void readDefinition(ByteReader input, PackingModel model, Context context) {
    int tag = input.readVarInt();
    int shapeId = tag / 2;
    if (tag % 2 == 0) {
      long prefix = input.readVarLong();
      if (prefix <= 0) {
        throw new CorruptDataException("shape " + shapeId + " has the prefix " + prefix);
      }
      model.prefixes[shapeId] = prefix;
    } else {
      model.addTransition(
          context, shapeId, input.readVarInt(), input.readVarInt() - 1, input.readVarInt());
    }
  }

  private void reserveBytes(long byteCount) {
    remainingBytes -= byteCount;
    if (remainingBytes < 0) {
      throw new CorruptDataException(
          "a packed block holds over " + RecordPacker.MAX_BLOCK_BYTES + " bytes");
    }
  }
}
