package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ConvoyException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A source with the position and binding of each value. Only this package reads the details. */
public final class ParsedDocument {
  static final int UNKNOWN_EDGE = -1;

  private static final int INITIAL_CAPACITY = 24;
  private static final int MAX_UNSHARED_BINDINGS = 64;

  /** The start offset, end offset and preceding edge of each value. */
  private static final int STRIDE = 3;

  final byte[] buffer;
  final int sourceStart;
  final int sourceEnd;
  long indexedBytes;

  /** Whether the source has the top-level key {@code _doc_count}. */
  boolean hasDocCount;

  /** Why a date would be indexed at another instant than it names, or null. */
  @Nullable ConvoyException misreadDateError;

  /** The error of the first value that was left unindexed because it violates the mapping. */
  @Nullable ConvoyException violation;

  private Set<String> unindexedPaths = Set.of();

  private final Mapping mapping;
  private Binding[] bindings = new Binding[INITIAL_CAPACITY];
  private int[] positions = new int[INITIAL_CAPACITY * STRIDE];
  private int valueCount;
  private @Nullable Map<Binding, Binding> sharedBindings;

  ParsedDocument(byte[] buffer, int sourceStart, int sourceEnd, Mapping mapping) {
    this.buffer = buffer;
    this.sourceStart = sourceStart;
    this.sourceEnd = sourceEnd;
    this.mapping = mapping;
  }

  /** Returns the mapping that the document was parsed with, including its dynamic fields. */
  public Mapping getMapping() {
    return mapping;
  }

  /** Returns the size of the values, each counted once per field and multi-field. */
  public long getIndexedBytes() {
    return indexedBytes;
  }

  /**
   * Throws a 400 if the document would be misread. Only clients' writes get this check: a merge
   * takes what an earlier release has acknowledged, and the log keeps its meaning.
   */
  public void checkAdmission() {
    if (hasDocCount) {
      throw Mapping.createParsingError(
          "[_doc_count] is not supported; store the count in a field of another name and use a [sum] aggregation");
    }
    if (misreadDateError != null) {
      throw misreadDateError;
    }
  }

  /** Records that the value at {@code path} is left unindexed because of {@code error}. */
  void addViolation(String path, ConvoyException error) {
    if (violation == null) {
      violation = error;
      unindexedPaths = new HashSet<>();
    }
    unindexedPaths.add(path);
  }

  public Set<String> listUnindexedPaths() {
    return unindexedPaths;
  }

  /** Returns why the first violating value was left unindexed, or null if none was. */
  public @Nullable String getViolation() {
    return violation == null ? null : violation.getReason();
  }

  public byte[] copySource() {
    return Arrays.copyOfRange(buffer, sourceStart, sourceEnd);
  }

  /** Adds a value. Its range excludes the quotes. */
  void addValue(Binding binding, int start, int end, int edgeIndex) {
    if (valueCount == bindings.length) {
      bindings = Arrays.copyOf(bindings, valueCount * 2);
      positions = Arrays.copyOf(positions, valueCount * 2 * STRIDE);
    }
    positions[valueCount * STRIDE] = start;
    positions[valueCount * STRIDE + 1] = end;
    positions[valueCount * STRIDE + 2] = edgeIndex;
    // The elements of an array share one binding, which is otherwise most of their heap.
    bindings[valueCount] =
        valueCount < MAX_UNSHARED_BINDINGS || edgeIndex != UNKNOWN_EDGE
            ? binding
            : shareBinding(binding);
    valueCount++;
  }

  private Binding shareBinding(Binding binding) {
    if (sharedBindings == null) {
      sharedBindings = new HashMap<>();
    }
    return sharedBindings.computeIfAbsent(binding, Function.identity());
  }

  int getValueCount() {
    return valueCount;
  }

  Binding getBinding(int index) {
    return bindings[index];
  }

  int getStart(int index) {
    return positions[index * STRIDE];
  }

  int getEnd(int index) {
    return positions[index * STRIDE + 1];
  }

  int getEdgeIndex(int index) {
    return positions[index * STRIDE + 2];
  }
}
