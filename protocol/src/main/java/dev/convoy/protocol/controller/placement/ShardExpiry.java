package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitPin;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.state.DeadlineQueue;
import dev.convoy.protocol.controller.state.ShardLeases;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Objects;

/** Ends idle retention leases and abandoned commit pins, by running time. */
public final class ShardExpiry {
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
        ShardLeases.getLeasePeriodMillis(
            Objects.requireNonNull(state.indices().get(shardId.indexUuid()))));
  }
}
