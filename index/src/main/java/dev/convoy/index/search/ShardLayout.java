package dev.convoy.index.search;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.proto.IndexInfo;
import java.lang.ref.WeakReference;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * What every search of one state of a shard needs first. Deriving it per search would take a dozen
 * cache misses in each old generation, even in those that a time range excludes.
 *
 * @param mappingReference is weak, because the budget of loaded shards counts only their columns
 * @param cacheKey identifies this state and index. It is null with a memory tail, which the next
 *     write changes.
 */
record ShardLayout(
    IndexInfo index,
    WeakReference<Mapping> mappingReference,
    long maxResultWindow,
    List<SegmentTimestamps> newestFirst,
    long minTimestamp,
    long maxTimestamp,
    @Nullable Object cacheKey) {
  /** Returns the layout that is attached to {@code snapshot}, or attaches a new one. */
  @SuppressWarnings("ReferenceEquality") // An equal index with another identity only costs a miss.
  static ShardLayout getOrCreate(IndexInfo index, ShardSnapshot snapshot) {
    if (snapshot.getAttachment() instanceof ShardLayout attached && attached.index == index) {
      return attached;
    }
    List<LeafReaderContext> leaves = snapshot.getReader().leaves();
    var segments = new SegmentTimestamps[leaves.size()];
    long minTimestamp = Long.MAX_VALUE;
    long maxTimestamp = Long.MIN_VALUE;
    boolean hasTail = false;
    for (int i = 0; i < segments.length; i++) {
      segments[i] = new SegmentTimestamps(leaves.get(i));
      minTimestamp = Math.min(minTimestamp, segments[i].min);
      maxTimestamp = Math.max(maxTimestamp, segments[i].max);
      hasTail |= ColumnValues.isTail(leaves.get(i).reader());
    }

    var layout =
        new ShardLayout(
            index,
            new WeakReference<>(selectMapping(index, snapshot)),
            SearchLimits.getMaxResultWindow(index),
            List.of(segments),
            minTimestamp,
            maxTimestamp,
            hasTail ? null : new Object());
    snapshot.setAttachment(layout);
    return layout;
  }

  /** Returns the mapping under which {@code snapshot}, which has this layout, is searched. */
  Mapping getMapping(ShardSnapshot snapshot) {
    Mapping mapping = mappingReference.get();
    if (mapping == null) {
      mapping = selectMapping(index, snapshot);
      snapshot.setAttachment(
          new ShardLayout(
              index,
              new WeakReference<>(mapping),
              maxResultWindow,
              newestFirst,
              minTimestamp,
              maxTimestamp,
              cacheKey));
    }
    return mapping;
  }

  /**
   * Either the catalog or the shard's history can be ahead. After a region failover they can also
   * define a field differently, and its column then has the logged type.
   */
  private static Mapping selectMapping(IndexInfo index, ShardSnapshot snapshot) {
    ShardSnapshot.LoggedMapping logged = snapshot.getMapping();
    Mapping catalog = Mapping.parse(index.getMappingJson());
    if (logged == null || logged.json().equals(catalog.toJson())) {
      return catalog;
    }
    Mapping history = Mapping.parse(logged.json());
    // Parsing the result lets shards with equal mappings share one instance, and so one plan.
    return Mapping.parse(
        (logged.version() > index.getMappingVersion()
                ? history.mergeDynamic(catalog)
                : history.mergeLenient(catalog))
            .toJson());
  }
}
