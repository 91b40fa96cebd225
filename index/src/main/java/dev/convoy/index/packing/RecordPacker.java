package dev.convoy.index.packing;

import dev.convoy.index.document.BitReader;
import dev.convoy.index.document.DocumentVariables;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordCursor;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.BitUtil;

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

  private final SymbolWriter output = new SymbolWriter();
  private final DocumentVariables document = new DocumentVariables();
  private final BitReader remainder = new BitReader();
  private final LongIntHashMap referencesByKey = new LongIntHashMap();

  /** By the identity hash of a decoder, which this packer must not keep in memory. */
  private final IntIntHashMap streamIds = new IntIntHashMap();

  private final RowLayout layout;
  private final PackingModel model;
  private final VariablePacker variables;

  /** Which of a document's variables of at least {@link #MIN_KEY_WIDTH} bits is its key. */
  private final int keyIndex;

  private long referenceCount;

  public RecordPacker() {
    this(0, new RowLayout());
  }

  private RecordPacker(int keyIndex, RowLayout layout) {
    this.keyIndex = keyIndex;
    this.layout = layout;
    model = new PackingModel(layout.getRowBytes());
    variables = new VariablePacker(model, layout, output);
    output.bytes.writeVarLong(layout.getRowBytes());
  }

  /** Returns a packer for a new sequence of similar records. */
  public RecordPacker createSuccessor() {
    if (referencesByKey.isEmpty()) {
      return new RecordPacker();
    }
    return hasUsefulKey()
        ? new RecordPacker(keyIndex, layout.createSuccessor())
        : new RecordPacker(keyIndex + 1, new RowLayout());
  }

  /** Returns whether later documents, or some of their variables, cannot be referred to. */
  public boolean isFull() {
    return model.isFull()
        || (layout.isInitialWidthTooSmall() && referenceCount > 0 && hasUsefulKey());
  }

  /**
   * Adds the remaining records of {@code batch} to the open block.
   *
   * @param decoder preferably one that has scanned them. It affects only the block's size.
   */
  public void addBatch(RecordCursor batch, RecordDecoder decoder) {
    selectStream(System.identityHashCode(decoder));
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

  private boolean hasUsefulKey() {
    return referenceCount * MAX_DOCUMENTS_PER_REFERENCE >= referencesByKey.size();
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

  private void selectStream(int decoderHash) {
    int id = streamIds.getOrDefault(decoderHash, streamIds.size());
    if (id == PackingModel.MAX_STREAM_COUNT) {
      id = decoderHash % PackingModel.MAX_STREAM_COUNT;
    } else {
      streamIds.put(decoderHash, id);
    }
    output.writeNumber(model.streamTable, BitUtil.zigZagEncode(id - model.getStreamId()));
    model.selectStream(id);
  }

  private void addOperation(byte[] bytes, Operation operation, RecordDecoder decoder) {
    int bitsOffset = operation.bitStreamOffset();
    addSections(bytes, skipVarint(bytes, operation.offset()), bitsOffset);
    document.splitOperation(decoder, operation);
    int reference = selectReference(findKey());
    output.writeNumber(model.referenceTable, reference);
    int variableCount = variables.writeVariables(document, model.startDocument(reference));
    long bitOffset = (long) bitsOffset * Byte.SIZE + document.getBitCount(variableCount);
    addRemainder(bytes, bitOffset, operation.endOffset());
  }

  private int selectReference(long key) {
    if (key < 0) {
      return PackingModel.NO_ROW;
    }
    int slot = referencesByKey.indexOf(key);
    if (referencesByKey.indexExists(slot)) {
      referenceCount++;
      return referencesByKey.indexGet(slot);
    }
    if (isFull()) {
      return PackingModel.NO_ROW;
    }
    referencesByKey.indexInsert(slot, key, model.getNextReference());
    return PackingModel.NEW_ROW;
  }

  private void addSections(byte[] bytes, int start, int end) {
    output.writeNumber(model.sectionLengthTable, end - start);
    if (end > start) {
      int predictedCount = Math.min(end - start, model.sectionByteTables.length);
      for (int index = 0; index < predictedCount; index++) {
        output.writeSymbol(model.sectionByteTables[index], bytes[start + index] & 0xFF);
      }
      output.bytes.writeBytes(bytes, start + predictedCount, end - start - predictedCount);
    }
  }

  /** Adds the bits that follow the variables, unless they only pad the last byte. */
  private void addRemainder(byte[] bytes, long bitOffset, int endOffset) {
    int bitCount = (int) ((long) endOffset * Byte.SIZE - bitOffset);
    if (bitCount < Byte.SIZE && (bytes[endOffset - 1] & 0xFF) >>> (Byte.SIZE - bitCount) == 0) {
      output.writeSymbol(variables.lastContext, Context.END_SYMBOL);
      return;
    }
    output.writeSymbol(variables.lastContext, Context.REMAINDER_SYMBOL);
    output.writeNumber(model.remainderTable, bitCount);
    remainder.reset(bytes, (int) (bitOffset / Byte.SIZE));
    var _ = remainder.skipBits(bitOffset % Byte.SIZE);
    output.bits.copyBits(remainder, bitCount);
  }

  /** Returns the document's key, or -1. */
  private long findKey() {
    int candidateCount = 0;
    for (int index = 0; index < document.getCount(); index++) {
      if (document.getWidth(index) >= MIN_KEY_WIDTH && candidateCount++ == keyIndex) {
        return document.getValue(index);
      }
    }
    return -1;
  }
}
