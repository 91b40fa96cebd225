package dev.convoy.protocol.controller.state;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Freezes;
import dev.convoy.protocol.controller.catalog.Resources;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.merge.RestoredConflicts;
import dev.convoy.protocol.controller.placement.RepairQueue;
import dev.convoy.protocol.controller.placement.ReplicaSets;
import dev.convoy.protocol.controller.placement.ShardSamples;
import dev.convoy.protocol.controller.placement.Topology;
import dev.convoy.protocol.controller.settings.CachingMappingMerger;
import dev.convoy.protocol.controller.settings.MappingMerger;
import dev.convoy.protocol.replication.log.AcknowledgedEnds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The controller's working copy of the cluster state, with the counters that keep each change
 * independent of the total number of shards. Every mutation is visible to the next read.
 */
public final class Transaction {
  private final MappingMerger mappingMerger;
  private final RandomGenerator random;
  private final ShardCounts counts = new ShardCounts();
  private final ShardSamples samples = new ShardSamples();
  private final ReplicaSets replicaSets = new ReplicaSets();
  private final RepairQueue repairQueue = new RepairQueue();
  private final List<MetadataDelta> steps = new ArrayList<>();
  private final Set<String> declaredChanges = new HashSet<>();
  private final Set<String> automaticChanges = new HashSet<>();
  private final Map<Long, Long> unfreezeTimes = new HashMap<>();
  private ClusterState committedState;
  private ClusterState state;
  private Topology topology;
  private long nowMillis;
  private long runningMillis;
  private boolean leaseHeld = true;
  private boolean isMerging;
  private final Set<String> groupPeers = new TreeSet<>();
  private BiPredicate<String, IndexOrigin> isMirrored = (_, _) -> false;
  private Predicate<IndexOrigin> isHeldByMajority = _ -> false;

  public Transaction(ClusterState state, MappingMerger mappingMerger, RandomGenerator random) {
    this.committedState = state;
    this.state = state;
    this.mappingMerger = new CachingMappingMerger(mappingMerger);
    this.random = random;
    this.topology = new Topology(state.nodes().values());
    state.shardTable().getOutlineCounts().forEach(counts::add);
  }

  public ClusterState getState() {
    return state;
  }

  public ClusterInfo getCluster() {
    return state.cluster();
  }

  /** Returns the state version that the uncommitted changes will get. */
  public long getPendingVersion() {
    return 1 + committedState.version();
  }

  /** Makes the pending version commit even without a change. */
  public void advanceVersion() {
    applyStep(MetadataDelta.newBuilder());
  }

  /** Returns the wall-clock time, which may be wrong. Ages and delays use running time. */
  public long getNowMillis() {
    return nowMillis;
  }

  /** Returns this cluster's current {@link dev.convoy.model.RunningTime}. */
  public long getRunningMillis() {
    return runningMillis;
  }

  void setRunningMillis(long millis) {
    runningMillis = millis;
  }

  public void updateCluster(Consumer<ClusterInfo.Builder> change) {
    ClusterInfo.Builder builder = getCluster().toBuilder();
    change.accept(builder);
    ClusterInfo cluster = builder.build();
    if (Leadership.isLeader(cluster)) {
      builder.getCatalogBuilder().setLatestBranch(CatalogMarks.getBranchStart(cluster));
      cluster = builder.build();
    }
    if (!cluster.equals(getCluster())) {
      applyStep(MetadataDelta.newBuilder().setCluster(cluster));
    }
  }

  /**
   * {@code predicate} tells whether a follower is known to have mirrored the change of an origin.
   */
  public void setMirrorPredicate(BiPredicate<String, IndexOrigin> predicate) {
    isMirrored = predicate;
  }

  /** {@code predicate} tells whether a majority of the failover group holds a change. */
  public void setMajorityPredicate(Predicate<IndexOrigin> predicate) {
    isHeldByMajority = predicate;
  }

  /** Returns false without a failover group. */
  public boolean isHeldByMajority(IndexOrigin origin) {
    return Leadership.hasGroup(getCluster()) && isHeldByMajority.test(origin);
  }

  public boolean isMirroredBy(String follower, IndexOrigin origin) {
    return isMirrored.test(follower, origin);
  }

  /**
   * Returns the modifiable names of the clusters whose last message to this controller had this
   * cluster's failover group. They are not stored.
   */
  public Set<String> getGroupPeers() {
    return groupPeers;
  }

  public void setLeaseHeld(boolean held) {
    leaseHeld = held;
  }

  /**
   * Returns whether this cluster leads but may have been replaced, so its changes could be lost.
   */
  public boolean isCatalogBlocked() {
    if (isMerging) {
      return false;
    }
    return Leadership.isFenced(getCluster())
        || (!leaseHeld && Leadership.hasGroup(getCluster()) && Leadership.isLeader(getCluster()));
  }

  /** Runs {@code merge}, which applies another cluster's changes and so needs no write lease. */
  public void runMerge(Runnable merge) {
    isMerging = true;
    try {
      merge.run();
    } finally {
      isMerging = false;
    }
  }

  public MappingMerger getMappingMerger() {
    return mappingMerger;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public ShardCounts getCounts() {
    return counts;
  }

  public ShardSamples getSamples() {
    return samples;
  }

  public ReplicaSets getReplicaSets() {
    return replicaSets;
  }

  public RepairQueue getRepairQueue() {
    return repairQueue;
  }

  /**
   * Returns, by index UUID, the running time of each recent unfreeze for a write. It is not stored.
   */
  public Map<Long, Long> getUnfreezeTimes() {
    return unfreezeTimes;
  }

  public Topology getTopology() {
    return topology;
  }

  public long generateIndexUuid(LongUnaryOperator transform) {
    long uuid;
    do {
      uuid = transform.applyAsLong(random.nextLong());
    } while (uuid == 0
        || state.indices().containsKey(uuid)
        || state.detachedIndices().containsKey(uuid));
    return uuid;
  }

  /** Returns the origin of a catalog change that is made now. */
  public IndexOrigin createOrigin() {
    return CatalogMarks.createOrigin(this);
  }

  /**
   * Runs a client's command, and records an origin for each resource that it changed and a
   * tombstone for each stream or index that it deleted.
   *
   * @return the origin that a majority of clusters must hold before the acknowledgement, if any
   */
  public Optional<IndexOrigin> runCommand(Runnable command) {
    ClusterState before = state;
    int firstStep = steps.size();
    declaredChanges.clear();
    automaticChanges.clear();
    command.run();
    return CatalogChanges.recordCommand(
        this, before, List.copyOf(steps.subList(firstStep, steps.size())), declaredChanges);
  }

  /** Counts the value of a {@link ChangeKeys} key as set by the running command, changed or not. */
  public void recordChange(String key) {
    declaredChanges.add(key);
  }

  /** Counts the running command's change of {@code key} as one that no user has checked. */
  public void recordAutomaticChange(String key) {
    automaticChanges.add(key);
  }

  public boolean isAutomaticChange(String key) {
    return automaticChanges.contains(key);
  }

  public IndexInfo getIndex(long uuid) {
    IndexInfo index = state.indices().get(uuid);
    if (index == null) {
      throw ConvoyException.indexNotFound(ShardId.formatUuid(uuid));
    }
    return index;
  }

  public IndexInfo getWriteIndex(StreamInfo stream) {
    return getIndex(stream.getIndexUuidsList().getLast());
  }

  public ShardPlacement getShard(ShardId shardId) {
    return requireNonNull(state.shards().get(shardId));
  }

  public List<ShardPlacement> listShards(IndexInfo index) {
    List<ShardPlacement> shards = new ArrayList<>(index.getShardCount());
    for (int shard = 0; shard < index.getShardCount(); shard++) {
      shards.add(getShard(new ShardId(index.getUuid(), shard)));
    }
    return shards;
  }

  public void putNode(NodeInfo node) {
    applyNodeStep(MetadataDelta.newBuilder().addNodes(node));
  }

  public void removeNode(String name) {
    applyNodeStep(MetadataDelta.newBuilder().addRemovedNodes(name));
  }

  public void putIndex(IndexInfo index) {
    IndexInfo current =
        state.indices().getOrDefault(index.getUuid(), IndexInfo.getDefaultInstance());
    if (!index.equals(current)) {
      applyStep(MetadataDelta.newBuilder().addIndices(index));
      updatePendingCount(current, index);
      repairQueue.trackIndex(index);
    }
  }

  /** Has the shard's placement reconciled at a later tick. */
  public void queueRepair(ShardKey key) {
    repairQueue.addShard(state, ShardId.fromKey(key));
  }

  /** Removes {@code index} with its shards and merged indices. The caller updates its stream. */
  public void removeIndex(IndexInfo index) {
    updatePendingCount(getIndex(index.getUuid()), IndexInfo.getDefaultInstance());
    var step = MetadataDelta.newBuilder().addRemovedIndices(index.getUuid());
    for (ShardPlacement shard : listShards(index)) {
      step.addRemovedShards(shard.getKey());
      samples.remove(ShardId.fromKey(shard.getKey()));
    }
    applyStep(step);
    MetadataRollbacks.recordDeletion(this, index.getUuid());
    if (!ClusterState.isDeleted(index)) {
      recordDeletion(index);
    }
    if (!Following.isReadOnly(getCluster(), index)) {
      index.getMergedUuidsList().forEach(uuid -> removeIndex(getIndex(uuid)));
      Following.retrySkippedNames(this);
    }
  }

  /** Updates the change records for the deletion of {@code index}, given as it was before. */
  public void recordDeletion(IndexInfo index) {
    CatalogChanges.recordInitialDeletion(this, index);
    RestoredConflicts.recordDeletion(this, index);
    removeOwnedChanges(ChangeKeys.forSetting(index.getUuid(), ""));
    // The name of a hidden index belongs to its target.
    if (ClusterState.isVisible(index)) {
      removeOwnedChanges(ChangeKeys.forAlias("", index.getName()));
    }
  }

  public void putRepository(SnapshotRepository repository) {
    if (!repository.equals(state.repositories().get(repository.getName()))) {
      applyStep(MetadataDelta.newBuilder().addRepositories(repository));
    }
  }

  public void removeRepository(String name) {
    applyStep(MetadataDelta.newBuilder().addRemovedRepositories(name));
  }

  public void putDetachedIndex(DetachedIndex detached) {
    applyStep(MetadataDelta.newBuilder().addDetachedIndices(detached));
  }

  /** Does nothing if there is none. Its objects become garbage, unless the catalog lists it. */
  public void removeDetachedIndex(long uuid) {
    if (state.detachedIndices().containsKey(uuid)) {
      applyStep(MetadataDelta.newBuilder().addRemovedDetachedIndices(uuid));
      if (!state.indices().containsKey(uuid)) {
        MetadataRollbacks.recordDeletion(this, uuid);
      }
    }
  }

  public void putStream(StreamInfo stream) {
    if (!stream.equals(state.streams().get(stream.getName()))) {
      applyStep(MetadataDelta.newBuilder().addStreams(stream));
    }
  }

  public void removeStream(String name) {
    applyStep(MetadataDelta.newBuilder().addRemovedStreams(name));
    removeOwnedChanges(ChangeKeys.forAlias("", name));
  }

  public void putShard(ShardPlacement.Builder builder) {
    ShardPlacement previous = state.shards().get(ShardId.fromKey(builder.getKey()));
    if (previous != null) {
      AcknowledgedEnds.updatePlacement(
          state, samples.getSample(builder.getKey()), previous, builder);
    }
    ShardPlacement shard = builder.build();
    if (!shard.equals(previous)) {
      applyStep(MetadataDelta.newBuilder().addShards(shard));
    }
  }

  public void putResource(Resource resource) {
    applyStep(MetadataDelta.newBuilder().addResources(resource));
  }

  public void removeResource(Resource resource) {
    applyStep(MetadataDelta.newBuilder().addRemovedResources(Resources.toKey(resource)));
  }

  public void putChange(CatalogChange change) {
    applyStep(MetadataDelta.newBuilder().addChanges(change));
  }

  public void removeChanges(Collection<String> keys) {
    if (!keys.isEmpty()) {
      applyStep(MetadataDelta.newBuilder().addAllRemovedChanges(keys));
    }
  }

  public void runAtomically(long nowMillis, Consumer<Transaction> change) {
    this.nowMillis = nowMillis;
    ClusterState savedState = state;
    Topology savedTopology = topology;
    int savedStepCount = steps.size();
    try {
      change.accept(this);
      if (steps.size() > savedStepCount) {
        Freezes.checkChangedIndices(this, savedState, listChangedIndices(savedStepCount));
      }
    } catch (RuntimeException failure) {
      List<MetadataDelta> undoneSteps = steps.subList(savedStepCount, steps.size());
      counts.apply(state, ChangedKeys.mergeDeltas(state, savedState, undoneSteps));
      undoneSteps.clear();
      state = savedState;
      topology = savedTopology;
      throw failure;
    }
  }

  /** Returns whether the state of the last {@link #takeDelta} lists index {@code uuid}. */
  public boolean hasCommittedIndex(long uuid) {
    return committedState.indices().containsKey(uuid);
  }

  public @Nullable MetadataDelta takeDelta() {
    if (steps.isEmpty()) {
      return null;
    }
    MetadataDelta delta = ChangedKeys.mergeDeltas(committedState, state, steps);
    steps.clear();
    committedState = state;
    return delta;
  }

  private Set<Long> listChangedIndices(int firstStep) {
    Set<Long> uuids = new LinkedHashSet<>();
    for (MetadataDelta step : steps.subList(firstStep, steps.size())) {
      step.getIndicesList().forEach(index -> uuids.add(index.getUuid()));
      step.getShardsList().forEach(shard -> uuids.add(shard.getKey().getIndexUuid()));
    }
    return uuids;
  }

  private void updatePendingCount(IndexInfo before, IndexInfo after) {
    if (isPending(before) != isPending(after)) {
      int count = getCluster().getCatalog().getPendingIndexCount() + (isPending(after) ? 1 : -1);
      updateCluster(cluster -> cluster.getCatalogBuilder().setPendingIndexCount(count));
    }
  }

  private static boolean isPending(IndexInfo index) {
    return index.hasPendingDeletion() || index.getMergePending();
  }

  /** A follower's change records are the leader's, so it removes none by itself. */
  private void removeOwnedChanges(String keyPrefix) {
    if (Leadership.isLeader(getCluster())) {
      removeChanges(CatalogChanges.listKeys(state, keyPrefix));
    }
  }

  private void applyNodeStep(MetadataDelta.Builder step) {
    applyStep(step);
    topology = new Topology(state.nodes().values());
    repairQueue.requestScan();
  }

  private void applyStep(MetadataDelta.Builder builder) {
    MetadataDelta step = builder.setVersion(getPendingVersion()).build();
    counts.apply(state, step);
    state = state.apply(step);
    steps.add(step);
  }
}
