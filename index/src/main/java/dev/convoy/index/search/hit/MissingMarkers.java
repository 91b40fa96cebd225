package dev.convoy.index.search.hit;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * The sort values of documents that lack a field: the extremes of the field's type.
 *
 * <p>A stream's field can gain a type between two pages, so {@code search_after} also recognizes
 * the markers of the other types. A real value that equals one of those is shown as a string.
 */
final class MissingMarkers {
  private static final List<Double> ESCAPED_NUMBERS =
      List.of((double) Integer.MAX_VALUE, (double) Integer.MIN_VALUE, 0x1p63, -0x1p63);
  private static final List<String> ESCAPED_VALUES =
      ESCAPED_NUMBERS.stream().map(Object::toString).toList();

  private final FieldType type;
  private final boolean isLargest;
  private final boolean acceptsIntegerMarker;

  /** False beside an {@code unsigned_long}, whose values an escaped largest long would pass. */
  private final boolean acceptsLongMarker;

  /**
   * @param commonType holds the values of all of {@code definitions}
   */
  MissingMarkers(SortKey key, FieldType commonType, List<MappedField> definitions) {
    boolean isSum = key.mode() == SortKey.Mode.SUM;
    // A sum of 32-bit integers can exceed their range.
    this.type = commonType.isIntegral() && isSum ? FieldType.LONG : commonType;
    this.isLargest = key.missing().equals(SortKey.LAST) != key.descending();
    boolean hadIntegerMarker = hasIntegerMarker(key.unmappedType());
    for (MappedField definition : definitions) {
      hadIntegerMarker |= hasIntegerMarker(definition.type());
    }
    this.acceptsIntegerMarker = hadIntegerMarker && !isSum && !hasIntegerMarker(type);
    this.acceptsLongMarker =
        type != FieldType.LONG
            && type != FieldType.DATE
            && type != FieldType.UNSIGNED_LONG
            && !(isLargest && Fields.hasUnsignedType(definitions));
  }

  /** Returns the value by which a document without the field sorts, and which its hit shows. */
  @Nullable Object getMarker() {
    return switch (type) {
      case KEYWORD, TEXT, IP -> null;
      case GEO_POINT -> Double.POSITIVE_INFINITY;
      case FLOAT, DOUBLE -> isLargest ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
      case UNSIGNED_LONG -> FieldType.decodeUnsigned(getLongMarker());
      case LONG, DATE -> getLongMarker();
      default -> getIntegerMarker();
    };
  }

  /** Returns whether an element of {@code search_after} is the marker of another type. */
  boolean isOtherMarker(JsonNode node) {
    if (node.isString()) {
      return type.isStoredAsLong() && node.asString().equals(isLargest ? "Infinity" : "-Infinity");
    }
    if (!node.isIntegralNumber()) {
      return false;
    }
    // JavaScript clients return the marker of a long rounded to a double, which is out of range.
    return node.canConvertToLong()
        ? equalsOtherMarker(node.longValue())
        : node.bigIntegerValue().doubleValue() == (double) getLongMarker()
            && (type == FieldType.DATE || equalsOtherMarker(getLongMarker()));
  }

  /** Returns a real value in a form that {@link #renderValue} does not show as a marker. */
  Object escapeValue(Object value) {
    return value instanceof Long number && equalsOtherMarker(number)
        ? (Object) number.doubleValue()
        : value;
  }

  /** Returns whether {@code text} is a real value that {@link #renderValue} showed as a string. */
  static boolean isEscapedValue(String text) {
    return ESCAPED_VALUES.contains(text);
  }

  static void renderValue(JsonGenerator json, @Nullable Object value) {
    if (value instanceof Double number && ESCAPED_NUMBERS.contains(number)) {
      json.writeString(number.toString());
    } else {
      Values.render(json, value);
    }
  }

  private boolean equalsOtherMarker(long value) {
    return (acceptsIntegerMarker && value == getIntegerMarker())
        || (acceptsLongMarker && value == getLongMarker());
  }

  private long getIntegerMarker() {
    return isLargest ? Integer.MAX_VALUE : Integer.MIN_VALUE;
  }

  private long getLongMarker() {
    return isLargest ? Long.MAX_VALUE : Long.MIN_VALUE;
  }

  private static boolean hasIntegerMarker(@Nullable FieldType type) {
    return type == FieldType.BOOLEAN
        || (type != null && type.isIntegral() && type != FieldType.LONG);
  }
}
