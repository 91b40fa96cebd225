package dev.convoy.index.search.hit;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.KeywordReader;
import dev.convoy.index.search.common.KeywordText;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ConvoyException;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.jspecify.annotations.Nullable;

/**
 * The field of {@code collapse} in one mapping.
 *
 * @param field null if the mapping lacks it, so that no document has a key
 * @param widensFloats whether another generation maps this {@code float} as a keyword
 * @param hasUnsignedPeer whether a generation maps the field as an {@code unsigned_long}
 */
public record CollapseField(
    @Nullable MappedField field, boolean widensFloats, boolean hasUnsignedPeer) {
  /** Reads the keys of one segment. */
  @FunctionalInterface
  public interface KeyReader {
    @Nullable Object readKey(int doc) throws IOException;
  }

  /** Throws a 400 if the field's type does not support {@code collapse}. */
  public static CollapseField resolve(FieldLookup lookup, String name) {
    MappedField field = Fields.findDocValuesField(lookup.getMapping(), name);
    if (field == null) {
      lookup.reportMismatch(
          name,
          ConvoyException.illegalArgument(
              "no mapping found for [" + name + "] in order to collapse on"));
    } else if (field.type() != FieldType.KEYWORD && !field.type().isNumber()) {
      throw Fields.createTypeError(field, "collapse");
    }
    KeywordText text = lookup.findKeywordText(name);
    return new CollapseField(
        field,
        text != null && text.type() == FieldType.FLOAT,
        Fields.hasUnsignedType(lookup.listTargetDefinitions(name)));
  }

  /** Returns a reader of each document's key, which is its smallest value. */
  public KeyReader openReader(LeafReader reader) throws IOException {
    if (field == null) {
      return _ -> null;
    }
    if (field.type() == FieldType.KEYWORD) {
      KeywordReader keywords = KeywordReader.open(reader, field.columnName());
      return doc -> keywords == null ? field.findConstant() : keywords.readExtreme(doc, false);
    }
    SortedNumericDocValues numbers = DocValues.getSortedNumeric(reader, field.columnName());
    return doc -> {
      if (!numbers.advanceExact(doc)) {
        return null;
      }
      Number key = Values.decode(field.type(), numbers.nextValue());
      if (hasUnsignedPeer && field.type().isFloatingPoint()) {
        return Values.convertToUnsigned(key);
      }
      return widensFloats && key instanceof Float number
          ? (Number) KeywordText.widenByDecimal(number)
          : key;
    };
  }

  /** Returns the text that all collapse keys of one group share. */
  public static @Nullable String formatGroup(@Nullable Object key) {
    return key == null ? null : Values.formatKey(key);
  }
}
