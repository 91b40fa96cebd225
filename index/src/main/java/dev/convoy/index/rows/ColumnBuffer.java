package dev.convoy.index.rows;

import dev.convoy.index.document.Binding;
import dev.convoy.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link RowDictionary.Column} that is being written, with its values in the current block. */
final class ColumnBuffer {
  private static final long[] NO_INTEGERS = new long[0];

  private final int index;
  private final @Nullable Binding binding;
  private final int variableCount;
  private final List<byte[]> templates = new ArrayList<>();

  /** The template indexes and then each variable, or only the lengths of literals. */
  private final long[][] integers;

  private ByteWriter literals = new ByteWriter(0);
  private int valueCount;

  /** The first capacity. A column that was frequent in its previous block is likely to be again. */
  private int expectedCount = 2;

  ColumnBuffer(int index, @Nullable Binding binding, int variableCount) {
    this.index = index;
    this.binding = binding;
    this.variableCount = variableCount;
    integers = new long[1 + Math.max(0, variableCount)][];
    Arrays.fill(integers, NO_INTEGERS);
  }

  int getIndex() {
    return index;
  }

  int getValueCount() {
    return valueCount;
  }

  int getVariableCount() {
    return variableCount;
  }

  int getTemplateCount() {
    return templates.size();
  }

  /** Returns the template's index. */
  int addTemplate(byte[] template) {
    templates.add(template);
    return templates.size() - 1;
  }

  void addValue(int templateIndex, long[] variables) {
    if (valueCount == integers[0].length) {
      int capacity =
          valueCount < RowBlockWriter.MAX_ROW_COUNT
              ? Math.max(expectedCount, 8 * valueCount)
              : valueCount + valueCount / 2;
      Arrays.setAll(integers, part -> Arrays.copyOf(integers[part], capacity));
    }
    integers[0][valueCount] = templateIndex;
    for (int variable = 0; variable < variableCount; variable++) {
      integers[variable + 1][valueCount] = variables[variable];
    }
    valueCount++;
  }

  void addLiteral(byte[] text, int start, int end) {
    literals.writeBytes(text, start, end - start);
    addValue(end - start, NO_INTEGERS);
  }

  /** Empties the buffer: appends its literals to {@code output}, and returns its integers. */
  List<long[]> takeValues(ByteWriter output) {
    output.writeBytes(literals.array(), 0, literals.length());
    List<long[]> parts = new ArrayList<>(integers.length);
    for (long[] part : integers) {
      parts.add(part.length == valueCount ? part : Arrays.copyOf(part, valueCount));
    }
    Arrays.fill(integers, NO_INTEGERS);
    literals = new ByteWriter(0);
    expectedCount =
        valueCount > RowBlockWriter.MAX_ROW_COUNT / 8 ? RowBlockWriter.MAX_ROW_COUNT : 2;
    valueCount = 0;
    return parts;
  }

  void writeDefinition(ByteWriter output) {
    output.writeBoolean(binding != null);
    if (binding != null) {
      binding.writeTo(output);
    }
    output.writeByte(variableCount - RowDictionary.WORDS);
    output.writeVarLong(templates.size());
    templates.forEach(output::writeByteArray);
  }
}
