package dev.convoy.index.document;

import com.google.protobuf.UnsafeByteOperations;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.IndexInfo;
import org.apache.lucene.index.IndexWriter;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Validates sources. Whatever it accepts, every copy can index. Not thread-safe. */
final class DocumentParser {
  /** Also keeps a text field's positions, with their gaps between values, within an int. */
  static final int MAX_SOURCE_BYTES = 32 << 20;

  private final ValueConverter converter = new ValueConverter(true);

  /** {@code matcher}, if present, holds layouts that were accepted under {@code mapping}. */
  ParsedDocument parseSource(
      byte[] buffer,
      int offset,
      int length,
      Mapping mapping,
      IndexInfo index,
      FeatureLevel level,
      @Nullable LayoutMatcher matcher,
      long maxIndexedBytes,
      boolean skipsViolations) {
    if (length > MAX_SOURCE_BYTES) {
      throw ConvoyException.illegalArgument(
          "the source has " + length + " bytes; the limit is " + MAX_SOURCE_BYTES);
    }
    if (!ByteSearch.isAscii(buffer, offset, offset + length)
        && !UnsafeByteOperations.unsafeWrap(buffer, offset, length).isValidUtf8()) {
      throw Mapping.createParsingError("failed to parse: the source is not valid UTF-8");
    }
    var document = new ParsedDocument(buffer, offset, offset + length, mapping);
    boolean maySkipImmenseTerm = skipsViolations && length > IndexWriter.MAX_TERM_LENGTH;
    if (matcher == null || maySkipImmenseTerm || !matcher.matchInto(document)) {
      document =
          parseStructure(buffer, offset, offset + length, mapping, index, level, skipsViolations);
    }
    Mapping documentMapping = document.getMapping();
    converter.startDocument(
        !index.getStream().isEmpty(),
        skipsViolations ? document::addViolation : null,
        field -> documentMapping.ignoresMalformed(field, index.getSettingsMap()));
    var counter = new IndexedByteCounter(maxIndexedBytes);
    for (int value = 0; value < document.getValueCount(); value++) {
      converter.convertValue(
          document.getMapping(),
          document.getBinding(value),
          buffer,
          document.getStart(value),
          document.getEnd(value),
          counter);
    }
    document.indexedBytes = counter.byteCount;
    document.misreadDateError = converter.getMisreadDateError();
    return document;
  }

  /** Each pass maps one more level of unmapped objects. */
  private static ParsedDocument parseStructure(
      byte[] buffer,
      int start,
      int end,
      Mapping initialMapping,
      IndexInfo index,
      FeatureLevel level,
      boolean skipsViolations) {
    Mapping mapping = initialMapping;
    while (true) {
      var document = new ParsedDocument(buffer, start, end, mapping);
      ObjectNode dynamicFields = StructureParser.parseInto(document, index, level, skipsViolations);
      if (dynamicFields.isEmpty()) {
        return document;
      }
      ObjectNode update = Json.MAPPER.createObjectNode().set("properties", dynamicFields);
      mapping = mapping.mergeDynamic(Mapping.fromTree(update));
      mapping.checkLimits(index.getSettingsMap());
    }
  }

  /** Counts a term's length and separator, and for other values their shortest spelling. */
  static final class IndexedByteCounter implements FieldVisitor {
    private static final int NUMBER_BYTES = 2;

    private final long maxBytes;
    long byteCount;

    IndexedByteCounter(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    @Override
    public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {
      addBytes(field, length + 1);
    }

    @Override
    public void visitText(MappedField field, byte[] bytes, int offset, int length) {
      addBytes(field, length + 1);
    }

    @Override
    public void visitLong(MappedField field, long value) {
      addBytes(field, NUMBER_BYTES);
    }

    @Override
    public void visitGeoPoint(MappedField field, int latitude, int longitude) {
      addBytes(field, 2 * NUMBER_BYTES);
    }

    private void addBytes(MappedField field, int count) {
      byteCount += count;
      if (byteCount > maxBytes) {
        throw new ConvoyException(
            ErrorCode.CONTENT_TOO_LONG,
            "at field [%s], the document's values exceed the limit of %d indexed bytes, which counts a value once per multi-field"
                .formatted(field.name(), maxBytes));
      }
    }
  }
}
