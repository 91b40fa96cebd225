package dev.convoy.index.engine.segment;

import static dev.convoy.index.engine.segment.SealedSections.UNNAMED;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.engine.block.BlockFile;
import dev.convoy.index.engine.block.BlockList;
import dev.convoy.index.engine.block.CachedBlocks;
import dev.convoy.index.engine.block.Decoded;
import dev.convoy.index.engine.block.IntegerLists;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.rows.IntegerColumn;
import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlock;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.index.rows.RowDictionary;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.JsonTreeSize;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** The row blocks of a sealed segment. A document's number is the index of its row. Thread-safe. */
final class SealedRows {
  private static final int VERIFIED_BLOCKS_PER_READ = 16;
  private static final int BLOCK_HEAP_BASE_BYTES = 128;
  private static final int MAPPING_HEAP_BYTES_PER_FIELD = 256;

  private final BlockFile file;
  private final BlockList blocks;

  /** The first document of each block, followed by the document count. */
  private final IntegerColumn firstRows;

  private final CachedBlocks<StoredBlock> cachedBlocks;

  /**
   * The cache owns only a block's bytes. An open block also refers to its decompressed literals and
   * shapes, which can be thousands of times larger, and to the file's dictionary.
   */
  private static final class StoredBlock {
    final ByteReader bytes;
    volatile @Nullable WeakReference<RowBlock> openBlock;

    StoredBlock(ByteReader bytes) {
      this.bytes = bytes;
    }
  }

  SealedRows(BlockFile file) {
    this.file = file;
    ByteReader header = file.readHeader(SealedSections.ROWS, UNNAMED);
    blocks = BlockList.read(file, header);
    firstRows = IntegerLists.readList(header, blocks.blockCount() + 1);
    cachedBlocks = new CachedBlocks<>(blocks, 0, this::readBlock);
  }

  /** Rows refer to fields by the ordinals of the log, which the JSON alone does not determine. */
  static void writeMapping(Mapping mapping, ByteWriter header) {
    var content = new ByteWriter(1024);
    content.writeString(mapping.toJson());
    content.writeVarLong(mapping.listFields().size());
    mapping.listFieldNames().forEach(content::writeString);
    CompressedBlock.writeTo(header, content.array(), content.length());
  }

  Mapping readMapping() {
    return file.decodeHeader(SealedSections.MAPPING, UNNAMED, SealedRows::decodeMapping);
  }

  Row readRow(int document) {
    int blockIndex = findBlock(document);
    RowBlock block = getBlock(blockIndex);
    synchronized (block) {
      return block.readRow(document - getFirstRow(blockIndex));
    }
  }

  void prefetchRows(int[] documents, int count) {
    int[] blockIndexes = new int[count];
    int blockCount = 0;
    for (int index = 0; index < count; index++) {
      blockIndexes[blockCount] = findBlock(documents[index]);
      blockCount +=
          blockCount == 0 || blockIndexes[blockCount] != blockIndexes[blockCount - 1] ? 1 : 0;
    }
    cachedBlocks.prefetchBlocks(Arrays.copyOf(blockIndexes, blockCount));
  }

  long readSeqNo(int document) {
    int blockIndex = findBlock(document);
    return getBlock(blockIndex).getSeqNo(document - getFirstRow(blockIndex));
  }

  /** Returns the document of {@code seqNo}, which must be in the block {@code blockIndex}. */
  int findDocument(int blockIndex, long seqNo) {
    RowBlock block = getBlock(blockIndex);
    for (int row = 0; row < block.getRowCount(); row++) {
      if (block.getSeqNo(row) == seqNo) {
        return getFirstRow(blockIndex) + row;
      }
    }
    throw file.createError("row block " + blockIndex + " lacks seqNo " + seqNo);
  }

  /** Returns the sequence number of {@code document}, or its only value in a numeric field. */
  long readNumber(String name, int document) {
    return name.equals(ShardSnapshot.SEQ_NO_FIELD)
        ? readSeqNo(document)
        : collectValue(name, document).values[0];
  }

  /** Like {@link #readNumber}, for a keyword field. */
  BytesRef readTerm(String name, int document) {
    return collectValue(name, document).term.get();
  }

  private ValueCollector collectValue(String name, int document) {
    Mapping mapping = readMapping();
    int blockIndex = findBlock(document);
    RowBlock block = getBlock(blockIndex);
    var collector = new ValueCollector(new long[1]);
    int row = document - getFirstRow(blockIndex);
    synchronized (block) {
      block.visitField(mapping, getField(mapping, name), row, row + 1, _ -> {}, collector);
    }
    return collector;
  }

  /** Does for a range of rows what {@link #readNumber} does. */
  @FunctionalInterface
  interface NumberDecoder {
    /** Sets the element of each row that has a value. */
    void decodeRows(RowBlock block, int from, int to, long[] values);
  }

  NumberDecoder openDecoder(String name) {
    if (name.equals(ShardSnapshot.SEQ_NO_FIELD)) {
      return (block, from, to, values) -> {
        if (to - from == 1) {
          values[from] = block.getSeqNo(from);
        } else {
          block.copySeqNos(values);
        }
      };
    }
    Mapping mapping = readMapping();
    MappedField field = getField(mapping, name);
    return (block, from, to, values) -> {
      var collector = new ValueCollector(values);
      block.visitField(mapping, field, from, to, row -> collector.row = row, collector);
    };
  }

  /** The first {@code count} rows must have {@code expected} in the numeric field {@code name}. */
  record Expectation(String name, LongArray expected, int count) {}

  /** Returns the name of a field whose values the rows do not reproduce, or null. */
  @Nullable String findMismatch(List<Expectation> expectations) {
    List<NumberDecoder> decoders =
        expectations.stream().map(entry -> openDecoder(entry.name)).toList();
    long[] expected = new long[RowBlockWriter.MAX_ROW_COUNT];
    long[] actual = new long[RowBlockWriter.MAX_ROW_COUNT];
    var buffer = new BytesRefBuilder();
    for (int blockIndex = 0; blockIndex < blocks.blockCount() && !decoders.isEmpty(); ) {
      for (ByteReader bytes : readBlocks(blockIndex, VERIFIED_BLOCKS_PER_READ, buffer)) {
        RowBlock block = openBlock(blockIndex, bytes);
        int firstRow = getFirstRow(blockIndex++);
        for (int index = 0; index < decoders.size(); index++) {
          Expectation entry = expectations.get(index);
          int length = Math.clamp(entry.count - firstRow, 0, block.getRowCount());
          entry.expected.copyRange(Math.min(firstRow, entry.count), length, expected, 0);
          // A row without a value must not pass with an earlier block's.
          Arrays.setAll(actual, row -> ~expected[row]);
          decoders.get(index).decodeRows(block, 0, block.getRowCount(), actual);
          if (!Arrays.equals(expected, 0, length, actual, 0, length)) {
            return entry.name;
          }
        }
      }
    }
    return null;
  }

  /** See {@link BlockList#readBlocks}. */
  List<ByteReader> readBlocks(int first, int maxCount, BytesRefBuilder buffer) {
    return blocks.readBlocks(first, maxCount, buffer);
  }

  private MappedField getField(Mapping mapping, String name) {
    MappedField field = mapping.findField(name);
    if (field == null) {
      throw file.createError("the mapping lacks field [" + name + "]");
    }
    return field;
  }

  int getFirstRow(int blockIndex) {
    return (int) firstRows.getValue(blockIndex);
  }

  int findBlock(int document) {
    // The lower bound is exact unless an earlier block ended early.
    int low = document / RowBlockWriter.MAX_ROW_COUNT;
    int high = document < getFirstRow(low + 1) ? low : blocks.blockCount() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (getFirstRow(middle) <= document) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** A {@link RowBlock} is not thread-safe, so its readers lock it. */
  private RowBlock getBlock(int blockIndex) {
    StoredBlock stored = cachedBlocks.getBlock(blockIndex);
    WeakReference<RowBlock> reference = stored.openBlock;
    RowBlock block = reference == null ? null : reference.get();
    if (block == null) {
      block = openBlock(blockIndex, stored.bytes);
      stored.openBlock = new WeakReference<>(block);
    }
    return block;
  }

  private Decoded<StoredBlock> readBlock(int blockIndex) {
    ByteReader bytes = blocks.readBlock(blockIndex);
    return new Decoded<>(new StoredBlock(bytes), (long) BLOCK_HEAP_BASE_BYTES + bytes.remaining());
  }

  RowBlock openBlock(int blockIndex, ByteReader bytes) {
    RowDictionary dictionary =
        file.decodeHeader(SealedSections.ROW_DICTIONARY, UNNAMED, SealedRows::decodeDictionary);
    var block = new RowBlock(dictionary, bytes.array(), bytes.position(), bytes.remaining());
    if (block.getRowCount() != getFirstRow(blockIndex + 1) - getFirstRow(blockIndex)) {
      throw file.createError("row block " + blockIndex + " has " + block.getRowCount() + " rows");
    }
    return block;
  }

  private static Decoded<RowDictionary> decodeDictionary(ByteReader header) {
    RowDictionary dictionary = RowDictionary.parse(header.readByteArray());
    return new Decoded<>(dictionary, dictionary.getHeapBytes());
  }

  private static Decoded<Mapping> decodeMapping(ByteReader header) {
    ByteReader content = CompressedBlock.readFrom(header);
    String json = content.readString();
    List<String> names =
        IntStream.range(0, content.readCount()).mapToObj(_ -> content.readString()).toList();
    return new Decoded<>(
        Mapping.parse(json).withOrdinals(names),
        (long) MAPPING_HEAP_BYTES_PER_FIELD * names.size()
            + json.length()
            + JsonTreeSize.estimateBytes(json.getBytes(StandardCharsets.UTF_8)));
  }

  /** Stores the number of each row as a column has it, or the last keyword. */
  private static final class ValueCollector implements FieldVisitor {
    final BytesRefBuilder term = new BytesRefBuilder();
    final long[] values;
    int row;

    ValueCollector(long[] values) {
      this.values = values;
    }

    @Override
    public void visitLong(MappedField field, long value) {
      values[row] = value;
    }

    @Override
    public void visitGeoPoint(MappedField field, int latitude, int longitude) {
      values[row] = GeoCells.packPoint(latitude, longitude);
    }

    @Override
    public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {
      term.copyBytes(bytes, offset, length);
    }

    @Override
    public void visitText(MappedField field, byte[] bytes, int offset, int length) {
      throw new IllegalArgumentException("field [" + field.name() + "] has no values");
    }
  }
}
