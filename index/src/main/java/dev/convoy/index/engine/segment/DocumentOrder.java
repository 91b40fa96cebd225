package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RadixSort;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a new segment: by descending timestamp, then by ascending sequence number.
 *
 * @param documentMaps for each source, each document's new number, or -1 if it is dropped
 * @param isSorted whether each document has exactly one timestamp
 */
record DocumentOrder(int[][] documentMaps, int documentCount, boolean isSorted) {
  /** {@code sources} are in sequence number order, and the sort is stable. */
  static DocumentOrder compute(
      List<ColumnSet> sources, @Nullable LongPredicate isDeleted, ValueBuffer buffer) {
    int[][] maps = new int[sources.size()][];
    int documentCount = 0;
    for (int source = 0; source < maps.length; source++) {
      maps[source] = new int[sources.get(source).getDocumentCount()];
      documentCount =
          numberLiveDocuments(sources.get(source), isDeleted, maps[source], documentCount);
    }
    FieldSources timestamps = FieldSources.collect(ColumnSet.TIMESTAMP_FIELD, sources, maps);
    if (timestamps.columns().isEmpty() || timestamps.getType() != ColumnType.NUMERIC) {
      return new DocumentOrder(maps, documentCount, false);
    }
    timestamps.loadValues(buffer);
    if (!hasOneValuePerDocument(buffer, documentCount)) {
      return new DocumentOrder(maps, documentCount, false);
    }
    renumberDocuments(maps, rankDescending(buffer.values, documentCount));
    return new DocumentOrder(maps, documentCount, true);
  }

  static void renumberDocuments(int[][] maps, int[] ranks) {
    for (int[] map : maps) {
      for (int document = 0; document < map.length; document++) {
        map[document] = map[document] < 0 ? -1 : ranks[map[document]];
      }
    }
  }

  static int numberLiveDocuments(
      ColumnSet source, @Nullable LongPredicate isDeleted, int[] map, int firstNumber) {
    int number = firstNumber;
    LongArray seqNos = source.getSeqNos();
    for (int document = 0; document < map.length; document++) {
      map[document] = isDeleted != null && isDeleted.test(seqNos.get(document)) ? -1 : number++;
    }
    return number;
  }

  private static boolean hasOneValuePerDocument(ValueBuffer buffer, int documentCount) {
    for (int index = 0; index < buffer.count; index++) {
      if (buffer.documents[index] != index) {
        return false;
      }
    }
    return buffer.count == documentCount;
  }

  private static int[] rankDescending(long[] timestamps, int count) {
    long[] keys = new long[count];
    int[] order = new int[count];
    for (int index = 0; index < count; index++) {
      keys[index] = timestamps[index] ^ Long.MAX_VALUE;
      order[index] = index;
    }
    RadixSort.sortByKey(keys, order, 0);
    return RadixSort.invertPermutation(order);
  }
}
