package dev.convoy.index.engine.segment;

import static dev.convoy.index.engine.segment.SealedSections.UNNAMED;

import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.engine.block.BlockFile;
import dev.convoy.index.engine.block.BlockList;
import dev.convoy.index.engine.block.CachedBlocks;
import dev.convoy.index.engine.block.Decoded;
import dev.convoy.index.engine.block.IntegerLists;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.rows.IntegerColumn;
import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlock;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.index.rows.RowDictionary;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** The row blocks of a sealed segment. A document's number is the index of its row. Thread-safe. */
final class SealedRows {
  /** An open block also holds its column readers and, once a row is read, its literals. */
  private static final int BLOCK_HEAP_BYTES_PER_BYTE = 4;

  private static final int BLOCK_HEAP_BASE_BYTES = 4 << 10;
  private static final int MAPPING_HEAP_BYTES_PER_FIELD = 256;

  private final BlockFile file;
  private final BlockList blocks;

  /** The first document of each block, followed by the document count. */
  private final IntegerColumn firstRows;

  /** A {@link RowBlock} is not thread-safe, so its readers lock it. */
  private final CachedBlocks<RowBlock> cachedBlocks;

  SealedRows(BlockFile file) {
    this.file = file;
    ByteReader header = file.readHeader(SealedSections.ROWS, UNNAMED);
    blocks = BlockList.read(file, header);
    firstRows = IntegerLists.readList(header, blocks.blockCount() + 1);
    cachedBlocks = new CachedBlocks<>(blocks, 0, this::decodeBlock);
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
    RowBlock block = cachedBlocks.getBlock(blockIndex);
    synchronized (block) {
      return block.readRow(document - getFirstRow(blockIndex));
    }
  }

  void prefetchRows(int[] documents, int count) {
    cachedBlocks.prefetchBlocks(
        Arrays.stream(documents, 0, count).map(this::findBlock).distinct().toArray());
  }

  long readSeqNo(int document) {
    int blockIndex = findBlock(document);
    return cachedBlocks.getBlock(blockIndex).getSeqNo(document - getFirstRow(blockIndex));
  }

  /** Returns the document of {@code seqNo}, which must be in the block {@code blockIndex}. */
  int findDocument(int blockIndex, long seqNo) {
    RowBlock block = cachedBlocks.getBlock(blockIndex);
    for (int row = 0; row < block.getRowCount(); row++) {
      if (block.getSeqNo(row) == seqNo) {
        return getFirstRow(blockIndex) + row;
      }
    }
    throw file.createError("row block " + blockIndex + " lacks seqNo " + seqNo);
  }

  /** Returns the only value that {@code document} has in the numeric field {@code name}. */
  long readNumber(String name, int document) {
    return collectValue(name, document).values[0];
  }

  /** Like {@link #readNumber}, for a keyword field. */
  BytesRef readTerm(String name, int document) {
    return collectValue(name, document).term.get();
  }

  private ValueCollector collectValue(String name, int document) {
    Mapping mapping = readMapping();
    int blockIndex = findBlock(document);
    RowBlock block = cachedBlocks.getBlock(blockIndex);
    var collector = new ValueCollector(1);
    synchronized (block) {
      block.visitField(
          mapping, getField(mapping, name), document - getFirstRow(blockIndex), collector);
    }
    return collector;
  }

  /** Like {@link #readNumber} for scans: it decodes and caches the field for a block at a time. */
  IntToLongFunction openNumbers(String name) {
    Mapping mapping = readMapping();
    MappedField field = getField(mapping, name);
    var numbers =
        new CachedBlocks<long[]>(
            blocks,
            1 + field.ordinal(),
            blockIndex -> {
              RowBlock block = decodeBlock(blockIndex).value();
              var collector = new ValueCollector(block.getRowCount());
              block.visitField(mapping, field, row -> collector.row = row, collector);
              return new Decoded<>(collector.values, (long) Long.BYTES * block.getRowCount());
            });
    return document -> {
      int blockIndex = findBlock(document);
      return numbers.getBlock(blockIndex)[document - getFirstRow(blockIndex)];
    };
  }

  private MappedField getField(Mapping mapping, String name) {
    MappedField field = mapping.findField(name);
    if (field == null) {
      throw file.createError("the mapping lacks field [" + name + "]");
    }
    return field;
  }

  private int getFirstRow(int blockIndex) {
    return (int) firstRows.getValue(blockIndex);
  }

  private int findBlock(int document) {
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

  private Decoded<RowBlock> decodeBlock(int blockIndex) {
    RowDictionary dictionary =
        file.decodeHeader(SealedSections.ROW_DICTIONARY, UNNAMED, SealedRows::decodeDictionary);
    ByteReader bytes = blocks.readBlock(blockIndex);
    return new Decoded<>(
        new RowBlock(dictionary, bytes.array(), 0, bytes.remaining()),
        BLOCK_HEAP_BASE_BYTES + (long) BLOCK_HEAP_BYTES_PER_BYTE * bytes.remaining());
  }

  private static Decoded<RowDictionary> decodeDictionary(ByteReader header) {
    RowDictionary dictionary = RowDictionary.parse(header.readByteArray());
    return new Decoded<>(dictionary, dictionary.getHeapBytes());
  }

  private static Decoded<Mapping> decodeMapping(ByteReader header) {
    ByteReader content = CompressedBlock.readFrom(header);
    Mapping parsed = Mapping.parse(content.readString());
    List<String> names =
        IntStream.range(0, content.readCount()).mapToObj(_ -> content.readString()).toList();
    return new Decoded<>(
        parsed.withOrdinals(names), (long) MAPPING_HEAP_BYTES_PER_FIELD * names.size());
  }

  /** Stores the number of each row as a column has it, or the last keyword. */
  private static final class ValueCollector implements FieldVisitor {
    final BytesRefBuilder term = new BytesRefBuilder();
    final long[] values;
    int row;

    ValueCollector(int rowCount) {
      values = new long[rowCount];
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
