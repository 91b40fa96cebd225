package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.block.BlockArrayWriter;
import dev.convoy.index.engine.block.BlockFileWriter;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RankBitmap;
import dev.convoy.index.engine.segment.encoding.DecimalScale;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes the fields of a sealed segment, which {@link SealedColumnReader} reads. */
final class SealedColumnWriter {
  /** The document space of every field that is not nested. */
  static final String ROOT_SPACE = "";

  /** A narrower number is always repeated as a column. */
  private static final int MAX_NARROW_BITS = 20;

  /** Wider ordinals are rebuilt from the postings. */
  private static final int MAX_NARROW_ORDINAL_BITS = 12;

  /** Bounds the heap of a rebuilt column at 11 MB. */
  private static final int MAX_DERIVED_COUNT = 1 << 22;

  /** A wide field is repeated too if scanning the rows would read this many times its bytes. */
  private static final int MAX_SCAN_AMPLIFICATION = 8;

  /** Integers of a smaller span are rarely identifiers, and are searched by a scan. */
  private static final long MIN_INDEXED_SPAN = 1L << MAX_NARROW_BITS;

  private final BlockArrayWriter arrays;
  private final ByteWriter header;
  private final ValueBuffer buffer;
  private final int maxDoc;
  private final boolean keepsAllColumns;
  private final List<String> rowFields = new ArrayList<>();
  private int maxValueCount;

  SealedColumnWriter(
      BlockFileWriter output,
      ByteWriter header,
      ValueBuffer buffer,
      int maxDoc,
      boolean keepsAllColumns) {
    this.arrays = new BlockArrayWriter(output, header);
    this.header = header;
    this.buffer = buffer;
    this.maxDoc = maxDoc;
    this.keepsAllColumns = keepsAllColumns;
  }

  /** Returns the largest number of values or tokens in one of the written columns. */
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
    switch (type) {
      case KEYWORD -> writeTerms(field, InvertedField.invertKeywords(field, buffer, _ -> {}));
      case TEXT -> writeTerms(field, InvertedField.invertText(field, maxDoc, _ -> {}));
      case NUMERIC, INTEGRAL, SEQ_NO ->
          ColumnFormat.writeBounds(buffer, maxDoc, header, arrays::writeValues);
      case GEO_POINT -> {}
    }
    boolean hasValues = writeValues(field, rowBytes);
    writeDocumentIndex(type == ColumnType.KEYWORD || (hasValues && !needsValueIndex(type)));
    return true;
  }

  /** Writes the value index of the last column, or returns false if it gets none. */
  boolean writeValueIndex(ColumnType type) throws IOException {
    if (!needsValueIndex(type)) {
      return false;
    }
    if (type == ColumnType.GEO_POINT) {
      GeoCells.write(buffer, arrays);
    } else {
      SortedValues.write(buffer, header, arrays::writeValues);
    }
    return true;
  }

  private boolean needsValueIndex(ColumnType type) {
    if (type != ColumnType.INTEGRAL) {
      return type == ColumnType.GEO_POINT;
    }
    return keepsAllColumns
        ? SortedValues.isWorthWriting(buffer)
        : SortedValues.hasSpan(buffer, MIN_INDEXED_SPAN);
  }

  private void writeTerms(FieldSources field, InvertedField inverted) throws IOException {
    maxValueCount = Math.max(maxValueCount, inverted.statistics().sumTotalTermFreq());
    SealedTermsWriter.writeField(field, inverted, maxDoc, arrays);
  }

  /** Returns false if the values are left to the rows or the postings. */
  private boolean writeValues(FieldSources field, long rowBytes) throws IOException {
    DecimalScale scale =
        field.getType() == ColumnType.NUMERIC
            ? DecimalScale.encodeValues(buffer.values, buffer.count, buffer.scratchValues)
            : null;
    long[] codes = scale == null ? buffer.values : buffer.scratchValues;
    boolean hasValues = keepsAllColumns || !isWorthOmitting(field, codes, rowBytes);
    header.writeBoolean(hasValues);
    if (hasValues) {
      arrays.writeValues(codes, buffer.count);
      DecimalScale.writeTo(header, scale);
    } else if (field.getType() != ColumnType.KEYWORD) {
      rowFields.add(field.getName());
    }
    return hasValues;
  }

  private boolean isWorthOmitting(FieldSources field, long[] codes, long rowBytes) {
    if (buffer.count != buffer.documentCount || field.getName().equals(ColumnSet.TIMESTAMP_FIELD)) {
      return false;
    }
    return switch (field.getType()) {
      case NUMERIC, GEO_POINT -> !isWorthRepeating(codes, rowBytes);
      case KEYWORD -> !field.getName().equals(ColumnSet.ID_FIELD) && isWorthDeriving(codes);
      case INTEGRAL, SEQ_NO, TEXT -> false;
    };
  }

  /** {@link DerivedOrdinals} reads all terms for a scan, so they must be fewer than the values. */
  private boolean isWorthDeriving(long[] ordinals) {
    return buffer.count <= MAX_DERIVED_COUNT
        && ColumnFormat.prefersBitmap(buffer, maxDoc)
        && BlockArrayWriter.estimateBitsPerValue(ordinals, buffer.count) > MAX_NARROW_ORDINAL_BITS
        && Arrays.stream(ordinals, 0, buffer.count).allMatch(ordinal -> ordinal < buffer.count / 2);
  }

  private boolean isWorthRepeating(long[] codes, long rowBytes) {
    double bits = BlockArrayWriter.estimateBitsPerValue(codes, buffer.count);
    return bits <= MAX_NARROW_BITS
        || bits / Byte.SIZE * buffer.count * MAX_SCAN_AMPLIFICATION < (double) rowBytes;
  }

  /** A bitmap cannot map a value to its document, which the rows and a value index require. */
  private void writeDocumentIndex(boolean isBitmapAllowed) throws IOException {
    header.writeVarLong(buffer.documentCount);
    header.writeVarLong(buffer.count);
    boolean isSingleValued = buffer.documentCount == buffer.count;
    if (isSingleValued && buffer.documents[buffer.count - 1] == buffer.count - 1) {
      header.writeByte(ColumnFormat.DENSE);
    } else if (isBitmapAllowed && ColumnFormat.prefersBitmap(buffer, maxDoc)) {
      header.writeByte(ColumnFormat.BITMAP);
      header.writeByteArray(RankBitmap.encodeBits(buffer.documents, buffer.count, maxDoc));
    } else {
      header.writeByte(ColumnFormat.LIST);
      new LongArray.OfInts(buffer.documents).copyTo(buffer.scratchValues, 0, buffer.count);
      arrays.writeValues(buffer.scratchValues, buffer.count);
    }
  }
}
