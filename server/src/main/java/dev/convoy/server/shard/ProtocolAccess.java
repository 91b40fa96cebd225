package dev.convoy.server.shard;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.replication.LogRetention;
import dev.convoy.protocol.replication.ReplicationNode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replication state machine and the cluster state that it has been given. Checks confinement.
 */
final class ProtocolAccess {
  private final ProtocolLoop loop;
  private volatile ClusterState processedState = ClusterState.EMPTY;

  // Confined to the protocol loop.
  private ClusterState state = ClusterState.EMPTY;
  private @Nullable ReplicationNode replication;
  private @Nullable LogRetention retention;
  private long lastCopyId;

  ProtocolAccess(ProtocolLoop loop) {
    this.loop = loop;
  }

  /** Returns a value above the copy ids of earlier sessions, and below those of this one. */
  static long getCopyIdBase(long sessionId) {
    return sessionId << Integer.SIZE;
  }

  void startReplication(ReplicationNode node, long sessionId) {
    loop.checkCurrentThread();
    replication = node;
    lastCopyId = getCopyIdBase(sessionId);
  }

  ReplicationNode getReplication() {
    loop.checkCurrentThread();
    return Objects.requireNonNull(replication);
  }

  void startRetention(LogRetention newRetention) {
    loop.checkCurrentThread();
    retention = newRetention;
  }

  LogRetention getRetention() {
    loop.checkCurrentThread();
    return Objects.requireNonNull(retention);
  }

  /** Returns the state that the protocol has processed or is processing. */
  ClusterState getState() {
    loop.checkCurrentThread();
    return state;
  }

  /** Returns the newest state that every copy's status reflects. Any thread may call it. */
  ClusterState getProcessedState() {
    return processedState;
  }

  /** See {@link ReplicationNode#onStateChanged}. */
  void processState(ClusterState newState, MetadataDelta delta, long previousStateFreshAtNanos) {
    ReplicationNode node = getReplication();
    state = newState;
    node.onStateChanged(newState, delta, previousStateFreshAtNanos);
    processedState = newState;
  }

  long getLastCopyId() {
    loop.checkCurrentThread();
    return lastCopyId;
  }

  long allocateCopyId() {
    loop.checkCurrentThread();
    return ++lastCopyId;
  }
}
