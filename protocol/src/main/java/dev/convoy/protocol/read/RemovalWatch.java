package dev.convoy.protocol.read;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.leadership.Completeness;
import java.util.HashSet;
import java.util.Set;

/**
 * What one catalog shows of the removal of duplicates in the streams of a token.
 *
 * <p>A read takes its snapshots at different times, so one can precede an event's remaining copy
 * while another follows the removal of the token's copy. The leader rolls the stream over, or flags
 * it, before each removal. A read therefore has one of the copies if it is fresh as of a time from
 * which this value stays equal until after its last snapshot, with no removal pending.
 *
 * <p>A removal is pending from the start of the import. Such a read therefore also has no imported
 * copy of an event that the token's write deleted.
 *
 * @param writeIndexUuids those of the streams that may have duplicates
 */
public record RemovalWatch(
    long epoch, long completionId, Set<Long> writeIndexUuids, boolean isRemovalPending) {

  public static RemovalWatch create(ClusterState state, MinCheckpoint checkpoint) {
    Set<String> streams = checkpoint.listMergedStreams(state);
    Set<Long> writeIndexUuids = new HashSet<>();
    boolean isRemovalPending = false;
    for (String name : streams) {
      StreamInfo stream = state.streams().getOrDefault(name, StreamInfo.getDefaultInstance());
      for (long uuid : stream.getIndexUuidsList()) {
        IndexInfo generation = requireNonNull(state.indices().get(uuid));
        if (generation.getMayHaveDuplicates() || checkpoint.token().hasUnmergedDeletes()) {
          writeIndexUuids.add(stream.getIndexUuidsList().getLast());
        }
        isRemovalPending |=
            generation.getIncompleteClustersList().contains(state.cluster().getLeader());
      }
    }
    return new RemovalWatch(
        checkpoint.isPresent() ? state.cluster().getEpoch() : 0,
        streams.isEmpty() ? 0 : Completeness.getCompletionId(state.cluster()),
        writeIndexUuids,
        isRemovalPending);
  }

  /** Returns whether the last comparison needs a catalog from after the read's snapshots. */
  public boolean needsCurrentCatalog() {
    return !writeIndexUuids.isEmpty();
  }
}
