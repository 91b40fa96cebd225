package dev.convoy.index.engine.segment;

import static dev.convoy.index.engine.segment.SealedSections.UNNAMED;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.block.BlockArrayWriter;
import dev.convoy.index.engine.block.BlockFileWriter;
import dev.convoy.index.engine.block.BlockList;
import dev.convoy.index.engine.block.IntegerLists;
import dev.convoy.index.engine.block.SectionType;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.format.Capability;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files that {@link SealedSegment} reads. Like {@link SegmentWriter}, it holds one field
 * at a time in the heap. It streams the rows and the postings of text.
 */
public final class SealedSegmentWriter {
  /**
   * A resident header may take this much, and one byte per {@link #DOCUMENTS_PER_RESIDENT_BYTE}.
   */
  private static final int RESIDENT_BASE_BYTES = 8 << 10;

  private static final int DOCUMENTS_PER_RESIDENT_BYTE = 8;

  private final SealedContent content;
  private final BlockFileWriter output;
  private final ValueBuffer buffer = new ValueBuffer();
  private final ByteWriter header = new ByteWriter(4096);
  private final RowBlockWriter rows = new RowBlockWriter();

  /** Null if the file is expected to equal a verified one. */
  private final @Nullable RowVerifier verifier;

  private final SealedOrder order;
  private final SealedColumnWriter columns;

  private SealedSegmentWriter(
      SealedContent content, BlockFileWriter output, boolean writesSearchIndexes)
      throws IOException {
    this.content = content;
    this.output = output;
    verifier = content.referenceFile() == null ? new RowVerifier(rows) : null;
    order = new SealedOrder(content, buffer);
    columns =
        new SealedColumnWriter(
            new BlockArrayWriter(output, header),
            buffer,
            order,
            content.keepsAllColumns(),
            writesSearchIndexes);
  }

  /**
   * Writes and fsyncs {@code path}, and proves that its rows equal their sources: by the bytes of
   * {@link SealedContent#referenceFile}, or else by decoding every row. Returns the checksum for
   * the file's name. The caller deletes the file after a failure.
   *
   * @param writesSearchIndexes requires {@link Capability#SEARCH_INDEXES}
   */
  public static int writeFile(Path path, SealedContent content, boolean writesSearchIndexes)
      throws IOException {
    try (var output =
        new BlockFileWriter(path, writesSearchIndexes ? BlockFileWriter.LATEST_VERSION : 1)) {
      var writer = new SealedSegmentWriter(content, output, writesSearchIndexes);
      writer.writeSections();
      int checksum = output.finishFile();
      if (content.referenceFile() != null && content.referenceFile().hasSameBytes(path)) {
        return checksum;
      }
      var name = new SegmentName(content.firstSeqNo(), content.end(), checksum, content.end());
      SealedSegment segment = SealedSegment.openFile(path, name, content.shardId());
      try {
        writer.verifySegment(segment);
      } finally {
        segment.release();
      }
      return checksum;
    }
  }

  /** Returns the length of a column that takes as much heap as sealing {@code source} does. */
  public static int estimateValueCount(ColumnSet source) {
    int maxCount = 0;
    for (String field : source.listFields()) {
      Column column = Objects.requireNonNull(source.findColumn(field));
      maxCount = Math.max(maxCount, column.documents().valueCount());
      if (column.type() == ColumnType.TEXT) {
        InvertedIndex terms = Objects.requireNonNull(column.terms());
        int maxPostingCount =
            IntStream.range(0, terms.getStatistics().termCount())
                .mapToObj(terms::getPostings)
                .mapToInt(postings -> postings.to() - postings.from())
                .max()
                .orElse(0);
        maxCount =
            Math.max(
                maxCount, TextMerger.estimateValueCount(terms.getStatistics(), maxPostingCount));
      }
    }
    return maxCount;
  }

  private void writeSections() throws IOException {
    long[] firstRows = writeRows();
    long rowBytes = output.getPosition();
    order.collectField(ShardSnapshot.SEQ_NO_FIELD).loadValues(buffer);
    buffer.sortByDocument(order.getDocumentCount());
    SeqNoIndex.write(buffer, firstRows, new BlockArrayWriter(output, header));
    finishSection(SealedSections.SEQ_NO_INDEX, UNNAMED, false);
    writeFields(rowBytes);
    writeEngineState();
    SealedRows.writeMapping(content.mapping(), header);
    finishSection(SealedSections.MAPPING, UNNAMED, true);
    writeSummary();
  }

  /** Returns the first document of each block, followed by the document count. */
  private long[] writeRows() throws IOException {
    var blocks = new BlockList.Writer(output);
    LongStream.Builder boundaries = LongStream.builder().add(0);
    order.visitDocuments(
        (document, sourceIndex, sourceDocument) -> {
          Row row = content.rows().copyRow(sourceIndex, sourceDocument, rows);
          if (verifier != null) {
            verifier.addRow(
                row != null ? row : content.rows().readRow(sourceIndex, sourceDocument));
          }
          boolean isLast = document + 1 == order.getDocumentCount();
          if (rows.isFull() || isLast) {
            byte[] block = rows.finishBlock();
            blocks.addBlock(block, block.length);
            if (verifier != null) {
              verifier.addBlock(block);
            }
            boundaries.add(document + 1L);
          }
        });
    long[] firstRows = boundaries.build().toArray();
    blocks.finishList(header);
    IntegerLists.writeList(firstRows, header);
    // SealedRows keeps this header at any size, so the file's heap estimate must include it.
    output.finishSection(SealedSections.ROWS, UNNAMED, header, true);
    header.truncate(0);
    byte[] dictionary = rows.finishDictionary();
    if (verifier != null) {
      verifier.verifyWithDictionary(dictionary);
    }
    header.writeByteArray(dictionary);
    finishSection(SealedSections.ROW_DICTIONARY, UNNAMED, true);
    return firstRows;
  }

  private void writeFields(long rowBytes) throws IOException {
    var fields = new TreeSet<String>();
    content.sources().forEach(source -> fields.addAll(source.listFields()));
    for (String field : fields) {
      FieldSources sources = order.collectField(field);
      if (!columns.writeColumn(sources, rowBytes)) {
        continue;
      }
      finishSection(
          SealedSections.FIELD,
          field,
          field.equals(order.getSortField()) || SealedColumnReader.isReadForEveryHit(field));
      if (columns.writeBitmap()) {
        finishSection(SealedSections.BITMAP, field, false);
      }
      if (columns.writeValueIndex(sources)) {
        finishSection(SealedSections.VALUE_INDEX, field, false);
      }
      if (columns.writeMinSeqNos(order)) {
        finishSection(SealedSections.MIN_SEQ_NOS, field, false);
      }
    }
  }

  private void writeEngineState() throws IOException {
    var blocks = new BlockList.Writer(output);
    while (content.engineBlocks().hasNext()) {
      byte[] block = content.engineBlocks().next();
      blocks.addBlock(block, block.length);
    }
    blocks.finishList(header);
    finishSection(SealedSections.ENGINE_STATE, UNNAMED, true);
  }

  private void writeSummary() throws IOException {
    List<SealedSummary.SortKey> sortKeys = new ArrayList<>();
    String sortField = order.getSortField();
    if (sortField != null) {
      sortKeys.add(new SealedSummary.SortKey(sortField, false));
    }
    if (order.hasTimestamps()) {
      sortKeys.add(SealedSummary.NEWEST_FIRST);
    }
    new SealedSummary(
            content.shardId(),
            content.firstSeqNo(),
            content.end(),
            order.getDocumentCount(),
            columns.getMaxValueCount(),
            sortKeys)
        .writeTo(header);
    finishSection(SealedSections.SUMMARY, UNNAMED, true);
  }

  /** A header that every lookup needs is resident, unless it is large for the document count. */
  private void finishSection(SectionType type, String name, boolean isNeededByLookups)
      throws IOException {
    int maxBytes = RESIDENT_BASE_BYTES + order.getDocumentCount() / DOCUMENTS_PER_RESIDENT_BYTE;
    output.finishSection(type, name, header, isNeededByLookups && header.length() <= maxBytes);
    header.truncate(0);
  }

  private void verifySegment(SealedSegment segment) throws IOException {
    if (verifier == null) {
      order.visitDocuments(
          (document, sourceIndex, sourceDocument) -> {
            Row expected = content.rows().readRow(sourceIndex, sourceDocument);
            RowVerifier.checkRow(segment.readRow(document).equals(expected), expected);
          });
    }
    // One pass over the rows checks the timestamps, the sequence numbers and one further field.
    List<SealedRows.Expectation> expectations = new ArrayList<>();
    for (String field : List.of(ColumnSet.TIMESTAMP_FIELD, ShardSnapshot.SEQ_NO_FIELD)) {
      Column column = segment.findColumn(field);
      if (column != null && column.values() instanceof HitValues values && values.isStored()) {
        expectations.add(
            new SealedRows.Expectation(
                field, values.openScanner(), column.documents().valueCount()));
      }
    }
    for (String field : columns.listRowFields()) {
      order.collectField(field).loadValues(buffer);
      buffer.sortByDocument(order.getDocumentCount());
      Column column = Objects.requireNonNull(segment.findColumn(field));
      if (column.type() == ColumnType.SEQ_NO) {
        long[] seqNos = Arrays.copyOf(buffer.values, buffer.count);
        expectations.add(
            new SealedRows.Expectation(field, new LongArray.OfLongs(seqNos), seqNos.length));
      } else if (column.documents().list() == null) {
        expectations.add(
            new SealedRows.Expectation(field, new LongArray.OfLongs(buffer.values), buffer.count));
        checkRows(segment, expectations);
      } else {
        long[] actual = buffer.scratchValues;
        column.values().copyTo(actual, 0, buffer.count);
        checkField(field, Arrays.equals(buffer.values, 0, buffer.count, actual, 0, buffer.count));
      }
    }
    checkRows(segment, expectations);
  }

  /** Empties {@code expectations}. */
  private void checkRows(SealedSegment segment, List<SealedRows.Expectation> expectations) {
    String mismatch = segment.getRows().findMismatch(expectations);
    checkField(String.valueOf(mismatch), mismatch == null);
    expectations.clear();
  }

  private void checkField(String field, boolean isReproduced) {
    if (!isReproduced) {
      throw new IllegalStateException(
          "the sealed rows of shard %s do not reproduce the values of field [%s]"
              .formatted(content.shardId(), field));
    }
  }
}
