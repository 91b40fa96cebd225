package dev.convoy.index.mapping;

import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A type name whose values are indexed as those of another {@link FieldType}. */
enum DeclaredType {
  /** Has no column, so it is neither searched nor aggregated. */
  BINARY(FieldType.KEYWORD),

  /** Without {@code value} it is a plain keyword. */
  CONSTANT_KEYWORD(FieldType.KEYWORD),
  DATE_NANOS(FieldType.DATE),
  /** OpenSearch's name for {@link #FLATTENED}. */
  FLAT_OBJECT(FieldType.KEYWORD),
  FLATTENED(FieldType.KEYWORD),
  HALF_FLOAT(FieldType.FLOAT),
  MATCH_ONLY_TEXT(FieldType.TEXT),
  SCALED_FLOAT(FieldType.DOUBLE),
  WILDCARD(FieldType.KEYWORD);

  private final FieldType indexedType;
  private final String jsonName = name().toLowerCase(Locale.ROOT);

  DeclaredType(FieldType indexedType) {
    this.indexedType = indexedType;
  }

  static @Nullable DeclaredType findByJsonName(String jsonName) {
    for (DeclaredType type : values()) {
      if (type.jsonName.equals(jsonName)) {
        return type;
      }
    }
    return null;
  }

  /** Returns the type under which a field of the type {@code jsonName} is indexed, or null. */
  static @Nullable FieldType findIndexedType(String jsonName) {
    DeclaredType declared = findByJsonName(jsonName);
    return declared == null ? FieldType.findByJsonName(jsonName) : declared.indexedType;
  }

  /** Returns whether {@code parameter} is allowed, provided that the indexed type allows it. */
  boolean allowsParameter(String parameter) {
    return switch (this) {
      case BINARY, CONSTANT_KEYWORD -> parameter.equals("type") || parameter.equals("meta");
      case FLAT_OBJECT, FLATTENED ->
          Set.of("type", "meta", "index", "ignore_above", MappingNormalizer.SOURCE_HINT)
              .contains(parameter);
      case DATE_NANOS, HALF_FLOAT, MATCH_ONLY_TEXT, SCALED_FLOAT, WILDCARD -> true;
    };
  }

  boolean isFlattened() {
    return this == FLAT_OBJECT || this == FLATTENED;
  }
}
