package dev.convoy.index.document;

import dev.convoy.index.document.Dictionary.Column;
import dev.convoy.index.document.Dictionary.Edge;

/**
 * Splits the start of an operation's bit stream into variables. Each has a prefix, which holds the
 * selectors and counts before it, and a shape, which determines that prefix within one dictionary.
 *
 * <p>Writing the prefixes and values in order gives exactly the first {@link #getBitCount} bits.
 * That holds with any dictionary: an outdated or wrong one only gives fewer or less useful
 * variables. Keys are hashes that are equal for all shards with the same mapping. Reusable, and not
 * thread-safe.
 */
public final class DocumentVariables {
  public static final int MAX_COUNT = 1024;

  /** The most bits of a prefix and its value together. */
  public static final int MAX_BITS = BitWriter.MAX_WIDTH;

  /** In a column with more templates, the selector is a variable. That bounds the shapes. */
  private static final int MAX_SHAPE_TEMPLATES = 16;

  private static final int MAX_GAMMA_WIDTH = 20;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final BitReader bits = new BitReader();
  private final long[] shapeKeys = new long[MAX_COUNT];
  private final long[] contextKeys = new long[MAX_COUNT];
  private final long[] fieldKeys = new long[MAX_COUNT];
  private final long[] prefixes = new long[MAX_COUNT];
  private final long[] values = new long[MAX_COUNT];
  private final byte[] widths = new byte[MAX_COUNT];
  private final long[] endBitOffsets = new long[MAX_COUNT + 1];
  private long limitBitOffset;
  private int count;
  private boolean hasEnded;

  // The keys of the next variable. Only a value's first variable depends on the edge.
  private long fieldKey;
  private long templateKey;
  private long edgeKey;

  /**
   * Replaces the variables by those of {@code operation}. Other threads may use {@code decoder}.
   */
  public void splitOperation(RecordDecoder decoder, Operation operation) {
    operation.openBitStream(bits);
    endBitOffsets[0] = bits.getBitOffset();
    limitBitOffset = (long) operation.endOffset() * Byte.SIZE;
    count = 0;
    hasEnded = operation.kind() != Operation.Kind.INDEX;
    long seqNo = operation.seqNo();
    Column column = decoder.getDictionary().getRoot();
    for (int step = 0; step < MAX_COUNT && !hasEnded; step++) {
      Edge edge = column.edges().find(readSelector(column.edges(), seqNo));
      if (edge == null || edge.text().length == 0) {
        return;
      }
      column = edge.target();
      splitValue(edge, seqNo);
      hasEnded |= column.isRoot();
    }
  }

  public int getCount() {
    return count;
  }

  /** Identifies the text before and around the variable. */
  public long getShapeKey(int index) {
    return shapeKeys[index];
  }

  /** Identifies what the variable says about the shape of the next. */
  public long getContextKey(int index) {
    return contextKeys[index];
  }

  /** Identifies the field, and the variable's position in the field's value. */
  public long getFieldKey(int index) {
    return fieldKeys[index];
  }

  /** Returns the bits before the variable, below a leading one. */
  public long getPrefix(int index) {
    return prefixes[index];
  }

  /** A variable of width 0 only carries a prefix. */
  public int getWidth(int index) {
    return widths[index];
  }

  public long getValue(int index) {
    return values[index];
  }

  /** Returns the size of the first {@code variableCount} variables with their prefixes. */
  public int getBitCount(int variableCount) {
    return (int) (endBitOffsets[variableCount] - endBitOffsets[0]);
  }

  /** Adds the variable at the reader's position. All bits since the last one are its prefix. */
  long addVariable(int width) {
    long start = bits.getBitOffset();
    long prefixWidth = start - endBitOffsets[count];
    if (prefixWidth + width > MAX_BITS && prefixWidth > 0 && width > 0) {
      addVariable(0);
      prefixWidth = 0;
    }
    hasEnded |=
        prefixWidth + width > MAX_BITS || start + width > limitBitOffset || count == MAX_COUNT;
    return hasEnded ? 0 : storeVariable((int) prefixWidth, width);
  }

  private long storeVariable(int prefixWidth, int width) {
    long word = bits.readBitsAt(endBitOffsets[count], prefixWidth + width);
    long value = word >>> prefixWidth;
    prefixes[count] = word ^ (value ^ 1) << prefixWidth;
    values[count] = value;
    widths[count] = (byte) width;
    fieldKeys[count] = fieldKey++;
    contextKeys[count] = fieldKey + templateKey;
    shapeKeys[count] = fieldKey + templateKey + edgeKey;
    edgeKey = 0;
    endBitOffsets[++count] = bits.skipBits(width) + width;
    return value;
  }

  private void splitValue(Edge edge, long seqNo) {
    Column column = edge.target();
    long columnKey = computeKey(column.binding());
    fieldKey = columnKey;
    edgeKey = Long.rotateLeft(computeKey(edge.text()), 21);
    templateKey = 0;
    int firstIndex = count;
    if (!column.isRoot()) {
      splitTemplate(column.templates(), seqNo);
    }
    if (bits.getBitOffset() > endBitOffsets[count]) {
      addVariable(0);
    }
    if (count > firstIndex) {
      contextKeys[count - 1] = columnKey;
    }
  }

  private void splitTemplate(TemplateChoices templates, long seqNo) {
    boolean isShape = templates.size() <= MAX_SHAPE_TEMPLATES || !templates.hasSelector(seqNo);
    byte[] template = templates.find(isShape ? readSelector(templates, seqNo) : addGamma());
    if (template == null) {
      hasEnded = true;
      return;
    }
    templateKey = isShape ? Long.rotateLeft(computeKey(template), 42) : 0;
    if (template.length > 0) {
      Templates.splitVariables(template, bits, this);
    } else if (addGamma() >= WordSequence.MIN_TEXT_BYTES && addVariable(1) == 1) {
      // The words' codes are incompressible, and their end is not worth finding.
      hasEnded = true;
    }
  }

  /** Adds the binary part of a gamma code as a variable, and returns the number. */
  private int addGamma() {
    int width =
        Long.numberOfTrailingZeros(
            bits.readBitsAt(bits.getBitOffset(), MAX_GAMMA_WIDTH) | 1L << MAX_GAMMA_WIDTH);
    var _ = bits.skipBits(width + 1);
    return (int) addVariable(width) + (1 << width) - 1;
  }

  /** With a wrong dictionary, the bits can be any number. */
  private int readSelector(Choices<?> choices, long seqNo) {
    return choices.readIndex(bits, seqNo) & Integer.MAX_VALUE;
  }

  /** Bindings and texts are interned. */
  private static long computeKey(Object interned) {
    return System.identityHashCode(interned) * HASH_MULTIPLIER;
  }
}
