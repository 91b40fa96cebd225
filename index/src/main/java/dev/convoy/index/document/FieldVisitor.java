package dev.convoy.index.document;

import dev.convoy.index.mapping.MappedField;
import org.apache.lucene.geo.GeoEncodingUtils;

/**
 * Receives a document's indexable values in source order, once per field and multi-field. A field
 * may repeat, not necessarily consecutively. Byte ranges hold valid UTF-8 and are overwritten after
 * the call.
 */
public interface FieldVisitor {
  /** Returning false saves the conversion of a field's values. Some may still be visited. */
  default boolean acceptsField(MappedField field) {
    return true;
  }

  void visitKeyword(MappedField field, byte[] bytes, int offset, int length);

  void visitText(MappedField field, byte[] bytes, int offset, int length);

  /** Receives text that is stored as words. Returns false to receive it in {@link #visitText}. */
  default boolean visitWords(MappedField field, WordSequence words) {
    return false;
  }

  /** Receives an integer, epoch milliseconds, 0 or 1, or {@code FieldType.encodeDouble}. */
  void visitLong(MappedField field, long value);

  /** Receives a point in degrees, and by default passes it to {@link #visitGeoPoint}. */
  default void visitCoordinates(MappedField field, double latitude, double longitude) {
    visitGeoPoint(
        field,
        GeoEncodingUtils.encodeLatitude(latitude),
        GeoEncodingUtils.encodeLongitude(longitude));
  }

  /** Receives coordinates as Lucene's {@code GeoEncodingUtils} encodes them. */
  void visitGeoPoint(MappedField field, int latitude, int longitude);

  /**
   * A visitor that also takes terms of up to 15 bytes inline: as two little-endian words that are
   * padded with zeros, with the length in the top byte of the second.
   */
  interface OfInlineTerms extends FieldVisitor {
    void visitInlineKeyword(MappedField field, long low, long high);

    /** Receives the consecutive tokens of one value of the standard analyzer, two words each. */
    void visitInlineTokens(MappedField field, long[] words, int tokenCount);
  }
}
