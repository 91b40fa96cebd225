package dev.convoy.index.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.index.document.Binding.Role;
import dev.convoy.index.document.Binding.Target;
import dev.convoy.index.mapping.Analyzers;
import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.IpAddress;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ConvoyException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Converts the JSON text of values to what their fields index. The primary validates with the same
 * code that every copy indexes with, so an accepted document cannot fail later. Not thread-safe.
 */
public final class ValueConverter {
  /** Per-thread buffers beyond this size are released after use. */
  static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  private static final int MAX_PREVIEW_BYTES = 100;

  private final boolean validating;
  private final Unescaper unescaper = new Unescaper();
  private double latitude;
  private double longitude;
  private boolean hasFirstCoordinate;
  private boolean requiresTimestamp;
  private Predicate<MappedField> ignoresMalformed = MappedField::ignoreMalformed;
  private @Nullable BiConsumer<String, ConvoyException> violationListener;
  private @Nullable ConvoyException misreadDateError;

  /**
   * Only a {@code validating} converter throws on a malformed value. In a logged document such a
   * value was accepted under {@code ignore_malformed} or by a merge, and is skipped.
   */
  public ValueConverter(boolean validating) {
    this.validating = validating;
  }

  static ConvoyException createError(MappedField field, @Nullable String cause) {
    return Mapping.createParsingError(
        "failed to parse field [%s] of type [%s]: %s"
            .formatted(field.name(), field.type().getJsonName(), cause));
  }

  public void startDocument() {
    startDocument(false, null, MappedField::ignoreMalformed);
  }

  /**
   * If {@code inStream}, a malformed {@code @timestamp} is never skipped.
   *
   * @param listener if present, gets the field and error of each other malformed value, which is
   *     then skipped
   */
  void startDocument(
      boolean inStream,
      @Nullable BiConsumer<String, ConvoyException> listener,
      Predicate<MappedField> isLenientField) {
    ignoresMalformed = isLenientField;
    violationListener = listener;
    requiresTimestamp = inStream;
    misreadDateError = null;
    unescaper.releaseLargeBuffer();
    hasFirstCoordinate = false;
  }

  /** See {@link ParsedDocument#misreadDateError}. Only a validating converter finds one. */
  @Nullable ConvoyException getMisreadDateError() {
    return misreadDateError;
  }

  /** Passes a syntactically valid value, without its quotes, to each target of the binding. */
  public void convertValue(
      Mapping mapping, Binding binding, byte[] text, int start, int end, FieldVisitor visitor) {
    List<Target> targets = binding.targets();
    BytesRef unescaped =
        binding.quoted() && !targets.isEmpty() ? unescaper.unescape(text, start, end) : null;
    for (int index = 0; index < targets.size(); index++) {
      Target target = targets.get(index);
      MappedField field = mapping.getField(target.ordinal());
      if (visitor.acceptsField(field)) {
        convertTarget(field, target, binding, text, start, end, unescaped, visitor);
      }
    }
  }

  /** Like {@link #convertValue}. Decodes the text only for targets that do not take words. */
  void convertWords(Mapping mapping, Binding binding, WordSequence words, FieldVisitor visitor) {
    for (Target target : binding.targets()) {
      MappedField field = mapping.getField(target.ordinal());
      if (visitor.acceptsField(field)
          && (field.type() != FieldType.TEXT || !visitor.visitWords(field, words))) {
        BytesRef text = words.readText();
        BytesRef unescaped = unescaper.unescape(text.bytes, 0, text.length);
        convertTarget(field, target, binding, text.bytes, 0, text.length, unescaped, visitor);
      }
    }
  }

  /** Like {@link #convertValue} for a logged number of a number field or a coordinate. */
  public void convertNumber(MappedField field, Role role, double number, FieldVisitor visitor) {
    FieldType type = field.type();
    if (role != Role.VALUE) {
      convertCoordinate(field, role, number, visitor);
    } else if (type.isFloatingPoint()) {
      visitor.visitLong(field, type.encodeDouble(number));
    } else if (type.isInRange((long) number)) {
      visitor.visitLong(field, (long) number);
    }
  }

  private void convertTarget(
      MappedField field,
      Target target,
      Binding binding,
      byte[] text,
      int start,
      int end,
      @Nullable BytesRef unescaped,
      FieldVisitor visitor) {
    String nullValue = field.nullValue();
    try {
      if (field.conversion() instanceof Conversion.Flattened) {
        convertMember(field, target, binding, text, start, end, visitor);
      } else if (unescaped != null) {
        convertForField(field, target, binding, unescaped.bytes, 0, unescaped.length, visitor);
      } else if (binding.quoted() || text[start] != 'n') {
        convertForField(field, target, binding, text, start, end, visitor);
      } else if (nullValue != null) {
        byte[] substitute = nullValue.getBytes(UTF_8);
        // The mapping may predate the check of zone names, and the client has sent no date.
        ConvoyException earlierError = misreadDateError;
        convertForField(field, target, binding, substitute, 0, substitute.length, visitor);
        misreadDateError = earlierError;
      }
    } catch (MalformedValueException e) {
      // A null is valid even if the mapping's null_value is not.
      boolean isNull =
          !binding.quoted()
              && text[start] == 'n'
              && !(field.conversion() instanceof Conversion.Flattened);
      if (validating && (isRequiredTimestamp(field) || !(ignoresMalformed.test(field) || isNull))) {
        String preview = new String(text, start, Math.min(end - start, MAX_PREVIEW_BYTES), UTF_8);
        ConvoyException error =
            createError(
                field, "%.400s. Preview of field's value: '%s'".formatted(e.getMessage(), preview));
        if (violationListener == null || isRequiredTimestamp(field)) {
          throw error;
        }
        violationListener.accept(field.name(), error);
      }
    }
  }

  private boolean isRequiredTimestamp(MappedField field) {
    return requiresTimestamp && field.name().equals(Mapping.TIMESTAMP_FIELD);
  }

  private void convertForField(
      MappedField field,
      Target target,
      Binding binding,
      byte[] text,
      int start,
      int end,
      FieldVisitor visitor) {
    switch (field.type()) {
      case KEYWORD -> {
        if (end - start <= target.ignoreAbove()
            || new String(text, start, end - start, UTF_8).length() <= target.ignoreAbove()) {
          convertKeyword(field, text, start, end, visitor);
        }
      }
      case IP -> {
        byte[] term = parseIpAddress(text, start, end).term().getBytes(UTF_8);
        visitor.visitKeyword(field, term, 0, term.length);
      }
      case TEXT -> {
        checkTermLength(field, end - start);
        visitor.visitText(field, text, start, end - start);
      }
      case GEO_POINT -> {
        if (binding.role() == Role.VALUE) {
          GeoPoint point = parsePoint(text, start, end);
          convertCoordinate(field, Role.LATITUDE, point.latitude(), visitor);
          convertCoordinate(field, Role.LONGITUDE, point.longitude(), visitor);
        } else if (!convertCoordinate(
            field, binding.role(), parseCoordinate(text, start, end), visitor)) {
          throw new MalformedValueException(
              "coordinates must be numbers, with latitude [%s] in [-90, 90] and longitude [%s] in [-180, 180]"
                  .formatted(latitude, longitude));
        }
      }
      default -> {
        boolean isNumber =
            field.type() != FieldType.DATE
                && field.type() != FieldType.BOOLEAN
                && !field.isHidden();
        if (isNumber && binding.quoted() && !target.coerce()) {
          throw new MalformedValueException("a string is not allowed when [coerce] is false");
        }
        // An empty string in a number field means null.
        if (start < end || !isNumber) {
          visitor.visitLong(field, parseStoredLong(field, target, text, start, end));
        } else if (target.revisedRules() && field.nullValue() != null) {
          byte[] substitute = field.nullValue().getBytes(UTF_8);
          visitor.visitLong(
              field, parseStoredLong(field, target, substitute, 0, substitute.length));
        }
      }
    }
  }

  private static void convertKeyword(
      MappedField field, byte[] text, int start, int end, FieldVisitor visitor) {
    if (field.isVerbatim()) {
      checkTermLength(field, end - start);
      visitor.visitKeyword(field, text, start, end - start);
      return;
    }
    String value = new String(text, start, end - start, UTF_8);
    if (field.conversion() instanceof Conversion.Normalized normalizer) {
      byte[] term = encodeTerm(normalizer.normalize(value));
      visitor.visitKeyword(field, term, 0, term.length);
    } else if (!value.equals(field.findConstant())) {
      throw new MalformedValueException(
          "a [constant_keyword] accepts only its value [" + field.findConstant() + "]");
    }
  }

  /** Visits all terms or none. */
  private static void convertMember(
      MappedField field,
      Target target,
      Binding binding,
      byte[] text,
      int start,
      int end,
      FieldVisitor visitor) {
    try {
      FlattenedMember.visitLeaves(
          binding,
          text,
          start,
          end,
          (key, value) -> {
            if (value.length() <= target.ignoreAbove()) {
              checkTermLength(key, value);
            }
          });
    } catch (IllegalArgumentException e) {
      throw new MalformedValueException(e.getMessage());
    }
    FlattenedMember.visitLeaves(
        binding,
        text,
        start,
        end,
        (key, value) -> {
          if (value.length() <= target.ignoreAbove()) {
            for (String termKey : List.of(key, "")) {
              byte[] term = encodeTerm(new Conversion.Flattened(termKey).toTerm(value));
              visitor.visitKeyword(field, term, 0, term.length);
            }
          }
        });
  }

  private static void checkTermLength(String key, String value) {
    if (UnicodeUtil.maxUTF8Length(key.length() + 1 + value.length())
        > IndexWriter.MAX_TERM_LENGTH) {
      var _ = encodeTerm(new Conversion.Flattened(key).toTerm(value));
    }
  }

  /** An immense term is malformed here, because the value's own length does not reveal it. */
  private static byte[] encodeTerm(String term) {
    byte[] bytes = term.getBytes(UTF_8);
    if (bytes.length > IndexWriter.MAX_TERM_LENGTH) {
      throw new MalformedValueException(
          "a term of %d bytes exceeds the limit of %d"
              .formatted(bytes.length, IndexWriter.MAX_TERM_LENGTH));
    }
    return bytes;
  }

  private static long parseNanos(MappedField field, byte[] text, int start, int end, long millis) {
    int subMillis =
        field.dateFormat().isIsoFirst() ? IsoTimestamps.parseSubMillis(text, start, end) : -1;
    return Conversion.NanosDate.toNanos(
        millis,
        subMillis >= 0
            ? subMillis
            : field
                .dateFormat()
                .parseSubMillis(new String(text, start, end - start, UTF_8), false));
  }

  private long parseStoredLong(MappedField field, Target target, byte[] text, int start, int end) {
    FieldType type = field.type();
    try {
      if (type == FieldType.DATE || field.isHidden()) {
        long millis =
            parseDate(field, text, start, end, target.revisedRules(), target.checksZoneName());
        // A replay is looked up by the value of EventTimestamps, which has no feature level.
        if (validating
            && target.checksZoneName()
            && isRequiredTimestamp(field)
            && millis != parseDate(field, text, start, end)) {
          throw new MalformedValueException(
              "the zone name is ambiguous; a timestamp in a data stream needs an offset instead");
        }
        if (validating && field.dateFormat().hasZoneName()) {
          recordIfMisread(field, new String(text, start, end - start, UTF_8), millis);
        }
        if (field.isVerbatim()) {
          return millis;
        }
        Conversion.NanosDate.checkRange(millis);
        return field.isHidden() ? parseNanos(field, text, start, end, millis) : millis;
      }
      if (type == FieldType.BOOLEAN) {
        return parseBoolean(text, start, end);
      }
      if (type == FieldType.UNSIGNED_LONG) {
        return NumberParser.parseUnsignedLong(text, start, end, target.coerce()) + Long.MIN_VALUE;
      }
      long value =
          type.isFloatingPoint()
              ? type.encodeDouble(
                  field.rounding().roundValue(NumberParser.parseDouble(text, start, end)))
              : NumberParser.parseLong(text, start, end, target.coerce());
      boolean inRange =
          type.isFloatingPoint()
              ? Double.isFinite(type.decodeDouble(value))
              : type.isInRange(value);
      if (!inRange) {
        throw new MalformedValueException("value is out of range");
      }
      return value;
    } catch (NumberFormatException notANumber) {
      throw new MalformedValueException("value is not a number");
    } catch (IllegalArgumentException | ConvoyException e) {
      throw new MalformedValueException(e.getMessage());
    }
  }

  private void recordIfMisread(MappedField field, String text, long millis) {
    if (!field
        .dateFormat()
        .tryParseMillis(text, ZoneOffset.UTC, false)
        .equals(OptionalLong.of(millis))) {
      misreadDateError =
          createError(
              field,
              "the zone name in [%.100s] is not that of its region at that time, or the time is repeated; send an offset instead"
                  .formatted(text));
    }
  }

  /** Skips the check of zone names, which a stored source may predate. */
  static long parseDate(MappedField field, byte[] text, int start, int end) {
    return parseDate(field, text, start, end, true, false);
  }

  private static long parseDate(
      MappedField field,
      byte[] text,
      int start,
      int end,
      boolean revisedRules,
      boolean checksZoneName) {
    // The default format reads four digits as a year.
    if (field.dateFormat().isEpochMillisAllowed()
        && end - start > 4
        && end - start <= Digits.MAX_DECIMAL_COUNT
        && Digits.skipDigits(text, start, end) == end) {
      return Digits.parseDecimal(text, start, end - start);
    }
    long millis = IsoTimestamps.parseMillis(text, start, end);
    if (millis != IsoTimestamps.INVALID && field.dateFormat().isIsoFirst()) {
      return millis;
    }
    String string = new String(text, start, end - start, UTF_8);
    if (checksZoneName) {
      return field.dateFormat().parseLoggedMillis(string);
    }
    return revisedRules
        ? field.dateFormat().parseUncheckedMillis(string)
        : field.dateFormat().parseInitialMillis(string);
  }

  private static long parseBoolean(byte[] text, int start, int end) {
    boolean isTrue = end - start == ValueScanner.TRUE.length;
    byte[] expected = isTrue ? ValueScanner.TRUE : ValueScanner.FALSE;
    if (start < end && !Arrays.equals(text, start, end, expected, 0, expected.length)) {
      throw new MalformedValueException("only [true] or [false] are allowed");
    }
    return isTrue ? 1 : 0;
  }

  /** Visits a point at its second coordinate. Returns false if the point is invalid. */
  private boolean convertCoordinate(
      MappedField field, Role role, double coordinate, FieldVisitor visitor) {
    if (role == Role.ELEVATION) {
      return !Double.isNaN(coordinate);
    }
    if (role == Role.LATITUDE) {
      latitude = coordinate;
    } else {
      longitude = coordinate;
    }
    hasFirstCoordinate = !hasFirstCoordinate;
    if (hasFirstCoordinate || !(Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180)) {
      return hasFirstCoordinate;
    }
    visitor.visitCoordinates(field, latitude, longitude);
    return true;
  }

  private static GeoPoint parsePoint(byte[] text, int start, int end) {
    try {
      return GeoPoint.parseText(new String(text, start, end - start, UTF_8));
    } catch (IllegalArgumentException e) {
      throw new MalformedValueException(e.getMessage());
    }
  }

  private static IpAddress parseIpAddress(byte[] text, int start, int end) {
    try {
      return IpAddress.parse(new String(text, start, end - start, UTF_8));
    } catch (ConvoyException e) {
      throw new MalformedValueException(e.getReason());
    }
  }

  private static double parseCoordinate(byte[] text, int start, int end) {
    try {
      return NumberParser.parseDouble(text, start, end);
    } catch (IllegalArgumentException notANumber) {
      return Double.NaN;
    }
  }

  private static void checkTermLength(MappedField field, int byteCount) {
    if (byteCount > IndexWriter.MAX_TERM_LENGTH
        && (field.type() == FieldType.KEYWORD || field.analyzerName().equals(Analyzers.KEYWORD))) {
      throw ConvoyException.illegalArgument(
          "Document contains at least one immense term in field=\"%s\": %d bytes exceed the limit of %d"
              .formatted(field.name(), byteCount, IndexWriter.MAX_TERM_LENGTH));
    }
  }

  /** Distinguishes a bad value from an exception that the visitor throws. */
  private static final class MalformedValueException extends RuntimeException {
    MalformedValueException(@Nullable String message) {
      super(message, null, false, false);
    }
  }
}
