package dev.convoy.index.search.aggregator;

import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.hit.CollapseField;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/** One key per listed group of {@code collapse}: its index. Documents of other groups have none. */
public final class GroupKeys implements KeySource {
  private static final int NO_GROUP = -1;
  private static final int NOT_CACHED = -2;

  private final CollapseField collapse;
  private final Map<@Nullable String, Integer> indexesByGroup = new HashMap<>();
  private final int groupCount;

  /** {@code groups} are results of {@link CollapseField#formatGroup}. */
  public GroupKeys(CollapseField collapse, List<@Nullable String> groups) {
    this.collapse = collapse;
    groupCount = groups.size();
    for (int index = 0; index < groupCount; index++) {
      indexesByGroup.put(groups.get(index), index);
    }
  }

  @Override
  public long getMinKey() {
    return 0;
  }

  @Override
  public long getMaxKey() {
    return groupCount;
  }

  @Override
  public Reader openSegment(LeafReaderContext leaf, SearchBudget budget) throws IOException {
    CollapseField.KeyReader reader = collapse.openReader(leaf.reader());
    MappedField field = collapse.field();
    ColumnValues column =
        field == null ? null : new ColumnValues(leaf.reader(), field.columnName(), budget);
    // A direct-mapped cache by column value, which saves decoding and formatting most keys.
    long[] cachedValues = new long[BitUtil.nextHighestPowerOfTwo(4 * groupCount + 1)];
    int[] cachedIndexes = new int[cachedValues.length];
    Arrays.fill(cachedIndexes, NOT_CACHED);
    return (batch, keys) -> {
      long[] values =
          column != null && column.isSingleValued() && column.readBatch(batch) == batch.getCount()
              ? column.getValues()
              : null;
      int[] docs = batch.getDocs();
      keys.clear();
      for (int row = 0; row < batch.getCount(); row++) {
        int index;
        if (values == null) {
          index = findIndex(reader.readKey(docs[row]));
        } else {
          int slot = BitMixer.mixPhi(values[row]) & (cachedValues.length - 1);
          if (cachedIndexes[slot] == NOT_CACHED || cachedValues[slot] != values[row]) {
            cachedValues[slot] = values[row];
            cachedIndexes[slot] = findIndex(reader.readKey(docs[row]));
          }
          index = cachedIndexes[slot];
        }
        if (index != NO_GROUP) {
          keys.addKey(row, index, budget);
        }
      }
    };
  }

  @Override
  public void writeKey(long key, ByteWriter output) {
    Values.write(output, key);
  }

  private int findIndex(@Nullable Object key) {
    return indexesByGroup.getOrDefault(CollapseField.formatGroup(key), NO_GROUP);
  }
}
