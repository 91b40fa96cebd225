package dev.convoy.index.engine.segment;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.block.BlockArrayWriter;
import dev.convoy.index.engine.column.BlockImpacts;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.RankBitmap;
import dev.convoy.index.engine.segment.encoding.ArrayWriter;
import dev.convoy.index.engine.segment.encoding.DecimalScale;
import dev.convoy.index.engine.segment.encoding.PointScale;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.Sha256;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Writes the fields of a sealed segment, which {@link SealedColumnReader} reads. */
final class SealedColumnWriter {
  /** The document space of every field that is not nested. */
  static final String ROOT_SPACE = "";

  /** A narrower number is always repeated as a column. */
  private static final int MAX_NARROW_BITS = 20;

  /** Wider ordinals are rebuilt from the postings. See journal/values-stored-once.md. */
  private static final double MAX_ORDINAL_BITS = 8.5;

  /** Rebuilding takes up to 3 bytes of heap per value, which is a tenth of what writing takes. */
  private static final int MAX_DERIVED_COUNT = 1 << 24;

  // The same limits in version 1, whose first readers have no pool for rebuilt columns.
  private static final int MAX_FIRST_ORDINAL_BITS = 12;
  private static final int MAX_FIRST_DERIVED_COUNT = 1 << 22;

  /** A wide field is repeated too if scanning the rows would read this many times its bytes. */
  private static final int MAX_SCAN_AMPLIFICATION = 8;

  /** Beside larger rows, a column of sequence numbers takes at most 2% of the file. */
  private static final int MAX_SCANNED_ROW_BYTES = 128;

  /** Integers of a smaller span are rarely identifiers, and are searched by a scan. */
  private static final long MIN_INDEXED_SPAN = 1L << MAX_NARROW_BITS;

  /** A smaller bitmap stays in its field's header, which saves a read. */
  private static final int MIN_SHARED_BITMAP_BYTES = 4 << 10;

  private final BlockArrayWriter arrays;
  private final ByteWriter header;
  private final ValueBuffer buffer;
  private final int maxDoc;
  private final boolean keepsAllColumns;
  private final boolean hasTimestamps;
  private final boolean isSortedByTimestamp;
  private final boolean writesSearchIndexes;
  private final List<String> rowFields = new ArrayList<>();

  /** The names of the bitmap sections, by the hash of their content. */
  private final Map<BytesRef, String> bitmapNames = new HashMap<>();

  private int maxValueCount;

  // The last column.
  private long[] codes = new long[0];
  private byte @Nullable [] unwrittenBitmap;
  private @Nullable ValueOrderFormat timeOrder;

  /** {@code writesSearchIndexes} selects version 2 of the file. */
  SealedColumnWriter(
      BlockArrayWriter arrays,
      ValueBuffer buffer,
      SealedOrder order,
      boolean keepsAllColumns,
      boolean writesSearchIndexes) {
    this.arrays = arrays;
    this.header = arrays.header();
    this.buffer = buffer;
    this.maxDoc = order.getDocumentCount();
    this.keepsAllColumns = keepsAllColumns;
    this.hasTimestamps = order.hasTimestamps();
    this.isSortedByTimestamp = order.hasTimestamps() && order.getSortField() == null;
    this.writesSearchIndexes = writesSearchIndexes;
  }

  /** Returns the largest {@link SealedSegmentWriter#estimateValueCount} of the written columns. */
  int getMaxValueCount() {
    return maxValueCount;
  }

  /** Lists the written fields whose values are only in the rows. */
  List<String> listRowFields() {
    return rowFields;
  }

  /** Writes nothing and returns false if no document has a value. */
  boolean writeColumn(FieldSources field, long rowBytes) throws IOException {
    field.loadValues(buffer);
    if (buffer.count == 0) {
      return false;
    }
    buffer.sortByDocument(maxDoc);
    maxValueCount = Math.max(maxValueCount, buffer.count);
    ColumnType type = field.getType();
    header.writeString(ROOT_SPACE);
    header.writeString(type.name());
    long[] impacts = null;
    switch (type) {
      case KEYWORD -> writeKeywords(field);
      case TEXT -> impacts = writeText(field);
      case NUMERIC, INTEGRAL, SEQ_NO ->
          ColumnFormat.writeBounds(buffer, maxDoc, header, arrays::writeValues);
      case GEO_POINT -> {}
    }
    boolean hasValues = writeValues(field, rowBytes);
    boolean isBitmapAllowed =
        writesSearchIndexes
            ? type != ColumnType.GEO_POINT
            : type == ColumnType.KEYWORD || (hasValues && !needsValueIndex(field));
    writeDocumentIndex(field.getName(), isBitmapAllowed);
    if (impacts != null && writesSearchIndexes) {
      arrays.writePackedValues(impacts);
    }
    return true;
  }

  /** Writes the bitmap that the last column was the first to refer to, or returns false. */
  boolean writeBitmap() {
    byte[] bitmap = unwrittenBitmap;
    unwrittenBitmap = null;
    if (bitmap != null) {
      header.writeByteArray(bitmap);
    }
    return bitmap != null;
  }

  /** Writes the value index of the last column, or returns false if it gets none. */
  boolean writeValueIndex(FieldSources field) throws IOException {
    if (!needsValueIndex(field)) {
      return false;
    }
    if (field.getType() == ColumnType.GEO_POINT) {
      GeoCells.write(buffer, arrays);
    } else {
      ArrayWriter lists =
          (values, count) -> arrays.writeAscendingLists(values, count, buffer.count);
      var format = new ValueOrderFormat(buffer, codes);
      format.writeOrder(header, arrays::writeValues, lists, writesSearchIndexes);
      if (hasTimestamps
          && writesSearchIndexes
          && field.getName().equals(ColumnSet.TIMESTAMP_FIELD)) {
        timeOrder = format;
      }
    }
    return true;
  }

  /** Writes the sequence numbers that belong to the last value index, or returns false. */
  boolean writeMinSeqNos(SealedOrder order) throws IOException {
    ValueOrderFormat format = timeOrder;
    timeOrder = null;
    if (format != null) {
      order.collectField(ShardSnapshot.SEQ_NO_FIELD).loadValues(buffer);
      buffer.sortByDocument(maxDoc);
      long[] minimums = format.computeMinSeqNos(buffer.values);
      arrays.writePackedValues(minimums);
    }
    return format != null;
  }

  private boolean needsValueIndex(FieldSources field) {
    ColumnType type = field.getType();
    if (type == ColumnType.GEO_POINT) {
      return true;
    }
    if (writesSearchIndexes) {
      boolean isSortKey = isSortedByTimestamp && field.getName().equals(ColumnSet.TIMESTAMP_FIELD);
      return ValueOrderFormat.isWorthWriting(type, buffer, isSortKey);
    }
    return type == ColumnType.INTEGRAL
        && ValueOrderFormat.hasSpan(
            buffer, keepsAllColumns ? ValueOrderFormat.MIN_IDENTIFIER_SPAN : MIN_INDEXED_SPAN);
  }

  private void writeKeywords(FieldSources field) throws IOException {
    InvertedField inverted = InvertedField.invertKeywords(field, buffer, _ -> {});
    SealedTermsWriter.writeDictionary(field, inverted, arrays);
    if (writesSearchIndexes) {
      arrays.writeIndexedLists(inverted.postings(), buffer.count, maxDoc);
    } else {
      arrays.writeAscendingLists(inverted.postings(), buffer.count, maxDoc);
    }
  }

  /** Returns the impacts. */
  private long[] writeText(FieldSources field) throws IOException {
    var impacts = new BlockImpacts(buffer.copyNorms(maxDoc));
    var postingsArrays = new BlockArrayWriter(arrays.output(), new ByteWriter(1024));
    var merger = new TextMerger(field, maxDoc, impacts);
    InvertedField inverted = merger.writePostings(postingsArrays, writesSearchIndexes);
    SealedTermsWriter.writeDictionary(field, inverted, arrays);
    header.writeBytes(postingsArrays.header().array(), 0, postingsArrays.header().length());
    maxValueCount =
        Math.max(
            maxValueCount,
            writesSearchIndexes
                ? TextMerger.estimateValueCount(inverted.statistics(), merger.getMaxPostingCount())
                : inverted.statistics().sumTotalTermFreq());
    return impacts.finishImpacts();
  }

  /** Returns false if the values are left to the rows or the postings. */
  private boolean writeValues(FieldSources field, long rowBytes) throws IOException {
    DecimalScale decimalScale =
        field.getType() == ColumnType.NUMERIC
            ? DecimalScale.encodeValues(buffer.values, buffer.count, buffer.scratchValues)
            : null;
    PointScale pointScale =
        field.getType() == ColumnType.GEO_POINT && writesSearchIndexes
            ? PointScale.encodeValues(buffer.values, buffer.count, buffer.scratchValues)
            : null;
    codes = decimalScale == null && pointScale == null ? buffer.values : buffer.scratchValues;
    boolean hasValues = keepsAllColumns || !isWorthOmitting(field, rowBytes);
    header.writeBoolean(hasValues);
    if (hasValues) {
      arrays.writeValues(codes, buffer.count);
      if (field.getType() == ColumnType.GEO_POINT) {
        PointScale.writeTo(header, pointScale);
      } else {
        DecimalScale.writeTo(header, decimalScale);
      }
    } else if (field.getType() != ColumnType.KEYWORD) {
      rowFields.add(field.getName());
    }
    return hasValues;
  }

  private boolean isWorthOmitting(FieldSources field, long rowBytes) {
    if (buffer.count != buffer.documentCount || field.getName().equals(ColumnSet.TIMESTAMP_FIELD)) {
      return false;
    }
    return switch (field.getType()) {
      case NUMERIC -> !writesSearchIndexes && !isWorthRepeating(rowBytes);
      case GEO_POINT -> !isWorthRepeating(rowBytes);
      case SEQ_NO -> writesSearchIndexes && rowBytes <= (long) MAX_SCANNED_ROW_BYTES * maxDoc;
      case KEYWORD -> !field.getName().equals(ColumnSet.ID_FIELD) && isWorthDeriving(codes);
      case INTEGRAL, TEXT -> false;
    };
  }

  /** {@link DerivedOrdinals} reads all terms for a scan, so they must be fewer than the values. */
  private boolean isWorthDeriving(long[] ordinals) {
    return buffer.count <= (writesSearchIndexes ? MAX_DERIVED_COUNT : MAX_FIRST_DERIVED_COUNT)
        && ColumnFormat.prefersBitmap(buffer, maxDoc)
        && BlockArrayWriter.estimateBitsPerValue(ordinals, buffer.count)
            > (writesSearchIndexes ? MAX_ORDINAL_BITS : MAX_FIRST_ORDINAL_BITS)
        && Arrays.stream(ordinals, 0, buffer.count).allMatch(ordinal -> ordinal < buffer.count / 2);
  }

  private boolean isWorthRepeating(long rowBytes) {
    double bits = BlockArrayWriter.estimateBitsPerValue(codes, buffer.count);
    return bits <= MAX_NARROW_BITS
        || bits / Byte.SIZE * buffer.count * MAX_SCAN_AMPLIFICATION < (double) rowBytes;
  }

  /** A bitmap cannot map a value to its document, which the rows and cells require. */
  private void writeDocumentIndex(String field, boolean isBitmapAllowed) throws IOException {
    header.writeVarLong(buffer.documentCount);
    header.writeVarLong(buffer.count);
    boolean isSingleValued = buffer.documentCount == buffer.count;
    if (isSingleValued && buffer.documents[buffer.count - 1] == buffer.count - 1) {
      header.writeByte(ColumnFormat.DENSE);
    } else if (isBitmapAllowed && ColumnFormat.prefersBitmap(buffer, maxDoc)) {
      byte[] bitmap = RankBitmap.encodeBits(buffer.documents, buffer.count, maxDoc);
      if (writesSearchIndexes && bitmap.length >= MIN_SHARED_BITMAP_BYTES) {
        String name =
            bitmapNames.computeIfAbsent(new BytesRef(Sha256.computeHash(bitmap)), _ -> field);
        unwrittenBitmap = name.equals(field) ? bitmap : null;
        header.writeByte(ColumnFormat.SHARED_BITMAP);
        header.writeString(name);
      } else {
        header.writeByte(ColumnFormat.BITMAP);
        header.writeByteArray(bitmap);
      }
    } else {
      header.writeByte(ColumnFormat.LIST);
      BlockArrayWriter.Appender list = arrays.openValues();
      for (int index = 0; index < buffer.count; index++) {
        list.addValue(buffer.documents[index]);
      }
      list.finishArray();
    }
  }
}
