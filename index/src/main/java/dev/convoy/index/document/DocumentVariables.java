package dev.convoy.index.document;

import dev.convoy.index.document.Dictionary.Column;
import dev.convoy.index.document.Dictionary.Edge;
import org.jspecify.annotations.Nullable;

/**
 * Splits the start of an operation's bit stream into steps, each with a few variables of one field.
 *
 * <p>Writing the variables in order gives exactly the first {@link #getBitCount} bits. That holds
 * with any dictionary: an outdated or wrong one only gives fewer or less useful steps. Reusable,
 * and not thread-safe.
 */
public final class DocumentVariables {
  public static final int MAX_STEP_COUNT = 256;
  public static final int MAX_VARIABLES_PER_STEP = 8;

  /** In place of a width: the variable is a gamma code. */
  public static final int GAMMA = 0xFF;

  private static final int MAX_GAMMA_BITS = 49;

  private final BitReader bits = new BitReader();
  private final Object[] fields = new Object[MAX_STEP_COUNT];
  private final long[] widths = new long[MAX_STEP_COUNT];
  private final long[] endBitOffsets = new long[MAX_STEP_COUNT + 1];
  private final long[] values = new long[MAX_STEP_COUNT * MAX_VARIABLES_PER_STEP];
  private long limitBitOffset;
  private int stepCount;
  private int valueCount;
  private Object field = "";
  private long openWidths;
  private int openCount;
  private boolean hasEnded;

  /** Replaces the steps by those of {@code operation}. Other threads may use {@code decoder}. */
  public void splitOperation(RecordDecoder decoder, Operation operation) {
    operation.openBitStream(bits);
    endBitOffsets[0] = bits.getBitOffset();
    limitBitOffset = (long) operation.endOffset() * Byte.SIZE;
    stepCount = 0;
    valueCount = 0;
    openWidths = 0;
    openCount = 0;
    hasEnded = operation.kind() != Operation.Kind.INDEX;
    Column column = decoder.getDictionary().getRoot();
    while (!hasEnded) {
      Edge edge = readChoice(column.edges(), operation.seqNo());
      if (edge == null || edge.text().length == 0) {
        return;
      }
      column = edge.target();
      field = column.binding();
      boolean continues = !column.isRoot() && readValue(column, operation.seqNo());
      closeStep();
      hasEnded |= !continues;
    }
  }

  public int getStepCount() {
    return stepCount;
  }

  /** Returns an object that is the same for one field of all shards with the same mapping. */
  public Object getField(int step) {
    return fields[step];
  }

  /** Returns one non-zero byte for each variable of {@code step}, from the lowest byte on. */
  public long getWidths(int step) {
    return widths[step];
  }

  /** {@code index} counts the variables of all steps. */
  public long getValue(int index) {
    return values[index];
  }

  /** Returns the size of the first {@code count} steps. */
  public int getBitCount(int count) {
    return (int) (endBitOffsets[count] - endBitOffsets[0]);
  }

  long readVariable(int width) {
    if (openCount == MAX_VARIABLES_PER_STEP) {
      closeStep();
    }
    long start = bits.getBitOffset();
    hasEnded |= start >= limitBitOffset || width == 0;
    if (hasEnded) {
      return 0;
    }
    long value = width == GAMMA ? bits.readGamma() : bits.readBits(width);
    if (bits.getBitOffset() > limitBitOffset
        || (width == GAMMA && bits.getBitOffset() - start > MAX_GAMMA_BITS)) {
      hasEnded = true;
      return 0;
    }
    openWidths |= (long) width << (Byte.SIZE * openCount++);
    values[valueCount++] = value;
    return value;
  }

  /** Returns false if the value's end is unknown. */
  private boolean readValue(Column column, long seqNo) {
    byte[] template = readChoice(column.templates(), seqNo);
    if (template == null) {
      return false;
    }
    Templates.readVariables(template, this);
    return template.length > 0
        || readVariable(GAMMA) < WordSequence.MIN_TEXT_BYTES
        || readVariable(1) == 0;
  }

  private <T> @Nullable T readChoice(Choices<T> choices, long seqNo) {
    return choices.find(choices.hasSelector(seqNo) ? (int) readVariable(GAMMA) : 0);
  }

  private void closeStep() {
    if (!hasEnded) {
      fields[stepCount] = field;
      widths[stepCount] = openWidths;
      endBitOffsets[++stepCount] = bits.getBitOffset();
      openWidths = 0;
      openCount = 0;
      hasEnded = stepCount == MAX_STEP_COUNT;
    }
  }
}
