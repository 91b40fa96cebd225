package dev.convoy.model;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The generations of a data stream in which a create's explicit id must be unique. */
public final class RetryWindow {
  /** How long after its rollover a backing index is still checked. */
  public static final Duration DURATION = Duration.ofMinutes(10);

  /**
   * Each generation costs a create one round trip. Includes the write index. Tail recovery may add
   * one per shard, and those do not count.
   */
  private static final int MAX_GENERATION_COUNT = 10;

  private RetryWindow() {}

  /** Returns whether a create at {@code timeMillis} checks its id against {@code index}. */
  public static boolean isOpen(IndexInfo index, long timeMillis) {
    return index.getRolledOverMillis() == 0
        || timeMillis - index.getRolledOverMillis() < DURATION.toMillis();
  }

  /** Returns the indices that a create visits, in order. The last one is the write index. */
  public static List<IndexInfo> listGenerations(
      ClusterState state, StreamInfo stream, long nowMillis) {
    List<Long> uuids = stream.getIndexUuidsList();
    var generations = new ArrayList<IndexInfo>(2);
    int countedGenerations = 0;
    for (int position = uuids.size() - 1;
        position >= 0 && countedGenerations < MAX_GENERATION_COUNT;
        position--) {
      IndexInfo index = Objects.requireNonNull(state.indices().get(uuids.get(position)));
      countedGenerations += index.getCreatedByRecovery() ? 0 : 1;
      if (isOpen(index, nowMillis)) {
        generations.addFirst(index);
      }
    }
    return generations;
  }
}
