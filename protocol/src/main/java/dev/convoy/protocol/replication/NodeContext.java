package dev.convoy.protocol.replication;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the copies and sessions of one node share. Maps keep insertion order for determinism. */
final class NodeContext {
  final String nodeName;
  final ReplicationSettings settings;
  final ReplicationHost host;
  final LogWriter logWriter;
  final Confirmations confirmations;
  final DamagedShards damagedShards;
  final WindowMemory windowMemory;
  final PeerDependencies peerDependencies;
  final FrozenCopyPacer pacer = new FrozenCopyPacer(this);
  final CopyActivity activity = new CopyActivity();
  final Map<ShardId, ShardCopy> copies = new LinkedHashMap<>();
  final Map<String, ReceiverSession> receiverSessions = new LinkedHashMap<>();
  final Map<String, SourceSession> sourceSessions = new LinkedHashMap<>();

  /** The reports that the next flush sends. The next tick repeats them if they still apply. */
  final List<ShardReport> urgentReports = new ArrayList<>();

  ClusterState state = ClusterState.EMPTY;
  boolean shuttingDown;
  long removedCopyCount;

  /** Whether the controllers know of a boot of this node that its disk did not record. */
  boolean hasMissedBoot;

  /** When {@link #state} last changed to another period of completeness. */
  long completeSinceNanos = CopyStatus.NEVER;

  // A subscription can arrive before the placement that creates its copy, and outlive the copy.
  private final Map<ShardId, List<Feed>> feedsByShard = new HashMap<>();
  private long lastSessionId;

  NodeContext(String nodeName, long bootId, ReplicationSettings settings, ReplicationHost host) {
    this.nodeName = nodeName;
    this.settings = settings;
    this.host = host;
    this.logWriter = new LogWriter(host);
    this.confirmations = new Confirmations(host);
    this.damagedShards = new DamagedShards(host);
    this.windowMemory = new WindowMemory(settings);
    this.peerDependencies = new PeerDependencies(nodeName);
    // A restored cluster repeats its boot ids, while its peers may still know the earlier sessions.
    this.lastSessionId = (bootId << Integer.SIZE) + (host.getWallTimeMillis() & Integer.MAX_VALUE);
  }

  long allocateSessionId() {
    return ++lastSessionId;
  }

  /** Returns the live list of a shard's feeds. */
  List<Feed> getFeeds(ShardId shardId) {
    return feedsByShard.computeIfAbsent(shardId, _ -> new ArrayList<>());
  }

  void releaseUnusedFeedList(ShardId shardId) {
    if (!copies.containsKey(shardId) && getFeeds(shardId).isEmpty()) {
      feedsByShard.remove(shardId);
    }
  }

  void removeCopy(ShardCopy copy) {
    copies.remove(copy.shardId);
    activity.activeCopies.remove(copy);
    peerDependencies.onPlacementChanged(
        copy.shardId, copy.getPlacement(), ShardPlacement.getDefaultInstance());
    damagedShards.clearDegradation(copy.shardId);
    removedCopyCount++;
  }

  /**
   * Runs an outermost event. Returns false if it ended early, because a copy failed an invariant.
   */
  boolean runGuarded(Runnable event) {
    try {
      event.run();
      return true;
    } catch (CopyInvariantException violation) {
      CopyFailures.handleViolation(this, violation);
      return false;
    }
  }
}
