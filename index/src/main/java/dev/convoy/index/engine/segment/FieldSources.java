package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.InvertedIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The columns of one field in the sources of a new segment, with their document maps. */
record FieldSources(List<Column> columns, List<int[]> documentMaps) {
  static FieldSources collect(String field, List<ColumnSet> sources, int[][] documentMaps) {
    var result = new FieldSources(new ArrayList<>(), new ArrayList<>());
    for (int source = 0; source < sources.size(); source++) {
      Column column = sources.get(source).findColumn(field);
      if (column != null) {
        result.columns.add(column);
        result.documentMaps.add(documentMaps[source]);
      }
    }
    return result;
  }

  String getName() {
    return columns.getFirst().name();
  }

  ColumnType getType() {
    return columns.getFirst().type();
  }

  List<InvertedIndex> listTerms() {
    return columns.stream().map(column -> Objects.requireNonNull(column.terms())).toList();
  }

  /** Term ids become global: each source's ids follow those of the previous source. */
  void loadValues(ValueBuffer buffer) {
    buffer.reset(columns.stream().mapToInt(column -> column.documents().valueCount()).sum());
    long firstId = 0;
    for (int source = 0; source < columns.size(); source++) {
      Column column = columns.get(source);
      buffer.appendValues(column, documentMaps.get(source), firstId);
      if (column.type() == ColumnType.KEYWORD) {
        firstId += Objects.requireNonNull(column.terms()).getStatistics().termCount();
      }
    }
  }

  /** Returns the number of global term ids. */
  int countTerms() {
    return listTerms().stream().mapToInt(terms -> terms.getStatistics().termCount()).sum();
  }
}
