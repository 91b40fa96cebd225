package dev.convoy.index.search;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.proto.IndexInfo;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;

/**
 * What every search of one state of a shard needs first. Deriving it per search would take a dozen
 * cache misses in each old generation, even in those that a time range excludes.
 */
record ShardLayout(
    IndexInfo index,
    Mapping mapping,
    long maxResultWindow,
    List<SegmentTimestamps> newestFirst,
    long minTimestamp,
    long maxTimestamp) {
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
    for (int i = 0; i < segments.length; i++) {
      segments[i] = new SegmentTimestamps(leaves.get(i));
      minTimestamp = Math.min(minTimestamp, segments[i].min);
      maxTimestamp = Math.max(maxTimestamp, segments[i].max);
    }
    String window = index.getSettingsOrDefault("index.max_result_window", "");
    var layout =
        new ShardLayout(
            index,
            selectMapping(index, snapshot),
            window.isEmpty() ? SearchLimits.DEFAULT_RESULT_WINDOW : Long.parseLong(window),
            List.of(segments),
            minTimestamp,
            maxTimestamp);
    snapshot.setAttachment(layout);
    return layout;
  }

  /** Either the catalog or the shard's history can be ahead. A newer mapping only adds fields. */
  private static Mapping selectMapping(IndexInfo index, ShardSnapshot snapshot) {
    ShardSnapshot.LoggedMapping logged = snapshot.getMapping();
    return Mapping.parse(
        logged != null && logged.version() > index.getMappingVersion()
            ? logged.json()
            : index.getMappingJson());
  }
}
