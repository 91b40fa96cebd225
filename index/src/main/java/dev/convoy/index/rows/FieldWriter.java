package dev.convoy.index.rows;

import dev.convoy.index.document.Binding;
import dev.convoy.index.document.SplitSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** Selects a template for each value of one field, and adds the value to that template's column. */
final class FieldWriter {
  private static final int PREFERRED_TEMPLATE_COUNT = 2;
  private static final int MAX_PREFERRED_TEMPLATE_BYTES = 32;

  /** Keeps one field of many distinct words from using the whole dictionary. */
  private static final int MAX_TEMPLATE_COUNT = 1024;

  private static final int MAX_TRANSCODING_COUNT = 256;

  private record Template(byte[] bytes, ColumnBuffer column, int index) {
    boolean isConstant() {
      return column.getVariableCount() == 0;
    }
  }

  /** The row template that last took a value of the {@code logged} one. */
  private record Transcoding(
      Object logged, Template target, @Nullable TemplateTranscoder transcoder) {}

  private final @Nullable Binding binding;
  private final List<ColumnBuffer> allColumns;
  private final DictionaryBudget budget;
  private final Map<Integer, ColumnBuffer> columnsByVariableCount = new HashMap<>();
  private final Map<BytesRef, Template> templates = new HashMap<>();
  private final BytesRefBuilder builtTemplate = new BytesRefBuilder();
  private final long[] variables = new long[ValueTemplates.MAX_VARIABLE_COUNT];
  private @Nullable Template lastTemplate;
  private final IdentityHashMap<Object, Transcoding> transcodings = new IdentityHashMap<>(2);
  private @Nullable Transcoding lastTranscoding;
  private long[] inputs = new long[0];
  private int[] digitCounts = new int[0];

  /** The fields that followed this one most recently, which saves a lookup per value. */
  FieldWriter successor = this;

  FieldWriter otherSuccessor = this;

  /** New columns are appended to {@code allColumns}. */
  FieldWriter(@Nullable Binding binding, List<ColumnBuffer> allColumns, DictionaryBudget budget) {
    this.binding = binding;
    this.allColumns = allColumns;
    this.budget = budget;
  }

  @SuppressWarnings("ReferenceEquality") // Bindings are interned.
  boolean hasBinding(Binding other) {
    return binding == other;
  }

  /** Returns the column that took the value, or null if it has no template. */
  @Nullable ColumnBuffer addWithTemplate(byte[] text, int start, int end) {
    // Trying the last template first also keeps a field on its padded or hex spelling.
    Template template = lastTemplate;
    if (template == null
        || !ValueTemplates.parseValue(template.bytes, text, start, end, variables)) {
      template = findOrAddTemplate(text, start, end);
      if (template == null
          || !ValueTemplates.parseValue(template.bytes, text, start, end, variables)) {
        return null;
      }
      lastTemplate = template;
    }
    template.column.addValue(template.index, variables);
    return template.column;
  }

  /**
   * Adds the cursor's value as {@link #addWithTemplate} would, from its variables. Returns its
   * length, or {@link TemplateTranscoder#MISMATCH} if that takes its text.
   */
  @SuppressWarnings("ReferenceEquality")
  int tryTranscodeValue(SplitSource.Cursor source) {
    Object logged = source.getTemplate();
    Transcoding transcoding = lastTranscoding;
    if (transcoding == null || transcoding.logged != logged) {
      transcoding = logged == null ? null : transcodings.get(logged);
      lastTranscoding = transcoding;
    }
    // The last template has priority, unless neither has a variable and so only one can match.
    if (transcoding == null
        || transcoding.transcoder == null
        || lastTemplate == null
        || !(transcoding.target == lastTemplate
            || (transcoding.target.isConstant() && lastTemplate.isConstant()))) {
      return TemplateTranscoder.MISMATCH;
    }
    source.readVariables(inputs, digitCounts);
    int length = transcoding.transcoder.convertVariables(inputs, digitCounts, variables);
    if (length != TemplateTranscoder.MISMATCH) {
      lastTemplate = transcoding.target;
      transcoding.target.column.addValue(transcoding.target.index, variables);
    }
    return length;
  }

  /**
   * Prepares {@link #tryTranscodeValue} after {@link #addWithTemplate} has taken the cursor's
   * value.
   */
  @SuppressWarnings("ReferenceEquality")
  void learnTranscoding(SplitSource.Cursor source) {
    Object logged = source.getTemplate();
    Template target = Objects.requireNonNull(lastTemplate);
    Transcoding known = lastTranscoding;
    if (logged != null
        && (known == null ? transcodings.size() < MAX_TRANSCODING_COUNT : known.target != target)) {
      if (inputs.length == 0) {
        inputs = new long[TemplateTranscoder.MAX_INPUT_COUNT];
        digitCounts = new int[TemplateTranscoder.MAX_INPUT_COUNT];
      }
      lastTranscoding =
          new Transcoding(
              logged, target, TemplateTranscoder.compile(source.listTemplateParts(), target.bytes));
      transcodings.put(logged, lastTranscoding);
    }
  }

  /** Returns the index of the column that took the last value with a template. */
  int getLastColumnIndex() {
    return Objects.requireNonNull(lastTemplate).column.getIndex();
  }

  /** {@code kind} is {@link RowDictionary#LITERAL} or {@link RowDictionary#WORDS}. */
  ColumnBuffer addLiteral(int kind, byte[] text, int start, int end) {
    ColumnBuffer column = getColumn(kind);
    column.addLiteral(text, start, end);
    return column;
  }

  private @Nullable Template findOrAddTemplate(byte[] text, int start, int end) {
    int variableCount = ValueTemplates.buildTemplate(text, start, end, builtTemplate);
    if (variableCount < 0) {
      return null;
    }
    BytesRef key = builtTemplate.get();
    Template template = templates.get(key);
    boolean isPreferred =
        templates.size() < PREFERRED_TEMPLATE_COUNT && key.length <= MAX_PREFERRED_TEMPLATE_BYTES;
    if (template == null
        && templates.size() < MAX_TEMPLATE_COUNT
        && budget.admitEntry(key, isPreferred)) {
      byte[] bytes = Arrays.copyOf(key.bytes, key.length);
      ColumnBuffer column = getColumn(variableCount);
      template = new Template(bytes, column, column.addTemplate(bytes));
      templates.put(new BytesRef(bytes), template);
    }
    return template;
  }

  private ColumnBuffer getColumn(int variableCount) {
    return columnsByVariableCount.computeIfAbsent(
        variableCount,
        _ -> {
          allColumns.add(new ColumnBuffer(allColumns.size(), binding, variableCount));
          return allColumns.getLast();
        });
  }
}
