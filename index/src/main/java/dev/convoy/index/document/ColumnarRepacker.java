package dev.convoy.index.document;

import dev.convoy.index.document.Dictionary.Column;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.internal.hppc.LongIntHashMap;

/**
 * One end of a connection that transposes the records of a follower frame into columns, and
 * restores their exact bytes. Only the sender needs the shards' dictionaries.
 *
 * <p>A value's selectors, field and bit count form a shape. Each field has a stream with the shapes
 * that follow it, and one stream for each byte of its variable bits. Shards share the streams,
 * which are compressed separately.
 */
public final class ColumnarRepacker {
  private static final int HEADER_STREAM_COUNT = 8;
  private static final int SHAPE_DEFINITIONS = 6;
  private static final int VERBATIM = 7;
  private static final int STREAMS_PER_FIELD = 9;

  private final Map<Binding, Integer> fields = new HashMap<>();
  private final Map<RecordDecoder, Shard> shards = new IdentityHashMap<>();
  private final LongIntHashMap shapeIds = new LongIntHashMap();

  /** By preceding field: the shapes, as selector bits, their count, the field and the bit count. */
  private final List<List<Long>> shapes = new ArrayList<>();

  private final List<ByteWriter> streams = new ArrayList<>();
  private final BitReader walker = new BitReader();
  private final BitReader copier = new BitReader();
  private final byte[] valueText = new byte[Templates.MAX_VALUE_BYTES];

  private record Shard(Dictionary dictionary, int[] fieldsByColumn) {}

  /** Adds a batch that {@code decoder} has scanned to the open frame. */
  public void addBatch(RecordBatch batch, RecordDecoder decoder) {
    Shard shard = shards.computeIfAbsent(decoder, this::describeShard);
    var counter = batch.openCursor();
    int recordCount = 0;
    while (counter.next()) {
      recordCount++;
    }
    getStream(0).writeVarLong(recordCount);
    long previousNumber = 0;
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      getStream(1).writeVarLong(record.operationCount());
      getStream(2).writeVarLong(record.epoch());
      getStream(2).writeVarLong(record.term());
      getStream(3).writeVarLong(record.requestId().sessionId());
      getStream(4).writeZigZag(record.requestId().number() - previousNumber);
      previousNumber = record.requestId().number();
      byte[] bytes = record.array();
      Operation.forEachInRecord(record, operation -> addOperation(shard, bytes, operation));
    }
  }

  public byte[] finishFrame() {
    var frame = new ByteWriter(1024);
    for (int index = 0, previous = 0; index < streams.size(); index++) {
      ByteWriter stream = streams.get(index);
      if (stream.length() > 0) {
        frame.writeVarLong(index - previous);
        previous = index;
        CompressedBlock.writeTo(frame, stream.array(), stream.length());
        stream.truncate(0);
      }
    }
    return frame.toByteArray();
  }

  /** Returns the bytes of each batch of a frame. */
  public List<byte[]> restoreFrame(byte[] frame) {
    var readers = new ByteReader[HEADER_STREAM_COUNT + 256 * STREAMS_PER_FIELD];
    var input = new ByteReader(frame);
    for (int index = 0; input.remaining() > 0; ) {
      index += input.readVarInt();
      readers[index] = CompressedBlock.readFrom(input);
    }
    var batches = new ArrayList<byte[]>();
    var body = new ByteWriter(1024);
    var bits = new BitWriter();
    while (readers[0].remaining() > 0) {
      var records = new ArrayList<RecordBatch>();
      long number = 0;
      for (int remaining = readers[0].readVarInt(); remaining > 0; remaining--) {
        int count = readers[1].readVarInt();
        body.truncate(0);
        for (int index = 0; index < count; index++) {
          restoreOperation(readers, bits, body);
        }
        number += readers[4].readZigZag();
        var requestId = new RequestId(readers[3].readVarLong(), number);
        records.add(
            RecordBatch.ofRecord(
                0, count, readers[2].readVarLong(), readers[2].readVarLong(), requestId, body));
      }
      batches.add(RecordBatch.concatenate(records).bytes());
    }
    return batches;
  }

  private void addOperation(Shard shard, byte[] bytes, Operation operation) {
    boolean isPlain = (bytes[operation.offset()] & 0x81) == 0;
    getStream(5).writeVarLong(isPlain ? 0 : operation.endOffset() - operation.offset());
    if (!isPlain) {
      getStream(VERBATIM)
          .writeBytes(bytes, operation.offset(), operation.endOffset() - operation.offset());
      return;
    }
    operation.openBitStream(walker);
    operation.openBitStream(copier);
    Column column = shard.dictionary.getRoot();
    int field = 0;
    do {
      column = column.edges().readChoice(walker, operation.seqNo()).target();
      byte[] template =
          column.isRoot()
              ? Dictionary.INLINE
              : column.templates().readChoice(walker, operation.seqNo());
      long selectorCount = walker.getBitOffset() - copier.getBitOffset();
      long selectors = copier.readBits((int) selectorCount);
      if (template.length > 0) {
        Templates.decodeValue(template, walker, 0, valueText, 0);
      } else if (!column.isRoot()) {
        walker.readGamma();
      }
      int bitCount = (int) (walker.getBitOffset() - copier.getBitOffset());
      int nextField = shard.fieldsByColumn[column.id()];
      addShape(field, selectors << 24 | selectorCount << 18 | (long) nextField << 10 | bitCount);
      field = nextField;
      for (int bit = 0; bit < bitCount; bit += Byte.SIZE) {
        getStream(findVariableStream(field, bit))
            .writeByte((int) copier.readBits(Math.min(Byte.SIZE, bitCount - bit)));
      }
    } while (field != 0);
  }

  private void addShape(int field, long shape) {
    List<Long> known = getShapes(field);
    int id = shapeIds.getOrDefault(shape << 8 | field, known.size());
    if (id == known.size()) {
      shapeIds.put(shape << 8 | field, id);
      known.add(shape);
      getStream(SHAPE_DEFINITIONS).writeVarLong(shape);
    }
    getStream(HEADER_STREAM_COUNT + field * STREAMS_PER_FIELD).writeVarLong(id);
  }

  private void restoreOperation(ByteReader[] readers, BitWriter bits, ByteWriter body) {
    int verbatimLength = readers[5].readVarInt();
    if (verbatimLength > 0) {
      ByteReader verbatim = readers[VERBATIM];
      body.writeBytes(verbatim.array(), verbatim.skip(verbatimLength), verbatimLength);
      return;
    }
    bits.truncate(0);
    int field = 0;
    do {
      List<Long> known = getShapes(field);
      int id = readers[HEADER_STREAM_COUNT + field * STREAMS_PER_FIELD].readVarInt();
      if (id == known.size()) {
        known.add(readers[SHAPE_DEFINITIONS].readVarLong());
      }
      long shape = known.get(id);
      bits.writeBits(shape >>> 24, (int) (shape >>> 18) & 63);
      field = (int) (shape >>> 10) & 255;
      int bitCount = (int) shape & 1023;
      for (int bit = 0; bit < bitCount; bit += Byte.SIZE) {
        bits.writeBits(
            readers[findVariableStream(field, bit)].readByte(),
            Math.min(Byte.SIZE, bitCount - bit));
      }
    } while (field != 0);
    body.writeVarLong(2 * Math.ceilDiv(bits.getBitCount(), Byte.SIZE));
    bits.copyTo(body);
  }

  private static int findVariableStream(int field, int bit) {
    return HEADER_STREAM_COUNT
        + field * STREAMS_PER_FIELD
        + Math.min(STREAMS_PER_FIELD - 1, 1 + bit / Byte.SIZE);
  }

  private Shard describeShard(RecordDecoder decoder) {
    Dictionary dictionary = decoder.copyDictionary();
    int[] fieldsByColumn = new int[dictionary.getColumnCount()];
    for (int id = 0; id < fieldsByColumn.length; id++) {
      fieldsByColumn[id] =
          fields.computeIfAbsent(dictionary.getColumn(id).binding(), _ -> fields.size());
    }
    return new Shard(dictionary, fieldsByColumn);
  }

  private List<Long> getShapes(int field) {
    while (shapes.size() <= field) {
      shapes.add(new ArrayList<>());
    }
    return shapes.get(field);
  }

  private ByteWriter getStream(int index) {
    while (streams.size() <= index) {
      streams.add(new ByteWriter(64));
    }
    return streams.get(index);
  }
}
