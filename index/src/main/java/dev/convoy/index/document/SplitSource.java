package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A document's source with the range and the {@link Binding} of each value. The bindings are those
 * of the time of the write, so the values are indexed as the log indexed them. Immutable.
 */
public final class SplitSource {
  private final byte[] bytes;
  private final int valueCount;
  private final Binding[] bindings;

  /** The start and the end of each value, without its quotes. */
  private final int[] offsets;

  private SplitSource(byte[] bytes, Builder values) {
    this.bytes = bytes;
    this.valueCount = values.valueCount;
    this.bindings = values.bindings;
    this.offsets = values.offsets;
  }

  /** Returns the bytes that the client sent. The caller must not modify them. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getValueCount() {
    return valueCount;
  }

  public Binding getBinding(int valueIndex) {
    return bindings[valueIndex];
  }

  public int getStart(int valueIndex) {
    return offsets[2 * valueIndex];
  }

  public int getEnd(int valueIndex) {
    return offsets[2 * valueIndex + 1];
  }

  /** Visits the indexable values. {@code mapping} must have the field ordinals of the log. */
  public void visitValues(Mapping mapping, FieldVisitor visitor) {
    var converter = new ValueConverter(false);
    for (int index = 0; index < valueCount; index++) {
      converter.convertValue(
          mapping, bindings[index], bytes, getStart(index), getEnd(index), visitor);
    }
  }

  @Override
  public boolean equals(Object object) {
    return object instanceof SplitSource other
        && Arrays.equals(bytes, other.bytes)
        && Arrays.equals(offsets, 0, 2 * valueCount, other.offsets, 0, 2 * other.valueCount)
        && Arrays.equals(bindings, 0, valueCount, other.bindings, 0, other.valueCount);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Walks a logged source, edge by edge and value by value, without rendering it. */
  public interface Cursor {
    /** Returns the text before the next value, or the rest. The caller must not modify it. */
    byte[] readEdge();

    /** Moves to the value after that edge. Returns null at the end of the source. */
    @Nullable Binding openValue();

    /** Returns an object that identifies the value's template, or null if it has none. */
    @Nullable Object getTemplate();

    List<TemplatePart> listTemplateParts();

    /** Reads each variable of the template, and the digit count of each decimal one. */
    void readVariables(long[] values, int[] digitCounts);

    /** Reads the value, also after {@link #readVariables}. It is valid until the next call. */
    BytesRef readText();
  }

  /**
   * A character or a variable of a logged template.
   *
   * @param argument the character, the digit count, which is 0 if it varies, or the separator of a
   *     date and a time
   */
  public record TemplatePart(Kind kind, byte argument) {
    /** The value of a {@link #DATE_TIME} is in epoch seconds. */
    public enum Kind {
      CHARACTER,
      DECIMAL,
      LOWER_HEX,
      UPPER_HEX,
      DATE_TIME
    }
  }

  /** Collects the values of one source, in order. */
  public static final class Builder {
    private static final int INITIAL_VALUE_COUNT = 20;

    private Binding[] bindings = new Binding[INITIAL_VALUE_COUNT];
    private int[] offsets = new int[2 * INITIAL_VALUE_COUNT];
    private int valueCount;

    public void addValue(Binding binding, int start, int end) {
      if (valueCount == bindings.length) {
        bindings = Arrays.copyOf(bindings, valueCount + valueCount / 2);
        offsets = Arrays.copyOf(offsets, 2 * bindings.length);
      }
      bindings[valueCount] = binding;
      offsets[2 * valueCount] = start;
      offsets[2 * valueCount + 1] = end;
      valueCount++;
    }

    public SplitSource build(byte[] bytes) {
      return new SplitSource(bytes, this);
    }
  }
}
