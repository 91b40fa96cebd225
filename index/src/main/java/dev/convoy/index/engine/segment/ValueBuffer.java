package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.RadixSort;
import java.util.Arrays;

/** One field's (document, value) pairs while a segment is written. Reused for every field. */
final class ValueBuffer {
  int[] documents = new int[0];
  long[] values = new long[0];
  int count;

  /** The number of distinct documents, after {@link #sortByDocument}. */
  int documentCount;

  /** As long as {@link #values}. Any step may overwrite it. */
  long[] scratchValues = new long[0];

  private int[] scratchDocuments = new int[0];
  private int[] offsets = new int[0];

  /** Empties the buffer and makes room for {@code capacity} pairs. */
  void reset(int capacity) {
    count = 0;
    if (capacity > values.length) {
      documents = new int[capacity];
      values = new long[capacity];
      scratchDocuments = new int[capacity];
      scratchValues = new long[capacity];
    }
  }

  /** Appends the values, plus {@code base}, of the documents that {@code documentMap} keeps. */
  void appendValues(Column column, int[] documentMap, long base) {
    column.documents().copyTo(scratchValues);
    column.values().copyTo(values, count, column.documents().valueCount());
    mapDocuments(column.documents().valueCount(), documentMap, base);
  }

  /** A stable counting sort. */
  void sortByDocument(int maxDoc) {
    if (offsets.length != maxDoc) {
      offsets = new int[maxDoc];
    }
    countValuesPerDocument();
    documentCount = countNonZero(offsets);
    RadixSort.convertCountsToOffsets(offsets);
    scatterValues();
  }

  private void countValuesPerDocument() {
    Arrays.fill(offsets, 0);
    for (int index = 0; index < count; index++) {
      offsets[documents[index]]++;
    }
  }

  private static int countNonZero(int[] counts) {
    int result = 0;
    for (int valueCount : counts) {
      result += -valueCount >>> (Integer.SIZE - 1);
    }
    return result;
  }

  private void scatterValues() {
    int[] sortedDocuments = scratchDocuments;
    long[] sortedValues = scratchValues;
    for (int index = 0; index < count; index++) {
      int target = offsets[documents[index]]++;
      sortedDocuments[target] = documents[index];
      sortedValues[target] = values[index];
    }
    scratchDocuments = documents;
    scratchValues = values;
    documents = sortedDocuments;
    values = sortedValues;
  }

  private void mapDocuments(int addedCount, int[] documentMap, long base) {
    int start = count;
    int end = start;
    for (int index = 0; index < addedCount; index++) {
      int document = documentMap[(int) scratchValues[index]];
      if (document >= 0) {
        documents[end] = document;
        values[end++] = values[start + index] + base;
      }
    }
    count = end;
  }

  /** Returns the values of a text field by document. */
  byte[] copyNorms(int maxDoc) {
    byte[] norms = new byte[maxDoc];
    for (int index = 0; index < count; index++) {
      norms[documents[index]] = (byte) values[index];
    }
    return norms;
  }
}
