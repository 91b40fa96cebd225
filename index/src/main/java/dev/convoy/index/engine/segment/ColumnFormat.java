package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.BlockImpacts;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RankBitmap;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.engine.column.ValueOrder;
import dev.convoy.index.engine.segment.encoding.ArrayWriter;
import dev.convoy.index.engine.segment.encoding.PackedArray;
import dev.convoy.index.engine.segment.encoding.SegmentInput;
import dev.convoy.index.engine.segment.encoding.SegmentOutput;
import dev.convoy.index.engine.segment.encoding.TermDictionary;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.format.Capability;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads one field of a segment. The parts, in order: for text, the terms, the postings,
 * the document index and the norms; otherwise the terms and postings (keyword), the document index,
 * the values, and the bounds (numeric) and point tree (geo point). Impacts (text) or a value order
 * (numeric) may follow.
 */
final class ColumnFormat {
  static final int DENSE = 0;
  static final int BITMAP = 1;
  static final int LIST = 2;

  /** In a sealed segment: the bitmap is a section of its own, which fields can share. */
  static final int SHARED_BITMAP = 3;

  /** A list is smaller than a bitmap if fewer than one in this many documents have a value. */
  private static final int MAX_BITMAP_SPARSITY = 8;

  private static final int BOUNDS_BLOCK_SHIFT = 10;

  private final SegmentOutput output;
  private final ValueBuffer buffer;
  private final int maxDoc;
  private final boolean isSorted;
  private final boolean writesSearchIndexes;
  private final ByteWriter metadata = new ByteWriter(64);
  private int maxValueCount;

  /** {@code writesSearchIndexes} requires {@link Capability#SEARCH_INDEXES}. */
  ColumnFormat(
      SegmentOutput output, ValueBuffer buffer, DocumentOrder order, boolean writesSearchIndexes) {
    this.output = output;
    this.buffer = buffer;
    this.maxDoc = order.documentCount();
    this.isSorted = order.isSorted();
    this.writesSearchIndexes = writesSearchIndexes;
  }

  static Column readColumn(String name, SegmentInput input, ByteReader metadata) {
    ColumnType type = ColumnType.valueOf(metadata.readString());
    SegmentInvertedIndex terms = null;
    if (type == ColumnType.KEYWORD || type == ColumnType.TEXT) {
      terms =
          SegmentInvertedIndex.read(
              TermDictionary.read(input, metadata), type == ColumnType.TEXT, input, metadata);
    }
    DocumentIndex documents = readDocumentIndex(input, metadata);
    LongArray values =
        type == ColumnType.NUMERIC
            ? PackedArray.readNumbers(input, metadata)
            : PackedArray.read(input, metadata);
    Supplier<LongArray> arrays = () -> PackedArray.read(input, metadata);
    if (terms != null) {
      InvertedIndex index = metadata.remaining() > 0 ? terms.withImpacts(arrays.get()) : terms;
      return new Column(name, type, documents, values, null, index);
    }
    if (type == ColumnType.GEO_POINT) {
      var points = new GeoPoints(documents, values, input, metadata);
      return new Column(name, type, documents, values, null, null, points, points, () -> null);
    }
    ValueBounds bounds = readBounds(metadata, arrays);
    boolean hasOrder =
        (type == ColumnType.INTEGRAL && metadata.readBoolean()) || metadata.remaining() > 0;
    ValueOrder order =
        hasOrder
            ? ValueOrderFormat.readOrder(values, documents.valueCount(), metadata, arrays)
            : null;
    return new Column(name, type, documents, values, bounds, null, null, null, () -> order);
  }

  /** Returns the metadata for {@link #readColumn}, or null if no live document has a value. */
  byte @Nullable [] writeColumn(FieldSources sources) throws IOException {
    ColumnType type = sources.getType();
    metadata.truncate(0);
    metadata.writeString(type.name());
    InvertedField text =
        type == ColumnType.TEXT
            ? new PostingsWriter(sources, output, metadata).writeText(maxDoc)
            : null;
    sources.loadValues(buffer);
    if (buffer.count == 0) {
      return null;
    }
    maxValueCount = Math.max(maxValueCount, buffer.count);
    buffer.sortByDocument(maxDoc);
    if (type == ColumnType.KEYWORD) {
      new PostingsWriter(sources, output, metadata).writeKeywords(buffer);
    }
    // Without the capability, only wide integers have an order, and it is complete.
    boolean hasCompleteOrder =
        !writesSearchIndexes
            && type == ColumnType.INTEGRAL
            && ValueOrderFormat.hasSpan(buffer, ValueOrderFormat.MIN_IDENTIFIER_SPAN);
    writeDocumentIndex(type != ColumnType.GEO_POINT && !hasCompleteOrder);
    long[] codes = buffer.values;
    if (type == ColumnType.NUMERIC) {
      codes = PackedArray.writeNumbers(codes, buffer.count, buffer.scratchValues, output, metadata);
    } else {
      PackedArray.write(codes, buffer.count, output, metadata);
    }
    switch (type) {
      case NUMERIC, SEQ_NO -> writeBounds(buffer, maxDoc, metadata, this::writeArray);
      case INTEGRAL -> {
        writeBounds(buffer, maxDoc, metadata, this::writeArray);
        metadata.writeBoolean(hasCompleteOrder);
      }
      case GEO_POINT -> GeoPoints.write(buffer, output, metadata);
      case TEXT -> finishText(Objects.requireNonNull(text));
      case KEYWORD -> {}
    }
    boolean isSortKey = isSorted && sources.getName().equals(ColumnSet.TIMESTAMP_FIELD);
    if (hasCompleteOrder
        || (writesSearchIndexes && ValueOrderFormat.isWorthWriting(type, buffer, isSortKey))) {
      new ValueOrderFormat(buffer, codes)
          .writeOrder(metadata, this::writeArray, this::writeArray, writesSearchIndexes);
    }
    return metadata.toByteArray();
  }

  /** Returns the largest number of values or tokens in one of the written columns. */
  int getMaxValueCount() {
    return maxValueCount;
  }

  private void finishText(InvertedField text) throws IOException {
    maxValueCount = Math.max(maxValueCount, text.postings().length);
    if (writesSearchIndexes) {
      var impacts = new BlockImpacts(buffer.copyNorms(maxDoc));
      for (int ordinal = 0; ordinal < text.postingEnds().length; ordinal++) {
        impacts.addTerm(
            text.postings(), text.getPostingStart(ordinal), text.postingEnds()[ordinal]);
      }
      long[] values = impacts.finishImpacts();
      writeArray(values, values.length);
    }
  }

  private static DocumentIndex readDocumentIndex(SegmentInput input, ByteReader metadata) {
    int documentCount = metadata.readVarInt();
    int valueCount = metadata.readVarInt();
    int layout = metadata.readByte();
    return new DocumentIndex(
        documentCount,
        valueCount,
        layout == LIST ? PackedArray.read(input, metadata) : null,
        layout == BITMAP
            ? new RankBitmap(input::getLong, metadata.readVarInt(), metadata.readVarInt())
            : null);
  }

  private void writeDocumentIndex(boolean isBitmapAllowed) throws IOException {
    metadata.writeVarLong(buffer.documentCount);
    metadata.writeVarLong(buffer.count);
    boolean isSingleValued = buffer.documentCount == buffer.count;
    if (isSingleValued && buffer.count == maxDoc) {
      metadata.writeByte(DENSE);
    } else if (isBitmapAllowed && prefersBitmap(buffer, maxDoc)) {
      metadata.writeByte(BITMAP);
      writeBitmap();
    } else {
      metadata.writeByte(LIST);
      new LongArray.OfInts(buffer.documents).copyTo(buffer.scratchValues, 0, buffer.count);
      PackedArray.write(buffer.scratchValues, buffer.count, output, metadata);
    }
  }

  static boolean prefersBitmap(ValueBuffer buffer, int maxDoc) {
    return buffer.documentCount == buffer.count && buffer.count > maxDoc / MAX_BITMAP_SPARSITY;
  }

  private void writeBitmap() throws IOException {
    metadata.writeVarLong(output.getPosition());
    metadata.writeVarLong(Math.ceilDiv(maxDoc, Long.SIZE));
    byte[] bitmap = RankBitmap.encodeBits(buffer.documents, buffer.count, maxDoc);
    output.writeBytes(bitmap, 0, bitmap.length);
  }

  private void writeArray(long[] values, int count) throws IOException {
    PackedArray.write(values, count, output, metadata);
  }

  static ValueBounds readBounds(ByteReader metadata, Supplier<LongArray> arrays) {
    return new ValueBounds(
        metadata.readZigZag(),
        metadata.readZigZag(),
        BOUNDS_BLOCK_SHIFT,
        arrays.get(),
        arrays.get(),
        arrays.get());
  }

  static void writeBounds(ValueBuffer buffer, int maxDoc, ByteWriter metadata, ArrayWriter arrays)
      throws IOException {
    int blockCount = Math.ceilDiv(maxDoc, 1 << BOUNDS_BLOCK_SHIFT);
    long[] minimums = new long[blockCount];
    long[] maximums = new long[blockCount];
    long[] documentCounts = new long[blockCount];
    computeBounds(buffer, minimums, maximums, documentCounts);
    metadata.writeZigZag(Arrays.stream(minimums).min().orElseThrow());
    metadata.writeZigZag(Arrays.stream(maximums).max().orElseThrow());
    arrays.writeArray(minimums, blockCount);
    arrays.writeArray(maximums, blockCount);
    arrays.writeArray(documentCounts, blockCount);
  }

  private static void computeBounds(
      ValueBuffer buffer, long[] minimums, long[] maximums, long[] documentCounts) {
    int[] documents = buffer.documents;
    int index = 0;
    for (int block = 0; block < minimums.length; block++) {
      long minimum = Long.MAX_VALUE;
      long maximum = Long.MIN_VALUE;
      int documentCount = 0;
      int previous = -1;
      for (; index < buffer.count && documents[index] >>> BOUNDS_BLOCK_SHIFT == block; index++) {
        minimum = Math.min(minimum, buffer.values[index]);
        maximum = Math.max(maximum, buffer.values[index]);
        documentCount += documents[index] == previous ? 0 : 1;
        previous = documents[index];
      }
      minimums[block] = minimum;
      maximums[block] = maximum;
      documentCounts[block] = documentCount;
    }
  }
}
