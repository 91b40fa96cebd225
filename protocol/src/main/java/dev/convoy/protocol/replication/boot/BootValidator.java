package dev.convoy.protocol.replication.boot;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DiskPosition;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataPosition;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks.Ancestry;
import dev.convoy.protocol.replication.CopyFailure;
import dev.convoy.protocol.replication.CopyFailurePolicy;
import dev.convoy.protocol.replication.CopyHost;
import dev.convoy.protocol.replication.ReplicationNode;
import dev.convoy.protocol.replication.log.Election;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.log.Quorum;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Decides how far a node trusts its disk after it has registered. The host takes these steps in
 * order, and makes each durable before the next:
 *
 * <ol>
 *   <li>It replays the records of {@link #listCurrentCopyIds} alone, and creates a new validator.
 *   <li>It moves the files and records of {@link #listOrphanedShards} aside, and deletes the files
 *       of every other copy that {@link #listCurrentCopies} omits.
 *   <li>It deletes what it has set aside for {@link #listShardsWithObsoleteDamage}, and records
 *       {@link LostLog#UNKNOWN} for {@link #listShardsWithUnknownLoss}.
 *   <li>It marks a file copy as the original.
 *   <li>It writes {@link #getBootRecord}, after which a crash counts as unclean.
 *   <li>It commits {@link BootRecord#createConfirmation}.
 *   <li>It calls {@link #restoreCopies}.
 * </ol>
 */
public final class BootValidator {
  private final DiskContents disk;
  private final ClusterState state;
  private final BootRecord bootRecord;
  private final boolean diskIsCurrent;
  private final Map<ShardId, RecoveredCopy> scannedCopies = new TreeMap<>();

  /** The shards whose newest copy on the disk belongs to another placement than the state's. */
  private final Set<ShardId> replacedShards = new TreeSet<>();

  /**
   * Fails with an {@link IllegalStateException} if the disk belongs to another node or cluster.
   *
   * @param state includes this boot's registration
   * @param diskIsCurrent whether the disk's boot record is the last one that the controller issued
   */
  public BootValidator(
      DiskContents disk,
      ClusterState state,
      String nodeName,
      long sessionId,
      boolean diskIsCurrent) {
    this.disk = disk;
    this.state = state;
    this.bootRecord =
        new BootRecord(Boots.getOriginalUuid(state.cluster()), nodeName, sessionId, Map.of());
    this.diskIsCurrent = diskIsCurrent;
    disk.scannedCopies().forEach(copy -> scannedCopies.put(copy.getShardId(), copy));
    disk.copies().stream()
        .filter(this::isOfOtherPlacement)
        .forEach(copy -> replacedShards.add(copy.getShardId()));
    disk.bootRecord().checkSuccessor(bootRecord);
    bootRecord.checkRegistered(state);
  }

  public BootRecord getBootRecord() {
    return bootRecord;
  }

  /** Lists the newest copy of each shard that is still placed on this node. */
  public List<RecoveredCopy> listCurrentCopies() {
    return disk.copies().stream()
        .filter(
            copy ->
                isDiskCopyPlaced(copy.getShardId())
                    && !disk.excludedCopyIds().contains(copy.getCopyId()))
        .toList();
  }

  /** The result does not depend on which records the replay has loaded. */
  public Set<Long> listCurrentCopyIds() {
    return listCurrentCopies().stream().map(RecoveredCopy::getCopyId).collect(Collectors.toSet());
  }

  /**
   * Lists the shards that the disk holds and the state does not place here, without evidence that
   * the controllers removed them. They may only have forgotten the placement.
   */
  public Set<ShardId> listOrphanedShards() {
    DiskPosition recorded = disk.position();
    MetadataPosition position = recorded.getPosition();
    // A disk of an earlier release records no position, so only an operator can report a rollback.
    boolean isFollowed =
        position.getVersion() == 0
            ? !MetadataRollbacks.isAcceptedSince(state, position)
            : MetadataRollbacks.findAncestry(state, position) == Ancestry.FOLLOWED;
    boolean mayLackLaterStates =
        position.getVersion() != 0
            && position.getBranchId() != state.cluster().getHistory().getBranchId();
    Set<ShardId> shardIds = new TreeSet<>(isFollowed ? Set.of() : disk.damagedShards());
    for (RecoveredCopy copy : disk.copies()) {
      if (!isFollowed || (mayLackLaterStates && copy.getCopyId() > recorded.getLastCopyId())) {
        shardIds.add(copy.getShardId());
      }
    }
    shardIds.removeIf(this::isDiskCopyPlaced);
    return shardIds;
  }

  /** Lists the shards whose damaged copies hold the documents of a deleted index. */
  public List<ShardId> listShardsWithObsoleteDamage() {
    Set<ShardId> orphanedShards = listOrphanedShards();
    return replacedShards.stream()
        .filter(
            shardId -> disk.damagedShards().contains(shardId) && !orphanedShards.contains(shardId))
        .toList();
  }

  /** Lists the shards for which an earlier boot may have acknowledged what this disk never held. */
  public List<ShardId> listShardsWithUnknownLoss() {
    Set<ShardId> foundShards =
        disk.copies().stream().map(RecoveredCopy::getShardId).collect(Collectors.toSet());
    List<ShardId> shardIds = new ArrayList<>();
    state
        .shards()
        .forEach(
            (shardId, placement) -> {
              // In a node's first boot the empty disk is current, and its shards are in their first
              // term.
              boolean wasOnAnotherDisk =
                  disk.bootRecord().sessionId() == 0
                      && !foundShards.contains(shardId)
                      && (!diskIsCurrent || placement.getTerm() > 1)
                      && Quorum.isVoter(placement, bootRecord.nodeName());
              // An interrupted boot may have recorded that damage for the current placement.
              boolean hasAmbiguousDamage =
                  replacedShards.contains(shardId) && disk.damagedShards().contains(shardId);
              if (wasOnAnotherDisk
                  || isOutdatedVoter(shardId, placement)
                  || ((disk.isLogDamaged() || hasAmbiguousDamage) && isPlacedHere(shardId))) {
                shardIds.add(shardId);
              }
            });
    return shardIds;
  }

  /**
   * Gives {@code node} the current copies, and starts to set the failed ones aside.
   *
   * @param lostLogs the damage that the disk records
   */
  public void restoreCopies(
      ReplicationNode node,
      Map<ShardId, LostLog> lostLogs,
      Function<RecoveredCopy, CopyHost> openCopy) {
    // Without any confirmation, a missed boot may have acknowledged writes too.
    if (isDiskOutdated() || (!diskIsCurrent && getConfirmedSessionId() == 0)) {
      node.recordMissedBoot();
    }
    lostLogs.forEach(node::restoreDamage);
    for (RecoveredCopy prefix : listCurrentCopies()) {
      RecoveredCopy copy = disk.isLogDamaged() ? recoverFromDamagedLog(node, prefix) : prefix;
      String cause = disk.unreadableCopies().get(copy.getCopyId());
      if (cause == null && copy.hasLostOperations()) {
        cause = "the files end at " + copy.getFlushedEnd() + ", before the write-ahead log starts";
      }
      if (cause == null) {
        ShardPlacement placement = requireNonNull(state.shards().get(copy.getShardId()));
        node.restoreCopy(copy, placement, openCopy.apply(copy), mayVote(copy));
      } else {
        node.restoreFailedCopy(
            new CopyFailure(copy.getShardId(), copy.getCopyId(), true, cause),
            copy.getFlushedEnd());
      }
    }
  }

  /** The frames after the damage narrow the unknown loss, for this boot only. */
  private RecoveredCopy recoverFromDamagedLog(ReplicationNode node, RecoveredCopy prefix) {
    prefix.detachFromDamagedLog();
    ShardId shardId = prefix.getShardId();
    RecoveredCopy scanned = scannedCopies.get(shardId);
    if (scanned == null
        || scanned.getCopyId() != prefix.getCopyId()
        || disk.damagedShards().contains(shardId)) {
      return prefix;
    }
    boolean isOnlyVoter =
        Quorum.isUnanimous(
            requireNonNull(state.shards().get(shardId)), bootRecord.nodeName()::equals);
    node.restoreDamage(shardId, scanned.describeLostLog(!isOnlyVoter));
    scanned.isLogged = false;
    // A sole voter never truncates, so its records are valid if their numbers are consecutive.
    return isOnlyVoter && !scanned.hasLostOperations() ? scanned : prefix;
  }

  /**
   * A confirmed session after the disk's proves that the disk is an old one. A registration alone
   * does not, because a crash can precede the write of the boot record.
   */
  private boolean isDiskOutdated() {
    return (!diskIsCurrent && disk.bootRecord().sessionId() < getConfirmedSessionId())
        || mayBeCopyOfRunningNode();
  }

  /**
   * The original may have acknowledged more in the same session, unless that ended cleanly. If the
   * whole cluster was copied, its restore already accounts for those writes.
   */
  private boolean mayBeCopyOfRunningNode() {
    return disk.isFileCopy()
        && disk.bootRecord().reliableLogEnds().isEmpty()
        && !Boots.isCoveredByRestore(state.cluster(), disk.bootRecord().sessionId());
  }

  private long getConfirmedSessionId() {
    return requireNonNull(state.nodes().get(bootRecord.nodeName())).getConfirmedSessionId();
  }

  /** Returns whether a boot that the disk has missed may have helped to commit to the shard. */
  private boolean isOutdatedVoter(ShardId shardId, ShardPlacement placement) {
    String nodeName = bootRecord.nodeName();
    IndexInfo index = requireNonNull(state.indices().get(shardId.indexUuid()));
    boolean isNewShard =
        Election.isNewShard(placement, index) && placement.getPrimary().equals(nodeName);
    return isDiskOutdated()
        && !isNewShard
        && Quorum.isVoter(placement, nodeName)
        && !CopyFailurePolicy.hasUpstream(placement, index);
  }

  /** Only the clean shutdown of the node's latest boot proves that a log is whole. */
  boolean mayVote(RecoveredCopy copy) {
    return diskIsCurrent
        && disk.bootRecord().reliableLogEnds().getOrDefault(copy.getCopyId(), -1L) == copy.getEnd();
  }

  private boolean isOfOtherPlacement(RecoveredCopy copy) {
    ShardPlacement placement = state.shards().get(copy.getShardId());
    if (placement == null) {
      return false;
    }
    if (copy.placementVersion != RecoveredCopy.UNKNOWN_PLACEMENT) {
      return copy.placementVersion != placement.getCreatedVersion();
    }
    // The log has lost the copy's entries, but the position can show that it predates the
    // placement.
    return copy.getCopyId() <= disk.position().getLastCopyId()
        && disk.position().getPosition().getVersion() < placement.getCreatedVersion();
  }

  private boolean isDiskCopyPlaced(ShardId shardId) {
    return isPlacedHere(shardId) && !replacedShards.contains(shardId);
  }

  private boolean isPlacedHere(ShardId shardId) {
    ShardPlacement placement = state.shards().get(shardId);
    return placement != null && Quorum.holdsCopy(placement, bootRecord.nodeName());
  }
}
