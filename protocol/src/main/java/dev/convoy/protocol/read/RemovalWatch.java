package dev.convoy.protocol.read;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.leadership.Completeness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one catalog shows of the removal of duplicates in the streams of a token.
 *
 * <p>A read takes its snapshots at different times, so one can precede an event's remaining copy
 * while another follows the removal of the token's copy. The leader fences the stream's creates, or
 * flags it, before each removal. A read therefore has one of the copies if it is fresh as of a time
 * from which this value stays equal until after its last snapshot, with no removal pending.
 *
 * <p>A removal is pending from the start of the import. Such a read therefore also has no imported
 * copy of an event that the token's write deleted.
 *
 * @param checkRounds by UUID, of the write indices of the streams that may have duplicates. A fence
 *     changes one or the other
 */
public record RemovalWatch(
    long epoch, long completionId, Map<Long, Integer> checkRounds, boolean isRemovalPending) {

  public static RemovalWatch create(ClusterState state, MinCheckpoint checkpoint) {
    Set<String> streams = checkpoint.listMergedStreams(state);
    Map<Long, Integer> checkRounds = new HashMap<>();
    boolean isRemovalPending = false;
    for (String name : streams) {
      List<Long> uuids =
          state.streams().getOrDefault(name, StreamInfo.getDefaultInstance()).getIndexUuidsList();
      boolean mayHaveDuplicates = checkpoint.token().hasUnmergedDeletes();
      for (IndexInfo generation : state.listUnfrozenIndices(uuids)) {
        mayHaveDuplicates |= generation.getMayHaveDuplicates();
        isRemovalPending |=
            generation.getIncompleteClustersList().contains(state.cluster().getLeader());
      }
      if (mayHaveDuplicates && !uuids.isEmpty()) {
        IndexInfo writeIndex = requireNonNull(state.indices().get(uuids.getLast()));
        checkRounds.put(writeIndex.getUuid(), RetryWindow.getCheckRound(writeIndex));
      }
    }
    return new RemovalWatch(
        checkpoint.isPresent() ? state.cluster().getEpoch() : 0,
        streams.isEmpty() ? 0 : Completeness.getCompletionId(state.cluster()),
        checkRounds,
        isRemovalPending);
  }

  /** Returns whether the last comparison needs a catalog from after the read's snapshots. */
  public boolean needsCurrentCatalog() {
    return !checkRounds.isEmpty();
  }
}
