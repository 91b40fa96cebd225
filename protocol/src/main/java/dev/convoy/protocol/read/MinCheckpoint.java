package dev.convoy.protocol.read;

import static dev.convoy.model.CheckpointToken.ALL_SHARDS;

import dev.convoy.model.AccessPatterns;
import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@code min_checkpoint} of a read. A copy holds the token's writes if its marks cover the
 * token's. A token of version 1 has only log positions, which a forked log can reach with other
 * operations.
 */
public record MinCheckpoint(CheckpointToken token) {
  public static final MinCheckpoint NONE = new MinCheckpoint(new CheckpointToken(0, Map.of()));

  /**
   * Makes a token of {@link CheckpointToken#NO_EPOCH} ask for every write that the leader of {@code
   * cluster} has acknowledged. Another leader satisfies it only with the proof of that epoch.
   */
  public static void addLeaderWrites(CheckpointToken.Builder token, ClusterInfo cluster) {
    token.addShard(ALL_SHARDS, null, 0);
    if (Completeness.isTracked(cluster)) {
      token.addShard(ALL_SHARDS, getBaseBranch(cluster), 1);
    }
  }

  /**
   * Returns whether a snapshot satisfies the results of {@link #getMinEnd} and {@link #getMarks}.
   */
  public static boolean isReached(
      long minEnd, HighWaterMarks minMarks, long end, LogLineage lineage) {
    return end >= minEnd && (minMarks.isEmpty() || lineage.getMarks().covers(minMarks));
  }

  public boolean isPresent() {
    return !token.committedEnds().isEmpty();
  }

  /**
   * Returns what the read must promise besides. Unless the history is known to be unforked,
   * positions ask for every write that was acknowledged before the request. So does the token of an
   * event that a merge may have removed, since its remaining copy is in a shard that it does not
   * name, and that of a delete which a merge may have applied to such a copy.
   */
  public FreshnessPromise tightenPromise(ClusterState state, FreshnessPromise promise) {
    ClusterInfo cluster = state.cluster();
    boolean hasSameEpoch = token.epoch() == cluster.getEpoch();
    if (!token.hasPositions()
        || (hasSameEpoch && (cluster.getEpoch() == Epochs.FIRST || Leadership.isLeader(cluster)))) {
      return !listMergedStreams(state).isEmpty()
          ? new FreshnessPromise(0, promise.allowsIncomplete() || !promise.limitsStaleness(), true)
          : promise;
    }
    return new FreshnessPromise(
        0, promise.allowsIncomplete() || (hasSameEpoch && !promise.limitsStaleness()), true);
  }

  /**
   * Returns whether {@code state} may lack an index of the token. One that a complete catalog from
   * after the request still lacks, although its marks cover the index's origin, was deleted or is
   * not followed.
   *
   * @param requestAgeNanos the time from the request's arrival to the assessment of {@code catalog}
   */
  public boolean mayLackIndex(ClusterState state, Freshness catalog, long requestAgeNanos) {
    if (!isPresent()) {
      return false;
    }
    if (token.epoch() > state.cluster().getEpoch()
        || mayLackUnnamedLeader(state.cluster(), catalog)) {
      return true;
    }
    for (ShardId shardId : token.committedEnds().keySet()) {
      if (!hasIndex(state, shardId.indexUuid())
          && !namesCurrentLeader(state.cluster(), shardId)
          && (catalog.stalenessNanos() > requestAgeNanos
              || !coversIndexOrigins(state.cluster())
              || mayHaveLostInitialIndex(state, shardId)
              || !wouldList(state.cluster(), catalog, shardId))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the name under which a merge adopted an index of the token, if a read has the index's
   * former name and omits that one. Returns null otherwise.
   *
   * @param readNames supplies the streams and plain indices of the read
   */
  public @Nullable String findOmittedName(ClusterState state, Supplier<Set<String>> readNames) {
    for (ShardId shardId : token.committedEnds().keySet()) {
      IndexInfo index = state.findIndex(shardId.indexUuid());
      if (index != null && wasRenamed(index, shardId)) {
        String name = ClusterState.getAccessName(index);
        Set<String> names = readNames.get();
        if (readsName(state, names, AccessPatterns.getOriginalName(name))
            && !names.contains(name)) {
          return name;
        }
      }
    }
    return null;
  }

  /**
   * Returns whether a read lacks an index of the token. A token says nothing of aliases, so a later
   * catalog may resolve the read's target to that index.
   *
   * @param readNames the streams and plain indices of the read
   */
  public boolean omitsIndex(ClusterState state, Set<String> readNames) {
    return token.committedEnds().keySet().stream()
        .map(shardId -> state.findIndex(shardId.indexUuid()))
        .anyMatch(index -> index != null && !readNames.contains(ClusterState.getAccessName(index)));
  }

  /** A read of all targets of an alias counts as one of the alias. */
  private static boolean readsName(ClusterState state, Set<String> readNames, String name) {
    Resource alias = state.findResource(Resource.Kind.ALIAS, name);
    return readNames.contains(name)
        || (alias != null && readNames.containsAll(Aliases.listTargets(alias)));
  }

  /** Returns the marks that a copy of {@code shard} of {@code index} must cover. */
  public HighWaterMarks getMarks(IndexInfo index, int shard) {
    HighWaterMarks marks = getOwnMarks(new ShardId(index.getUuid(), shard));
    for (long mergedUuid : index.getMergedUuidsList()) {
      marks = marks.union(getOwnMarks(new ShardId(mergedUuid, shard)));
    }
    return marks;
  }

  /** Returns the applied end that a copy must reach, or 0 if the position is in another history. */
  public long getMinEnd(ClusterInfo cluster, ShardId shardId) {
    Set<Branch> branches = getOwnMarks(shardId).getEnds().keySet();
    boolean isCurrentHistory =
        token.hasPositions()
            ? token.epoch() == cluster.getEpoch()
            : branches.equals(Set.of(new Branch(cluster.getEpoch(), cluster.getIncarnation())))
                || branches.equals(Set.of(Branch.of(cluster, 0)));
    return isCurrentHistory ? token.committedEnds().getOrDefault(shardId, 0L) : 0;
  }

  /** Returns the branch since which the leader has needed no member's tail. */
  private static Branch getBaseBranch(ClusterInfo cluster) {
    return new Branch(cluster.getEpoch(), cluster.getLeadership().getBaseIncarnation());
  }

  /**
   * Returns whether the token asks for every acknowledged write without naming their leader, as
   * those of earlier releases do, while the writes of some former leader may be missing.
   */
  private boolean mayLackUnnamedLeader(ClusterInfo cluster, Freshness catalog) {
    return token.epoch() == 0
        && token.hasPositions()
        && !token.marks().containsKey(ALL_SHARDS)
        && cluster.getEpoch() != Epochs.FIRST
        && (catalog.incomplete()
            || cluster.getLeadership().getEpochsList().stream()
                .map(EpochRecord::getEpoch)
                .anyMatch(
                    epoch ->
                        epoch < cluster.getEpoch() && !EpochProofs.isAccountedFor(cluster, epoch)));
  }

  private boolean namesCurrentLeader(ClusterInfo cluster, ShardId shardId) {
    return shardId.equals(ALL_SHARDS)
        && getOwnMarks(shardId).getEnds().keySet().stream()
            .allMatch(getBaseBranch(cluster)::equals);
  }

  /**
   * Returns the shared streams in which the token has a write that may have been in a tail, or may
   * have deleted an event of one.
   */
  Set<String> listMergedStreams(ClusterState state) {
    Set<String> streams = new HashSet<>();
    Branch base = getBaseBranch(state.cluster());
    for (var entry : token.marks().entrySet()) {
      IndexInfo index = state.indices().get(entry.getKey().indexUuid());
      if (index != null
          && !index.getStream().isEmpty()
          && (index.hasFollow() || Leadership.isLeader(state.cluster()))
          && (token.hasUnmergedDeletes()
              || entry.getValue().getEnds().keySet().stream()
                  .anyMatch(
                      branch -> branch.epoch() != base.epoch() || branch.compareTo(base) < 0))) {
        streams.add(index.getStream());
      }
    }
    return streams;
  }

  /**
   * Returns whether the index got its name after the token's write. It got a new origin with it.
   */
  private boolean wasRenamed(IndexInfo index, ShardId shardId) {
    String name = ClusterState.getAccessName(index);
    if (AccessPatterns.getOriginalName(name).equals(name)) {
      return false;
    }
    IndexOrigin origin = index.getOrigin();
    Set<Branch> branches = getOwnMarks(shardId).getEnds().keySet();
    if (branches.isEmpty()) {
      return token.epoch() < origin.getEpoch();
    }
    var renamingBranch = new Branch(origin.getEpoch(), origin.getIncarnation());
    // A joiner's branch can be the higher one.
    return branches.stream().anyMatch(branch -> branch.compareTo(renamingBranch) < 0)
        || token.indexOrigins().stream()
            .noneMatch(known -> known.getIncarnation() == origin.getIncarnation());
  }

  /**
   * Returns whether the catalog has received every index of the leaders that wrote to the shard.
   */
  private boolean wouldList(ClusterInfo cluster, Freshness catalog, ShardId shardId) {
    // A follower enters an epoch before it gets that leader's catalog.
    long catalogEpoch =
        Leadership.isLeader(cluster) ? cluster.getEpoch() : cluster.getCatalog().getAppliedEpoch();
    return catalogEpoch == cluster.getEpoch()
        && getOwnMarks(shardId).getEnds().keySet().stream()
            .allMatch(
                branch ->
                    !catalog.incomplete()
                        && (branch.incarnation() <= cluster.getIncarnation()
                            || branch.equals(Branch.of(cluster, 0)))
                        && EpochProofs.isAccountedFor(cluster, branch.epoch()));
  }

  /**
   * A follower's local index has version 0 and no mark. Only the incarnation that created it is
   * known not to have forgotten it.
   */
  private boolean coversIndexOrigins(ClusterInfo cluster) {
    return token.indexOrigins().stream()
        .allMatch(
            origin ->
                origin.getVersion() == 0
                    ? origin.getIncarnation() == cluster.getIncarnation()
                    : CatalogMarks.covers(cluster.getCatalog().getSeenVersionsMap(), origin));
  }

  /**
   * A token of version 1 has no origins, so only a record of the deletion tells its absent index
   * from a lost one. A follower that skips indices has no record of those.
   */
  private boolean mayHaveLostInitialIndex(ClusterState state, ShardId shardId) {
    ClusterInfo cluster = state.cluster();
    return getOwnMarks(shardId).isEmpty()
        && !CatalogChanges.isInitialIndexDeleted(state, shardId.indexUuid())
        && (Leadership.isLeader(cluster) || !Following.skipsIndices(cluster.getCatalog()));
  }

  private HighWaterMarks getOwnMarks(ShardId shardId) {
    return token.marks().getOrDefault(shardId, HighWaterMarks.EMPTY);
  }

  private static boolean hasIndex(ClusterState state, long uuid) {
    return state.findIndex(uuid) != null
        || (Completeness.mayLackWrites(state.cluster())
            && state.unfrozenIndices().values().stream()
                .anyMatch(index -> index.getMergedUuidsList().contains(uuid)));
  }
}
