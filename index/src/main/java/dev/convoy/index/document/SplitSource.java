package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import java.util.Arrays;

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
