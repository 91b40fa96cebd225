package dev.convoy.protocol.write;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.EventRules;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import java.util.function.BiPredicate;

/**
 * Tells whether writes that a former leader acknowledged may yet be merged, so that a write whose
 * outcome depends on them must wait. This is narrower than {@code incomplete}, which a dark
 * follower also causes.
 */
public final class OutstandingTails {
  private OutstandingTails() {}

  /** Returns whether a former leader has yet to hand over its indices and tails. */
  public static boolean awaitsFormerLeader(ClusterInfo cluster) {
    return !EpochProofs.listUnproven(cluster).isEmpty();
  }

  /**
   * Returns whether a former leader may have generated {@code id} in {@code stream}. The removal of
   * duplicates usually skips those, so a create of one must wait for the tail. An unknown index
   * counts only with the incarnation of an unproven epoch, because a random id can parse too.
   */
  static boolean mayHoldGeneratedId(ClusterState state, StreamInfo stream, String id) {
    ClusterInfo cluster = state.cluster();
    GeneratedId generated = GeneratedId.parseOfAnyIndex(id);
    if (generated == null) {
      return false;
    }
    // A restored generation keeps its source's ids, of any stream or cluster, and is never frozen.
    for (IndexInfo generation : state.listUnfrozenIndices(stream.getIndexUuidsList())) {
      if (generation.getSourceUuid() != 0
          && generation.getSourceUuid() == generated.shardId().indexUuid()
          && generation.getOrigin().getEpoch() < cluster.getEpoch()) {
        return true;
      }
    }
    if (generated.term() == cluster.getIncarnation()) {
      return false;
    }
    IndexInfo index = state.indices().get(generated.shardId().indexUuid());
    if (index != null) {
      return index.getStream().equals(stream.getName());
    }
    IndexOrigin.Builder origin =
        IndexOrigin.newBuilder().setIncarnation(generated.term()).setVersion(1);
    return EpochProofs.listUnproven(cluster).stream()
        .map(record -> origin.setEpoch(record.getEpoch()).build())
        .anyMatch(first -> CatalogMarks.covers(cluster.getCatalog().getSeenVersionsMap(), first));
  }

  /**
   * Returns the position from which a shard of a backing index has imported events whose duplicates
   * are yet to be removed, or {@link Long#MAX_VALUE}. The later copy of such an event may already
   * be deleted.
   */
  static long findImportStart(ClusterInfo cluster, IndexInfo index, ShardPlacement shard) {
    long start = Long.MAX_VALUE;
    for (RemoteShard source : shard.getTailSourcesList()) {
      if (source.hasRecoveryStart() && isAwaited(cluster, index, source)) {
        start = Math.min(start, source.getRecoveryStart());
      }
    }
    return start;
  }

  /**
   * Returns how the primary of {@code shard} treats writes to its events.
   *
   * @param mayDelete whether the writes may include a delete. The result then takes time in the
   *     number of generations.
   */
  public static EventRules createEventRules(
      ClusterState state, IndexInfo index, ShardPlacement shard, boolean mayDelete) {
    ClusterInfo cluster = state.cluster();
    return index.getStream().isEmpty()
        ? EventRules.NONE
        : new EventRules(
            true, findImportStart(cluster, index, shard), mayDelete && importsJoiner(state, index));
  }

  /**
   * Returns whether a joiner's generation in the stream of {@code index} awaits its events, or the
   * removal of their duplicates.
   */
  private static boolean importsJoiner(ClusterState state, IndexInfo index) {
    return hasAwaitedSource(
        state,
        index,
        (generation, source) ->
            generation.getCreatedOutsideCatalog()
                && (source.getJoined() || source.hasRecoveryStart()));
  }

  /**
   * Returns whether the removal of duplicates is pending in any generation of the stream of {@code
   * index}. It can remove an event of every other one. Takes time in the number of generations.
   */
  public static boolean mayRemoveEvents(ClusterState state, IndexInfo index) {
    String localCluster = state.cluster().getName();
    return hasAwaitedSource(
        state,
        index,
        (_, source) -> source.hasRecoveryStart() || source.getCluster().equals(localCluster));
  }

  /** Tests the tail sources of every generation of the stream of {@code index}. */
  private static boolean hasAwaitedSource(
      ClusterState state, IndexInfo index, BiPredicate<IndexInfo, RemoteShard> isSelected) {
    ClusterInfo cluster = state.cluster();
    StreamInfo stream = state.streams().get(index.getStream());
    if (stream == null || !Leadership.isLeader(cluster)) {
      return false;
    }
    for (IndexInfo generation : state.listUnfrozenIndices(stream.getIndexUuidsList())) {
      if (!generation.getMayHaveDuplicates() && !generation.getIncomplete()) {
        continue;
      }
      for (int shard = 0; shard < generation.getShardCount(); shard++) {
        for (RemoteShard source :
            requireNonNull(state.shards().get(new ShardId(generation.getUuid(), shard)))
                .getTailSourcesList()) {
          if (isSelected.test(generation, source) && isAwaited(cluster, generation, source)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Returns whether the stream of {@code index} may yet get a tail, or have duplicates from one.
   * Takes time in the number of generations.
   */
  static boolean mayMergeEvents(ClusterState state, IndexInfo index) {
    ClusterInfo cluster = state.cluster();
    StreamInfo stream = state.streams().get(index.getStream());
    return stream != null
        && (Completeness.mayLackWrites(cluster)
            || cluster.getFailover().getUnadoptedClustersCount() > 0
            || state.listUnfrozenIndices(stream.getIndexUuidsList()).stream()
                .anyMatch(other -> other.getMayHaveDuplicates() || other.getIncomplete()));
  }

  /**
   * After {@code accept_loss}, writes wait only for a removal that can end: it needs a follower
   * that holds the remaining copies.
   */
  private static boolean isAwaited(ClusterInfo cluster, IndexInfo index, RemoteShard source) {
    return (Completeness.mayLackWrites(cluster, index)
        || (source.getCluster().equals(cluster.getName())
            && Members.listGrantors(cluster).stream()
                .anyMatch(member -> !MemberReports.isExcluded(cluster, member))));
  }

  public static boolean mayChangeDocuments(ClusterInfo cluster, IndexInfo index) {
    return Leadership.isLeader(cluster) && (awaitsFormerLeader(cluster) || index.getMergePending());
  }
}
