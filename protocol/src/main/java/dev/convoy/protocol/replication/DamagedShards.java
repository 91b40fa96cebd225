package dev.convoy.protocol.replication;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.boot.BootValidator;
import dev.convoy.protocol.replication.log.LostLog;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The shards that have, or had, a damaged copy on this node. An entry outlives the copies that
 * replace one another, and ends when its files are deleted.
 */
final class DamagedShards {
  private final ReplicationHost host;
  private final Map<ShardId, Damage> damageByShard = new LinkedHashMap<>();
  private final Map<ShardId, CopyFailure> degradedCopies = new LinkedHashMap<>();

  /** Shards whose failed copy still has its only records in the shared log. */
  private final Set<ShardId> pendingShards = new HashSet<>();

  /** The pending shards for which {@link #removeShard} has been called. */
  private final Set<ShardId> deferredDeletions = new HashSet<>();

  private record Damage(LostLog lostLog, String cause, long salvagedTerm) {}

  DamagedShards(ReplicationHost host) {
    this.host = host;
  }

  /** Notes damage that an earlier boot or {@link BootValidator} has recorded on the disk. */
  void restoreDamage(ShardId shardId, LostLog lostLog) {
    damageByShard.put(shardId, new Damage(lostLog, "the disk has lost a log with " + lostLog, 0));
  }

  /** Returns whether the copy was healthy until now. */
  boolean markDegraded(CopyFailure failure) {
    return degradedCopies.putIfAbsent(failure.shardId(), failure) == null;
  }

  @Nullable CopyFailure findDegradation(ShardId shardId) {
    return degradedCopies.get(shardId);
  }

  void clearDegradation(ShardId shardId) {
    degradedCopies.remove(shardId);
  }

  /** Sets the failed copy aside, and runs {@code callback} once that is durable. */
  void setAside(CopyFailure failure, long flushedEnd, Runnable callback) {
    ShardId shardId = failure.shardId();
    pendingShards.add(shardId);
    damageByShard.put(shardId, new Damage(LostLog.UNKNOWN, failure.cause(), 0));
    host.setAside(
        shardId,
        failure.copyId(),
        flushedEnd,
        lostLog -> {
          pendingShards.remove(shardId);
          damageByShard.put(shardId, new Damage(lostLog, failure.cause(), 0));
          if (deferredDeletions.remove(shardId)) {
            deleteDamage(shardId);
          }
          callback.run();
        });
  }

  /**
   * While this holds, the shard's new copy must leave no trace on the disk: a restart would delete
   * the failed copy as superseded.
   */
  boolean isSettingAside(ShardId shardId) {
    return pendingShards.contains(shardId);
  }

  boolean isAnySettingAside() {
    return !pendingShards.isEmpty();
  }

  @Nullable LostLog findLostLog(ShardId shardId) {
    Damage damage = damageByShard.get(shardId);
    return damage == null ? null : damage.lostLog;
  }

  /**
   * Bounds an unknown loss, for this boot. The primary of {@code term} has accepted this node with
   * a log that ended at {@code end}, so it held whatever the lost log can have helped to commit.
   */
  void limitLoss(ShardId shardId, long term, long end) {
    damageByShard.computeIfPresent(
        shardId,
        (_, damage) ->
            damage.lostLog.isUpperBound()
                ? damage
                : new Damage(new LostLog(term, end, 0), damage.cause, damage.salvagedTerm));
  }

  boolean isSalvageDue(ShardId shardId, ShardPlacement placement, String nodeName) {
    Damage damage = damageByShard.get(shardId);
    return damage != null
        && !isSettingAside(shardId)
        && CopyFailurePolicy.shouldSalvage(placement, nodeName, damage.salvagedTerm);
  }

  void recordSalvage(ShardId shardId, long term) {
    damageByShard.computeIfPresent(
        shardId, (_, damage) -> new Damage(damage.lostLog, damage.cause, term));
  }

  /** As {@link #deleteDamage}, but also deletes a copy that is still being set aside. */
  void removeShard(ShardId shardId) {
    if (isSettingAside(shardId)) {
      deferredDeletions.add(shardId);
    }
    deleteDamage(shardId);
  }

  /** Deletes what was set aside. Does nothing while that is in progress. */
  void deleteDamage(ShardId shardId) {
    if (!isSettingAside(shardId) && damageByShard.remove(shardId) != null) {
      host.deleteSetAside(shardId);
    }
  }

  Set<ShardId> getShardIds() {
    return damageByShard.keySet();
  }

  /** A candidate is never idle, so {@code activeCopies} includes every quarantined one. */
  List<DamagedCopy> listCopies(Collection<ShardCopy> activeCopies) {
    Map<ShardId, DamagedCopy> copies = new LinkedHashMap<>();
    degradedCopies.forEach(
        (shardId, failure) ->
            copies.put(shardId, new DamagedCopy(shardId, CopyHealth.DEGRADED, failure.cause())));
    damageByShard.forEach(
        (shardId, damage) ->
            copies.put(shardId, new DamagedCopy(shardId, CopyHealth.REPLACEABLE, damage.cause)));
    for (ShardCopy copy : activeCopies) {
      if (copy.isQuarantined()) {
        Damage damage = damageByShard.get(copy.shardId);
        String cause =
            damage != null
                ? damage.cause
                : "a majority of the voters is damaged or removed, or crashed beside such a voter,"
                    + " or every voter is behind a compacted copy";
        copies.put(copy.shardId, new DamagedCopy(copy.shardId, CopyHealth.QUARANTINED, cause));
      }
    }
    return List.copyOf(copies.values());
  }
}
