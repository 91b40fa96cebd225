package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Quantities;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitPin;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.DeadlineQueue;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Ends idle retention leases and abandoned commit pins, by running time. */
public final class ShardExpiry {
  private static final String DEFAULT_LEASE_PERIOD = "12h";
  private static final int MAX_SHARDS_PER_TICK = 500;

  private final DeadlineQueue<ShardId> deadlines = new DeadlineQueue<>();

  public ShardExpiry(ClusterState state) {
    state
        .shardTable()
        .selectByOutline(
            shard ->
                shard.getCommitPinsCount() > 0
                    || shard.getLeasesList().stream()
                        .anyMatch(lease -> lease.getIdleSinceMillis() != 0))
        .forEach(shard -> updateDeadline(state, ShardId.fromKey(shard.getKey())));
  }

  /** Call it with every delta and the state after it. */
  public void trackChanges(ClusterState state, MetadataDelta delta) {
    delta.getShardsList().forEach(shard -> updateDeadline(state, ShardId.fromKey(shard.getKey())));
    delta.getRemovedShardsList().forEach(key -> updateDeadline(state, ShardId.fromKey(key)));
    for (IndexInfo index : delta.getIndicesList()) {
      for (int shard = 0; shard < index.getShardCount(); shard++) {
        updateDeadline(state, new ShardId(index.getUuid(), shard));
      }
    }
  }

  public void removeExpiredEntries(Transaction transaction) {
    long nowMillis = transaction.getRunningMillis();
    for (ShardId shardId : deadlines.listDueKeys(nowMillis, MAX_SHARDS_PER_TICK)) {
      ClusterState state = transaction.getState();
      ShardPlacement shard = state.shards().get(shardId);
      if (shard != null) {
        List<RetentionLease> leases =
            shard.getLeasesList().stream()
                .map(
                    lease ->
                        needsIdleTime(lease)
                            ? lease.toBuilder().setIdleSinceRunningMillis(nowMillis).build()
                            : lease)
                .filter(lease -> computeLeaseDeadline(state, shardId, lease) > nowMillis)
                .toList();
        transaction.putShard(
            shard.toBuilder()
                .clearLeases()
                .addAllLeases(leases)
                .clearCommitPins()
                .addAllCommitPins(StoreCommands.listUnexpiredPins(shard, nowMillis)));
      }
      updateDeadline(transaction.getState(), shardId);
    }
  }

  private void updateDeadline(ClusterState state, ShardId shardId) {
    ShardPlacement shard =
        state.shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance());
    long deadlineMillis = DeadlineQueue.NEVER;
    for (RetentionLease lease : shard.getLeasesList()) {
      deadlineMillis =
          Math.min(
              deadlineMillis,
              needsIdleTime(lease) ? Long.MIN_VALUE : computeLeaseDeadline(state, shardId, lease));
    }
    for (CommitPin pin : shard.getCommitPinsList()) {
      deadlineMillis = Math.min(deadlineMillis, pin.getExpiresMillis());
    }
    deadlines.setDeadline(shardId, deadlineMillis);
  }

  /** A primary marks a lease as idle with its wall-clock time, whose value is not trusted. */
  private static boolean needsIdleTime(RetentionLease lease) {
    return lease.getIdleSinceMillis() != 0 && !lease.hasIdleSinceRunningMillis();
  }

  private static long computeLeaseDeadline(
      ClusterState state, ShardId shardId, RetentionLease lease) {
    if (lease.getIdleSinceMillis() == 0) {
      return DeadlineQueue.NEVER;
    }
    return DeadlineQueue.computeDeadline(
        lease.getIdleSinceRunningMillis(),
        getLeasePeriodMillis(Objects.requireNonNull(state.indices().get(shardId.indexUuid()))));
  }

  /**
   * Gives {@code shard} one lease for each cluster, ordered by UUID. That of {@code preferred}
   * replaces that of {@code others}.
   */
  public static ShardPlacement.Builder mergeLeases(
      ShardPlacement.Builder shard, List<RetentionLease> preferred, List<RetentionLease> others) {
    Map<String, RetentionLease> leasesByUuid = new TreeMap<>();
    Stream.concat(preferred.stream(), others.stream())
        .forEach(lease -> leasesByUuid.putIfAbsent(lease.getClusterUuid(), lease));
    return shard.clearLeases().addAllLeases(leasesByUuid.values());
  }

  /** Returns how long the history of {@code index} is kept for a follower that does not fetch. */
  public static long getLeasePeriodMillis(IndexInfo index) {
    String period = index.getSettingsOrDefault(IndexSettings.LEASE_PERIOD, DEFAULT_LEASE_PERIOD);
    return Quantities.parseStoredDuration(IndexSettings.LEASE_PERIOD, period).toMillis();
  }
}
