package dev.convoy.protocol.replication;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.CatalogMirror;
import dev.convoy.protocol.controller.Leadership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The replication state machine of one boot of a data node.
 *
 * <p>One thread delivers any number of events and then calls {@link #flush}, which emits at most
 * one log frame, and few frames per peer, for all shards together.
 */
public final class ReplicationNode {
  /** How often the host calls {@link #tick}. It bounds the batching delay of followers. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final int TICKS_PER_MAINTENANCE = 10;

  private final NodeContext node;
  private long tickCount;

  /**
   * Creates a node. Restore its copies, then give it a state before any other event.
   *
   * @param sessionId the controller's id for this boot
   */
  public ReplicationNode(
      String nodeName, long sessionId, ReplicationSettings settings, ReplicationHost host) {
    this.node = new NodeContext(nodeName, sessionId, settings, host);
  }

  /**
   * Adds a copy from the disk.
   *
   * @param reliable whether the node's latest boot shut down cleanly on this disk and listed the
   *     copy in {@link #listReliableCopies} with the log end that it has now
   */
  public void restoreCopy(RecoveredCopy recovered, CopyHost host, boolean reliable) {
    node.copies.put(recovered.getShardId(), new ShardCopy(node, recovered, host, !reliable));
  }

  /**
   * Adopts a cluster state. Seeing a term is this node's promise to acknowledge nothing in a lower
   * one, so the first state must include this boot's registration.
   *
   * @param delta what changed since the previous state; ignored for the first
   * @param previousStateFreshAtNanos a time at which the leader cluster had no index that the
   *     previous state lacks, or {@link CopyStatus#NEVER}
   */
  public void onStateChanged(
      ClusterState state, MetadataDelta delta, long previousStateFreshAtNanos) {
    ClusterState previous = node.state;
    node.state = state;
    for (ShardId shardId : listAffectedShards(previous, delta)) {
      ShardPlacement placement = state.shards().get(shardId);
      IndexInfo index = state.indices().get(shardId.indexUuid());
      ShardCopy copy = node.copies.get(shardId);
      if (placement != null && index != null && holdsCopy(placement)) {
        if (copy == null) {
          long freshAtNanos =
              isNewIndex(previous, index) ? previousStateFreshAtNanos : CopyStatus.NEVER;
          copy = createCopy(shardId, placement, previous, freshAtNanos);
        }
        copy.updatePlacement(placement, index);
      } else if (copy != null) {
        copy.close();
        node.copies.remove(shardId);
        node.releaseUnusedFeedList(shardId);
        copy.host.delete();
      }
    }
  }

  /** Handles a frame from {@link ReplicationHost#send}. A malformed one ends only its session. */
  public void onFrame(Sender sender, byte[] frame) {
    var input = new ByteReader(frame);
    Wire.Header header = Wire.Header.read(input);
    if (header.type() == Wire.FrameType.FROM_RECEIVER) {
      onReceiverFrame(sender, header, input);
      return;
    }
    ReceiverSession session = node.receiverSessions.get(sender.address());
    if (session != null && !sender.followScope().isLimited()) {
      session.onFrame(header, input);
    }
  }

  /** Appends records at the end of the log of a copy that was told to start writes. */
  public void append(ShardId shardId, RecordBatch records) {
    ShardCopy copy = getCopy(shardId);
    if (!copy.isWritable()) {
      throw new IllegalStateException("shard " + shardId + " does not take writes on this node");
    }
    copy.append(records);
  }

  /**
   * Asks a majority whether this node's copy is still the leader's primary, for an answer that logs
   * no record. The callback, which must not reenter this node, gets a committed end that covers
   * every write acknowledged before this call, or nothing if the copy could not be confirmed.
   */
  public void confirmPrimary(ShardId shardId, Consumer<OptionalLong> callback) {
    ShardCopy copy = node.copies.get(shardId);
    Primary primary = copy == null ? null : copy.findLeaderPrimary();
    if (copy == null || primary == null) {
      callback.accept(OptionalLong.empty());
    } else {
      node.confirmations.addRequest(copy, primary, callback);
    }
  }

  /** Every log frame up to the one with {@code ticket} has been fsynced. */
  public void onDurable(long ticket) {
    node.logWriter.onDurable(ticket);
  }

  /** Replaces a copy with the durable result of {@link CopyHost#startRebuild}. */
  public void onRebuilt(RecoveredCopy replacement, CopyHost host) {
    getCopy(replacement.getShardId()).finishRebuild();
    replaceCopy(replacement, host, true);
  }

  /** Keeps a copy as it is. It subscribes again within a second. */
  public void onRebuildAborted(ShardId shardId) {
    getCopy(shardId).finishRebuild();
  }

  /** Replaces a corrupt copy with an empty one, which abstains until it has caught up. */
  public void onCopyLost(ShardId shardId) {
    CopyHost host = node.host.createCopy(shardId);
    replaceCopy(new RecoveredCopy(shardId, host.getCopyId(), 0, 0), host, false);
  }

  public void tick() {
    long nowNanos = node.host.getNanoTime();
    boolean hasWriteLease = node.host.hasWriteLease();
    boolean maintenance = ++tickCount % TICKS_PER_MAINTENANCE == 0;
    for (SourceSession session : List.copyOf(node.sourceSessions.values())) {
      if (session.isTimedOut(nowNanos)) {
        session.close();
      }
    }
    node.confirmations.completeRequests();
    List<ShardReport> reports = new ArrayList<>();
    node.activity.activateExpiredLeases(node.host.getWallTimeMillis(), node.copies);
    if (hasWriteLease) {
      node.activity.confirmIdlePrimaries(nowNanos);
    }
    for (ShardCopy copy : List.copyOf(node.activity.activeCopies)) {
      copy.tick(nowNanos, hasWriteLease, maintenance, reports);
    }
    if (!reports.isEmpty()) {
      node.host.report(reports);
    }
    for (ReceiverSession session : node.receiverSessions.values()) {
      session.sendProbe(nowNanos);
    }
  }

  /** Lists the copies that had a recent event, or whose host is not {@link CopyHost#isIdle}. */
  public List<ShardId> listActiveShards() {
    return node.activity.activeCopies.stream().map(copy -> copy.shardId).toList();
  }

  /** Emits the log entries and messages that the events since the last call produced. */
  public void flush() {
    node.logWriter.flush();
    node.sourceSessions.values().forEach(SourceSession::flush);
    node.receiverSessions.values().forEach(ReceiverSession::flush);
    node.receiverSessions.values().removeIf(ReceiverSession::isUnused);
  }

  /**
   * Writes one log frame that supersedes all earlier ones, once it is durable and each copy has
   * been deleted or has flushed up to the end returned for it. Call it directly after {@link
   * #flush}.
   *
   * @return the required flushed end by copy id
   */
  public Map<Long, Long> writeCheckpoint() {
    Map<Long, Long> requiredEnds = new LinkedHashMap<>();
    for (ShardCopy copy : node.copies.values()) {
      requiredEnds.put(copy.host.getCopyId(), copy.log.writeCheckpoint());
    }
    node.logWriter.flush();
    return requiredEnds;
  }

  /** Stops writes and pulls on this node's primaries and passes each to a level voter. */
  public void startHandover() {
    node.shuttingDown = true;
    for (ShardCopy copy : node.copies.values()) {
      copy.activate();
      copy.advance();
    }
  }

  public boolean isHandoverPending() {
    return node.copies.values().stream().anyMatch(ShardCopy::isHandoverPending);
  }

  /** Returns, by copy id, the log end of each copy that holds everything it has acknowledged. */
  public Map<Long, Long> listReliableCopies() {
    Map<Long, Long> logEnds = new LinkedHashMap<>();
    for (ShardCopy copy : node.copies.values()) {
      if (!copy.summarizeLog().abstaining()) {
        logEnds.put(copy.host.getCopyId(), copy.log.getEnd());
      }
    }
    return logEnds;
  }

  private void onReceiverFrame(Sender sender, Wire.Header header, ByteReader input) {
    SourceSession session = node.sourceSessions.get(sender.address());
    // A sender states its own address, which must not give it a session with a wider scope.
    if (session != null
        && (header.receiverId() < session.receiverId
            || !sender.followScope().equals(session.receiver.followScope()))) {
      return;
    }
    if (session != null && header.receiverId() > session.receiverId) {
      session.close();
      session = null;
    }
    if (session == null && header.frameNumber() == 0) {
      session = new SourceSession(node, sender, header.receiverId(), input.readString());
      node.sourceSessions.put(sender.address(), session);
    }
    if (session == null || !session.acceptFrame(header, input)) {
      if (session != null) {
        session.close();
      }
      var reset = new Wire.Header(Wire.FrameType.RESET, header.receiverId(), 0, 0);
      node.host.send(sender.address(), sender.crossCluster(), reset.buildFrame(new ByteWriter(0)));
    }
  }

  private Set<ShardId> listAffectedShards(ClusterState previous, MetadataDelta delta) {
    Set<ShardId> shardIds = new LinkedHashSet<>();
    if (previous.version() == 0) {
      shardIds.addAll(node.state.shards().keySet());
    }
    if (previous.version() == 0 || delta.getNodesCount() + delta.getRemovedNodesCount() > 0) {
      shardIds.addAll(node.copies.keySet());
    }
    delta.getShardsList().forEach(placement -> shardIds.add(ShardId.fromKey(placement.getKey())));
    delta.getRemovedShardsList().forEach(key -> shardIds.add(ShardId.fromKey(key)));
    for (IndexInfo index : delta.getIndicesList()) {
      for (int shard = 0; shard < index.getShardCount(); shard++) {
        shardIds.add(new ShardId(index.getUuid(), shard));
      }
    }
    return shardIds;
  }

  private boolean holdsCopy(ShardPlacement placement) {
    return Quorum.isVoter(placement, node.nodeName)
        || placement.getLearnersList().contains(node.nodeName)
        || placement.getSearchReplicasList().contains(node.nodeName);
  }

  /** Returns whether the leader created {@code index} after {@code previous} was last fresh. */
  private boolean isNewIndex(ClusterState previous, IndexInfo index) {
    // Outside a failover group, a new pattern or a wider scope can reveal an old index.
    boolean listedEveryIndex =
        Leadership.hasGroup(previous.cluster())
            && CatalogMirror.getAppliedVersion(previous.cluster()) > 0
            && !previous.cluster().getCatalog().getPartial();
    return (!index.hasFollow()
            || listedEveryIndex
            || previous.streams().containsKey(index.getStream()))
        && !previous.indices().containsKey(index.getUuid())
        && previous.cluster().getEpoch() == node.state.cluster().getEpoch()
        && !index.getIncomplete();
  }

  private ShardCopy createCopy(
      ShardId shardId, ShardPlacement placement, ClusterState previous, long freshAtNanos) {
    // No earlier boot can have acknowledged anything for a shard that this boot saw appear.
    boolean isFoundingVoter =
        previous.version() != 0
            && !previous.shards().containsKey(shardId)
            && Quorum.isVoter(placement, node.nodeName);
    CopyHost host = node.host.createCopy(shardId);
    restoreCopy(new RecoveredCopy(shardId, host.getCopyId(), 0, 0), host, isFoundingVoter);
    // Readers see the copy at once, so its first mark precedes the permission to read it.
    host.getStatus().recordFreshness(freshAtNanos, 0, 0);
    if (isFoundingVoter) {
      host.getStatus().allowReadsFrom(0);
    }
    return getCopy(shardId);
  }

  private void replaceCopy(RecoveredCopy replacement, CopyHost host, boolean rebuilt) {
    ShardCopy previous = getCopy(replacement.getShardId());
    previous.close();
    restoreCopy(replacement, host, false);
    getCopy(replacement.getShardId()).succeed(previous, rebuilt);
    previous.host.delete();
  }

  private ShardCopy getCopy(ShardId shardId) {
    return Objects.requireNonNull(node.copies.get(shardId));
  }
}
